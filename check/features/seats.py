"""Guests in a closed network and in an open one, under the usual load, which judge.py judges as well."""
import collections

from faults import Faults
from features.clients import brief_outage, phase, scratch
from features.verdict import Event, Forgery, History, Verdict


def read_acknowledged(chaos: Faults) -> None:
    with scratch(chaos) as folder:
        chaos.load.get_list(list(chaos.load.acked), folder, False, chaos.load.patience)


def play(chaos: Faults) -> None:
    """Guests come and go. Then as many hosts die at once as any file must survive: in a closed network, every guest and more."""
    guests, r, spare = chaos.swarm.guests, chaos.r, chaos.o.n - chaos.o.k
    invited = [host for host in chaos.hosts if host not in guests]
    chaos.load.start()
    chaos.lanes(3, lambda r: brief_outage(chaos, r, guests, 3), lambda r: brief_outage(chaos, r, chaos.keepers, 1))
    chaos.kill_for_good(r.sample(invited, 1))  # Its seats must go to invited hosts.
    chaos.wait(4)
    for host in chaos.hosts:
        chaos.swarm.look(host)
    phase(chaos, "loss")
    survivors = [host for host in invited if host not in chaos.dead]
    chaos.kill_for_good(r.sample(guests, spare - 1) if chaos.o.open else guests + r.sample(survivors, spare // 2 - 1))
    read_acknowledged(chaos)
    chaos.wait(7)  # Over a deadline, so every repair falls due.
    read_acknowledged(chaos)
    chaos.load.wind_down()


INVITED = "P92 invited hosts hold all but half of a file's spare seats"
GUESTS_USED = "P92 guests hold seats in a closed network"
ANY_SEAT = "P92 guests take any seat in an open network"
SURVIVES = "P92 no file is lost with the guests"


def guests_of(history: History) -> set[str]:
    return {node["name"] for node in history.setup["nodes"] if node["guest"]}


def reads_in_loss(history: History) -> list[Event]:
    return [get for get in history.during("loss", history.calls("get-list")) if "meddled" not in get]


def judge(history: History, verdict: Verdict) -> None:
    guests, n, k = guests_of(history), history.setup["n"], history.setup["k"]
    loss = next(mark["t"] for mark in history.of("phase") if mark["name"] == "loss")
    settled = loss - history.setup["deadline"] / 6  # Every disk has been looked at since.
    acked = {file["cid"] for put in history.calls("put") if put["t1"] < settled for file in put["files"] if file["acked"]}
    holders = history.holders(loss)
    guest_seats = {cid: sum(hosts <= guests for hosts in holders[cid].values()) for cid in acked}
    files_by_seats = dict(files_by_guest_seats=collections.Counter(guest_seats.values()))
    if history.setup["open"]:
        verdict.require(ANY_SEAT, max(guest_seats.values()) > (n - k) // 2, files_by_seats)
    else:
        verdict.require(GUESTS_USED, any(guest_seats.values()), files_by_seats)
        for cid, seats in guest_seats.items():
            verdict.require(INVITED, seats <= (n - k) // 2, dict(cid=cid, slots=holders[cid]))
    for get in reads_in_loss(history) + history.during("final", history.calls("get-list")):
        # judge.py excuses a file that the faults have destroyed.
        for file in get["files"]:
            verdict.require(SURVIVES, file["done"], file)


def every_host(guest: bool) -> Event:
    return dict(nodes=[dict(name=f"h{number}", guest=guest) for number in range(100)])


LOST_FILE = Forgery(SURVIVES, lambda h: reads_in_loss(h)[-1]["files"], dict(done=False))
CLOSED_FORGERIES = [LOST_FILE, Forgery(INVITED, lambda h: [h.setup], every_host(guest=True)),
                    Forgery(GUESTS_USED, lambda h: [h.setup], every_host(guest=False))]
OPEN_FORGERIES = [LOST_FILE, Forgery(ANY_SEAT, lambda h: [h.setup], every_host(guest=False))]
