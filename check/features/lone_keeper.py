"""Each keeper in turn is left alone, and must say where every file is.

A reader that knows a host can do without keepers, which would hide their silence. So these readers' config names no host.
They also run `verify`, which always needs a keeper. With every keeper gone both must fail, or the scenario shows nothing.
"""
import pathlib
import re

from faults import Faults
from features.clients import phase, retry, running, scratch
from features.verdict import Forgery, History, Verdict, right_bytes, succeeded, unavailable
from load import File


def read_knowing_no_host(chaos: Faults, files: list[File]) -> None:
    load = chaos.load
    text = re.sub(r"^\[\[hosts\]\]\n(.+\n)*", "", pathlib.Path(chaos.swarm.config).read_text(), flags=re.MULTILINE)
    for command in ("get", "verify"):
        with scratch(chaos) as folder:
            config = pathlib.Path(folder, "config.toml")
            config.write_text(text)
            (load.get_list if command == "get" else load.verify)(files, folder, True, chaos.grace, config=str(config))


def play(chaos: Faults) -> None:
    load = chaos.load
    for keeper in chaos.keepers:
        with running(chaos, (load.put_new, .2), (load.post_new, .2)):
            chaos.wait(1)
            files = list(load.acked)
            chaos.wait(.2)  # A keeper hears of another's commit a little later.
            with chaos.away([other for other in chaos.keepers if other is not keeper], chaos.r.choice(["kill", "cut"])):
                for restarted in (False, True):
                    if restarted:
                        chaos.outage([keeper], "kill", 0)
                    phase(chaos, "alone")
                    read_knowing_no_host(chaos, files)
                    phase(chaos, "recovery")
        retry(chaos, load.settled)
    with chaos.away(chaos.keepers, "kill"):
        phase(chaos, "no-keeper")
        read_knowing_no_host(chaos, files[:1])


LOCATED = "P29 a keeper with no quorum says where a file is"
CONTROL = "P29 (control) with no keeper, these readers are told unavailable"


def judge(history: History, verdict: Verdict) -> None:
    calls = history.calls("get-list", "verify")
    for call in history.during("alone", calls):
        for file in call["files"]:
            found = file["done"] and right_bytes(file) if call["op"] == "get-list" else file["proved"]
            verdict.require(LOCATED, found and (succeeded(call) or call["op"] == "verify"), {**call, "files": [file]})
    for call in history.during("no-keeper", calls):
        verdict.require(CONTROL, unavailable(call), call)


FORGERIES = [
    Forgery(LOCATED, lambda h: h.during("alone", h.calls("verify"))[-1]["files"], dict(proved=0)),
    Forgery(LOCATED, lambda h: h.during("alone", h.calls("get-list"))[-1]["files"], dict(done=False)),
    Forgery(CONTROL, lambda h: h.during("no-keeper", h.calls("get-list")), dict(exit=0)),
]
