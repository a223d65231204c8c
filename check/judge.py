#!/usr/bin/env python3
"""Judges a record against the promises of docs/guarantees.md: judge.py RECORD [--strict] [--all]

A set of moments is an integer, with a bit for each tenth of a second. Whatever is uncertain counts for the product:
it owes an answer only for what was *surely* there, and is accused only of what was *surely* missing.
"""
import collections, datetime, functools, json, math, sys

TICK = 10
TITLES = {
    1: "acknowledged only when placed", 2: "never wrong bytes", 3: "stays readable", 4: "rebuilt within the deadline",
    5: "overload lowers no redundancy", 6: "a storm starves nothing", 7: "proofs go on", 8: "slow hosts keep their slots",
    9: "no crash and no hang", 10: "an old or empty disk catches up", 11: "no confirmed data is lost", 12: "every size comes back",
    13: "every slot is challenged", 14: "the ID is the BLAKE3", 15: "exit codes are true", 16: "no false not_found",
    17: "unknown IDs are not_found", 18: "--timeout is kept, and used", 19: "only whole files get a name", 21: "the gateway's replies",
    22: "--remove loses nothing", 24: "verify is true", 25: "stat is true", 27: "a lost file can be stored again",
    28: "stores are taken", 29: "reads need no quorum", 30: "hosts keep their slots", 33: "no seat is taken without cause",
    34: "no honest host is banned", 35: "a lost catalog loses no file", 42: "a host that leaves takes nothing with it",
    43: "purge takes no acknowledged slot", 46: "status is not green while slots are lost",
    47: "status warns of an old loss", 48: "the swarm settles", 49: "an absent keeper is warned of", 52: "memory is bounded",
    53: "--space is kept", 78: "the admin's steps work",
}
AFTER_A_LOSS = "none can tell whether it was ever stored"  # in the error that a lost catalog gives in place of not_found
CODES = {1: "failed", 2: "usage", 3: "not_found", 4: "unavailable", 5: "busy", 6: "denied"}


def span(a, b):
    """The moments that overlap the time from a to b."""
    a, b = max(0, int(a * TICK)), max(0, int(b * TICK) + 1)
    return (1 << b) - (1 << a) if b > a else 0


def inside(a, b):
    """The moments that lie wholly between a and b."""
    return span(a + 1 / TICK, b - 1 / TICK) if b - a > 2 / TICK else 0


def runs(mask):
    while mask:
        low = mask & -mask
        rest = mask + low
        yield (low.bit_length() - 1) / TICK, ((rest & -rest).bit_length() - 1) / TICK
        mask &= rest


def lingering(mask, seconds):
    """The moments of mask, and so many seconds after each."""
    done, todo = 1, int(seconds * TICK) + 1
    while done < todo:
        step = min(done, todo - done)
        mask, done = mask | mask << step, done + step
    return mask


def at_least(count, masks):
    have = [-1] + [0] * count
    for mask in masks:
        for i in range(count, 0, -1):
            have[i] |= have[i - 1] & mask
    return have[count]


def union(masks):
    return at_least(1, masks)


def seconds(mask):
    return mask.bit_count() / TICK


def covers(mask, part):
    return not part & ~mask


def distinct(choices):
    """How many slots can each be given a host of their own, from its choices."""
    slot_of = {}

    def place(slot, seen):
        for host in choices[slot]:
            if host not in seen:
                seen.add(host)
                if host not in slot_of or place(slot_of[host], seen):
                    slot_of[host] = slot
                    return True
        return False

    return sum(place(slot, set()) for slot in range(len(choices)))


class Copy:
    """One slot of one file on one host's disk."""

    def __init__(self):
        self.surely = self.maybe = self.speck = 0
        self.state, self.first, self.removals = "gone", None, []
        self.groups, self.left = set(), {}  # the groups that it is in now, and that it had left by each removal
        self.shed = set()  # those that it has left with no fault, while it stayed in another
        self.twice = []  # if the host has had it in several groups at once: (time, the groups that it then had it in)


