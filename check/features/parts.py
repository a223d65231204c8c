"""Files in parts, whose stores and fetches are killed and run again while keepers and hosts fail."""
import itertools
import os
import random
import time

from faults import Faults
from features.clients import brief_outage, phase, retry, running, scratch
from features.verdict import Event, Forgery, History, Verdict, denied_to_exist, right_bytes, succeeded, successes
from load import KIB, File, compare, lines, read

PART = 1024 * KIB


class Clients:
    def __init__(self, chaos: Faults) -> None:
        self.chaos, self.load, self.record = chaos, chaos.load, chaos.record
        self.direct_seconds = .2  # of the last store that ran to its end with no relays

    def store(self, r: random.Random, folder: str) -> None:
        file = File(r.randbytes(r.choice([PART + 1, 2 * PART, 3 * PART - 1, r.randrange(PART + 1, 5 * PART)])))
        file.write(folder + "/f")
        seconds = len(file.data) * 8 / 27e6  # Hosts relay it.
        for _ in range(r.randint(0, 3)):
            if r.random() < .5:
                self.load.put({"f": file}, folder, ["--rate", "27mbit", "f"], meddle=(r.uniform(.1, seconds), "kill"))
            else:  # On one machine a client relays only under --rate.
                self.load.put({"f": file}, folder, ["f"], why="direct", meddle=(r.uniform(.2, 1) * self.direct_seconds, "kill"))
            with scratch(self.chaos) as other:
                self.load.get(file, r, other)
        how = r.choice(["path", "path", "pipe", "gateway"])
        if how == "gateway":
            self.load.post(file)
        elif how == "pipe":
            self.load.put({"-": file}, folder, ["-"], stdin=file.data)
        else:
            began = time.monotonic()
            self.load.put({"f": file}, folder, ["f"])
            self.direct_seconds = min(1, time.monotonic() - began)

    def fetch(self, r: random.Random, folder: str) -> None:
        file = self.load.old_file(r)
        seconds = len(file.data) * 8 / 20e6
        for meddle in [(r.uniform(.1, seconds), "kill") for _ in range(r.randint(1, 2))] + [None]:
            resumed = any(name.endswith(".part") for name in os.listdir(folder))
            args = ["get", file.cid, "-o", "out"] + (["--rate", "20mbit"] if meddle else [])
            call, _ = self.load.cli(args, folder, self.load.timeout, meddle=meddle)
            got = read(folder + "/out")
            result = dict(cid=file.cid, named=got is not None, **compare(got or b"", file.data))
            self.record.add("call", op="get", files=[result], resumed=resumed, left=os.listdir(folder), **call)

    def look_up(self, file: File, folder: str) -> None:
        call, out = self.load.cli(["stat", "--json", file.cid], folder)
        parts = (lines(out) or [{}])[0].get("parts", [])
        self.record.add("call", op="stat", cid=file.cid, size=len(file.data), parts=parts, **call)


def play(chaos: Faults) -> None:
    c, load, r = Clients(chaos), chaos.load, chaos.r
    with scratch(chaos) as folder:
        c.store(r, folder)
    with running(chaos, (c.store, 1), (c.store, 1), (c.fetch, .3), (c.fetch, .3), (load.fetch_one, .3), (load.get_one, 1)):
        chaos.lanes(5, lambda r: brief_outage(chaos, r, chaos.keepers, 1), lambda r: brief_outage(chaos, r, chaos.hosts, 3))
        chaos.kill_for_good(r.sample(chaos.hosts, 3))
        chaos.wait(2)
    retry(chaos, load.settled)
    for host in chaos.hosts:
        chaos.swarm.look(host)
    phase(chaos, "final")
    with scratch(chaos) as folder:
        for file in load.acked:
            c.look_up(file, folder)
        load.verify(load.acked, folder, True, load.patience)
        chaos.kill_for_good(r.sample([host for host in chaos.hosts if host not in chaos.dead], chaos.o.n - chaos.o.k))
        load.get_list(load.acked, folder, False, load.patience)


