"""A loaded network of an earlier release is upgraded by the steps in CHANGELOG.md, moves to the lane code, is closed, and loses n-k hosts."""
import collections
import hashlib
import json
import os
import pathlib
import signal
import subprocess
import time

from faults import Faults, ips
from features.clients import phase, retry, running, scratch
from features.verdict import Event
from load import MIB, File, lines
from swarm import Node, sh


def look_at_disks(chaos: Faults) -> None:
    for host in chaos.hosts:
        chaos.swarm.look(host)


def fullest(chaos: Faults, but: list[Node]) -> list[Node]:
    return sorted((host for host in chaos.hosts if host not in chaos.dead + but), key=Node.used, reverse=True)


def fullest_running(chaos: Faults, but: list[Node]) -> list[Node]:
    return [host for host in fullest(chaos, but) if host.process]


def inodes(chaos: Faults, *suffixes: str) -> list[str]:
    """A shelf keeps its inode when it goes into the trash or comes out."""
    return [f"{host.name}/{entry.inode()}" for host in chaos.hosts for entry in os.scandir(host.data) if entry.name.endswith(suffixes)]


def make_trash(chaos: Faults) -> list[Node]:
    """Hosts come back to find their shelves rebuilt elsewhere. Returns those hosts, which look full and may have no seat."""
    unseated = fullest(chaos, [])[:2]
    with chaos.away(unseated, "kill"):
        chaos.wait(1.5)
        retry(chaos, chaos.load.settled)
    retry(chaos, lambda: inodes(chaos, ".trash"))
    return unseated


def whole_slots(chaos: Faults, host: Node) -> collections.Counter[str]:
    chaos.swarm.look(host)
    return collections.Counter(os.path.basename(row["file"]) for row in host.rows.values() if row.get("ok"))


def interrupt_a_repair(chaos: Faults, unseated: list[Node]) -> Event:
    """Kills a host, and then another that is rebuilding one of its shelves. Returns the share of the slots that were done."""
    dead = fullest(chaos, unseated)[0]
    others = fullest(chaos, [dead])
    lost = whole_slots(chaos, dead)
    awaited = [(host, shelf) for host in others for shelf in lost if shelf not in host.files()]
    chaos.kill_for_good([dead])
    until = time.monotonic() + chaos.o.deadline
    while time.monotonic() < until:
        time.sleep(chaos.r.uniform(0, .1))  # The slow links and large shelves make a rebuild last longer.
        for host, shelf in [(host, shelf) for host, shelf in awaited if os.path.exists(os.path.join(host.data, shelf))]:
            with chaos.away([host], "pause"):
                rebuilt = whole_slots(chaos, host)[shelf] / lost[shelf]
                if rebuilt < 1:
                    host.end()
                    return dict(host=host.name, shelf=shelf, rebuilt=rebuilt)
            awaited.remove((host, shelf))
    raise RuntimeError("no rebuild was caught half done")


def restart_upgraded(chaos: Faults, nodes: list[Node]) -> None:
    for node in nodes:
        node.end(signal.SIGTERM)
        node.argv[0] = chaos.o.holdfast
        node.start()
    for node in nodes:
        node.await_port()


def record_versions(chaos: Faults, old_hosts: list[Node]) -> None:
    call, out = chaos.load.cli(["status", "--json"], chaos.swarm.work)
    report = (lines(out) or [{}])[0]
    chaos.record.add("call", op="versions", old_hosts=len(old_hosts), warnings=report.get("warnings", []), **call)


def sign_sides(chaos: Faults) -> None:
    chaos.step("invitation sides", owed=True)
    chaos.step("invitation sides", "--none", owed=True)


def follow_the_changelog(chaos: Faults, behind: list[Node], unseated: list[Node], repair: Event, closed: bool) -> None:
    for keeper in chaos.keepers:  # Step 2
        keeper.end(signal.SIGTERM)
    chaos.damage(chaos.r, fullest_running(chaos, behind + unseated)[0], "garble-one")  # Only now, or the old keepers might have it mended.
    look_at_disks(chaos)
    rows = [row for host in chaos.hosts for row in host.rows.values()]
    chaos.record.add("inherited", trash=len(inodes(chaos, ".trash")), open_slots=sum(row.get("sealed") is False for row in rows),
                     damaged_slots=sum(row.get("ok") is False and row["length"] > 0 for row in rows), **repair)
    before = inodes(chaos, ".shelf", ".trash")
    restart_upgraded(chaos, fullest(chaos, behind))  # Step 3
    chaos.wait(chaos.r.uniform(1, 7))  # At times for over a deadline.
    chaos.record.add("shelves", before=before, after=inodes(chaos, ".shelf", ".trash"))
    restart_upgraded(chaos, chaos.keepers)  # Step 4
    chaos.wait(.5)  # The old clients call the new keepers.
    restart_upgraded(chaos, [chaos.swarm.gateway])  # Step 5
    chaos.swarm.program = chaos.o.holdfast
    chaos.load.program = [chaos.o.holdfast]
    chaos.wait(.5)
    record_versions(chaos, behind)  # Step 6
    if closed:
        sign_sides(chaos)  # Step 7
    else:
        chaos.step("invitation refresh", owed=True)  # From 0f04413, after step 6


