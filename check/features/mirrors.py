"""Two machines mirror folders into one name, and remove paths from it. They are killed at any moment, while keepers and hosts fail."""
import functools
import itertools
import os
import pathlib
import random

from faults import Faults
from features.clients import brief_outage, running, scratch
from features.stories import Teller, need, unless_cut_short
from features.verdict import Event, succeeded
from load import KIB, File, digest, lines

WHOLE = "P343 each version that a mirror makes is all of one folder"
LATEST = "P343 a mirror that exits 0 has made the version that it prints"
UNMOUNTED = "P344 a mirror of an empty folder changes nothing"
REMOVED = "P337 rm takes out its paths and no others"
LOGGED = "P339 log has every version"
UNMIXED = "P15 a restore over another version that exits 0 leaves just its own"
EXCLUDED = "P15 a put that exits 0 has stored all that its patterns leave"
RULES = [WHOLE, LATEST, UNMOUNTED, REMOVED, LOGGED, UNMIXED, EXCLUDED]

State = dict[str, str]  # each path's digest


class Stories(Teller):
    def __init__(self, chaos: Faults) -> None:
        super().__init__(chaos)
        self.numbers = itertools.count()

    def mirror(self, r: random.Random, label: str, states: list[State], kill: bool) -> Event:
        """Mirrors a new state, which it first adds to those that the name may have."""
        files = {f"{r.choice('ab')}/{n}": r.randbytes(r.choice([300, 100 * KIB, 140 * KIB])) for n in r.sample(range(9), 5)}
        states.append(state := {path: digest(data) for path, data in files.items()})
        with scratch(self.chaos) as folder:
            for path, data in files.items():
                File(data).write(os.path.join(folder, path))
            call, out = self.load.cli(["put", "--json", "--name", label, "--mirror", "."], folder, 2 * self.chaos.grace,
                                      meddle=kill and (r.uniform(.05, .6), "kill"))
        self.record.add("command", **call)
        if succeeded(call) and (got := self.state_of(f"{label}@{lines(out)[-1]['version']}")) is not None:
            self.expect(LATEST, got, state)
        return call

    def state_of(self, name: str) -> State | None:
        call, files = self.restore(name)
        return files if succeeded(call) else None

    def versions_of(self, label: str) -> list[int]:
        call, out = self.cli("log", "--json", label)
        need(succeeded(call), call)
        versions = [line["version"] for line in lines(out)]
        self.expect(LOGGED, versions, list(range(versions[0], 0, -1)))
        return versions

    def race(self, r: random.Random, folder: str) -> None:
        label = f"race-{next(self.numbers)}"
        states: list[State] = []
        for _ in range(3):
            self.chaos.together(*[functools.partial(self.mirror, random.Random(r.random()), label, states, r.random() < .4) for _ in range(2)])
        for version in self.versions_of(label):
            if (state := self.state_of(f"{label}@{version}")) is not None:
                self.expect(WHOLE, state, *states)

    def remove(self, r: random.Random, folder: str) -> None:
        label = f"remove-{next(self.numbers)}"
        states: list[State] = []
        need(succeeded(call := self.mirror(r, label, states, False)), call)
        call, _ = self.cli("put", "--name", label, "--mirror", ".", folder=folder)
        self.expect(UNMOUNTED, [succeeded(call), self.versions_of(label)], [False, [1]])
        gone = r.choice(list(states[0]))[0]
        call, _ = self.cli("rm", "-r", f"{label}/{gone}")
        rest = {path: value for path, value in states[0].items() if not path.startswith(gone)}
        need((state := self.state_of(label)) is not None, "the name cannot be read")
        self.expect(REMOVED, state, rest, *([] if succeeded(call) else states))

    def update_a_copy(self, r: random.Random, folder: str) -> None:
        """Restores each of two versions into one folder. After a refusal it deletes the files that were named, as the guide says."""
        label = f"copy-{next(self.numbers)}"
        states: list[State] = []
        with scratch(self.chaos) as copy:
            for _ in range(2):
                need(succeeded(call := self.mirror(r, label, states, False)), call)
                call, out = self.cli("get", "--json", "--name", label, "--replace", "--into", copy)
                if left_over := [line["path"] for line in lines(out) if line.get("cause") == "left_over"]:
                    for path in left_over:
                        os.remove(os.path.join(copy, path))
                    call, _ = self.cli("get", "--name", label, "--replace", "--into", copy)
                need(succeeded(call), call)
                files = [file for file in pathlib.Path(copy).rglob("*") if file.is_file() and file.name != ".holdfast-restored"]
                self.expect(UNMIXED, {str(file.relative_to(copy)): digest(file.read_bytes()) for file in files}, states[-1])

    def exclude(self, r: random.Random, folder: str) -> None:
        """The pattern also matches a folder above the source."""
        label, data = f"exclude-{next(self.numbers)}", r.randbytes(300)
        with scratch(self.chaos) as top:
            for path in "block", "cache/scratch":
                File(data).write(os.path.join(top, "cache", "node", path))
            call, _ = self.cli("put", "--name", label, "--exclude", "cache/**", "cache/node", folder=top)
        need(succeeded(call) and (state := self.state_of(label)) is not None, call)
        self.expect(EXCLUDED, state, {"block": digest(data)})


def play(chaos: Faults) -> None:
    s = Stories(chaos)
    with running(chaos, *[(functools.partial(unless_cut_short, story), 1) for story in (s.race, s.remove, s.update_a_copy, s.exclude)]):
        chaos.lanes(6, lambda r: brief_outage(chaos, r, chaos.keepers, 1), lambda r: brief_outage(chaos, r, chaos.hosts, 2))
