"""Judges the record that names.py leaves."""
import collections
import itertools
import math
from dataclasses import dataclass

from features.verdict import Event, Forgery, History, Verdict, denied_to_exist, succeeded, successes, unavailable

WRITTEN = "P2 a read has bytes that were written to its path, and not refused"
IN_ORDER = "P90 the reads and writes of a path fit one order (and P82)"
LISTED = "P82 a listing has every path that was acknowledged"
RISING = "P82 the latest version never falls"
ONE_WINNER = "P83 at most one conditional write wins"
SOME_WINNER = "P83 a condition fails only if another write may have won"
LOST_CATALOG = "P84 a name is unavailable until it is resumed"
FIXED = "P89 NAME@N never changes"
COMPLETE = "P89 NAME@N has the write that made it, and every earlier one"
NO_KEEPER = "P89 NAME@N is read with no keeper"
WARNED = "P101 with no keeper, ls lists a version and warns that it may not be the latest"
NOT_DENIED = "P16 an acknowledged version is never not_found"
UNSURE = "P91 without a quorum the answer is 503, and never 404"
STATUS = "P91 a front gives only the answers that its page lists"
FINAL = "P11 everything can be read at the end"


@dataclass
class Value:
    """One state of a path, with the calls that wrote or read it."""
    write: Event
    held_by: float  # The path had taken this value by then.
    held_after: float  # It still had it at some time after this.
    last: Event


def refused(write: Event) -> bool:
    return 400 <= write.get("http", 0) < 500


def absence(values: dict[str | None, Value], read: Event) -> Value:
    """A path is absent both before its write and after its deletion. Only a read that began in time can have seen the first."""
    too_late = any(0 <= value.held_by < read["t0"] for value in values.values())
    deleted = None in values and values[None].write["t0"] <= read["t1"]
    return values[None if too_late and deleted else "unwritten"]


def judge_paths(history: History, verdict: Verdict) -> None:
    """With unique values, a path is linearizable unless two values must each come before the other (Gibbons and Korach)."""
    paths: dict[str, dict[str | None, Value]] = collections.defaultdict(lambda: {"unwritten": Value({"t0": -1}, -1, -1, {})})
    for write in history.calls("write"):
        if not refused(write):
            for path, sent in write["values"].items():
                paths[path][sent] = Value(write, write["t1"] if succeeded(write) else math.inf, write["t0"], write)
    seen = [(read, path, got) for read in history.calls("read") for path, got in read["values"].items()]
    for read, path, got in sorted(seen, key=lambda each: each[2] is None):  # Absences come last, as they depend on the others.
        value = absence(paths[path], read) if got is None else paths[path].get(got)
        evidence = {**read, "values": {path: got}}
        verdict.require(WRITTEN, value and value.write["t0"] <= read["t1"], evidence)
        if value:
            value.held_by = min(value.held_by, read["t1"])
            if read["t0"] > value.held_after:
                value.held_after, value.last = read["t0"], evidence
    for path, values in paths.items():
        for a, b in itertools.combinations(values.values(), 2):
            verdict.require(IN_ORDER, not (a.held_by < b.held_after and b.held_by < a.held_after), dict(path=path, a=a, b=b))


def judge_races(history: History, verdict: Verdict) -> None:
    seen = {value for read in history.calls("read", "read-version") for value in read["values"].values()}
    races = collections.defaultdict(list)
    for write in history.calls("write"):
        if write.get("condition"):
            races[(*write["values"], write["condition"])].append(write)
    for racers in races.values():
        winners = [write for write in racers if succeeded(write) or seen.intersection(write["values"].values())]
        verdict.require(ONE_WINNER, len(winners) <= 1, dict(winners=winners))
        verdict.require(SOME_WINNER, not all(map(refused, racers)), dict(racers=racers))


def kept_paths(writes: list[Event], before: float) -> set[str]:
    return {path for write in writes if write["t1"] < before for path in write["values"] if not path.startswith("gone/")}


def keeperless_listings(history: History) -> list[Event]:
    return history.during("no-keeper", successes(history.calls("list")))