class World:
    """What was true, from the faults and the ledger alone. It takes nothing from stat or status."""

    def __init__(self, events):
        self.by = collections.defaultdict(list)
        for event in events:
            self.by[event["ev"]].append(event)
        self.setup = s = self.by["setup"][0]
        self.k, self.n, self.deadline, self.grace = s["k"], s["n"], s["deadline"], s["deadline"] / 6
        self.hearing = self.grace / 5  # in which a node must have heard that another is back
        self.end = events[-1]["t"] + 1
        self.always = span(0, self.end)
        self.hosts, self.keepers = ([x["name"] for x in s["nodes"] if x["role"] == role] for role in ("host", "keeper"))
        self.calls = sorted(self.by["call"], key=lambda call: call["t1"])
        self.final = next((e["t"] for e in self.by["phase"] if e["name"] == "final"), self.end)
        self.acked, self.stored, self.size = {}, {}, {}
        self.raced = set()  # the files of which two stores at once were acknowledged
        for call in self.calls:
            for file in call["files"] if call["op"] == "put" else []:
                self.size[file["cid"]] = file["size"]
                if file["acked"]:
                    if call["t0"] < self.acked.get(file["cid"], -1):
                        self.raced.add(file["cid"])
                    self.acked.setdefault(file["cid"], call["t1"])
                    self.stored[file["cid"]] = call["t0"]  # when the last store that was acknowledged began
        self.read_faults()
        self.read_keepers()
        self.read_ledger()
        self.read_rooms()

    def steady(self, mask, time=None):
        """The moments at which mask has held for a grace."""
        return self.always & ~lingering(self.always & ~mask, self.grace if time is None else time)

    def read_faults(self):
        heals = {e["id"]: e for e in self.by["heal"]}
        self.faults = {e["id"]: e for e in self.by["fault"]}
        self.may, self.must = collections.defaultdict(int), collections.defaultdict(int)
        for f in self.faults.values():
            heal = heals.get(f["id"], dict(t0=self.end, t=self.end))
            f["until"] = heal["t"]
            if f["kind"] == "pause" and heal["t"] - f["t0"] < 1:
                continue  # as when a disk is copied: no excuse for anything
            for node in f["nodes"] + ["any"]:
                self.may[node, f["effect"]] |= span(f["t0"], heal["t"])
                self.must[node, f["effect"]] |= inside(f["t"], heal["t0"])
        nodes = [x["name"] for x in self.setup["nodes"]]
        self.up = {x: self.always & ~self.during(x, "down", "crippled", "unsteady", "stalling") for x in nodes}
        self.down = {x: self.must[x, "down"] for x in nodes}
        self.silent = {x: self.down[x] | self.must[x, "crippled"] for x in nodes}
        self.long_up = {x: self.steady(self.up[x]) for x in nodes}
        self.heard = {x: self.steady(self.up[x], self.hearing) for x in nodes}
        self.room = at_least(self.n, (self.up[h] & ~self.may[h, "full"] for h in self.hosts))

    def useless(self, host, cid):
        """When a host could surely not serve its slot of a file. A staller may still serve a small one."""
        return self.silent[host] | (self.must[host, "stalling"] if self.size[cid] >= self.k << 15 else 0)

    def during(self, node, *effects):
        return union(self.may[node, effect] for effect in effects)

    def read_keepers(self):
        """A keeper that has lost its disk votes again once it has met a majority of others that vote, or all keepers."""
        majority, count = len(self.keepers) // 2 + 1, len(self.keepers)
        linked = [self.up[x] & ~self.during(x, "isolated", "full") for x in self.keepers]
        votes, caught_up, self.catalog_lost, self.every_copy_lost = [0] * count, [True] * count, 0, False
        for bit in (1 << i for i in range(self.always.bit_length())):
            caught_up = [ok and not self.may[x, "forgot"] & bit for ok, x in zip(caught_up, self.keepers)]
            self.catalog_lost |= bit if sum(caught_up) < majority else 0
            self.every_copy_lost |= not any(caught_up)
            there = [bool(mask & bit) for mask in linked]
            if all(there) or sum(a and b for a, b in zip(there, caught_up)) >= majority:
                caught_up = [a or b for a, b in zip(there, caught_up)]
            votes = [mask | bit * (a and b) for mask, a, b in zip(votes, there, caught_up)]
        self.quorum = at_least(majority, votes)
        works = {x: self.quorum & mask & ~self.may[x, "blind"] for x, mask in zip(self.keepers, votes)}
        self.working = union(works.values())
        self.long_works = {x: self.steady(mask) for x, mask in works.items()}
        self.keepers_well = at_least(count, works.values())
        most_down = at_least(count - majority + 1, (self.down[x] for x in self.keepers))
        half_away = at_least(self.n // 2 + 1, (self.always & ~self.up[h] for h in self.hosts))  # No host has more than one shelf in n.
        self.copying = most_down & ~half_away & ~lingering(self.catalog_lost, self.end)

    def read_ledger(self):
        self.copies = collections.defaultdict(lambda: collections.defaultdict(lambda: collections.defaultdict(Copy)))
        self.placings, self.looked = collections.defaultdict(set), collections.defaultdict(int)
        self.arrivals = collections.defaultdict(list)  # by file and group: (index, host, the earliest that it may have come)
        last = collections.defaultdict(lambda: dict(t0=0, t=0))
        for look in self.by["look"]:
            host, before, fault = look["host"], last[look["host"]], self.faults.get(look.get("by"))
            for cid, index, state, *group in look["changes"]:
                copy = self.copies[cid][index][host]
                if state == "ok":
                    copy.group = tuple(group)
                    self.place(cid, index, host, {copy.group}, before["t0"])
                    copy.first = copy.first or (before["t0"], look["t"])
                    # A slot that came with the store is owed to readers from the acknowledgement on.
                    since = min(look["t"], self.acked[cid]) if before["t0"] < self.acked.get(cid, -1) and not copy.removals else look["t"]
                    copy.surely |= inside(since, self.end + 1)
                    copy.maybe |= span(before["t0"], self.end)
                elif copy.state == "ok":
                    copy.surely &= ~span(before["t0"], self.end + 1)
                    copy.maybe &= span(0, look["t"])
                    copy.removals.append((before["t0"], look["t"], state, fault))
                    copy.left[look["t"]], copy.groups, copy.shed = copy.groups | copy.shed, set(), set()
                    if fault and fault["effect"] == "speck":
                        copy.speck |= span(before["t0"], self.end)
                if copy.state != "ok":
                    copy.speck &= span(0, look["t"])
                copy.state = state
            for cid, index, groups in look.get("twice", []):
                copy, groups = self.copies[cid][index][host], {(group,) for group in groups}
                copy.twice.append((look["t"], groups))
                if groups and not fault:
                    copy.shed |= copy.groups - groups
                self.place(cid, index, host, groups or copy.groups, before["t0"])
            last[host] = look
            self.looked[host] |= span(look["t"], look["t"])
        self.enough, self.readable, self.lost = {}, {}, {}
        for cid, ack in self.acked.items():
            slots = [self.copies[cid][i] for i in range(self.n)]
            self.enough[cid] = at_least(self.k, (union(c.surely & self.up[h] for h, c in slot.items()) for slot in slots))
            self.readable[cid] = at_least(self.k, (union(self.settled(c, ack) & self.heard[h] for h, c in slot.items()) for slot in slots))
            self.lost[cid] = [span(ack + .1, self.end - 1) & ~union(c.maybe & ~self.useless(h, cid) for h, c in slot.items()) for slot in slots]

    def read_rooms(self) -> None:
        """A host's room is what it has empty, and the trash that is past its day, of groups that lack no slot. Until the next look the lesser counts."""
        self.rooms: dict[str, list[tuple[int, int]]] = collections.defaultdict(list)  # by host: moments, and bytes
        self.shelf_bytes: dict[str, int] = collections.defaultdict(int)  # by group
        short: dict[str, int] = collections.defaultdict(int)
        for cid, (group,) in self.placings if self.by["room"] else []:
            short[group] |= lingering(union(self.lost.get(cid, [])), self.grace)
        last: dict[str, tuple[float, int]] = {}
        for look in self.by["room"]:
            room = look["empty"] + sum(size for group, size in look["old_trash"].items() if not short[group] & span(look["t"], look["t"]))
            since, before = last.get(look["host"], (look["t"], room))
            self.rooms[look["host"]].append((span(since, look["t"]), min(before, room)))
            last[look["host"]] = look["t"], room
            for group, size in look["shelves"].items():
                self.shelf_bytes[group] = max(self.shelf_bytes[group], size)

    @functools.cache
    def lacks_room(self, host: str, size: int) -> int:
        return union(when for when, room in self.rooms[host] if room < size)

    def room_for(self, cid, index):
        """When n hosts could write and had room or a slot of the file, or one had room that was not leaving and had no other slot of it."""
        others = [slot for i, slot in self.copies[cid].items() if i != index]
        taken = lambda h: self.during(h, "full", "leaving") | union(slot[h].maybe | slot[h].speck for slot in others if h in slot)
        size = max((self.shelf_bytes[group] for slot in others for c in slot.values() for group in getattr(c, "group", ())), default=0)
        cramped = {h: self.lacks_room(h, size) & ~taken(h) for h in self.hosts}
        enough = at_least(self.n, (self.up[h] & ~self.may[h, "full"] & ~cramped[h] for h in self.hosts))
        return enough | union(self.up[h] & ~taken(h) & ~cramped[h] for h in self.hosts)

    def can_order(self, cid, holders):
        """When some keeper could order the repair of a slot. Without a quorum it can, if the slot's hosts are silent."""
        if not self.copying or not holders:
            return self.working
        troubled = union(self.during(x, "blind", "isolated", "full") for x in self.keepers)
        return self.working | self.copying & self.informed(cid) & ~troubled & at_least(len(holders), (self.down[h] for h in holders))

    def prompt(self, cid):
        """When k slots were on running hosts that were not slow, and no reader's own link was."""
        readers = union(mask for (x, effect), mask in self.may.items() if effect == "slow" and x not in self.hosts + self.keepers + ["any"])
        slots = (union(c.surely & self.up[h] & ~self.may[h, "slow"] for h, c in slot.items()) for slot in self.copies[cid].values())
        return at_least(self.k, slots) & ~readers

    def place(self, cid, index, host, groups, since):
        copy = self.copies[cid][index][host]
        for group in groups - copy.groups:
            self.placings[cid, group].add(index)
            self.arrivals[cid, group].append((index, host, since))
        copy.groups = groups

    def given_up(self, cid, group):
        """A try was not the acknowledged one: it never reached all n hosts, or the swarm kept another try of the same store instead.
        That is, this one was never repaired and ends with fewer than k slots, and one that replaced it ends with all n."""
        if len(self.placings[cid, group]) < self.n:
            return True
        ack, slots = self.acked[cid], self.copies[cid].values()
        at_end = collections.Counter(g for slot in slots for g in set().union(*(copy.groups for copy in slot.values())))
        kept = any(count == self.n and self.replaced(cid, group, other) for other, count in at_end.items())
        return kept and cid not in self.raced and at_end[group] < self.k and all(since < ack for *_, since in self.arrivals[cid, group])

    def replaced(self, cid, group, other):
        """The other try had reached all n hosts by the acknowledgement, began after this one, and was on no host before it."""
        came = {host: since for _, host, since in self.arrivals[cid, group]}
        in_time = [(index, host, since) for index, host, since in self.arrivals[cid, other] if since < self.acked[cid]]
        later = all(since >= came.get(host, since) and since > min(came.values()) for _, host, since in in_time)
        return len({index for index, *_ in in_time}) == self.n and later

    def settled(self, copy, ack):
        """When a slot is surely there, and has been since the store or for long enough to be heard of."""
        first = next(runs(copy.surely), None)
        return self.steady(copy.surely, self.hearing) | (span(first[0], first[1] - .15) if first and first[0] <= ack + .2 else 0)

    def informed(self, cid, running=None):
        """When some keeper has run for a grace, or for `running` seconds, and has worked in a quorum for a grace since the store and since it last lost its disk."""
        mask = 0
        for x in self.keepers:
            up = self.steady(self.up[x], running) if running else self.long_up[x]
            taught = self.long_works[x] & span(self.acked[cid] + self.grace, self.end)
            for a, b in runs(self.always & ~self.may[x, "forgot"]):
                if first := next(runs(taught & span(a, b - .15)), None):
                    mask |= span(first[0], b - .15) & up & ~lingering(self.may[x, "full"], self.grace)
            mask |= self.long_works[x]
        return mask

    def story(self, a, b, nodes):
        """The faults of some nodes, for a violation's text."""
        told = [f"{f['kind']} of {','.join(f['nodes']) if len(f['nodes']) < 4 else str(len(f['nodes'])) + ' nodes'} {f['t0']:.0f}-{f['until']:.0f}"
                for f in self.faults.values() if f["t0"] <= b and f["until"] >= a and set(f["nodes"]) & set(nodes)
                and not (f["kind"] == "pause" and f["until"] - f["t0"] < 1)]
        return "[" + "; ".join(told[:9]) + "]"


class Judge:
    def __init__(self, events, strict):
        self.w, self.strict = World(events), strict
        self.cases, self.broken, self.excused = collections.Counter(), collections.defaultdict(dict), collections.Counter()
        self.slowest = 0
        self.check_losses()
        for call in self.w.calls:
            self.check_ending(call)
            getattr(self, "check_" + call["op"].replace("-", "_"))(call)
        self.check_disks()
        self.check_steps()
        self.check_proofs()
        self.check_nodes()

    def hold(self, promises, ok, kind, text=None, excuse=None):
        """Counts one case of some promises. Violations of one kind are shown together."""
        for p in promises:
            self.cases[p] += 1
            if not ok and excuse and not self.strict:
                self.excused[p, excuse] += 1
            elif not ok:
                self.broken[p].setdefault(kind, []).append(text() if text else "")

    def also(self, call):
        """The promises that an answer given just then also bears on."""
        w, when = self.w, span(call["t0"], call["t1"])
        return [10] * bool(lingering(w.may["any", "forgot"], w.deadline) & when)

    def tell(self, call, cid=None):
        ending = f"exit {call['exit']}" if call["via"] == "cli" else f"HTTP {call.get('http')} {call.get('broken', '')}"
        return (f"{call['t0']:.1f}-{call['t1']:.1f} {call['via']} {call['op']} {short(cid) if cid else ''} {ending} {call.get('error', '')[:260]!r} "
                + self.w.story(call["t0"] - self.w.deadline / 2, call["t1"], self.w.keepers + ["g1"]))

    def cut_short(self, call):
        """The check itself killed or froze this client, or its gateway."""
        return "meddled" in call or call["via"] == "gateway" and not covers(self.w.up["g1"], span(call["t0"], call["t1"]))

    def check_ending(self, call):
        tell = lambda: self.tell(call) + " " + call.get("dump", "")
        if call["via"] == "gateway":
            self.hold([9], not call.get("hung") or self.cut_short(call), "the gateway never answered", tell)
            status = call.get("http") or 200
            self.hold([21], status in (200, 201, 206, 404) or status == 503 and call["retry_after"] or self.cut_short(call), f"HTTP {status}", tell)
        elif call.get("meddled") != "kill":
            self.hold([9] + [18] * bool(call["timeout"]), not call.get("hung"), f"{call['op']} hung", tell)
            if not call.get("hung"):
                self.hold([9], 0 <= call["exit"] <= 6 and "dump" not in call, "a client crashed", tell)
                codes = {file.get("code") for file in call.get("files", [])} - {None}
                self.hold([15], call["exit"] not in (2, 6) and (len(codes) != 1 or CODES.get(call["exit"]) in codes), "a wrong exit status", tell)

    def check_put(self, call):
        w, when = self.w, span(call["t0"], call["t1"])
        overloaded = bool(when & (w.during("any", "flood", "storm", "full") | w.always & ~w.room))
        for file in call["files"]:
            cid = file["cid"]
            tell = lambda: self.tell(call, cid) + f" ({call['why']}, {file['size']} bytes)"
            if file.get("remove"):
                self.hold([22], file["left"] or file["listed"], "a file was deleted and is in no list", tell)
            if call["via"] == "cli" and call["exit"] == 0:
                self.hold([15], file["acked"] and file.get("listed", True) and not file.get("code"), "exit 0 with a file not stored or not listed", tell)
            if file["acked"] and file.get("code"):
                ran_out = file.get("remove") and file["left"] and call["t1"] - call["t0"] >= call["timeout"]
                self.hold([15] + [5] * overloaded, ran_out, "a stored file was said to have failed, with time left or nothing to remove", tell)
            if file["acked"]:
                self.hold([14], (file["said_cid"], file["said_size"]) == (cid, file["size"]), "a wrong ID or size", tell)
                holders = [[h for h, c in w.copies[cid][i].items() if c.maybe & ~w.down[h] & when] for i in range(w.n)]
                placed = distinct(holders)
                lacking = [f"{i} (was on {','.join(w.copies[cid][i]) or 'no host'})" for i in range(w.n) if not holders[i]]
                self.hold([1] + [5] * overloaded, placed == w.n, f"a store ({call['why']}) was acknowledged with slots missing",
                          lambda: f"{placed} of {w.n} on running hosts, lacking {' '.join(lacking[:4])}: {tell()} "
                          + w.story(call["t0"] - w.deadline, call["t1"], [h for i in range(w.n) if not holders[i] for h in w.copies[cid][i]]))
            elif overloaded and not self.cut_short(call) and not call.get("hung"):
                self.hold([5], file["code"] in ("busy", "unavailable") or file["code"] is None and call.get("exit") in (4, 5), "a store failed, and was not refused", tell)
        lately = span(call["t0"] - w.deadline, call["t1"])
        hosts_well = all(not w.during(h, "damaged", "forgot", "full", "slow") & lately and (covers(w.up[h], lately) or covers(w.down[h], lately)) for h in w.hosts)
        keepers_well = at_least(len(w.keepers) // 2 + 1, w.long_works.values())
        if (hosts_well and covers(keepers_well, when) and covers(w.room, lately) and not w.during("any", "flood", "storm") & lately
                and not self.cut_short(call) and (call["via"] == "cli" or covers(w.long_up["g1"], when)) and not w.setup["link"]):
            stored = all(file["acked"] and not file.get("code") for file in call["files"])
            self.hold([28], stored, "a store failed with the hosts well and a quorum", lambda: self.tell(call), None if stored else self.half_away(call))

    def half_away(self, call: dict) -> str | None:
        """The keepers refused for fear of a rival, and hosts with over half of the seats have been away since the catalog was lost."""
        w = self.w
        if "The old keepers may be running" not in call.get("error", ""):
            return None
        for lost, _ in runs(w.catalog_lost & span(0, call["t0"])):
            then, since = span(lost, lost), inside(lost, call["t0"])
            seats = {(c.group, index, h) for slots in w.copies.values() for index, slot in slots.items() for h, c in slot.items() if c.maybe & then}
            if 2 * sum(not w.long_up[h] & since for *_, h in seats) > len(seats):
                return "half-away"
        return None

    def check_denial(self, call, file):
        """Returns whether the call is about a file that was acknowledged before it began."""
        if self.w.acked.get(file["cid"], self.w.end) > call["t0"]:
            return False
        denied = file.get("code") == "not_found" or call["op"] == "get" and (call.get("exit") == 3 or call.get("http") == 404)
        lost_catalog = [35] * bool(self.w.catalog_lost & span(self.w.acked[file["cid"]], call["t1"]))
        self.hold([16] + self.also(call) + lost_catalog, not denied, f"{call['op']} denied a file",
                  lambda: self.tell(call, file["cid"]) + f" acknowledged at {self.w.acked[file['cid']]:.1f}; {self.census(file['cid'], call['t1'])}")
        return True

    def census(self, cid, t):
        w, now = self.w, span(t, t)
        slots = [[h for h, c in w.copies[cid][i].items() if c.maybe & now] for i in range(w.n)]
        return f"{sum(map(bool, slots))} slots on disks, {sum(any(w.up[h] & now for h in hosts) for hosts in slots)} in reach"

    def check_read(self, call, cid, ok):
        w = self.w
        when = span(max(call["t0"], call["t1"] - 2 * w.grace), call["t1"])
        if self.cut_short(call):
            return
        if call.get("timeout") and all(covers(w.down[x], span(call["t0"], call["t1"])) for x in w.keepers) and call["op"] == "get":
            self.hold([18], ok or call["t1"] - call["t0"] > call["timeout"] - w.grace / 2, "gave up early with the keepers down", lambda: self.tell(call, cid))
        if not covers(w.enough[cid], when):
            return
        informed = covers(w.informed(cid), when)
        ending = span(call["t1"], call["t1"])
        fresh = not covers(w.readable[cid], ending) or call["via"] == "gateway" and not covers(w.heard["g1"], ending)
        if call.get("timeout") and not informed and not fresh and covers(w.informed(cid, w.grace / 2), ending):
            self.hold([18], ok, f"{call['op']} made no use of a keeper that was back for half a grace", lambda: self.tell(call, cid))
        excuse = "just-back" if fresh else "no-keeper" if not ok and not informed and not covers(w.prompt(cid), when) else None
        promises = [3] + [6] * bool(when & w.may["any", "storm"]) + [29] * (informed and not covers(w.quorum, when))
        self.hold(promises, ok, f"{call['via']} {call['op']} failed with k sound slots" + (f" ({excuse})" if excuse else ""),
                  lambda: self.tell(call, cid) + f" acknowledged at {w.acked[cid]:.1f}; {self.census(cid, call['t1'])}", excuse)

    def check_get(self, call):
        w = self.w
        for file in call["files"]:
            cid, tell = file["cid"], lambda: self.tell(call, file["cid"])
            claimed = call.get("exit") == 0 or file.get("done") or call.get("http") in (200, 206) and "broken" not in call and not call.get("hung")
            whole = file["got"] == file["want"] and file["got_len"] == file["want_len"] and not file.get("absent")
            gateway = [21] * (call["via"] == "gateway")
            self.hold([2] + gateway, file["got"] == file["want"], "wrong bytes", tell)
            if claimed and not whole:
                self.hold([2] + (gateway or [15]), False, "success without the whole file", tell)
            if file.get("named"):
                self.hold([19], whole, "a partial file has its name", tell)
            if "headers" in call:
                self.hold([21], call["headers"] == call["want_headers"], "wrong headers", lambda: f"{call['headers']} {tell()}")
            if self.check_denial(call, file):
                self.check_read(call, cid, claimed and whole)
            if call["t0"] >= w.final:
                destroyed = any(fault for slot in w.copies[cid].values() for c in slot.values() for *_, fault in c.removals) or any(
                    w.down[h] & span(w.final, w.final) for slot in w.copies[cid].values() for h in slot)
                last_harm = max([fault["t0"] for slot in w.copies[cid].values() for c in slot.values() for *_, fault in c.removals if fault]
                                + [f["t0"] for f in w.faults.values() if f["kind"] == "kill-for-good"], default=0)
                if whole or not destroyed or w.stored[cid] > last_harm or covers(w.enough[cid], span(w.final, w.final)):
                    self.hold([11, 12] + [35] * bool(w.catalog_lost >> int(w.acked[cid] * TICK)), whole, "a file did not come back at the end",
                              lambda: tell() + " " + self.census(cid, call["t1"]))
                else:
                    self.excused[11, "destroyed"] += 1

    check_get_list = check_get

    def check_unknown(self, call):
        w = self.w
        self.hold([2], call.get("exit") != 0 and call.get("http") != 200, "found a file that was never stored", lambda: self.tell(call))
        if call["t0"] < w.final:
            return
        tell = lambda: self.tell(call)
        denied = call.get("exit") == 3 or call.get("http") == 404
        blames_loss = (call.get("exit") == 4 or call.get("http") == 503) and AFTER_A_LOSS in call.get("error", "")
        # If most keepers lost their disks, one that did not may still have had the whole catalog, so either answer can be right.
        self.hold([16], not (denied and w.every_copy_lost), "not_found from a catalog that was lost", tell)
        if call.get("after_admin"):
            self.hold([17], (denied or blames_loss and w.catalog_lost) and w.by["admin"][-1]["exit"] == 0, "no final answer after end-wait", tell)
        elif blames_loss:
            self.hold([17], bool(w.catalog_lost), "a catalog that was never lost says that it was", tell)
        else:
            self.hold([17], denied, "still not sure at the end", tell, self.seats_lost())

    def seats_lost(self):
        """Hosts that are dead for good, or have lost slots, may have had the seats that the keepers are waiting for."""
        w = self.w
        harmed = [h for h in w.hosts if w.during(h, "forgot", "damaged") or w.down[h] & span(w.final, w.final)]
        report = next((call["report"] for call in reversed(w.calls) if call["op"] == "status" and call["report"]), {})
        unheard = 1 - report.get("seats_heard", 0) / report["seats_awaited"] if report.get("seats_awaited") else math.inf
        return "seats-lost" if 1.5 * len(harmed) / len(w.hosts) >= unheard and w.catalog_lost else None

    def check_verify(self, call):
        w, when = self.w, span(call["t0"], call["t1"])
        for file in call["files"]:
            cid = file["cid"]
            if self.check_denial(call, file):
                gone = [i for i in range(w.n) if covers(w.lost[cid][i], when)
                        and not any(c.maybe & ~w.down[h] & when for h, c in w.copies[cid][i].items())]
                proved = w.n if call["exit"] == 0 else file["proved"] or 0
                self.hold([24], proved <= w.n - len(gone), "verify proved a slot that is gone", lambda: f"{proved} proved, {gone} gone: {self.tell(call, cid)}")
                if call["t0"] >= w.final and covers(w.enough[cid], when):
                    self.hold([48], proved == w.n, "verify fails at the end", lambda: f"{proved} proved: {self.tell(call, cid)}")

    def check_losses(self):
        """Judges the time of every repair, and notes when stat and status had to know of a loss."""
        w = self.w
        self.overdue, self.unwarned = collections.defaultdict(lambda: collections.defaultdict(int)), collections.defaultdict(int)
        self.oldest = {}
        for cid in w.acked:
            clock = w.steady(w.enough[cid] | span(0, w.acked[cid] + .2), 0)
            for i, lost in enumerate(w.lost[cid]):
                for a, b in runs(lost):
                    loss = span(a + .05, b - .05)
                    holders = [h for h, c in w.copies[cid][i].items() if c.maybe & ~w.useless(h, cid) & span(a - .3, a)]
                    holders = holders or [h for h, c in w.copies[cid][i].items() if c.maybe & span(a, a)]
                    ordered = loss & clock & w.steady(w.can_order(cid, holders))
                    placeable = ordered & w.steady(w.room_for(cid, i))
                    late = seconds(placeable & w.steady(clock, w.hearing))
                    excuse = (None if late > w.deadline else "no-quorum" if seconds(ordered) <= w.deadline else
                              "no-room" if seconds(placeable) <= w.deadline else "just-back")
                    self.slowest = max(self.slowest, late)
                    text = (f"slot {i} of {short(cid)} on {','.join(holders)} was lost {a:.0f}-{b:.0f}{' (the end)' if b >= w.end - 1.2 else ''}, "
                            f"{late:.0f} s on the repair clock") if b - a > w.deadline else ""
                    self.hold([4] + [6] * bool(loss & w.may["any", "storm"]), seconds(loss & clock) <= w.deadline,
                              f"lost at {a // 2 * 2:.0f} on {','.join(holders)}" + (f" ({excuse})" if excuse else ""),
                              lambda: f"{text} {w.story(a - 1, a + 1, holders)} {w.story(a - w.grace, b, w.keepers)}", excuse)
                    if b - a > w.deadline:
                        # A silence shows to any keeper that runs. Damage shows only to one that works, and challenges.
                        silent = all(w.silent[h] & span(a, a + .3) for h in holders)
                        seen = loss & (w.steady(w.working) if not silent else union(w.long_up[x] for x in w.keepers))
                        for name, mask in ((None, seen), ("no-quorum", loss)):
                            self.overdue[name][cid] |= self.after(mask, w.deadline) & loss
                            self.overdue[name]["any"] |= self.after(mask, w.deadline) & loss
                        self.unwarned[None] |= self.after(seen, w.deadline + (2 if silent else 5.5) * w.grace) & loss
                        self.oldest.setdefault((int(a), int(b), seconds(seen) > w.deadline), text)

    def after(self, mask, time):
        """The moments after mask has held for so long in all."""
        for a, b in runs(mask):
            if b - a >= time:
                return span(a + time, self.w.end)
            time -= b - a
        return 0

    def overdue_during(self, cid, when):
        """Returns whether a slot had been lost for a deadline, and the excuse for not knowing."""
        for excuse in (None, "no-quorum"):
            if covers(self.overdue[excuse][cid], when):
                return True, excuse
        return False, None

    def check_stat(self, call):
        w, when = self.w, span(call["t0"], call["t1"])
        for file in call["files"]:
            cid = file["cid"]
            if not self.check_denial(call, file):
                continue
            tell, promises = lambda: self.tell(call, cid), [25] + self.also(call)
            if call["t0"] >= w.final and covers(w.enough[cid], when):
                self.hold([48], file.get("state") == "whole", "a file is not whole at the end", lambda: f"{file.get('state') or file.get('code')}: {tell()}")
            if "state" not in file:
                continue
            held = [host for _, host, state, _ in file["slots"] if state == "held"]
            self.hold([5, 25], (file["k"], file["n"], len(file["slots"]), file["size"]) == (w.k, w.n, w.n, w.size[cid]) and len(set(held)) == len(held),
                      "a wrong code or size, or two slots on one host", tell)
            overdue, excuse = self.overdue_during(cid, when)
            if overdue:
                self.hold(promises, file["state"] != "whole", "whole, with a slot lost for over a deadline" + (f" ({excuse})" if excuse else ""), tell, excuse)
            if file["state"] == "lost":
                lately = span(call["t0"] - w.deadline, call["t1"])
                self.hold(promises, not covers(w.readable[cid] & w.working, lately), "lost, with k slots sound for a deadline", tell)
            for index, host, state, proof in file["slots"]:
                if state == "held" and host:
                    self.check_held(call, cid, index, host, proof, promises)
                if host:
                    self.check_seat(call, cid, index, host)

    def check_held(self, call, cid, index, host, proof, promises):
        w, copy = self.w, self.w.copies[cid][index].get(host) or Copy()
        lately = span(call["t0"] - w.deadline, call["t1"])
        tell = lambda: f"slot {index} on {host}, proved {proof}: {self.tell(call, cid)} {w.story(call['t0'] - 2 * w.deadline, call['t1'], [host])}"
        there = (copy.maybe | copy.speck) & ~w.down[host]
        if not copy.first and not w.looked[host] & inside(w.acked[cid], call["t0"]):
            return  # It may have come and gone between two looks.
        if not there & ~w.silent[host] & lately:
            excuse = None if covers(w.silent[host], lately) or covers(w.steady(w.working), lately) else "no-quorum"
            self.hold(promises, False, "held, by a host that has not had it for a deadline" + (f" ({excuse})" if excuse else ""), tell, excuse)
        elif not copy.maybe & span(call["t0"] - w.grace, call["t1"]) and copy.removals and not copy.removals[-1][3]:
            self.hold(promises, False, "held, by a host that handed it over a grace ago", tell)
        if proof and not proof.startswith("0001") and not w.setup.get("wrong_clocks"):
            t = datetime.datetime.fromisoformat(proof.replace("Z", "+00:00")).timestamp() - w.setup["wall"]
            if t > w.acked[cid] + 1:
                self.hold(promises, there & span(t - w.grace, call["t1"]), "a last proof from after the host had gone, or lost the slot", lambda: f"at {t:.1f}: {tell()}")
            if covers(w.keepers_well & w.up[host] & ~w.during(host, "slow", "full"), lately):
                self.hold([13], call["t0"] - t < 5 * w.grace, "no proof for a period and a grace", tell)

    def check_seat(self, call, cid, index, host):
        """A slot that one host took in the store now has another. The first must have given cause.
        Levelling is no exception: a seat has a standby only once its first holder has lost it."""
        w, copies = self.w, self.w.copies[cid][index]
        first = [h for h, c in copies.items() if c.first and c.first[0] < w.acked[cid]]
        if len(first) != 1 or self.stored_twice(cid):
            return
        old, cause = first[0], True
        moved = host != old and host in copies and copies[host].first
        if moved and copies[host].group != copies[old].group and not any(t < call["t1"] for _, t, *_ in copies[old].removals):
            return  # stat shows another try of the store, which a recovery has made whole, and the first host still has its slot.
        if moved and self.keeps_other_try(call, cid, index, old, host):
            return
        if moved:
            dropped = min([call["t1"]] + [t for _, t, *_ in copies[old].removals if t > w.acked[cid]])
            before = span(min(copies[host].first[0], dropped) - 1.5 * w.deadline, dropped)
            silences = lingering(w.always & ~w.up[old], 2)
            cause = (w.during(old, "full", "damaged", "forgot", "speck", "leaving") & span(0, dropped) or
                     any(b - a - 2 > .8 * w.grace and span(a, b) & before for a, b in runs(silences)))
        when = span(w.acked[cid], call["t1"])
        promises = [33] + [8] * bool(w.may[old, "slow"] & when) + [6] * bool(w.may["any", "storm"] & when)
        self.hold(promises, cause, f"{old} lost a seat", lambda: f"slot {index} went to {host} by {copies[host].first[1]:.0f}: {self.tell(call, cid)} "
                  + w.story(copies[host].first[0] - w.deadline, copies[host].first[1], [old, host] + w.keepers))

    def keeps_other_try(self, call, cid, index, old, host):
        """The first host had this slot of two tries. It still has it in one that reached all n hosts, where nobody else was given it."""
        copies = self.w.copies[cid][index]
        seen = [groups for t, groups in copies[old].twice if t < call["t1"]]
        kept = set.intersection(*seen) - {c.group for h, c in copies.items() if h != old and c.first} if seen else ()
        return any(len(self.w.placings[cid, group] | {index}) == self.w.n for group in kept)

    def stored_twice(self, cid):
        if not hasattr(self, "stores"):
            self.stores = collections.Counter(file["cid"] for call in self.w.calls if call["op"] == "put" for file in call["files"])
        return self.stores[cid] > 1

    def check_status(self, call):
        w, when, report = self.w, span(call["t0"], call["t1"]), call["report"]
        if call["t0"] >= w.final:
            self.check_settled(call, report or {})
        if not report:
            return
        idle = [text[:20] for text in w.setup["usual_warnings"]] + ["a keeper's key may be stolen", "were declared gone"]  # which say nothing of a slot that is lost now
        idle += ["end-wait"] * bool(report.get("sure"))
        warnings = [text for text in report.get("warnings", []) if not any(words in text for words in idle)]
        oldest = lambda: "; ".join([text for (a, b, seen), text in self.oldest.items() if seen and a + w.deadline < call["t0"] < b + 1][:2])
        tell = lambda: f"{oldest()}: {self.tell(call)} slots_lost={report['slots_lost']} {warnings}"
        banned = [host for host, standing in report["hosts"].items() if standing == "banned"]
        self.hold([34], not banned, f"{','.join(banned)} banned", lambda: self.tell(call) + w.story(0, call["t1"], banned))
        overdue, excuse = self.overdue_during("any", when)
        if overdue:
            self.hold([46], report["slots_lost"] or warnings, "green, with a slot lost for over a deadline" + (f" ({excuse})" if excuse else ""), tell, excuse)
        if covers(self.unwarned[None], when):
            self.hold([47], warnings, "no warning of a loss that is well past the deadline", tell)
        lately = span(call["t0"] - 2 * w.grace, call["t1"])
        if covers(w.working, lately) and any(covers(w.down[x], lately) for x in w.keepers):
            self.hold([49], warnings, "no warning of a keeper that has been down for two graces", tell)

    def check_settled(self, call, report):
        w = self.w
        tell = lambda: f"{ {key: value for key, value in report.items() if key not in ('hosts', 'bytes', 'proofs_checked')} }"
        self.hold([17], report and report.get("sure", True), "status is still not sure at the end", tell, self.seats_lost())
        self.hold([48], report.get("keepers", len(w.keepers)) == len(w.keepers), "a keeper is missing at the end", tell)
        destroyed = any(not covers(w.enough[cid], span(w.final, w.final)) for cid in w.acked)
        self.hold([48], report and not report["slots_lost"] and not report.get("shelves_moving"), "slots are lost or moving at the end", tell,
                  "destroyed" if destroyed else None)

    def check_disks(self):
        """A slot may leave a disk, or change, only by a fault of ours or if another host has it."""
        w = self.w
        for cid, ack in w.acked.items():
            for index, copies in w.copies[cid].items():
                for host, copy in copies.items():
                    self.cases[30] += 1
                    for a, b, state, fault in copy.removals:
                        if not fault and a > ack and not all(w.given_up(cid, group) for group in copy.left[b]):
                            elsewhere = any((c.maybe | c.speck) & span(a, b) for h, c in copies.items() if h != host)
                            asked = [42] * bool(w.may[host, "leaving"] & span(a, b)) + [43] * bool(w.may["any", "purge"] & span(a, b))
                            self.hold([30, 11] + asked, elsewhere and state == "gone", f"{host} at {b // 5 * 5:.0f}: a slot is {state}",
                                      lambda: f"slot {index} of {short(cid)}, acknowledged at {ack:.1f}, between {a:.1f} and {b:.1f}, "
                                      f"{'' if elsewhere else 'and no other host has it; '}{self.census(cid, b + .2)} {w.story(a - w.deadline, b, [host] + w.keepers)}")
        for event in w.by["stored-again"]:
            self.hold([27], event["acked"], "a lost file was refused three times", lambda: short(event["cid"]))

    def check_steps(self):
        """What the admin and the volunteers did by the guides."""
        w = self.w
        for step in w.by["step"]:
            tell = lambda: f"{step['t0']:.1f}-{step['t']:.1f} exit {step['exit']}: {step['output']!r}"
            self.hold([9], step["exit"] is not None, f"{step['name']} hung", tell)
            if step["owed"]:
                self.hold([78], step["exit"] == 0, f"{step['name']} failed", tell)
            if step["name"] == "host leave" and step["exit"] == 0:
                now = span(step["t"], step["t"])
                for cid in (cid for cid, ack in w.acked.items() if ack < step["t"]):
                    for index, copies in w.copies[cid].items():
                        if step["host"] in copies and len(w.placings[cid, getattr(copies[step["host"]], "group", None)]) == w.n:
                            self.hold([42], any(c.maybe & now for h, c in copies.items() if h != step["host"]), "safe to switch off, with a slot that no other host has",
                                      lambda: f"slot {index} of {short(cid)} on {step['host']}: {tell()}")
        for event in w.by["space"]:
            self.hold([53], event["used"] <= event["limit"], "over a lowered --space at the end", lambda: f"{event['host']}: {event['used']} of {event['limit']} bytes")

    def check_proofs(self):
        """With all keepers well, the count of proofs rises in every two graces."""
        w = self.w
        counts = [(call["t1"], call["report"]["proofs_checked"]) for call in w.calls if call["op"] == "status" and call["report"]]
        well = w.steady(w.keepers_well & w.room, 4 * w.grace)
        for start in range(int(w.grace), int(w.end - 3 * w.grace), int(w.grace)):
            seen, when = [count for t, count in counts if start <= t <= start + 2.5 * w.grace], span(start, start + 2.5 * w.grace)
            times = [t for t, _ in counts if start <= t <= start + 2.5 * w.grace]
            if covers(well, when) and times and times[-1] - times[0] > 2 * w.grace:
                self.hold([7] + [6] * bool(when & w.may["any", "storm"]), len(set(seen)) > 1, "no proof in two graces", lambda: f"from {start}")

    def check_nodes(self):
        w, limits = self.w, dict(h=256, g=512, k=1024)
        for event in w.by["exit"]:
            self.hold([9], False, f"{event['node']} ended by itself", lambda: f"at {event['t']:.1f}, status {event['status']}: {event['log'][-300:]!r} "
                      + w.story(event["t"] - w.deadline, event["t"], [event["node"]]))
        for event in w.by["node"]:
            self.hold([9], not event["panic"], "a node panicked", lambda: f"{event['node']}: {event['panic']}")
            self.hold([52], event["peak_mib"] <= limits[event["node"][0]], "too much memory", lambda: f"{event['node']}: {event['peak_mib']} MiB")


def short(cid):
    return cid[8:18]


def judge(path, strict=False, everything=False):
    """Returns the report, and the exit status: 0 kept, 1 broken, 2 the check itself failed."""
    events = [json.loads(line) for line in open(path) if line.endswith("\n")]
    j = Judge(events, strict)
    w, s, out = j.w, j.w.setup, []
    for p, kinds in sorted(j.broken.items()):
        for kind, texts in list(kinds.items())[:None if everything else 6]:
            out.append(f"P{p} BROKEN, {len(texts)} times: {kind}")
            out += ["    " + text for text in (texts if everything else texts[:1] + texts[1:][-1:])]
    out.append(f"\n{'':46}{'cases':>7} {'broken':>7}  excused")
    for p, title in TITLES.items():
        excused = ", ".join(f"{count} {name}" for (q, name), count in sorted(j.excused.items()) if q == p)
        out.append(f"P{p:<3} {title:41}{j.cases[p]:7} {sum(map(len, j.broken.get(p, {}).values())) or '':>7}  {excused}".rstrip())
    machine = w.by["machine"] or [dict(load=0, busy=0, stall=0)]
    out.append(f"\n{s['hosts']} hosts, {s['keepers']} keepers, {s['code']} {s['k']} of {s['n']}, deadline {s['deadline']} s, {w.end:.0f} s: {len(w.calls)} calls, "
               f"{len(w.acked)} files, {len(w.faults)} faults; slowest repair {j.slowest:.0f} s")
    out.append(f"machine: our {s['cores']} cores {sum(m['busy'] for m in machine) / len(machine):.0%} busy ({max(m['busy'] for m in machine):.0%} at most), "
               f"load up to {max(m['load'] for m in machine):.0f}, longest stall of the check {max(m['stall'] for m in machine):.1f} s")
    out += ["CHECK FAILED: " + event["text"] for event in w.by["check-error"][:3]]
    unsound = w.by["check-error"] or not w.by["end"] or len(w.acked) < 20
    verdict = "BROKEN " + " ".join(f"P{p}" for p in sorted(j.broken)) if j.broken else "INCOMPLETE" if unsound else "kept"
    out.append(f"seed {s['seed']} {s['scenario']} {verdict}")
    return "\n".join(out) + "\n", 1 if j.broken else 2 if unsound else 0


if __name__ == "__main__":
    # --strict is explained in check/run. --all prints every violation. It is off because one fault can cause a great many.
    # Turn it on to trace one. The gain was not measured. No journal entry covers it.
    text, status = judge(sys.argv[1], "--strict" in sys.argv, "--all" in sys.argv)
    print(text, end="")
    sys.exit(status)
