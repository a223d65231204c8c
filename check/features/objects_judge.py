"""Judges the record that objects.py leaves."""
from features.verdict import Event, Forgery, History, Verdict, denied_to_exist, right_bytes, succeeded, successes

TRUE_BYTES = "P94 an object or a range of it has the bytes that were put, copied or uploaded"
PRESENT = "P90 a confirmed object is never 404, and is listed with its size"
ABSENT = "P95 an object that was refused, aborted, left unfinished or deleted is not there"
REFUSED = "P95 a body that fails its checksum is refused"
ALL_OR_NONE = "P95 DeleteObjects deletes all or none"
FINAL = "P11 everything can be read at the end"


class Bucket:
    """What the writes and deletions that were recorded allow a call to see."""

    def __init__(self, history: History) -> None:
        self.writes = {write["key"]: write for write in history.calls("write") if not 400 <= write["http"] < 500}
        self.deletes = {key: delete for delete in history.calls("delete") for key in delete["keys"]}

    def must_have(self, key: str, call: Event) -> bool:
        return ended_before(self.writes.get(key), call) and not began_before(self.deletes.get(key), call)

    def may_have(self, key: str, call: Event) -> bool:
        return began_before(self.writes.get(key), call) and not ended_before(self.deletes.get(key), call)


def ended_before(change: Event | None, call: Event) -> bool:
    return bool(change and change["confirmed"] and change["t1"] < call["t0"])


def began_before(change: Event | None, call: Event) -> bool:
    return bool(change and change["t0"] <= call["t1"])


def judge(history: History, verdict: Verdict) -> None:
    bucket = Bucket(history)
    for read in history.calls("read"):
        verdict.require(TRUE_BYTES, right_bytes(read) if succeeded(read) else read["got"] == read["want"], read)
        if bucket.must_have(read["key"], read):
            verdict.require(PRESENT, not denied_to_exist(read), read)
        elif not bucket.may_have(read["key"], read):
            verdict.require(ABSENT, not succeeded(read), read)
    deletes = history.calls("delete")
    for listing in successes(history.calls("list")):
        sizes, evidence = listing["sizes"], {**listing, "sizes": None}
        missing = [key for key, write in bucket.writes.items() if bucket.must_have(key, listing) and sizes.get(key) != write["size"]]
        extra = [key for key in sizes if not bucket.may_have(key, listing)]
        halved = [delete for delete in deletes if delete["t0"] < listing["t0"] and len({key in sizes for key in delete["keys"]}) > 1]
        for rule, wrong in (PRESENT, missing), (ABSENT, extra), (ALL_OR_NONE, halved):
            verdict.require(rule, not wrong, {**evidence, "wrong": wrong})
    for put in history.calls("spoiled"):
        verdict.require(REFUSED, not succeeded(put), put)
    for call in history.during("final", history.of("call")):
        verdict.require(FINAL, succeeded(call) or call["op"] == "read" and denied_to_exist(call), call)


def final_reads(history: History, kind: str) -> list[Event]:
    return [read for read in history.during("final", history.calls("read")) if read["key"].startswith(kind)]


def confirmed(history: History, op: str) -> list[Event]:
    return [call for call in history.calls(op) if call["confirmed"]]


FORGERIES = [
    Forgery(TRUE_BYTES, lambda h: successes(final_reads(h, "upload/")), dict(got="other bytes")),
    Forgery(TRUE_BYTES, lambda h: successes(final_reads(h, "copy/")), dict(got_len=0)),
    Forgery(PRESENT, lambda h: successes(final_reads(h, "put/"))[:1], dict(http=404)),
    Forgery(PRESENT, lambda h: confirmed(h, "write")[:1], dict(size=0)),
    Forgery(ABSENT, lambda h: final_reads(h, "spoiled/"), dict(http=200)),
    Forgery(REFUSED, lambda h: [put for put in h.calls("spoiled") if put["http"] == 400 and "broken" not in put], dict(http=200)),
    Forgery(ALL_OR_NONE, lambda h: confirmed(h, "delete"), dict(keys=["put/0", "never/0"])),
    Forgery(FINAL, lambda h: final_reads(h, "put/"), dict(http=503)),
]
