"""The admin turns sums on, slots and tags are destroyed, a keeper is removed while another is down, and the admin turns sums off."""
import glob
import json
import os

from faults import Faults
from features.clients import retry
from features.stories import Teller, need
from load import KIB, File, digest
from swarm import Node

SUMMED = "P381 sums stand for most proofs once the admin has signed for them, and never before"
FOUND = "P382 an erased slot is rebuilt within the deadline"
BLAMELESS = "P383 lost tags cost no seat, and come back"
EPOCH = "P384 a removal begins an epoch, whose secret every other keeper gets"
KEPT = "P3 every file is fetched"
RULES = [SUMMED, FOUND, BLAMELESS, EPOCH, KEPT]


def tags_of(host: Node) -> list[str]:
    return glob.glob(os.path.join(host.data, "*.tags"))


class Story(Teller):
    def await_tags(self) -> None:
        retry(self.chaos, lambda: all(self.status().get("tagged_share") == 1 for _ in range(4)))  # Status may ask any keeper.

    def summed_share(self) -> float:
        """The share of a period's proofs that passed in sums."""
        before = self.status()
        self.chaos.wait(4)
        after = self.status()
        summed, checked = (after.get(key, 0) - before.get(key, 0) for key in ("proofs_summed", "proofs_checked"))
        return float(summed / max(checked, 1))

    def expect_sums(self, rule: str) -> None:
        self.await_tags()
        self.chaos.wait(5)  # for shelves that lack their tags to be challenged, and fetch them
        share = self.summed_share()
        self.expect(rule, share > .7, True, share=share)

    def holders(self, files: list[File]) -> list[list[str]]:
        _, out = self.load.cli(["stat", "--json", *(file.cid for file in files)], self.chaos.swarm.work)
        return [[slot["host"] for slot in json.loads(line)["slots"]] for line in out.splitlines()]

    def disks_with(self, file: File) -> int:
        for host in self.chaos.hosts:
            self.chaos.swarm.look(host)
        return len({index for host in self.chaos.hosts for (cid, index), whole in host.slots.items() if whole and cid == file.cid})

    def erase(self, file: File) -> None:
        self.disks_with(file)
        host = next(host for host in self.chaos.hosts if any(cid == file.cid and whole for (cid, _), whole in host.slots.items()))
        self.chaos.damage(self.chaos.r, host, "garble-one", [file.cid])
        self.chaos.wait(6)
        self.expect(FOUND, self.disks_with(file), self.chaos.o.n, cid=file.cid)

    def secrets(self, keeper: Node) -> str:
        with open(os.path.join(keeper.dir, "epochs.pem")) as f:
            return f.read()


def play(chaos: Faults) -> None:
    s = Story(chaos)
    files = chaos.store(40, 100 * KIB)
    chaos.wait(2)
    s.expect(SUMMED, [s.summed_share(), s.status().get("tagged_share")], [0, None])
    need(chaos.step("proofs", "sums"), "signing")
    s.expect_sums(SUMMED)
    s.erase(files[0])

    chaos.wait(2)
    seats = s.holders(files)
    for path in (path for host in chaos.hosts[::2] for path in tags_of(host)):
        os.remove(path)
    chaos.wait(4)
    s.expect_sums(BLAMELESS)
    s.expect(BLAMELESS, s.holders(files) == seats, True)

    stolen, absent = chaos.add_keeper(), chaos.keepers[2]
    with chaos.away([absent], "kill"):
        old = s.secrets(absent)
        need(chaos.step("keeper remove", os.path.basename(stolen.dir)), "the removal")
        stolen.end()
        with open(os.path.join(absent.dir, "epochs.pem"), "w") as f:  # On a machine of its own, the command would not have written there.
            f.write(old)
    s.erase(files[1])
    s.expect_sums(EPOCH)
    s.expect(EPOCH, [s.secrets(stolen) == old, {s.secrets(keeper) for keeper in chaos.keepers} == {old}], [True, False])
    s.expect(EPOCH, s.secrets(absent) == s.secrets(chaos.keepers[0]), True)

    need(chaos.step("proofs", "merkle"), "signing")
    chaos.wait(2)
    s.expect(SUMMED, [s.status().get("tagged_share"), [path for host in chaos.hosts for path in tags_of(host)]], [None, []])
    for file in files:
        s.expect(KEPT, s.get(file.data), digest(file.data), cid=file.cid)
