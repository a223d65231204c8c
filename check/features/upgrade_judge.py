"""Judges the record of upgrade.py."""
from features.verdict import Event, Forgery, History, Verdict, denied_to_exist, right_bytes, succeeded

LOADED = "P75 (control) the old program left trash, open groups, a damaged slot and a part of a rebuild"
SHELVES_KEPT = "P75 an upgraded host keeps every shelf, and its trash"
STEPS_WORK = "P75 the changelog's commands work"
WARNED = "P75 status counts the hosts that are too old"
NO_WAY_BACK = "P75 the old program refuses an upgraded folder, and alters nothing"
NEW_CODE = "P86 (control) new files get the new code"
NOT_BANNED = "P34 nobody is banned"
TRUE_BYTES = "P2 a read has the right bytes"
READABLE = "P3 an acknowledged file can be read from the upgrade on"
NOT_DENIED = "P16 an acknowledged file is never not_found"
DENIES = "P17 an upgraded network goes on saying not_found"
REMOVED = "P22 put removes only what was acknowledged"
SENT_ONCE = "P86 no stored file is sent again"
REPAIRED = "P4 a deadline after the loss, every file has n slots on distinct running hosts"
FINAL = "P11 everything can be read and proved at the end"


def acknowledged(history: History) -> dict[str, float]:
    """When each file was first acknowledged."""
    return {file["cid"]: put["t1"] for put in reversed(history.calls("put")) for file in put["files"] if file["acked"]}


def judge_upgrade(history: History, verdict: Verdict) -> None:
    (left,), (shelves,), (old, new) = history.of("inherited"), history.of("shelves"), history.of("slot")
    verdict.require(LOADED, left["trash"] and left["open_slots"] and left["damaged_slots"] and left["rebuilt"] < 1, left)
    verdict.require(SHELVES_KEPT, set(shelves["before"]) <= set(shelves["after"]), shelves)
    verdict.require(NEW_CODE, 0 < old["length"] < new["length"], dict(old=old, new=new))
    for step in history.of("step"):
        verdict.require(STEPS_WORK, succeeded(step), step)
    for call in history.calls("versions"):
        verdict.require(WARNED, any(text.startswith(f"{call['old_hosts']} host") and "too old" in text for text in call["warnings"]), call)
    for run in history.of("old-program"):
        locked_out = any(f"{lock}: is a directory" in run["error"] for lock in ("lock", "lock/held"))
        refused = run["exit"] == 1 and locked_out or run["exit"] == 2 and 'unknown code "lanes"' in run["error"]
        verdict.require(NO_WAY_BACK, refused and not run["changed"], run)
    for call in history.calls("status"):
        verdict.require(NOT_BANNED, not call["report"] or "banned" not in call["report"]["hosts"].values(), call)
    for call in history.calls("unknown"):
        verdict.require(DENIES, denied_to_exist(call), call)


def judge_reads(history: History, verdict: Verdict) -> None:
    """The clients read only what has been acknowledged."""
    reads = history.calls("get", "get-list")
    for get in reads:
        verdict.require(NOT_DENIED, not denied_to_exist(get) and all(file.get("code") != "not_found" for file in get["files"]), {**get, "files": None})
        for file in get["files"]:
            verdict.require(TRUE_BYTES, right_bytes(file) if succeeded(get) else file["got"] == file["want"], {**get, "files": [file]})
    for phase in ("upgraded", "no-keeper", "loss"):
        for get in history.during(phase, reads):
            verdict.require(READABLE, succeeded(get), {**get, "files": None, "phase": phase})


def judge_stores(history: History, verdict: Verdict) -> None:
    for file in removals(history):
        verdict.require(REMOVED, file["left"] or file["acked"], file)
    (again,) = history.of("stored-again")
    # The client still challenges the hosts. Sending the files would take over three times their size.
    verdict.require(SENT_ONCE, again["acked"] and 0 < again["sent"] < again["size"] / 10, again)
    began = next(put["t0"] for put in history.calls("put") if put["why"] == "again")
    first_seen = {(cid, *group): look["t"] for look in reversed(history.of("look")) for cid, _, state, *group in look["changes"] if state == "ok"}
    for (cid, group), seen in first_seen.items():  # At other times hosts are away, and a store that cannot prove n slots must send them.
        verdict.require(SENT_ONCE, not began < seen <= again["t"], dict(cid=cid, new_group=group, seen=seen))


def judge_end(history: History, verdict: Verdict) -> None:
    final = history.during("final", history.of("call"))
    holders = history.holders(final[0]["t0"])
    for cid in acknowledged(history):
        verdict.require(REPAIRED, len(holders[cid]) == history.setup["n"] <= len(set().union(*holders[cid].values())), dict(cid=cid, slots=holders[cid]))
    for call in final:
        verdict.require(FINAL, succeeded(call), {**call, "files": None})


def judge(history: History, verdict: Verdict) -> None:
    for part in (judge_upgrade, judge_reads, judge_stores, judge_end):
        part(history, verdict)


def removals(history: History) -> list[Event]:
    return [file for put in history.calls("put") for file in put["files"] if file.get("remove")]


FORGERIES = [
    Forgery(LOADED, lambda h: h.of("inherited"), dict(trash=0)),
    Forgery(SHELVES_KEPT, lambda h: h.of("shelves"), dict(after=[])),
    Forgery(STEPS_WORK, lambda h: h.of("step"), dict(exit=4)),
    Forgery(WARNED, lambda h: h.calls("versions"), dict(warnings=[])),
    Forgery(NO_WAY_BACK, lambda h: h.of("old-program"), dict(changed=["a file"])),
    Forgery(NEW_CODE, lambda h: h.of("slot"), dict(length=1)),
    Forgery(NOT_BANNED, lambda h: h.calls("status"), dict(report=dict(hosts=dict(h1="banned")))),
    Forgery(TRUE_BYTES, lambda h: h.calls("get-list")[-1]["files"], dict(got="other bytes")),
    Forgery(READABLE, lambda h: h.during("no-keeper", h.calls("get-list")), dict(exit=4)),
    Forgery(READABLE, lambda h: h.during("loss", h.calls("get-list")), dict(exit=4)),
    Forgery(NOT_DENIED, lambda h: h.during("upgrade", h.calls("get")), dict(exit=3)),
    Forgery(DENIES, lambda h: h.calls("unknown"), dict(exit=4, http=503)),
    Forgery(REMOVED, removals, dict(left=False, acked=False)),
    Forgery(SENT_ONCE, lambda h: h.of("stored-again"), dict(size=1)),
    Forgery(REPAIRED, lambda h: h.calls("put")[0]["files"], dict(cid="on no disk")),
    Forgery(FINAL, lambda h: h.calls("verify"), dict(exit=1)),
]
