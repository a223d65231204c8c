"""Keepers whose catalog lacks acknowledged writes, and who are not told so. They may be unsure, but never wrong."""
import re
import time

from faults import Faults
from features.clients import retry
from features.stories import UNAVAILABLE, Teller, need, outcome
from features.verdict import succeeded
from load import KIB, digest

NOT_DENIED = "P16 an old catalog denies no acknowledged file"
LATEST = "P82 an old catalog passes no old version off as the latest"
LISTED = "P91 a list of names is whole, or is an error"
PINNED = "P89 a second resume changes no acknowledged version"
RULES = [NOT_DENIED, LATEST, LISTED]


class Stories(Teller):
    def __init__(self, chaos: Faults) -> None:
        super().__init__(chaos)
        self.files: list[bytes] = []
        self.names: dict[str, list[str]] = {}  # what each may hold: its last acknowledged write, or a later one that failed

    def write(self, *labels: str, graces: float = 12) -> bool:
        """Stores a file, and writes to some names. It reports whether all that was acknowledged."""
        data = self.chaos.r.randbytes(300 * KIB)
        if acknowledged := succeeded(self.put(data, graces=graces)[0]):
            self.files.append(data)
        for label in labels:
            if succeeded(self.put(data := self.chaos.r.randbytes(300), "--name", label, graces=graces)[0]):
                self.names[label] = [digest(data)]
            else:
                self.names.get(label, []).append(digest(data))
                acknowledged = False
        return acknowledged

    def read_for(self, graces: float) -> None:
        until = time.monotonic() + graces * self.chaos.grace

        def read_file(data: bytes) -> None:
            self.expect(NOT_DENIED, self.get(data), digest(data), UNAVAILABLE)

        def read_name(label: str) -> None:
            self.expect(LATEST, self.read_name(label), *self.names[label], UNAVAILABLE, label=label)

        while time.monotonic() < until:
            readers = [self.record.spawn(read_file, data) for data in self.files[-4:]] + [self.record.spawn(read_name, label) for label in self.names]
            call, out = self.cli("ls", graces=.5)
            self.expect(LISTED, [label for label in self.names if label not in out.decode()] if succeeded(call) else outcome(call, b""), [], UNAVAILABLE)
            for reader in readers:
                reader.join()
            self.chaos.wait(.1)

    def resume(self, label: str) -> None:
        retry(self.chaos, lambda: self.chaos.step("end-wait", "--yes") and succeeded(self.cli("name", "resume", label)[0]))


def brief_rollback(chaos: Faults) -> None:
    """The keepers' disks go back by a moment, with every host up. The deadline is long, so that hosts seldom get news."""
    s = Stories(chaos)
    need(s.write("first"), "a write to a sound swarm")
    old = chaos.snapshot(chaos.keepers)
    need(s.write("first", "second"), "a write to a sound swarm")
    chaos.lose_disks(chaos.keepers, 0, old)
    s.read_for(1.5)


def emptied_hosts(chaos: Faults) -> None:
    """The keepers' disks go back, and every host that saw the later writes loses its disk. Then the keepers restart once more."""
    s, away, present = Stories(chaos), chaos.hosts[:4], chaos.hosts[4:]
    need(s.write("first"), "a write to a sound swarm")
    chaos.wait(1)
    with chaos.away(away, "kill"):
        old = chaos.snapshot(chaos.keepers)
        need(s.write("first", "second"), "a write with n-k hosts away")
        with chaos.away(chaos.keepers + present, "kill"):
            chaos.forget(chaos.keepers, old)
            chaos.forget(present)
    for _ in range(2):
        s.read_for(5)
        chaos.outage(chaos.keepers, "kill", 0)


def two_catalogs(chaos: Faults) -> None:
    """A backup of the keepers runs with n hosts that have no seat, and then the keepers themselves with all the others. Each side is written to."""
    s, few, most = Stories(chaos), chaos.hosts[:chaos.o.n], chaos.hosts[chaos.o.n:]
    for host in few:  # in turn, so that the keepers can do without them
        chaos.kill_for_good([host])
        chaos.wait(1.5)
    for _ in range(4):
        need(s.write("first"), "a write to a sound swarm")
    chaos.wait(2)
    backup = chaos.snapshot(chaos.keepers)
    need(s.write("first", "second"), "a write to a sound swarm")
    own = chaos.snapshot(chaos.keepers)
    with chaos.away(most, "cut"):
        chaos.restore(chaos.keepers, backup)
        for host in few:
            host.start()
        for _ in range(4):
            s.write("first", graces=1)
            s.read_for(1)
        chaos.kill_for_good(few)
        chaos.lose_disks(chaos.keepers, 0, own)
    s.read_for(5)


def resumed_twice(chaos: Faults) -> None:
    """The catalog is lost twice, and a name is resumed each time: first with one half of the hosts, and then with the other."""
    s, half = Stories(chaos), len(chaos.hosts) // 2
    versions = {}
    for away in chaos.hosts[:half], chaos.hosts[half:]:
        with chaos.away(away, "kill"):
            chaos.lose_disks(chaos.keepers, 0)
            chaos.wait(3)
            s.resume("name")
            data = chaos.r.randbytes(300)
            versions[data] = s.must_put(data, "--name", "name")["version"]
            for keeper in chaos.keepers:  # before the other half can hear of it
                keeper.end()
    chaos.outage(chaos.keepers, "kill", 0)
    chaos.wait(4)
    for data, version in versions.items():
        # A forgotten version above the latest is read by the root that the error gives (P99). Two roots mean that its number was taken twice.
        for name in re.findall(r"name~\w+@\d+\.\w+", s.restore(f"name@{version}")[0].get("error", "")) or [f"name@{version}"]:
            s.expect(PINNED, s.read_name(name), digest(data), name=name)
