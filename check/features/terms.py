"""Files are stored for a term and for good, with the same bytes too, while keepers and hosts fail. The story goes on until every term has ended.

Times are the check's own, so it holds with wrong clocks too. A term counts from just before the store began.
"""
import collections
import contextlib
import functools
import glob
import itertools
import json
import os
import random
import re
import time
from dataclasses import dataclass
from typing import Iterator

from faults import Faults
from features.clients import brief_outage, retry, running, scratch
from features.s3 import Front
from features.stories import MISSING, Teller, need, outcome, unless_cut_short
from features.verdict import Event, succeeded
from load import KIB, File, digest, lines
from swarm import Node

FLAG = "P391 a file has a term only by its writer's flag, and only one that is allowed"
SUCCESSOR = "P392 no permanent slot leaves without a successor"
FOR_GOOD = "P392 a permanent file outlasts its temporary twin"
READABLE = "P393 a temporary file is readable for its whole term"
REPAIRED = "P393 a temporary file is repaired within its term"
NOT_TAKEN = "P394 nothing takes a temporary copy for a permanent one"
EXPIRED = "P395 what has ended says expired, and stops no other file"
ABSENT = "P395 through S3, what has ended is absent"
ROOM = "P396 temporary slots leave the disks after their term"
RULES = [FLAG, SUCCESSOR, FOR_GOOD, READABLE, REPAIRED, NOT_TAKEN, EXPIRED, ABSENT, ROOM]

DEADLINE, TERM_SECONDS, PART = 30, 90, 512 * KIB
TERM = f"{TERM_SECONDS}s"
SIZES = [300, 140 * KIB, 2 * PART + 1]
HISTORY, SNAPSHOTS = "history", "snapshots"

Slot = tuple[str, int]  # a content ID and an index


@dataclass
class Temporary:
    file: File
    line: Event  # of a list
    ends: float


