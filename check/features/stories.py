"""Short, fixed sequences of requests and faults, most of which once gave a loss or a wrong answer.

A story records what it got beside what the promise allows. A rule that no story reached has nothing to forge, so the run does not count.
"""
import functools
import os
import pathlib
import random
import shutil
from typing import Callable, Iterable

from faults import Faults
from features.clients import retry, scratch
from features.verdict import Event, Forgery, History, Verdict, denied_to_exist, succeeded, unavailable
from load import File, digest, lines

MISSING, UNAVAILABLE = "missing", "unavailable"


class CutShort(Exception):
    """A step was not confirmed, as may happen under faults, so the story can show nothing."""


def need(confirmed: object, step: object) -> None:
    if not confirmed:
        raise CutShort(step)


def outcome(call: Event, body: bytes) -> str:
    """What a read gave: the digest of its bytes, or its kind of failure."""
    return digest(body) if succeeded(call) else MISSING if denied_to_exist(call) else UNAVAILABLE if unavailable(call) else str(call)


class Teller:
    """The steps that stories of the command share."""

    def __init__(self, chaos: Faults) -> None:
        self.chaos, self.load, self.record = chaos, chaos.load, chaos.record

    def expect(self, rule: str, got: object, *allowed: object, **evidence: object) -> None:
        self.record.add("expect", rule=rule, got=got, allowed=allowed, **evidence)

    def cli(self, *args: str, folder: str = "", config: str = "", graces: float = 2) -> tuple[Event, bytes]:
        """Runs a command as a new machine would, with nothing saved beside its config."""
        with scratch(self.chaos) as home:
            config = shutil.copy(config or self.chaos.swarm.config, home)
            call, out = self.load.cli(list(args), folder or home, graces * self.chaos.grace, config=config)
        self.record.add("command", **call)
        return call, out

    def put(self, data: bytes, *flags: str, path: str = "file", config: str = "", graces: float = 2) -> tuple[Event, Event]:
        """Returns the call, and the last line that it printed."""
        with scratch(self.chaos) as folder:
            File(data).write(os.path.join(folder, "in", path))
            call, out = self.cli("put", "--json", *flags, "in", folder=folder, config=config, graces=graces)
        return call, (lines(out) or [{}])[-1]

    def must_put(self, data: bytes, *flags: str, path: str = "file") -> Event:
        call, line = self.put(data, *flags, path=path, graces=12)
        need(succeeded(call), call)
        return line

    def get(self, data: bytes) -> str:
        return outcome(*self.cli("get", File(data).cid, graces=1))

    def restore(self, name: str) -> tuple[Event, dict[str, str]]:
        with scratch(self.chaos) as folder:
            call, _ = self.cli("get", "--name", name, "--into", folder, graces=1)
            return call, {str(file.relative_to(folder)): digest(file.read_bytes()) for file in pathlib.Path(folder).rglob("*") if file.is_file()}

    def read_name(self, name: str) -> str:
        call, files = self.restore(name)
        return files.get("file", MISSING) if succeeded(call) else outcome(call, b"")

    def status(self) -> Event:
        return self.load.status_now(None, self.chaos.swarm.work) or {}

    def await_status(self, **wanted: object) -> None:
        retry(self.chaos, lambda: wanted.items() <= self.status().items())


def unless_cut_short(story: Callable[[random.Random, str], None], r: random.Random, folder: str) -> None:
    try:
        story(r, folder)
    except CutShort:
        pass


def expectations(rule: str, history: History) -> list[Event]:
    return [event for event in history.of("expect") if event["rule"] == rule]


def judge(history: History, verdict: Verdict) -> None:
    for event in history.of("expect"):
        verdict.require(event["rule"], event["got"] in event["allowed"], event)


def forgeries(rules: Iterable[str]) -> list[Forgery]:
    return [Forgery(rule, functools.partial(expectations, rule), dict(got="forged")) for rule in rules]
