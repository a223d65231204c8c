"""Commands of the admin and of volunteers: changes of the members and the code, an old copy of the network's folder, revoking and leaving."""
import collections
import pathlib
import shutil

from faults import Faults
from features.clients import retry, running, scratch
from features.stories import MISSING, Teller, need
from features.verdict import succeeded
from load import KIB, digest

CARRIED_OVER = "P262 a change of members keeps the catalog"
KEPT = "P11 keepers list every acknowledged file after the admin's changes"
REVOKED = "P62 a key that was revoked by its name is denied"
SPREAD = "P45 after a change of code, no region can take an older file with it"
NOT_SAFE = "P42 a host whose disk is missing is not told that it may be deleted"
DENIED = 6


class Stories(Teller):
    def must_step(self, name: str, *args: str) -> None:
        need(self.chaos.step(name, *args), name)

    def expect_all_listed(self) -> None:
        """Unlike `get`, `verify` needs a keeper that knows each file."""
        cids = [file.cid for file in self.load.acked]
        retry(self.chaos, lambda: succeeded(self.cli("verify", *cids, graces=3)[0]))
        call, _ = self.cli("verify", *cids, graces=3)
        self.expect(KEPT, call["exit"], 0, error=call.get("error"))


def member_count(chaos: Faults) -> None:
    """Three members become one, and three again, under load. Then the first restarts with the folder that it had alone, and with an empty disk."""
    s, first = Stories(chaos), chaos.keepers[:1]
    settings = pathlib.Path(first[0].dir, "keeper.toml")
    s.must_put(b"before", "--name", "name")

    def expect_catalog() -> None:
        retry(chaos, lambda: s.get(b"never stored") == MISSING or s.status().get("catalog_lost"))
        s.expect(CARRIED_OVER, [s.get(b"never stored"), s.read_name("name")], [MISSING, digest(b"before")])

    with running(chaos, (chaos.load.put_new, .3), (chaos.load.post_new, .3)):
        with chaos.away(first, "stop"):  # so that the member that stays has missed some writes
            chaos.wait(.5)
            chaos.step("keeper members", "--offline", "1")
        chaos.outage(chaos.keepers[1:], "stop", 0)
        expect_catalog()
        alone, old_settings = chaos.snapshot(first), settings.read_text()
        s.must_step("keeper members", "3")
        chaos.wait(2)
        expect_catalog()
        settings.write_text(old_settings)
        for disk in alone, None:
            chaos.lose_disks(first, .1, disk)
            chaos.wait(2)
            expect_catalog()
    s.expect_all_listed()


def old_folder(chaos: Faults) -> None:
    """A new keeper takes files under a code that is then given up. A copy of the admin's folder from before overrules the set, and the catalog is lost."""
    s, folder = Stories(chaos), chaos.swarm.admin
    with scratch(chaos) as backup:
        shutil.copytree(folder, backup, dirs_exist_ok=True, ignore=shutil.ignore_patterns("data"))
        plain = chaos.add_keeper()
        with running(chaos, (chaos.load.put_new, .2), (chaos.load.post_new, .2)):
            for code in "rs", "lanes":
                chaos.wait(1)
                s.must_step("code", code)
                chaos.wait(.3)
                chaos.store(20, 300 * KIB)
        plain.end()
        shutil.rmtree(plain.dir)
        shutil.copytree(backup, folder, dirs_exist_ok=True)
    s.must_step("keeper announce", "--overrule")
    chaos.restore(chaos.keepers, None)
    s.await_status(sure=True)
    s.must_step("end-wait")
    s.expect_all_listed()


def revocations(chaos: Faults) -> None:
    """A stolen key's successor is to have the same name, and that name is then revoked. Either command may refuse that."""
    s = Stories(chaos)
    with scratch(chaos) as folder:
        s.must_step("operator add", "explorer")
        stolen = shutil.move(f"{chaos.swarm.admin}/explorer.toml", folder)
        need(succeeded(s.put(b"before", config=stolen)[0]), "a store with a new key")
        if not chaos.step("operator add", "--names-of", stolen, "explorer"):
            s.must_step("operator add", "--names-of", stolen, "explorer-2")
        if not chaos.step("operator revoke", "explorer"):
            s.must_step("operator revoke", stolen)
        for _ in range(2):
            s.expect(REVOKED, s.put(chaos.r.randbytes(KIB), config=stolen)[0]["exit"], DENIED)
            chaos.lose_disks(chaos.keepers, 0)
            s.await_status(storing=True, sure=True)


def wider_code(chaos: Faults) -> None:
    """Files are stored at 4 of 6, and the code becomes 8 of 24. Then half of the hosts die, two at a time."""
    s, files = Stories(chaos), chaos.store(120, 300 * KIB)
    s.must_step("code", "lanes", "--k", "8", "--n", "24")
    for first in range(0, len(chaos.hosts) // 2, 2):  # In this order the regions stay equal, so none is owed a larger share.
        chaos.kill_for_good(chaos.hosts[first:first + 2])
        chaos.wait(1.5)
        retry(chaos, chaos.load.settled)
    for file in files:
        holders = [host for host in chaos.hosts if host not in chaos.dead and any(cid == file.cid for cid, _ in host.slots)]
        regions = collections.Counter(host.region for host in holders)
        s.expect(SPREAD, max(regions.values(), default=0), 1, 2, cid=file.cid)


def missing_disk(chaos: Faults) -> None:
    """A host's disk is unmounted, and the catalog is lost, so that the keepers know of no seat of its. Then its owner asks to leave."""
    s = Stories(chaos)
    chaos.store(8, 300 * KIB)
    host = max(chaos.hosts, key=lambda host: host.used())
    chaos.kill_for_good([host])
    chaos.forget([host])
    chaos.lose_disks(chaos.keepers, 0)
    chaos.wait(3)
    s.must_step("end-wait", "--yes")
    s.await_status(sure=True)
    s.expect(NOT_SAFE, chaos.step("host leave", "--timeout", f"{chaos.grace}s", host=host), False)
