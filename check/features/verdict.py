"""What the features' judges share: the record, the verdict, and the rules that hold for every call."""
import collections
import json
import math
from dataclasses import dataclass, field
from typing import Any, Callable, Iterable

Event = dict[str, Any]


@dataclass
class Verdict:
    checked: collections.Counter[str] = field(default_factory=collections.Counter)
    broken: list[tuple[str, Event]] = field(default_factory=list)

    def require(self, rule: str, kept: object, evidence: Event) -> None:
        self.checked[rule] += 1
        if not kept:
            self.broken.append((rule, evidence))


class History:
    def __init__(self, path: str) -> None:
        with open(path) as lines:
            self.events: list[Event] = [json.loads(line) for line in lines]
        self.setup = self.of("setup")[0]

    def of(self, kind: str) -> list[Event]:
        return [event for event in self.events if event["ev"] == kind]

    def calls(self, *ops: str) -> list[Event]:
        return [call for call in self.of("call") if call["op"] in ops]

    def during(self, phase: str, calls: Iterable[Event]) -> list[Event]:
        """The calls that began and ended within a phase, which lasts until the next one."""
        marks = self.of("phase")
        ends = [mark["t"] for mark in marks[1:]] + [math.inf]
        spans = [(mark["t"], end) for mark, end in zip(marks, ends) if mark["name"] == phase]
        return [call for call in calls if any(start <= call["t0"] and call["t1"] <= end for start, end in spans)]

    def holders(self, at: float) -> dict[str, dict[int, set[str]]]:
        """The surviving hosts on whose disks each slot of each file was whole at that time."""
        dead = {name for fault in self.of("fault") if fault["kind"] == "kill-for-good" and fault["t"] < at for name in fault["nodes"]}
        states = {(cid, index, look["host"]): state for look in self.of("look") if look["t"] <= at for cid, index, state, *_ in look["changes"]}
        files: dict[str, dict[int, set[str]]] = collections.defaultdict(dict)
        for (cid, index, host), state in states.items():
            if state == "ok" and host not in dead:
                files[cid].setdefault(index, set()).add(host)
        return files


@dataclass
class Forgery:
    """A change to one event of a good record, after which the judge must find `rule` broken."""
    rule: str
    candidates: Callable[[History], list[Event]]
    change: Event


def succeeded(call: Event) -> bool:
    return call.get("exit") == 0 or 200 <= call.get("http", 0) < 300 and "broken" not in call


def denied_to_exist(call: Event) -> bool:
    return bool(call.get("exit") == 3 or call.get("http") == 404)


def unavailable(call: Event) -> bool:
    return bool(call.get("exit") == 4 or call.get("http") == 503)


def successes(calls: Iterable[Event]) -> list[Event]:
    return [call for call in calls if succeeded(call)]


def right_bytes(file: Event) -> bool:
    return bool(file["got"] == file["want"] and file["got_len"] == file["want_len"])


def judge_processes(history: History, verdict: Verdict) -> None:
    for call in history.of("call") + history.of("command"):
        verdict.require("P9 no call hangs or crashes", not call.get("hung") and "dump" not in call, call)
    ended = {event["node"]: event for event in history.of("exit")}
    for node in history.of("node"):
        verdict.require("P9 no node ends by itself", not node["panic"] and node["node"] not in ended, ended.get(node["node"], node))
