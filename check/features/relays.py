"""Stores whose hosts relay the stripes, while those hosts are cut off from each other, or one dies.

On one machine a client relays only under `--rate`. The kernel counts what the hosts pass on, or the scenario would show nothing.
"""
import contextlib
import json
import subprocess
from typing import ContextManager, Iterator

from faults import Faults, ips
from features.stories import Teller
from features.verdict import succeeded
from load import File, digest
from swarm import sh

ONCE = "P117 a relayed store sends each byte about once, and hosts send the rest"
PLACED = "P1 a relayed store is acknowledged only once n hosts have whole slots"
ACKNOWLEDGED = "P310 hosts that cannot reach each other, or a relay that dies, cost a store only time"
READ = "P2 a relayed file comes back"
UNBLAMED = "P8 no host loses its standing for what it did not relay"
RULES = [ONCE, PLACED, ACKNOWLEDGED, READ, UNBLAMED]
SIZE = 12 << 20


@contextlib.contextmanager
def counting(chaos: Faults) -> Iterator[list[int]]:
    """The list gets the bytes that hosts were sent by all others, and by each other."""
    hosts, counts = ips(chaos.hosts), list[int]()
    rules = f"ip saddr != {hosts} ip daddr {hosts} counter\nip saddr {hosts} ip daddr {hosts} counter"
    sh("nft", "-f", "-", input=f"table ip relayed {{\nchain input {{\ntype filter hook input priority 1;\n{rules}\n}}\n}}\n".encode())
    yield counts
    table = json.loads(subprocess.run(["nft", "-j", "list", "table", "ip", "relayed"], capture_output=True, check=True).stdout)
    counts += [item["rule"]["expr"][-1]["counter"]["bytes"] for item in table["nftables"] if "rule" in item]
    sh("nft", "delete", "table", "ip", "relayed")


def store(t: Teller) -> None:
    """The disks are read at once, before any repair could fill a gap."""
    chaos, data = t.chaos, t.chaos.r.randbytes(SIZE)
    call, _ = t.put(data, "--rate", "20mbit", graces=12)
    t.expect(ACKNOWLEDGED, succeeded(call), True, call=call)
    held: dict[int, str] = {}
    for host in chaos.hosts:
        with host.disk:
            held |= {index: host.name for (cid, index), ok in chaos.swarm.inspect(host).items() if ok and cid == File(data).cid}
    t.expect(PLACED, len(set(held.values())), chaos.o.n, held=held)
    t.expect(READ, t.get(data), digest(data))


def apart(chaos: Faults, count: int) -> ContextManager[object]:
    some = chaos.r.sample(chaos.hosts, count)
    return chaos.between(chaos.r, "hosts-apart", "none", some, chaos.hosts)


def play(chaos: Faults) -> None:
    t = Teller(chaos)
    with counting(chaos) as counts:
        store(t)
    t.expect(ONCE, counts[0] < 1.25 * SIZE and counts[1] > 2 * SIZE, True, from_clients=counts[0], from_hosts=counts[1])
    for count in (chaos.o.n - chaos.o.k, len(chaos.hosts)):
        with apart(chaos, count):
            store(t)
    t.expect(UNBLAMED, t.status().get("hosts"), {})  # It has only those that are not good.

    def kill_a_relay() -> None:
        before = {host: host.used() for host in chaos.hosts}
        for _ in range(100):
            chaos.wait(.01)
            if filling := [host for host in chaos.hosts if host.used() - before[host] > SIZE // chaos.o.k // 4]:
                return chaos.kill_for_good(filling[:1])

    chaos.together(lambda: store(t), kill_a_relay)
