"""Hosts with a small budget of traffic, under the usual load. judge.py judges that they go on serving, and keep their seats."""
import json
import statistics
import subprocess

from faults import Faults
from features.clients import brief_outage
from features.verdict import Event, Forgery, History, Verdict
from swarm import Node

BUDGET = 10_000_000


def note_month(chaos: Faults, host: Node) -> None:
    used = host.used()
    out = subprocess.run([chaos.o.holdfast, "host", "status", "--json", "--dir", host.dir], capture_output=True, timeout=60).stdout
    month = json.loads(out)["running"]["month"]
    chaos.record.add("month", host=host.name, frugal="--traffic" in host.argv, used=used, up=month["up"], down=month["down"])


def play(chaos: Faults) -> None:
    """Six hosts get a budget, which stores soon fill. Two others then die, so repair looks for room too."""
    r = chaos.r
    with chaos.some(r, chaos.hosts, 6) as frugal:
        with chaos.away(frugal, "stop"):
            for host in frugal:
                host.argv += ["--traffic", f"{BUDGET}B"]
        chaos.wait(1)
        chaos.load.start()
        chaos.lanes(5, lambda r: brief_outage(chaos, r, chaos.hosts, 3), lambda r: brief_outage(chaos, r, chaos.keepers, 1))
        chaos.kill_for_good(r.sample([host for host in chaos.hosts if host not in frugal], 2))
        for host in frugal:
            note_month(chaos, host)
            chaos.outage([host], "stop", 0)
            chaos.wait(.3)
            note_month(chaos, host)
    chaos.load.wind_down()
    for host in chaos.hosts:
        if host not in chaos.dead:
            note_month(chaos, host)


FITS = "P96 a host holds at most a quarter of its budget"
BINDS = "P96 hosts with no budget take more"
COUNTED = "P96 the month's traffic outlasts a restart"
MOST = BUDGET // 4


def months(history: History, frugal: bool) -> list[Event]:
    return [month for month in history.of("month") if month["frugal"] == frugal]


def judge(history: History, verdict: Verdict) -> None:
    earlier: dict[str, Event] = {}
    for month in months(history, True):
        verdict.require(FITS, month["used"] <= MOST, month)
        if before := earlier.get(month["host"]):
            verdict.require(COUNTED, 0 < before["up"] <= month["up"] and 0 < before["down"] <= month["down"], dict(before=before, after=month))
        earlier[month["host"]] = month
    others = [month["used"] for month in months(history, False)]
    verdict.require(BINDS, statistics.median(others) > 2 * MOST, dict(used=others))


FORGERIES = [
    Forgery(FITS, lambda h: months(h, True), dict(used=BUDGET)),
    Forgery(COUNTED, lambda h: months(h, True), dict(up=0)),
]
