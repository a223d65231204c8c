"""Two hosts are away in turn, and share one seat."""
import json
import subprocess

from faults import Faults
from features.clients import retry
from features.stories import CutShort, Teller
from features.verdict import Event
from load import KIB, digest
from swarm import Node

SHOWN = "P341 a host that was only away is told of its standby"
SEATED = "P341 a standby gets its seat back, and its file is whole"
CHEAP = "P341 a standby is sent under a twentieth of its shelf"
RULES = [SHOWN, SEATED, CHEAP]
SIZE = 32 * KIB * KIB


class Story(Teller):
    def host_status(self, host: Node) -> Event:
        out = subprocess.run([self.chaos.o.holdfast, "host", "status", "--json", "--dir", host.dir], capture_output=True, timeout=60).stdout
        return dict(json.loads(out or "{}"))

    def standbys(self, host: Node) -> int:
        return int((self.host_status(host).get("account") or {}).get("standbys", 0))

    def traffic(self, host: Node) -> tuple[int, int]:
        running = self.host_status(host)["running"]
        return running["down"]["total"], running["up"]["total"]

    def holder(self, cid: str) -> Node | None:
        """The host that has proved the file's first slot."""
        _, out = self.load.cli(["stat", "--json", cid], self.chaos.swarm.work)
        slots = json.loads(out or "{}").get("slots", [])
        return next((host for host in self.chaos.hosts for slot in slots[:1] if slot["state"] == "held" and slot["host"] == host.id), None)

    def next_holder(self, cid: str, away: Node | None) -> Node:
        retry(self.chaos, lambda: self.holder(cid) not in (None, away))
        holder = self.holder(cid)
        if not holder:
            raise CutShort("a holder")
        return holder

    def await_handover(self, host: Node) -> None:
        retry(self.chaos, lambda: self.standbys(host) and self.host_status(host)["bytes_trash"])


def play(chaos: Faults) -> None:
    s, data = Story(chaos), chaos.r.randbytes(SIZE)
    cid = s.must_put(data)["cid"]
    standby = s.next_holder(cid, None)
    with chaos.away([standby], "stop"):
        holder = s.next_holder(cid, standby)
    for how in "kill", "stop", "kill":
        s.await_handover(standby)
        s.expect(SHOWN, s.standbys(standby), 1)
        down, up = s.traffic(standby)
        with chaos.away([holder], how):
            seated = s.next_holder(cid, holder)
            down_after, up_after = s.traffic(standby)
            s.expect(SEATED, [seated.name, s.get(data)], [standby.name, digest(data)])
        shelf = SIZE // chaos.o.k
        s.expect(CHEAP, 20 * (down_after - down) < shelf, True, down=down_after - down, up=up_after - up, shelf=shelf)
        standby, holder = holder, standby