SAME_ID = "P87 a file in parts has the ID of its whole content"
TRUE_BYTES = "P2 a read has the right bytes"
READABLE = "P3 an acknowledged file can be read"
NOT_DENIED = "P16 an acknowledged file is never not_found"
WHOLE = "P19 a file gets its name only when it is whole"
RESUMED = "P88 a fetch that is run again ends with the file alone"
TILED = "P87 stat lists parts that make up the file"
REPAIRED = "P4 every part ends with n slots on distinct running hosts"
FINAL = "P11 everything can be read and proved at the end"


def judge_reads(history: History, verdict: Verdict) -> None:
    acked: dict[str, float] = {}
    for put in history.calls("put"):
        for file in put["files"]:
            if file["acked"]:
                acked.setdefault(file["cid"], put["t1"])
                verdict.require(SAME_ID, (file["said_cid"], file["said_size"]) == (file["cid"], file["size"]), put)
    for get in history.calls("get", "get-list"):
        for file in get["files"]:
            evidence = {**get, "files": [file]}
            verdict.require(TRUE_BYTES, right_bytes(file) if succeeded(get) else file["got"] == file["want"], evidence)
            if file.get("named"):
                verdict.require(WHOLE, right_bytes(file), evidence)
            if acked.get(file["cid"], get["t0"]) < get["t0"]:
                verdict.require(NOT_DENIED, not denied_to_exist(get), evidence)
                verdict.require(READABLE, succeeded(get) or "meddled" in get, evidence)  # At most n-k hosts are ever away.
        if get.get("resumed") and succeeded(get):
            verdict.require(RESUMED, get["left"] == ["out"], get)


def judge_parts(history: History, verdict: Verdict) -> None:
    final = history.during("final", history.of("call"))
    holders = history.holders(final[0]["t0"])
    for stat in history.calls("stat"):
        sizes = [part["size"] for part in stat["parts"]]
        offsets = [part["offset"] for part in stat["parts"]] + [stat["size"]]
        verdict.require(TILED, offsets == [0, *itertools.accumulate(sizes)] and max(sizes, default=0) == PART, stat)
        for part in stat["parts"]:
            slots = holders[part["cid"]]
            verdict.require(REPAIRED, len(slots) == history.setup["n"] <= len(set().union(*slots.values())), dict(part=part, slots=slots))
    for call in final:
        verdict.require(FINAL, succeeded(call), {**call, "files": None})


def judge(history: History, verdict: Verdict) -> None:
    judge_reads(history, verdict)
    judge_parts(history, verdict)


def last_read(history: History) -> list[Event]:
    return history.calls("get-list")


def killed_direct_stores(history: History) -> list[Event]:
    return [put["files"][0] for put in history.calls("put") if put["why"] == "direct" and "meddled" in put]


FORGERIES = [
    Forgery(SAME_ID, lambda h: successes(h.calls("put"))[0]["files"], dict(said_cid="another")),
    Forgery(SAME_ID, killed_direct_stores, dict(acked=True, said_cid="another", said_size=0)),
    Forgery(TRUE_BYTES, lambda h: last_read(h)[0]["files"], dict(got="other bytes")),
    Forgery(WHOLE, lambda h: [get["files"][0] for get in h.calls("get") if "meddled" in get], dict(named=True, got_len=1)),
    Forgery(READABLE, last_read, dict(exit=4)),
    Forgery(NOT_DENIED, last_read, dict(exit=3)),
    Forgery(RESUMED, lambda h: [get for get in successes(h.calls("get")) if get.get("resumed")], dict(left=["out", "another"])),
    Forgery(TILED, lambda h: h.calls("stat")[0]["parts"], dict(offset=1)),
    Forgery(REPAIRED, lambda h: h.calls("stat")[0]["parts"], dict(cid="on no disk")),
    Forgery(FINAL, lambda h: h.calls("verify"), dict(exit=1)),
]
