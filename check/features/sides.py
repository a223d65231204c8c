"""The admin signs two sides under load and during a repair. One side has an outage, and the other is then lost with the guests."""
import os
import signal

from faults import Faults
from features.clients import retry, running
from features.stories import UNAVAILABLE, Teller, need
from features.verdict import succeeded
from load import KIB, File, digest
from swarm import Node

ALONE = "P93 each side can keep every file alone"
REFUSED = "P254 a store is refused while a side is away"
WARNS = "P254 status says when one invitation could take a file"
SETTLES = "P254 stand-ins give way once proper hosts have room"
SURVIVES = "P93 no file is lost with a side and the guests"
RULES = [ALONE, REFUSED, WARNS, SETTLES, SURVIVES]


class Stories(Teller):
    def invite(self, name: str, hosts: list[Node]) -> None:
        """Guests' owners start their hosts again with a new private invitation."""
        need(self.chaos.step("invitation add", name), name)
        for host in hosts:
            host.end(signal.SIGTERM)
            host.argv[host.argv.index("--join") + 1] = os.path.join(self.chaos.swarm.admin, f"invitation-{name}.txt")
            host.start()
            host.await_port()

    def lacking(self, hosts: list[Node], files: list[File]) -> list[str]:
        """The files of which the disks of some hosts have fewer than k different slots."""
        hosts = [host for host in hosts if host not in self.chaos.dead]
        for host in hosts:
            self.chaos.swarm.look(host)
        slots = {slot for host in hosts for slot, whole in host.slots.items() if whole}
        return [file.cid for file in files if sum((file.cid, index) in slots for index in range(self.chaos.o.n)) < self.chaos.o.k]

    def unsettled(self) -> list[str]:
        status = self.status()
        faults = [key for key in ("groups_exposed", "slots_lost", "shelves_moving") if status.get(key)]
        return faults + [warning for warning in status.get("warnings", []) if "stand in" in warning] + ["no stores"] * (not status.get("storing"))

    def expect_settled(self, *sides: list[Node]) -> None:
        retry(self.chaos, lambda: not any(self.unsettled() for _ in range(4)))  # Status may ask any keeper.
        self.expect(SETTLES, self.unsettled(), [])
        for side in sides:
            self.expect(ALONE, self.lacking(side, list(self.load.acked)), [])

    def expect_refusal(self) -> None:
        """It is `unavailable` if the side also has half of the catalog's witnesses."""
        call, line = self.put(self.chaos.r.randbytes(KIB), graces=.5)
        self.expect(REFUSED, "stored" if succeeded(call) else line.get("code"), "busy", UNAVAILABLE, error=call.get("error"))


def play(chaos: Faults) -> None:
    s, load, count = Stories(chaos), chaos.load, chaos.o.hosts
    first, second, guests = chaos.hosts[:count], chaos.hosts[count:2 * count], chaos.hosts[2 * count:]
    chaos.store(12, 300 * KIB)
    s.invite("lab", second)
    with running(chaos, (load.put_new, .5), (load.post_new, .5), (load.get_one, .5)):
        chaos.kill_for_good([max(first, key=Node.used)])
        chaos.wait(1)  # Its repair now begins.
        need(chaos.step("invitation sides", "default", "lab"), "signing")
        chaos.outage(chaos.keepers[:1], "kill", .3)
        s.expect_settled(first, second)
        with chaos.away(second, "kill"):
            chaos.wait(2)
            s.expect_refusal()
            retry(chaos, lambda: s.status().get("groups_exposed"))  # once others stand in
            s.expect(WARNS, bool(s.status().get("groups_exposed")), True)
        s.expect_settled(first, second)
        chaos.wait(1)
        chaos.kill_for_good([host for host in first if host not in chaos.dead] + guests)
    for file in load.acked:
        s.expect(SURVIVES, s.get(file.data), digest(file.data), cid=file.cid)
