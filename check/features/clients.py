"""What the features' loads share."""
import contextlib
import random
import shutil
import threading
import time
from typing import Callable, Iterator

from faults import Faults
from swarm import Node

Work = Callable[[random.Random, str], object]


@contextlib.contextmanager
def scratch(chaos: Faults) -> Iterator[str]:
    folder = chaos.load.folder()
    yield folder
    shutil.rmtree(folder)


@contextlib.contextmanager
def running(chaos: Faults, *clients: tuple[Work, float]) -> Iterator[None]:
    """Each client repeats its work in a new folder, and rests for about so many seconds in between."""
    stop = threading.Event()

    def repeat(work: Work, rest: float, r: random.Random) -> None:
        while not stop.wait(r.uniform(0, 2 * rest)):
            with scratch(chaos) as folder:
                work(r, folder)

    threads = [chaos.record.spawn(repeat, work, rest, random.Random(chaos.r.random())) for work, rest in clients]
    yield
    stop.set()
    for thread in threads:
        thread.join()


def phase(chaos: Faults, name: str) -> None:
    chaos.record.add("phase", name=name)


def retry(chaos: Faults, attempt: Callable[[], object]) -> None:
    """Gives the swarm two deadlines to recover. The calls that follow show whether it has."""
    until = time.monotonic() + 2 * chaos.o.deadline
    while not attempt() and time.monotonic() < until:
        time.sleep(1)


def brief_outage(chaos: Faults, r: random.Random, nodes: list[Node], most: int) -> None:
    with chaos.some(r, nodes, r.randint(1, most)) as chosen:
        chaos.outage(chosen, r.choice(["kill", "kill", "pause"]), r.uniform(.1, .6))