class Story(Teller):
    def __init__(self, chaos: Faults) -> None:
        super().__init__(chaos)
        self.front = Front(chaos.swarm, 1, "--keep", f"{SNAPSHOTS}={TERM}")
        self.temporary: list[Temporary] = []
        self.permanent: list[File] = []
        self.numbers = itertools.count()
        self.seen: dict[Node, set[Slot]] = {}

    def rows(self, host: Node, afresh: bool = False) -> list[Event]:
        """The whole slots on a host's disk. The swarm's own ledger does not tell twins apart."""
        with host.disk:
            if afresh:
                self.chaos.swarm.inspect(host)
            return [row for row in host.rows.values() if row.get("ok")]

    def holders(self, cid: str, term: str | None) -> int:
        """How many of a file's slots are on hosts that are alive."""
        alive = [host for host in self.chaos.hosts if host not in self.chaos.dead]
        return len({row["index"] for host in alive for row in self.rows(host) if row["cid"] == cid and row.get("term") == term})

    def watch_permanent(self, r: random.Random, folder: str) -> None:
        """A slot counts from when a packing list has it, or its store is acknowledged. Until then its host may discard it."""
        def permanent(host: Node, afresh: bool) -> set[Slot]:
            acked = {file.cid for file in self.permanent}
            return {(row["cid"], row["index"]) for row in self.rows(host, afresh)
                    if "term" not in row and (row["cid"] in acked or row["sealed"] and not row.get("unlisted"))}

        for host in self.chaos.hosts:
            before, self.seen[host] = self.seen.get(host, set()), permanent(host, False)
            if left := before - self.seen[host]:
                anywhere = {(row["cid"], row["index"]) for other in self.chaos.hosts for row in self.rows(other, True) if "term" not in row}
                self.expect(SUCCESSOR, sorted(left - anywhere), [], host=host.name, left=len(left))

    def store_for_good(self, data: bytes) -> None:
        line = self.must_put(data)
        self.permanent.append(File(data))
        self.expect(FLAG, line.get("term"), None, line=line)

    def store_for_a_term(self, data: bytes) -> Temporary:
        began = time.monotonic()
        line = self.must_put(data, "--keep", TERM)
        self.expect(FLAG, [line.get("term"), "ends" in line], [TERM, True], line=line)
        self.temporary.append(stored := Temporary(File(data), line, began + TERM_SECONDS))
        return stored

    def store_some(self, r: random.Random, folder: str) -> None:
        """A new file, twins in either order or at once, or a temporary file again, which must then last a whole term more."""
        data = r.randbytes(r.choice(SIZES))
        stores = [functools.partial(unless_cut_short, lambda *_, store=store: store(data), r, folder) for store in (self.store_for_good, self.store_for_a_term)]
        match r.choice(["alone", "again", "in turn", "at once"]):
            case "alone":
                self.store_for_a_term(data)
            case "again":
                self.store_for_a_term(r.choice(self.temporary).file.data)
            case "in turn":
                for store in r.sample(stores, 2):
                    store()
            case "at once":
                self.chaos.together(*stores)

    @contextlib.contextmanager
    def listed(self, *items: Event) -> Iterator[str]:
        with scratch(self.chaos) as folder:
            with open(path := os.path.join(folder, "list"), "w") as f:
                f.writelines(json.dumps(item) + "\n" for item in items)
            yield path

    def read_the_oldest(self, r: random.Random, folder: str) -> None:
        """Reads one of the files that are nearest to their ends. A permanent twin would hide its loss, so the disks are looked at too.

        The last look at a disk may be older than a new file, so one of under two graces is left for later.
        """
        if running_terms := [stored for stored in self.temporary if stored.ends > time.monotonic() + 1]:
            stored = r.choice(sorted(running_terms, key=lambda stored: stored.ends)[:3])
            got, slots = outcome(*self.cli("get", stored.file.cid)), self.holders(stored.file.cid, TERM)
            if stored.ends > time.monotonic() and stored.ends - time.monotonic() < TERM_SECONDS - self.chaos.grace * 2:
                self.expect(READABLE, [got, slots >= self.chaos.o.k], [digest(stored.file.data), True], left=stored.ends - time.monotonic(), slots=slots)

    def lose_a_host(self) -> None:
        """The host has a slot of a temporary file that is a third of the way through its term."""
        stored = self.store_for_a_term(self.chaos.r.randbytes(140 * KIB))
        time.sleep(TERM_SECONDS / 3)
        hosts = [host for host in self.chaos.hosts if any(row["cid"] == stored.file.cid for row in self.rows(host))]
        with self.chaos.some(self.chaos.r, hosts, 1) as chosen:
            self.chaos.kill_for_good(chosen)
        time.sleep(DEADLINE + self.chaos.grace)
        self.expect(REPAIRED, [len(chosen), self.holders(stored.file.cid, TERM)], [1, self.chaos.o.n])

    def move_permanent_shelves(self) -> None:
        """A host is away for so long that it must hand its shelves over."""
        hosts = [host for host in self.chaos.hosts if self.seen.get(host) and host not in self.chaos.dead]
        with self.chaos.some(self.chaos.r, hosts, 1) as chosen:
            self.chaos.outage(chosen, "stop", 4)

    def s3(self, method: str, path: str, body: bytes = b"", header: str = "") -> tuple[Event, bytes]:
        call, reply = self.front.request(method, path, body, header)
        self.record.add("command", **call)
        return call, reply

    def must_s3(self, method: str, path: str, body: bytes = b"") -> bytes:
        call, reply = self.s3(method, path, body)
        need(succeeded(call), call)
        return reply

    def upload_in_parts(self, path: str, data: bytes) -> None:
        found = re.search(r"<UploadId>(.*)</UploadId>", self.must_s3("POST", f"{path}?uploads=").decode())
        upload = f"{path}?uploadId={found and found[1]}"
        etag = self.s3("PUT", upload.replace("?", "?partNumber=1&"), data)[0]["etag"]
        self.must_s3("POST", upload, f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>".encode())

    def fill_the_names(self, files: dict[str, bytes]) -> None:
        """Leaves SNAPSHOTS with a temporary path for each way of storing, and one that was made permanent."""
        for bucket in HISTORY, SNAPSHOTS:
            self.must_s3("PUT", bucket)
        self.must_put(files["by-put"], "--name", SNAPSHOTS, "--keep", TERM, path="by-put")
        self.must_s3("PUT", f"{SNAPSHOTS}/by-s3", files["by-s3"])
        for key in "in-parts", "kept":
            self.upload_in_parts(f"{SNAPSHOTS}/{key}", files[key])
        self.expect(FLAG, self.put(b"x", "--keep", "7d")[0]["exit"], 2)
        self.expect(NOT_TAKEN, self.cli("verify", File(files["by-put"]).cid)[0]["exit"], 4)
        self.expect(NOT_TAKEN, self.s3("PUT", f"{HISTORY}/copy", header=f"x-amz-copy-source: {SNAPSHOTS}/by-s3")[0]["http"], 400)
        self.must_put(files["kept"], "--name", SNAPSHOTS, "--remove", "--min-age", "0", path="kept")
        self.permanent.append(File(files["kept"]))

    def temporary_on_disks(self) -> int:
        alive = [host for host in self.chaos.hosts if host not in self.chaos.dead]
        return sum(sum("term" in row for row in self.rows(host)) + len(glob.glob(f"{host.data}/*.{TERM}.*.trash")) for host in alive)

    def after_every_term(self, files: dict[str, bytes]) -> None:
        time.sleep(max(0, max(stored.ends for stored in self.temporary) + TERM_SECONDS / 2 - time.monotonic()))
        retry(self.chaos, lambda: not self.temporary_on_disks())
        self.expect(ROOM, self.temporary_on_disks(), 0)
        for file in self.permanent:
            self.expect(FOR_GOOD, [self.get(file.data), self.cli("verify", file.cid)[0]["exit"]], [digest(file.data), 0], cid=file.cid)
        twins = {file.cid for file in self.permanent}
        for stored in [stored for stored in self.temporary if stored.file.cid not in twins][:5]:
            with self.listed(stored.line) as path:
                call, out = self.cli("get", "--json", "--list", path, "--into", "restored")
            self.expect(EXPIRED, [call["exit"], lines(out)[0].get("cause"), self.get(stored.file.data)], [3, "expired", MISSING], call=call)
        with scratch(self.chaos) as folder:
            call, out = self.cli("get", "--json", "--name", SNAPSHOTS, "--into", folder)
            causes = collections.Counter(line.get("cause") for line in lines(out) if "path" in line)
            self.expect(EXPIRED, [call["exit"], causes["expired"], os.listdir(folder)], [3, len(files) - 1, ["kept"]], call=call)
        self.expect(EXPIRED, len(lines(self.cli("ls", "--json", SNAPSHOTS)[1])), len(files))
        for key in files:
            statuses = [self.s3("GET", f"{SNAPSHOTS}/{key}")[0]["http"], self.load.http("GET", f"/names/{SNAPSHOTS}/{key}")[0].get("http")]
            self.expect(EXPIRED, statuses, [200, 200] if key == "kept" else [404, 410], key=key)
            self.expect(ABSENT, self.s3("GET", f"{SNAPSHOTS}/{key}", header="if-none-match: *")[0]["http"], 304 if key == "kept" else 404, key=key)
        self.expect(ABSENT, re.findall(r"<Key>(.*?)</Key>", self.must_s3("GET", SNAPSHOTS).decode()), ["kept"])
        self.expect(ABSENT, self.s3("PUT", f"{SNAPSHOTS}/copy", header=f"x-amz-copy-source: {SNAPSHOTS}/by-s3")[0]["http"], 404)
        self.expect(ABSENT, self.s3("PUT", f"{SNAPSHOTS}/by-s3", b"new", "if-none-match: *")[0]["http"], 200)


def play(chaos: Faults) -> None:
    s, r = Story(chaos), chaos.r
    files = {"by-put": r.randbytes(2 * PART + 1), "by-s3": r.randbytes(300), "in-parts": r.randbytes(140 * KIB), "kept": r.randbytes(140 * KIB)}
    with running(chaos, (s.watch_permanent, .5), (s.read_the_oldest, 1)):
        s.fill_the_names(files)
        for size in SIZES:
            s.store_for_good(r.randbytes(size))
            s.store_for_a_term(r.randbytes(size))
        with running(chaos, (functools.partial(unless_cut_short, s.store_some), 2)):
            s.lose_a_host()
            s.move_permanent_shelves()
            chaos.lanes(6, lambda r: brief_outage(chaos, r, chaos.keepers, 1), lambda r: brief_outage(chaos, r, chaos.hosts, 2))
        chaos.outage(chaos.keepers, "kill", 1)
        s.after_every_term(files)
