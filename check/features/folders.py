"""Folders that are awkward to store: a file changes meanwhile, takes a folder's place, has an odd name, or is a key. One store takes five tries."""
import functools
import html
import itertools
import os
import pathlib
import random
import re
import time
import urllib.parse

from faults import Faults
from features.clients import brief_outage, running
from features.stories import Teller, need, outcome, unless_cut_short
from features.verdict import succeeded, unavailable
from load import KIB, File, digest, lines

PART = 256 * KIB

ONE_STATE = "P114 a file that changes is never acknowledged as a mix of its states"
LAST_LINE = "P20 a slow put leaves no old bytes as a path's last line"
RESTORABLE = "P169 a name can be restored after a file has met a folder"
LINKED = "P164 each link of a gateway's index leads to its file"
SECRET = "P23 put stores no key of the network"
RETRIED = "P81 a file that took several tries is read with no keeper"
RULES = [ONE_STATE, LAST_LINE, RESTORABLE, LINKED, SECRET, RETRIED]


class Stories(Teller):
    def __init__(self, chaos: Faults) -> None:
        super().__init__(chaos)
        self.numbers = itertools.count()

    def change_during_put(self, r: random.Random, folder: str) -> None:
        """Its first byte changes, and then its last. Its size and its time stay."""
        middle = r.randbytes(20 * PART)
        states = [File(first + middle + last) for first, last in ((b"0", b"0"), (b"1", b"0"), (b"1", b"1"))]
        path = states[0].write(os.path.join(folder, "file"))
        before = os.stat(path)

        def change() -> None:
            time.sleep(r.uniform(.3, 1))
            with open(path, "r+b", buffering=0) as file:
                for offset in 0, before.st_size - 1:
                    os.pwrite(file.fileno(), b"1", offset)
            os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))

        writer = self.record.spawn(change)
        _, out = self.cli("put", "--json", "--rate", "13mbit", "file", folder=folder, graces=6)
        writer.join()
        acknowledged = [line["cid"] for line in lines(out) if "code" not in line]
        self.expect(ONE_STATE, acknowledged, [], *([state.cid] for state in states))

    def overtake_put(self, r: random.Random, folder: str) -> None:
        """The file is replaced while one run sends it, and a second run stores the new one."""
        path, newer = File(r.randbytes(PART)).write(os.path.join(folder, "file")), File(r.randbytes(300))
        slow = self.record.spawn(lambda: self.cli("put", "--json", "--list", "list", "--rate", "1500kbit", "file", folder=folder))
        time.sleep(1)
        os.replace(newer.write(path + ".new"), path)
        call, _ = self.cli("put", "--json", "--list", "list", "file", folder=folder)
        slow.join()
        need(succeeded(call), call)
        listed = [line["cid"] for line in lines(pathlib.Path(folder, "list").read_bytes()) if "code" not in line]
        self.expect(LAST_LINE, listed[-1], newer.cid)

    def swap_file_and_folder(self, r: random.Random, folder: str) -> None:
        label, (first, second) = f"swap-{next(self.numbers)}", r.sample(["db", "db/table"], 2)
        self.must_put(b"first", "--name", label, path=first)
        self.put(b"second", "--name", label, path=second)
        call, _ = self.restore(label)
        need(not unavailable(call), call)
        self.expect(RESTORABLE, call["exit"], 0, error=call.get("error"))

    def follow_index(self, r: random.Random, folder: str) -> None:
        """rclone asks for a path that has a colon with "./" before it."""
        data, path = r.randbytes(300), r.choice(["12:00.era", "12:00/block", "a b/#1?", "50%/a&b"])
        url = root = f"/names/{self.must_put(data, '--name', f'index-{next(self.numbers)}', path=path)['name']}/"
        for _ in path.split("/"):
            call, page, _ = self.load.http("GET", url)
            need(not unavailable(call), call)
            url = urllib.parse.urljoin(url, html.unescape(["no-link", *re.findall(r'href="([^"]+)"', page.decode())][-1]))
        for url in url, f"{root}./{urllib.parse.quote(path, safe='/:')}":
            call, body, _ = self.load.http("GET", url)
            need(not unavailable(call), call)
            self.expect(LINKED, outcome(call, body), digest(data), url=url)

    def put_a_secret(self, r: random.Random, folder: str) -> None:
        secret = r.choice([pathlib.Path(self.chaos.swarm.admin, "invitation.txt"), pathlib.Path(self.chaos.hosts[0].dir, "key.pem")])
        call, _ = self.put(secret.read_bytes())
        self.expect(SECRET, succeeded(call), False, file=secret.name)

    def read_after_tries(self, r: random.Random) -> None:
        data = r.randbytes(PART)
        for _ in range(4):
            need(not succeeded(self.put(data, "--rate", "1500kbit", graces=1 / self.chaos.grace)[0]), "a try was not cut off")
        self.must_put(data)
        self.chaos.wait(1)  # for every host to have the list of hosts
        with self.chaos.away(self.chaos.keepers, "kill"):
            self.expect(RETRIED, self.get(data), digest(data))


def play(chaos: Faults) -> None:
    s = Stories(chaos)
    stories = [s.change_during_put, s.overtake_put, s.swap_file_and_folder, s.follow_index, s.put_a_secret]
    s.read_after_tries(chaos.r)
    with running(chaos, *[(functools.partial(unless_cut_short, story), 1) for story in stories]):
        chaos.lanes(6, lambda r: brief_outage(chaos, r, chaos.keepers, 1), lambda r: brief_outage(chaos, r, chaos.hosts, 2))
