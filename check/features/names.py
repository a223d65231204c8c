"""Racing writers and readers of one name, through the command, the gateway and two S3 fronts.

No two writes send the same bytes, so a read shows which write it saw. A path's folder says how it is used:
  once/  written once      hot/  overwritten by everyone      gone/  written, then deleted
  lock/  raced for with If-None-Match      swap/  replaced with If-Match      never/  never written
"""
import functools
import itertools
import pathlib
import random
import shutil
from xml.etree import ElementTree

from faults import Faults
from features.clients import Work, brief_outage, phase, retry, running, scratch
from features.s3 import Front
from features.verdict import Event, denied_to_exist, succeeded
from load import KIB, digest, lines

LABEL = "history"
HOT = ["hot/0", "hot/1", "hot/2"]


class Clients:
    def __init__(self, chaos: Faults) -> None:
        self.chaos, self.load, self.record = chaos, chaos.load, chaos.record
        self.fronts = [Front(chaos.swarm, number) for number in (1, 2)]
        self.numbers, self.paths, self.name = itertools.count(), list(HOT), ""
        self.versions: list[int] = []  # those that `put` has acknowledged

    def note(self, op: str, call: Event, **fields: object) -> Event:
        self.record.add("call", op=op, **call, **fields)
        return call

    def cli(self, args: list[str], folder: str, kill_after: float = 0) -> tuple[Event, list[Event]]:
        """Runs a command as a new machine would, with nothing saved beside its config."""
        config = shutil.copy(self.chaos.swarm.config, folder)
        call, out = self.load.cli([*args, "--json"], folder, self.chaos.grace / 2, meddle=kill_after and (kill_after, "kill"), config=config)
        return call, lines(out)

    def new_path(self, kind: str) -> str:
        self.paths.append(path := f"{kind}/{next(self.numbers)}")
        return path

    @staticmethod
    def new_bytes(r: random.Random) -> bytes:
        return r.randbytes(r.choice([16, 300, 300, 4 * KIB, 4 * KIB, 140 * KIB]))  # The largest are not packed.

    def put_object(self, r: random.Random, path: str, condition: str = "") -> Event:
        data = self.new_bytes(r)
        call, _ = r.choice(self.fronts).request("PUT", f"{LABEL}/{path}", data, condition)
        return self.note("write", call, values={path: digest(data)}, condition=condition)

    def put_any(self, r: random.Random, folder: str) -> None:
        self.put_object(r, r.choice(HOT) if r.random() < .6 else self.new_path("once"))

    def put_and_delete(self, r: random.Random, folder: str) -> None:
        path = self.new_path("gone")
        if succeeded(self.put_object(r, path)):
            self.note("write", r.choice(self.fronts).request("DELETE", f"{LABEL}/{path}")[0], values={path: None})
            self.get_object(r.choice(self.fronts), path)

    def race(self, r: random.Random, path: str, condition: str) -> None:
        self.chaos.together(*[functools.partial(self.put_object, random.Random(r.random()), path, condition) for _ in range(4)])
        self.get_object(r.choice(self.fronts), path)

    def race_to_create(self, r: random.Random, folder: str) -> None:
        self.race(r, self.new_path("lock"), "If-None-Match: *")

    def race_to_replace(self, r: random.Random, folder: str) -> None:
        seen = self.get_object(r.choice(self.fronts), "swap/0")
        if succeeded(seen) or denied_to_exist(seen):
            self.race(r, "swap/0", f"If-Match: {seen['etag']}" if succeeded(seen) else "If-None-Match: *")

    def put_folder(self, r: random.Random, folder: str, may_kill: bool = True) -> bool:
        files = {path: self.new_bytes(r) for path in (r.choice(HOT), self.new_path("once"), self.new_path("once"))}
        for path, data in files.items():
            file = pathlib.Path(folder, "in", path)
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_bytes(data)
        call, said = self.cli(["put", "--name", LABEL, "in"], folder, r.uniform(.03, .3) if may_kill and r.random() < .3 else 0)
        if succeeded(call):
            self.name, call["version"] = said[-1]["name"], said[-1]["version"]
            self.versions.append(call["version"])
        return succeeded(self.note("write", call, values={path: digest(data) for path, data in files.items()}))

    def note_read(self, path: str, call: Event, body: bytes) -> Event:
        values = {path: digest(body)} if succeeded(call) else {path: None} if denied_to_exist(call) else {}
        return self.note("read", call, values=values)

    def get_object(self, front: Front, path: str) -> Event:
        return self.note_read(path, *front.request("GET", f"{LABEL}/{path}"))

    def get_any(self, r: random.Random, folder: str) -> None:
        path = r.choice(r.choice([HOT, HOT, self.paths[-8:], self.paths, ["never/0"]]))
        if r.random() < .25:
            self.note_read(path, *self.load.http("GET", f"/names/{self.name}/{path}")[:2])
        else:
            self.get_object(r.choice(self.fronts), path)

    def list_objects(self, r: random.Random, folder: str) -> None:
        call, body = r.choice(self.fronts).request("GET", f"{LABEL}?list-type=2")
        page = ElementTree.fromstring(body if succeeded(call) else "<none/>")
        if page.findtext("{*}IsTruncated") != "true":
            self.note("list", call, paths=[key.text for key in page.iterfind("{*}Contents/{*}Key")])

    def ls(self, r: random.Random, folder: str) -> None:
        call, said = self.cli(["ls", LABEL], folder)
        files = [line for line in said if "path" in line]
        self.note("list", call, paths=[file["path"] for file in files], version=files[0]["version"] if files else 0)

    def restore(self, name: str, folder: str) -> tuple[Event, dict[str, str]]:
        call, _ = self.cli(["get", "--name", name, "--into", "into"], folder)
        into = pathlib.Path(folder, "into")
        return call, {str(file.relative_to(into)): digest(file.read_bytes()) for file in into.glob("*/[0-9]*")}

    def get_version(self, r: random.Random, folder: str, version: int = 0) -> None:
        version = version or r.choice(r.choice([self.versions[:2], self.versions[-2:], self.versions]))
        call, values = self.restore(f"{LABEL}@{version}", folder)
        self.note("read-version", call, version=version, values=values)

    def get_latest(self, r: random.Random, folder: str) -> bool:
        paths = list(self.paths)
        call, values = self.restore(LABEL, folder)
        return succeeded(self.note("read", call, values=dict.fromkeys(paths) | values if succeeded(call) else values))

    def read_every_way(self, r: random.Random) -> None:
        for front in self.fronts:
            self.get_object(front, r.choice(HOT))
            self.get_object(front, "never/0")
        works: list[Work] = [self.ls, self.list_objects, self.get_latest, self.get_version]
        for work in works:
            with scratch(self.chaos) as folder:
                work(r, folder)

    def await_writes(self, r: random.Random) -> None:
        def attempt() -> bool:
            with scratch(self.chaos) as folder:
                return self.put_folder(r, folder, may_kill=False)
        retry(self.chaos, attempt)

    def resume(self) -> bool:
        """The dead hosts are a tenth of all, and may still have over a tenth of the seats. Only then does the admin end the wait, as the runbook says."""
        status = self.load.status_now(None, self.chaos.swarm.work) or {}
        if status.get("hosts_unheard") == len(self.chaos.dead) and status.get("seats_heard", 0) < .9 * status.get("seats_awaited", 0):
            self.chaos.step("end-wait", "--timeout", f"{self.chaos.grace}s")
        with scratch(self.chaos) as folder:
            return succeeded(self.note("resume", self.cli(["name", "resume", LABEL], folder)[0]))