def read_all(chaos: Faults, config: str | None = None) -> None:
    with scratch(chaos) as folder:
        chaos.load.get_list(list(chaos.load.acked), folder, config is None, chaos.load.patience, config=config)


def record_slot_length(chaos: Faults) -> None:
    """The length of a slot of a known file tells the codes apart."""
    cids = [file.cid for file in chaos.store(1, MIB)]
    look_at_disks(chaos)
    chaos.record.add("slot", length=max((row["length"] for host in chaos.hosts for row in host.rows.values() if row.get("cid") in cids), default=0))


def store_again(chaos: Faults, files: list[File]) -> None:
    """Counts the bytes that go from the client to the hosts meanwhile. No other client may be running."""
    with scratch(chaos) as folder, chaos.cut("count", "none", chaos.hosts, f"ip saddr 127.0.0.1 ip daddr {ips(chaos.hosts)}", verdict="counter") as id:
        acked = chaos.load.put({str(number): file for number, file in enumerate(files)}, folder, why="again")
        table = json.loads(sh("nft", "--json", "list", "table", "ip", f"cut{id}", capture_output=True).stdout)
    sent = table["nftables"][-1]["rule"]["expr"][-1]["counter"]["bytes"]
    look_at_disks(chaos)
    chaos.record.add("stored-again", acked=acked, sent=sent, size=sum(len(file.data) for file in files))


def contents(folder: str) -> dict[str, str]:
    return {str(path): hashlib.sha256(path.read_bytes()).hexdigest() for path in pathlib.Path(folder).rglob("*") if path.is_file()}


def run_old_program(chaos: Faults, folder: str, *commands: str) -> None:
    for command in commands:
        before = contents(folder)
        done = subprocess.run(["timeout", str(chaos.grace), chaos.o.old, *command.split(), "--dir", folder], capture_output=True, text=True, cwd=folder)
        changed = sorted({path for path, _ in before.items() ^ contents(folder).items()})
        chaos.record.add("old-program", command=command, exit=done.returncode, error=done.stderr[-300:], changed=changed)


def try_to_go_back(chaos: Faults, host: Node) -> None:
    with chaos.away(chaos.keepers + [host], "stop"):
        run_old_program(chaos, host.dir, "host --no-upnp")
        run_old_program(chaos, chaos.keepers[0].dir, "keeper", "keeper --restored")
        run_old_program(chaos, chaos.swarm.admin, "keeper add 127.0.0.1:7400", "keeper announce")
        phase(chaos, "no-keeper")
        read_all(chaos, os.path.join(chaos.swarm.admin, "reader.toml"))
        phase(chaos, "recovery")


def play(chaos: Faults) -> None:
    load = chaos.load
    clients = (load.put_new, 1), (load.post_new, 1), (load.put_folder, 10), (load.put_retry, 2), (load.get_one, 1), (load.fetch_one, .3)
    phase(chaos, "old")
    closed = os.path.exists(os.path.join(chaos.swarm.admin, "guest-invitation.txt"))  # 0f04413 had no closed networks.
    if closed:
        chaos.step("invitation refresh", owed=True)  # The readers' config that the old program wrote must go on working.
    record_slot_length(chaos)
    chaos.store(24, MIB)
    chaos.store(1, 9 * MIB)
    with running(chaos, *clients):
        unseated = make_trash(chaos)
        repair = interrupt_a_repair(chaos, unseated)
        late, never = chaos.r.sample(fullest_running(chaos, [])[:8], 2)
        phase(chaos, "upgrade")
        follow_the_changelog(chaos, [late, never], unseated, repair, closed)
        phase(chaos, "upgraded")
        read_all(chaos)
        with chaos.away(chaos.keepers[-1:], "stop"):  # Its settings are still ones that the old program can read.
            run_old_program(chaos, chaos.keepers[-1].dir, "keeper", "keeper --restored")
        chaos.wait(2)
        restart_upgraded(chaos, [late])
        chaos.step("code", "lanes", owed=True)
        chaos.wait(1)
        chaos.step("invitation hosts", "--close", owed=True)  # From 0f04413, before step 7
        chaos.step("invitation hosts", "--close", "--yes", owed=True)
        if not closed:
            sign_sides(chaos)  # Step 7 had to wait for the closing.
        record_slot_length(chaos)
        chaos.wait(2)
        record_versions(chaos, [never])
    retry(chaos, load.settled)
    look_at_disks(chaos)
    store_again(chaos, load.acked)
    load.get_unknown(chaos.r, chaos.swarm.work)
    phase(chaos, "going-back")
    try_to_go_back(chaos, fullest(chaos, [never])[0])
    retry(chaos, load.settled)
    chaos.kill_for_good([never] + fullest(chaos, [never])[:chaos.o.n - chaos.o.k])
    phase(chaos, "loss")
    with running(chaos, *clients):
        read_all(chaos)
        chaos.wait(6)
    look_at_disks(chaos)
    phase(chaos, "final")
    load.status_now(None, chaos.swarm.work)
    read_all(chaos)
    with scratch(chaos) as folder:
        load.verify(load.acked, folder, True, load.patience)