def judge_listings(history: History, verdict: Verdict) -> None:
    writes = successes(history.calls("write"))
    listings = [call for call in successes(history.calls("list")) if "latest" not in call.get("warning", "")]
    for listing in listings:
        missing = kept_paths(writes, listing["t0"]) - set(listing["paths"])
        verdict.require(LISTED, not missing, {**listing, "paths": None, "missing": missing})
    for ls in keeperless_listings(history):
        verdict.require(WARNED, "may not be the latest" in ls.get("warning", "") and ls["paths"], {**ls, "paths": None})
    numbered = [call for call in writes + listings if "version" in call]
    for call in numbered:
        floor = max((other["version"] for other in numbered if other["t1"] < call["t0"]), default=0)
        verdict.require(RISING, call["version"] >= floor, {**call, "paths": None, "earlier": floor})


def judge_versions(history: History, verdict: Verdict) -> None:
    writes, reads = successes(history.calls("write")), history.calls("read-version")
    first: dict[int, Event] = {}
    for read in successes(reads):
        if first.setdefault(read["version"], read) is not read:
            verdict.require(FIXED, read["values"] == first[read["version"]]["values"], read)
        for write in writes:
            if write.get("version") == read["version"]:
                own = all(read["values"].get(path) == sent for path, sent in write["values"].items() if path.startswith("once/"))
                verdict.require(COMPLETE, own and kept_paths(writes, write["t0"]) <= set(read["values"]), read)
    for read in reads:
        verdict.require(NOT_DENIED, not denied_to_exist(read), read)
    for read in history.during("no-quorum", reads) + history.during("no-keeper", reads):
        verdict.require(NO_KEEPER, succeeded(read), read)


def judge_answers(history: History, verdict: Verdict) -> None:
    calls = history.calls("read", "write")
    for call in history.during("no-quorum", calls) + history.during("no-keeper", calls):
        verdict.require(UNSURE, unavailable(call) or "meddled" in call, call)
    for call in history.during("catalog-lost", calls):
        verdict.require(LOST_CATALOG, unavailable(call), call)
    for call in calls:
        if call["via"].startswith("f") and "broken" not in call:
            verdict.require(STATUS, call["http"] in (200, 204, 503, 404 if call["op"] == "read" else 412), call)
    for call in history.during("final", history.of("call")):
        verdict.require(FINAL, succeeded(call) or "never/" in call["args"] and denied_to_exist(call), call)


def judge(history: History, verdict: Verdict) -> None:
    for rules in (judge_paths, judge_races, judge_listings, judge_versions, judge_answers):
        rules(history, verdict)


def final_reads(history: History) -> list[Event]:
    return history.during("final", successes(history.calls("read")))


def race_losers(history: History) -> list[Event]:
    won = {(*write["values"], write.get("condition")) for write in successes(history.calls("write"))}
    return [write for write in history.calls("write") if refused(write) and (*write["values"], write["condition"]) in won]


def first_version(history: History) -> list[Event]:
    return [read for read in successes(history.calls("read-version")) if read["version"] == 1][1:]


FORGERIES = [
    Forgery(WRITTEN, final_reads, dict(values={"hot/0": "other bytes"})),
    Forgery(IN_ORDER, final_reads, dict(values={"once/0": None})),
    Forgery(LISTED, lambda h: h.during("final", h.calls("list")), dict(paths=["hot/0"])),
    Forgery(RISING, lambda h: h.during("final", h.calls("list")), dict(version=1)),
    Forgery(ONE_WINNER, race_losers, dict(http=200)),
    Forgery(FIXED, first_version, dict(values={})),
    Forgery(COMPLETE, first_version, dict(values={})),
    Forgery(NO_KEEPER, lambda h: h.during("no-keeper", h.calls("read-version")), dict(exit=4)),
    Forgery(WARNED, keeperless_listings, dict(warning="")),
    Forgery(NOT_DENIED, first_version, dict(exit=3)),
    Forgery(UNSURE, lambda h: h.during("no-quorum", h.calls("read")), dict(exit=3, http=404)),
    Forgery(LOST_CATALOG, lambda h: h.during("catalog-lost", h.calls("read")), dict(exit=0, http=200)),
    Forgery(FINAL, final_reads, dict(exit=4, http=503)),
]