def play(chaos: Faults) -> None:
    """Fronts, keepers and hosts fail at random. Then most keepers are killed, then all, and at last they lose their disks."""
    c, r = Clients(chaos), chaos.r
    c.await_writes(r)
    fronts = [front.node for front in c.fronts]
    with running(chaos, (c.put_any, .2), (c.put_any, .2), (c.put_folder, .5), (c.put_and_delete, 1), (c.race_to_create, .8), (c.race_to_replace, .8),
                 *[(c.get_any, .1)] * 3, (c.list_objects, 1), (c.ls, 1), (c.get_version, 2), (c.get_latest, 4)):
        chaos.lanes(6, lambda r: brief_outage(chaos, r, fronts, 1), lambda r: brief_outage(chaos, r, chaos.keepers, 1),
                    lambda r: brief_outage(chaos, r, chaos.hosts, 3))
        chaos.kill_for_good(r.sample(chaos.hosts, 2))
        for name, keepers in ("no-quorum", r.sample(chaos.keepers, len(chaos.keepers) // 2 + 1)), ("no-keeper", chaos.keepers):
            with chaos.away(keepers, "kill"):
                chaos.wait(.1)  # for answers that were on their way
                phase(chaos, name)
                with running(chaos, (c.get_version, .3)):
                    chaos.wait(2.5)
                phase(chaos, "recovery")
            c.await_writes(r)
    c.await_writes(r)
    phase(chaos, "final")
    c.read_every_way(r)
    phase(chaos, "recovery")

    with chaos.away(chaos.keepers, "kill"):
        chaos.forget(chaos.keepers)
    phase(chaos, "catalog-lost")
    with running(chaos, (c.get_any, .2), (c.put_any, 1), (c.get_version, 1), (c.get_latest, 1)):
        chaos.wait(3)
    phase(chaos, "recovery")
    retry(chaos, c.resume)
    c.await_writes(r)
    phase(chaos, "final")
    c.read_every_way(r)
