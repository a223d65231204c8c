package verdict

import (
	"slices"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

const (
	down      = record.Down
	dishonest = record.Dishonest
)

// Most cases come in pairs: one just inside a promise, and one just outside.
var cases = []struct {
	name   string
	broken string
	tell   func(*story)
}{
	{"nothing goes wrong", "", func(*story) {}},

	{"a temporary file goes after its term", "", func(s *story) { s.expireAll(40).withTerm() }},
	{"or before", "kept", func(s *story) { s.expireAll(38).withTerm() }},
	{"or never", "expired", (*story).withTerm},
	{"a permanent one goes", "kept", func(s *story) { s.expireAll(40) }},
	{"it is not found after its term", "", func(s *story) { s.expireAll(45).fetch(39, failed(record.NotFound)); s.withTerm() }},
	{"or within it", "readable remembered", func(s *story) { s.expireAll(45).fetch(38, failed(record.NotFound)); s.withTerm() }},
	{"a stolen key ends a temporary slot", "", func(s *story) { s.misledAt(20).withTerm() }},
	{"or a permanent one", "kept", func(s *story) { s.fault("a", 19, 20, record.Misled); s.lose("a", 0, 20); s.gain("d", 0, 25) }},
	{"a publisher is refused", "expired", func(s *story) { s.store("snapshot", record.Published, 50, failed(record.Busy)) }},

	{"a name has what was written", "", func(s *story) { s.nameRead(2, withKey) }},
	{"or lacks it", "names", func(s *story) { s.nameRead(3, nil) }},
	{"as an older version may", "", func(s *story) { s.nameRead(1, nil).Pinned = true }},
	{"a name has a key that nobody wrote", "names", func(s *story) { s.readName(30, 1, withKey) }},
	{"a name is not found", "names", func(s *story) { s.nameRead(0, nil).Code = record.NotFound }},
	{"even if every node has gone back to before it", "names", func(s *story) { s.nameDeniedAfterRollback(15, "k", "a", "b", "c", "d", "e", "x", "y", "z") }},
	{"or to after it", "names", func(s *story) { s.nameDeniedAfterRollback(22, "k", "a", "b", "c", "d", "e", "x", "y", "z") }},
	{"or all but one host has", "names", func(s *story) { s.nameDeniedAfterRollback(15, "k", "a", "b", "c", "d", "e", "x", "y") }},
	{"a name is unavailable", "", func(s *story) { s.nameRead(0, nil).Code = record.Unavailable }},
	{"even at the end", "names", func(s *story) {
		r := s.nameRead(0, nil)
		r.Code, r.Last = record.Unavailable, true
	}},
	{"because its resume is refused, with n hosts fit", "names", func(s *story) { s.resumeRefusedWith("d", "e", "x", "y", "z") }},
	{"but with fewer it must be", "", func(s *story) { s.resumeRefusedWith("c", "d", "e", "x", "y", "z") }},
	{"which excuses no other read", "names", func(s *story) { s.resumeRefusedWith("c", "d", "e", "x", "y", "z").Unresumed = false }},
	{"though n-k hosts had shelves erased", "names", func(s *story) { s.nameLostWith("x") }},
	{"but not if more had", "", func(s *story) { s.nameLostWith("x", "y") }},
	{"even if it was written to afterwards", "", func(s *story) {
		s.nameLostWith("x", "y")
		s.writeName(27, 3, "later", "value")
	}},
	{"though an outage before that write is no excuse", "names", func(s *story) {
		s.nameLostWith()
		s.fault("x", 24, 25, down)
		s.fault("y", 24, 25, down)
		s.writeName(27, 3, "later", "value")
	}},
	{"nor are erasures in different groups", "names", func(s *story) {
		s.nameLostWith("x", "y")
		s.Faults[len(s.Faults)-2].Groups, s.Faults[len(s.Faults)-1].Groups = []string{"one"}, []string{"another"}
	}},
	{"nor is one of a plain file's slot", "names", func(s *story) {
		s.nameLostWith("x", "y")
		s.Faults[len(s.Faults)-1].Slots = []record.Slot{{Root: s.Stores[0].Root}}
	}},
	{"a name goes back", "names", func(s *story) {
		s.nameRead(3, withKey)
		s.readName(40, 2, withKey)
	}},
	{"a version changes", "names", func(s *story) {
		s.nameRead(2, withKey)
		s.readName(40, 2, nil).Pinned = true
	}},
	{"a later version lacks what was read, though it was never acknowledged", "names", func(s *story) {
		s.nameRead(2, withKey)
		s.NameWrites[0].Code = record.Unavailable
		s.readName(40, 3, nil)
	}},
	{"a number gives another write than the one that was acknowledged", "names", func(s *story) { s.nameRead(2, nil).Pinned = true }},
	{"an acknowledged number is in doubt", "names", func(s *story) {
		r := s.nameRead(2, nil)
		r.Code, r.Pinned, r.InDoubt = record.Unavailable, true, true
	}},
	{"a resume passes over a version while its hosts are away", "", func(s *story) { s.nameResumedWithHostsAway(26, 31) }},
	{"but they were back before the loss", "names", func(s *story) { s.nameResumedWithHostsAway(22, 23) }},
	{"an outage that is over does not excuse the last read", "names", func(s *story) {
		s.nameLostWith()
		s.fault("x", 24, 25, down)
		s.fault("y", 24, 25, down)
	}},
	{"two writers create one key", "names", func(s *story) {
		s.writeName(20, 1, "key", "first")
		s.writeName(20, 2, "key", "second")
	}},

	{"acknowledged with a slot missing", "placed repaired", func(s *story) {
		s.place("new", "g", 20, "a", "b", "")
		s.store("new", "", 20, ok)
	}},
	{"acknowledged before the last slot came", "placed", func(s *story) {
		s.place("new", "g", 20, "a", "b", "")
		s.place("new", "g", 21, "", "", "c")
		s.store("new", "", 20, ok)
	}},
	{"two slots on one host", "placed repaired", func(s *story) {
		s.place("new", "g", 20, "a", "b", "b")
		s.store("new", "", 20, ok)
	}},
	{"two half attempts make no whole", "placed repaired", func(s *story) {
		s.place("new", "g", 20, "a", "b", "")
		s.place("new", "other", 20, "", "d", "c")
		s.store("new", "", 20, ok)
	}},
	{"an attempt that was given up is freed after the drill has erased the file", "", func(s *story) {
		s.place("file", "other", 9.9, "x", "y", "z")
		s.spoil("a", 20, record.Erased)
		s.spoil("b", 20, record.Erased)
		for i, host := range []string{"x", "y", "z"} {
			s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(25, 25.2), Host: host, Lost: []record.Slot{{Root: "file", Group: "other", Index: i}}})
		}
	}},
	{"a second copy is given up and freed while the drill erases its neighbour", "", func(s *story) {
		s.place("file", "other", 50, "x", "y", "z")
		s.store("file", "", 50.2, ok).Copy = s.Stores[0].Copy
		for i, host := range []string{"x", "y", "z"} {
			s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(50.2, 50.4), Host: host, Lost: []record.Slot{{Root: "file", Group: "other", Index: i}}})
		}
		s.eraseAt("x", 50.3, record.Slot{Root: "neighbour", Group: "other", Offset: 4096})
		s.eraseAt("y", 50.3, record.Slot{Root: "neighbour", Group: "other", Offset: 4096, Index: 1})
	}},
	{"of two whole copies, slots of the one that was not acknowledged are freed", "", func(s *story) { s.twoCopies(0, "x", "other") }},
	{"or of the one that was, though it is the older", "kept trash", func(s *story) { s.twoCopies(0, "a", "g") }},
	{"or the newer", "kept trash", func(s *story) { s.twoCopies(1, "x", "other") }},
	{"a wrongly encoded file is acknowledged", "placed", func(s *story) { s.store("other", record.Forged, 20, ok).Miscoded = true }},
	{"acknowledged on a copy that no disk has, beside a whole one", "placed", func(s *story) { s.store("file", "", 20, ok).Copy.Offset = 4096 }},
	{"or on a host that lacks its slot, though another has it", "placed", func(s *story) {
		s.store("file", "", 20, ok).Copy.Hosts = []string{"a", "b", "d"}
	}},
	{"a slot is freed and rebuilt before its file is acknowledged", "", func(s *story) { s.freedAndRebuilt(25) }},
	{"or after", "kept", func(s *story) { s.freedAndRebuilt(20) }},
	{"a slot is dropped while the drill erases its neighbour", "kept", func(s *story) {
		s.eraseAt("a", 20, record.Slot{Root: "neighbour", Group: "g", Offset: 4096})
		s.lose("a", 0, 20)
		s.gain("d", 0, 30)
	}},
	{"or is the one that the drill erases", "", func(s *story) {
		s.eraseAt("a", 20, record.Slot{Root: "file", Group: "g"})
		s.lose("a", 0, 20)
		s.gain("d", 0, 30)
	}},
	{"a duplicate leans on a host that is frozen", "placed", func(s *story) {
		s.fault("a", 20, 24, down)
		s.store("file", "", 23, ok)
	}},
	{"or on one that was being woken", "", func(s *story) {
		s.fault("a", 20, 24, down)
		s.Faults[0].Firm = span(20.1, 22.9)
		s.store("file", "", 23, ok)
	}},
	{"a slot is acknowledged and handed over between two sweeps", "", func(s *story) { s.firstSeenInTrash(19.9) }},
	{"or reaches its host only after the acknowledgement", "placed", func(s *story) { s.firstSeenInTrash(20.1) }},
	{"a slot may have gone down with its watch", "", func(s *story) {
		s.place("new", "g", 20, "a", "b", "")
		s.store("new", "", 20, ok).Copy.Hosts = []string{"a", "b", "d"}
		s.fault("d", 20.1, forGood, down, record.Unwatched)
		s.place("new", "g", 30, "", "", "e")
	}},
	{"but not on a disk that comes back without it", "placed", func(s *story) {
		s.place("new", "g", 20, "a", "b", "")
		s.store("new", "", 20, ok).Copy.Hosts = []string{"a", "b", "d"}
		s.fault("d", 20.1, 24, down, record.Unwatched)
		s.Sweeps = append(s.Sweeps, record.Sweep{Span: record.Span{To: at(24)}, Host: "d", First: true})
		s.place("new", "g", 30, "", "", "e")
	}},
	{"while one that comes back with it will do", "", func(s *story) {
		s.place("new", "g", 20, "a", "b", "")
		s.store("new", "", 20, ok).Copy.Hosts = []string{"a", "b", "d"}
		s.fault("d", 20.1, 24, down, record.Unwatched)
		s.Sweeps = append(s.Sweeps, record.Sweep{Span: record.Span{To: at(24)}, Host: "d", First: true, Gained: []record.Slot{{Root: "new", Group: "g", Index: 2}}})
	}},
	{"a duplicate waits for it", "", func(s *story) {
		s.fault("a", 20, 24, down)
		s.store("file", "", 24.5, ok)
	}},

	{"a file is acknowledged after its parts", "", func(s *story) { s.inParts(15.5) }},
	{"or before them", "placed", func(s *story) { s.inParts(14.5) }},
	{"or on the word of an earlier store of them", "placed", func(s *story) { s.inParts(18) }},
	{"a part's lost slot is not repaired", "repaired", func(s *story) { s.inParts(15.5).fault("x", 20, 70, down) }},
	{"a part is unreadable with n-k of its hosts gone", "readable", func(s *story) { s.inParts(15.5).unreadableAt(9, "x") }},
	{"or with one more", "", func(s *story) { s.inParts(15.5).unreadableAt(1, "x", "y") }},
	{"which is no excuse for a range outside it", "readable", func(s *story) { s.inParts(15.5).unreadableAt(0, "x", "y") }},

	{"wrong bytes", "true-bytes", func(s *story) { s.fetch(20, ok).Got = "other" }},
	{"too few bytes and no error", "true-bytes", func(s *story) { s.fetch(20, ok).Received-- }},
	{"wrong bytes before an error", "true-bytes", func(s *story) { s.fetch(5, failed("failed")).Got = "other" }},

	{"unreadable with n-k hosts gone", "readable", func(s *story) {
		s.fault("a", 19, 22, down)
		s.fetch(20, failed(record.Timeout))
	}},
	{"unreadable with one more lying", "", func(s *story) {
		s.fault("a", 19, 22, down)
		s.fault("b", 19, 22, record.NoReads)
		s.fetch(20, failed(record.Unavailable))
	}},
	{"unreadable with no keeper, and a slow host that cannot be spared", "", func(s *story) {
		s.fault("k", 19, 22, down)
		s.fault("a", 19, 22, down)
		s.fault("b", 19, 22, record.Slow)
		s.fetch(20, failed(record.Unavailable))
	}},
	{"unreadable with no keeper", "no-keeper", func(s *story) {
		s.fault("k", 19, 22, down)
		s.fetch(20, failed(record.Unavailable))
	}},
	{"unless the client asks no host", "", func(s *story) {
		s.fault("k", 19, 22, down)
		s.fetch(20, failed(record.Unavailable)).Via = record.ViaKeepersOnly
	}},
	{"a lost catalog that is full must still give a file", "readable", func(s *story) { s.unreadAfterLoss(21).Via = record.ViaKeepersOnly }},
	{"as must the hosts", "readable", func(s *story) { s.unreadAfterLoss(21) }},
	{"and a catalog that filled up later", "readable", func(s *story) { s.unreadAfterLoss(35).Via = record.ViaKeepersOnly }},
	{"so must one that fills just as the hosts return", "readable", func(s *story) { s.unreadAfterReturn(34.5) }},
	{"or soon afterwards", "readable", func(s *story) { s.unreadAfterReturn(33.5) }},
	{"not found with no keeper", "remembered no-keeper", func(s *story) {
		s.fault("k", 19, 20, down, record.Forgets)
		s.fetch(20, failed(record.NotFound))
	}},
	{"not found after a lost catalog, with one slot left on a host that may be unheard", "remembered", func(s *story) {
		s.eraseAll("a", "b").fault("k", 21, 22, down, record.Forgets)
		s.fetch(61, failed(record.NotFound))
	}},
	{"or that has had a deadline to be heard", "remembered", func(s *story) {
		s.eraseAll("a", "b").fault("k", 21, 22, down, record.Forgets)
		s.fetch(63, failed(record.NotFound))
	}},
	{"not found after every node has gone back", "", func(s *story) { s.deniedAfterRollback("k", "x", "y", "z", "a", "b", "c", "d", "e") }},
	{"or all but one host, which has a later mark", "remembered", func(s *story) { s.deniedAfterRollback("k", "x", "y", "z", "a", "b", "c", "d") }},
	{"even if that host had left for good", "remembered", func(s *story) { s.deniedWithHostAway(record.Span{From: at(20), To: record.Forever}) }},
	{"or left only afterwards", "remembered", func(s *story) { s.deniedWithHostAway(record.Span{From: at(30), To: record.Forever}) }},
	{"or came back", "remembered", func(s *story) { s.deniedWithHostAway(span(20, 30)) }},
	{"or joined afterwards", "remembered", func(s *story) { s.deniedWithHostJoining(30) }},
	{"or joined just before", "remembered", func(s *story) { s.deniedWithHostJoining(20) }},
	{"not found, of a file that a lying keeper took and whose slots were all erased at once", "", func(s *story) {
		s.Stores[0].Manner, s.Runs[0].Least.Stores = record.Deceived, 1
		s.eraseAll("a", "b", "c").fetch(61, failed(record.NotFound))
	}},
	{"or before they were erased", "readable remembered", func(s *story) {
		s.Stores[0].Manner, s.Runs[0].Least.Stores = record.Deceived, 1
		s.eraseAll("a", "b", "c").fetch(17, failed(record.NotFound))
	}},
	{"or the last was only rotted", "remembered", func(s *story) {
		s.Stores[0].Manner, s.Runs[0].Least.Stores = record.Deceived, 1
		s.eraseAll("a", "b").spoil("c", 20, record.Rotted)
		s.fetch(61, failed(record.NotFound))
	}},
	{"or all but one", "remembered", func(s *story) {
		s.Stores[0].Manner, s.Runs[0].Least.Stores = record.Deceived, 1
		s.eraseAll("a", "b").fetch(61, failed(record.NotFound))
	}},
	{"not found after a lost catalog, while most of the file's hosts are away", "remembered", func(s *story) { s.deniedWhileAway("a", "b") }},
	{"or all of them", "remembered", func(s *story) { s.deniedWhileAway("a", "b", "c") }},
	{"even if they hold too few of the seats to be waited for", "remembered", func(s *story) {
		for _, group := range []string{"p", "q", "r"} {
			s.place(group, group, 15, "x", "y", "z")
			s.store(group, "", 15, ok)
		}
		s.deniedWhileAway("a", "b")
	}},
	{"not found before the acknowledgement", "", func(s *story) { s.fetch(9.8, failed(record.NotFound)) }},
	{"a keeper alone refuses a file that it knows", "no-quorum", func(s *story) {
		s.moreKeepers()
		s.fault("l", 16, 40, down)
		s.fault("m", 16, 40, down)
		s.fetch(20, failed(record.Unavailable))
	}},
	{"or one that it may not know", "no-keeper", func(s *story) {
		s.moreKeepers()
		s.fault("l", 14, 40, down)
		s.fault("m", 14, 40, down)
		s.fetch(20, failed(record.Unavailable))
	}},

	{"a keeper without etcd is no part of the quorum", "repaired", func(s *story) {
		s.plainKeeper()
		s.fault("p", 30, 40, down)
		s.dies(55)
	}},
	{"the only member is all of it", "", func(s *story) {
		s.plainKeeper()
		s.fault("k", 30, 40, down)
		s.dies(55)
	}},
	{"the catalog is lost with its only member's disk", "", func(s *story) {
		s.plainKeeper()
		s.forgeries("d", 20)
		s.fault("k", 25, 26, down, record.Forgets)
		s.report(100, 0)
	}},
	{"and not with that of a keeper without etcd", "liars-caught", func(s *story) {
		s.plainKeeper()
		s.forgeries("d", 20)
		s.fault("p", 25, 26, down, record.Forgets)
		s.report(100, 0)
	}},

	{"rebuilt in time", "", func(s *story) {
		s.fault("a", 20, forGood, down)
		s.gain("d", 0, 49.9)
	}},
	{"rebuilt late", "repaired", func(s *story) {
		s.fault("a", 20, forGood, down)
		s.gain("d", 0, 50.1)
	}},
	{"rebuilt a period late, of a file that a lying keeper took", "", func(s *story) {
		s.Stores[0].Manner, s.Runs[0].Least.Stores = record.Deceived, 1
		s.fault("a", 20, forGood, down)
		s.gain("d", 0, 69)
	}},
	{"but no later than that", "repaired", func(s *story) {
		s.Stores[0].Manner, s.Runs[0].Least.Stores = record.Deceived, 1
		s.fault("a", 20, forGood, down)
		s.gain("d", 0, 70.1)
	}},
	{"a later try that was proved and never committed is not taken for the store", "", func(s *story) {
		s.place("file", "try", 10.1, "a", "y", "z")
		s.fault("a", 20, forGood, down)
		s.gain("d", 0, 30)
	}},
	{"but one of the two must be rebuilt", "repaired", func(s *story) {
		s.place("file", "try", 10.1, "a", "y", "z")
		s.fault("a", 20, forGood, down)
	}},
	{"never rebuilt", "repaired", func(s *story) { s.spoil("a", 20, record.Erased) }},
	{"rebuilt on a host that has another slot", "repaired", func(s *story) {
		s.spoil("a", 20, record.Erased)
		s.gain("b", 0, 30)
	}},
	{"rebuilt, and never given the seat", "repaired", func(s *story) {
		s.fault("a", 20, forGood, down)
		s.gain("d", 0, 30)
		s.seats(51, "a", "b", "c")
	}},
	{"back on its first host, during a slow sweep", "", func(s *story) { s.movedBack(52) }},
	{"given back to its first host before that could have had it", "repaired", func(s *story) { s.movedBack(55.1) }},
	{"left with its first host, which had it again only after the deadline", "repaired", func(s *story) {
		s.spoil("a", 20, record.Erased)
		s.gain("d", 0, 30)
		s.seats(49, "a", "b", "c")
		s.seats(55, "a", "b", "c")
		s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(52, 60), Host: "a", Gained: []record.Slot{{Root: "file", Group: "g"}}})
	}},
	{"the clock stops for a lone keeper, and a grace", "", func(s *story) {
		s.fault("a", 20, forGood, down)
		s.fault("k", 25, 35, down)
		s.gain("d", 0, 64.9)
	}},
	{"and no longer", "repaired", func(s *story) {
		s.fault("a", 20, forGood, down)
		s.fault("k", 25, 35, down)
		s.gain("d", 0, 65.1)
	}},
	{"it does not stop for one keeper of three", "repaired", func(s *story) {
		s.moreKeepers()
		s.fault("a", 20, forGood, down)
		s.fault("k", 25, 35, down)
		s.gain("d", 0, 50.1)
	}},
	{"it stops while the catalog refuses writes, and a grace", "", func(s *story) { s.dies(64.9).fault("k", 25, 35, record.NoWrites) }},
	{"and no longer for that", "repaired", func(s *story) { s.dies(65.1).fault("k", 25, 35, record.NoWrites) }},
	{"a loss is counted though it cannot be written", "counted", func(s *story) {
		s.dies(60).fault("k", 19, 35, record.NoWrites)
		s.status(31)
	}},
	{"it stops while the other hosts are leaving, or have yet to join", "", func(s *story) { s.shortOfHosts(35).dies(69.9) }},
	{"but not once one has joined", "repaired", func(s *story) { s.shortOfHosts(34).dies(69.9) }},
	{"a slot's last copy lies beside another, and no host is free", "", func(s *story) { s.lastCopyBeside(119) }},
	{"or one was, within the deadline", "repaired", func(s *story) { s.lastCopyBeside(121) }},
	{"or n hosts are fit, and one of them has only a stray", "repaired", func(s *story) { s.lastCopyBeside(119, "d").gain("d", 2, 15) }},
	{"or stat gives that host both seats", "repaired", func(s *story) { s.lastCopyBeside(119).seats(149, "b", "b", "c") }},
	{"fewer than k survive", "", func(s *story) {
		s.fault("a", 20, forGood, down)
		s.fault("b", 20, forGood, down)
	}},
	{"until a host comes back", "repaired", func(s *story) {
		s.fault("a", 20, forGood, down)
		s.fault("b", 20, 60, down)
	}},
	{"even if the file was stored again meanwhile, and status counted the old copy as retired", "repaired warned", func(s *story) {
		retire(s.storedAgainWhileAway().status(50))
		retire(s.status(140))
	}},
	{"or status only counted some file as unprotected", "repaired", func(s *story) { s.storedAgainWhileAway().warn(50).GivenUp = 3 }},
	{"or never said so", "repaired", func(s *story) { s.storedAgainWhileAway().warn(50).Lost = 2 }},
	{"or only once the copy had k slots again", "repaired", func(s *story) { retire(s.storedAgainWhileAway().warn(66)) }},
	{"or the first copy came back whole, and the second was counted as retired", "repaired warned", func(s *story) {
		retire(s.secondCopyAway().status(64))
		retire(s.status(140))
	}},
	{"the second needs no warning while it has fewer than k slots, and a repair once it has k", "", func(s *story) {
		retire(s.secondCopyAway().status(99))
		s.place("file", "other", 120, "x")
	}},
	{"and the first must be repaired too", "repaired", func(s *story) {
		retire(s.secondCopyAway().status(64))
		retire(s.status(99))
		s.place("file", "other", 120, "x")
		s.fault("c", 110, forGood, down)
	}},
	{"one retirement does not excuse both copies", "repaired", func(s *story) {
		retire(s.secondCopyAway().status(50))
		retire(s.status(64))
	}},
	{"rot that nobody has found", "", func(s *story) { s.spoil("a", 20, record.Rotted) }},
	{"rot that was found", "repaired", func(s *story) {
		s.spoil("a", 20, record.Rotted)
		s.seats(60, "a", "b", "c").Doubted = []int{0}
	}},
	{"but not by a doubt of the file's other copy", "", func(s *story) {
		s.place("file", "again", 15, "x", "y", "z")
		s.store("file", "", 15, ok)
		s.spoil("a", 20, record.Rotted)
		s.seats(60, "x", "y", "z").Doubted = []int{0}
	}},
	{"or of a forgery under its content ID", "", func(s *story) {
		s.forge(5, "a", "b", "c").spoil("a", 20, record.Rotted)
		s.seats(60, "a", "b", "c").Doubted = []int{0}
	}},
	{"unless that came later", "repaired", func(s *story) {
		s.forge(70, "a", "b", "c").spoil("a", 20, record.Rotted)
		s.seats(60, "a", "b", "c").Doubted = []int{0}
	}},
	{"or reached no disk", "repaired", func(s *story) {
		s.forge(5).spoil("a", 20, record.Rotted)
		s.seats(60, "a", "b", "c").Doubted = []int{0}
	}},
	{"rot that the scrub must have found", "repaired", func(s *story) {
		s.Runs[0].Scrub = s.Runs[0].Deadline
		s.spoil("a", 20, record.Rotted)
	}},

	{"a flood is refused", "", func(s *story) {
		s.fault("", 20, 22, record.Overload)
		s.store("new", record.Flood, 21, failed(record.Busy))
	}},
	{"a flood is fumbled", "overload", func(s *story) {
		s.fault("", 20, 22, record.Overload)
		s.store("new", record.Flood, 21, failed("failed"))
	}},
	{"a flood is stored in a thinner code", "placed overload", func(s *story) {
		s.fault("", 20, 22, record.Overload)
		s.store("new", record.Flood, 21, ok)
	}},
	{"proofs stop in a flood", "bounded", func(s *story) {
		s.fault("", 20, 28, record.Overload)
		s.report(21, 7)
		s.report(27, 7)
	}},
	{"memory swells", "bounded", func(s *story) { s.Memory = []record.Memory{{Node: "a", Bytes: 257 << 20}} }},

	{"dropped before it was added", "kept", func(s *story) {
		s.lose("a", 0, 20)
		s.gain("d", 0, 21)
	}},
	{"a power cut takes a slot", "kept trash", func(s *story) {
		s.fault("a", 18, 20, down)
		s.Sweeps = append(s.Sweeps, record.Sweep{Span: record.Span{To: at(20)}, Host: "a", First: true})
		s.gain("d", 0, 25)
	}},
	{"handed over", "", func(s *story) { s.handOver() }},
	{"while another seat's holder has been silent for half a grace", "kept", func(s *story) { s.handOver().fault("b", 27, 31, down) }},
	{"to make way for that seat's shelf, which gets only holes", "", func(s *story) {
		s.handOver().fault("b", 27, 31, down)
		s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(31, 31.2), Host: "a", Made: []record.Shelf{{Group: "g", Index: 1}}})
	}},
	{"or for less", "", func(s *story) { s.handOver().fault("b", 28, 31, down) }},
	{"or the order may have waited for a host that was frozen", "", func(s *story) {
		s.handOver().fault("b", 27, 31, down)
		s.fault("a", 26, 29, down)
	}},
	{"or it had a successor, whose loss no challenge need have found yet", "", func(s *story) { s.dropAfterErasure(70) }},
	{"but that is silent too", "kept", func(s *story) { s.dropAfterErasure(70).fault("e", 67, 71, down) }},
	{"or it lost its slot over a period ago", "kept", func(s *story) { s.dropAfterErasure(84) }},
	{"or no host was free", "", func(s *story) {
		s.handOver().fault("b", 27, 31, down)
		for _, host := range []string{"e", "x", "y", "z"} {
			s.fault(host, 15, 26, record.Full)
		}
	}},
	{"or the host made way for another seat", "", func(s *story) {
		s.handOver().fault("b", 27, 31, down)
		s.place("other", "g", 32, "", "", "a")
	}},
	{"a slot is whole once the drill undoes its rot", "", func(s *story) { s.unrotted(23.9) }},
	{"or only after another repair", "kept", func(s *story) { s.unrotted(26) }},
	{"to a successor that is erased just after its proof", "", func(s *story) {
		s.handOver().fault("d", 28.5, 28.6, record.Erased)
		s.lose("d", 0, 28.6)
		s.gain("e", 0, 40)
	}},
	{"or over a move before the drop", "kept", func(s *story) {
		s.handOver().fault("d", 28, 28.1, record.Erased)
		s.lose("d", 0, 28.1)
		s.gain("e", 0, 40)
	}},
	{"to one that has been dead for over a move", "kept", func(s *story) {
		s.handOver().fault("d", 28, forGood, down)
		s.gain("e", 0, 40)
	}},
	{"but the host was frozen between the proof and the drop", "", func(s *story) {
		s.handOver().fault("d", 28, forGood, down)
		s.fault("a", 27, 29.5, down)
		s.gain("e", 0, 40)
	}},
	{"to one that has just handed the slot back", "kept", func(s *story) {
		s.handOver().lose("d", 0, 29.5)
		s.gain("e", 0, 40)
	}},
	{"to one that must keep another slot of the file", "kept", func(s *story) {
		s.gain("b", 0, 20)
		s.lose("a", 0, 30)
		s.gain("e", 0, 40)
	}},
	{"or whose other slot has just been erased", "", func(s *story) {
		s.spoil("b", 29, record.Erased)
		s.gain("b", 0, 29.5)
		s.lose("a", 0, 30)
		s.gain("e", 1, 40)
	}},
	{"a slot is dropped as soon as it is rebuilt", "kept", func(s *story) { s.loseRebuilt() }},
	{"or is lost in a crash, perhaps unsynced", "", func(s *story) { s.loseRebuilt().fault("d", 30.5, 31.5, down) }},

	{"a dropped slot skips the trash", "trash", func(s *story) { s.handOver().Sweeps[len(s.Sweeps)-1].Trashed = nil }},
	{"so may an upload to a liar that the store replaced", "", func(s *story) { s.freesReplacedUpload().fault("d", 1, forGood, dishonest) }},
	{"but not one to an honest host", "trash", func(s *story) { s.freesReplacedUpload() }},
	{"nor if the replacement has lost its slot", "kept trash", func(s *story) { s.freesUploadAfterErasure() }},
	{"nor if the liar has been given the seat", "kept trash", func(s *story) { s.freesUploadAfterErasure().loseCatalog(25).seats(28, "d", "b", "c") }},
	{"the trash is emptied after a week", "", func(s *story) { s.handOver().empty(week + 1) }},
	{"or sooner", "trash", func(s *story) { s.handOver().empty(week - 1) }},
	{"or never", "trash", func(s *story) { s.handOver().settle(30 * (week + day + 2)) }},
	{"it stays while its group lacks a slot", "", func(s *story) { s.lostWithTrash(100, forGood, week+day+2) }},
	{"which is no excuse if that was over within the week", "trash", func(s *story) { s.lostWithTrash(100, 30*week, week+day+2) }},
	{"it has a day once the group is whole", "", func(s *story) { s.lostWithTrash(100, 30*(week+day), week+2*day-1) }},
	{"and no more", "trash", func(s *story) { s.lostWithTrash(100, 30*(week+day), week+2*day+1) }},
	{"it stays while no keeper can answer", "", func(s *story) {
		s.handOver().fault("k", 30*week, 30*(week+day), down)
		s.settle(30 * (week + day + 2))
	}},
	{"it is emptied of a slot that nobody else has", "trash", func(s *story) { s.lostWithTrash(100, forGood, week+day).empty(week + 1) }},
	{"before the keepers could know that", "", func(s *story) { s.lostWithTrash(30*(week+2)-15, forGood, week+day).empty(week + 1) }},
	{"a full disk takes room from it after a day", "", func(s *story) {
		s.handOver().fault("a", 40, forGood, record.Full)
		s.empty(day + 1)
	}},
	{"or sooner, from the trash of a full disk", "trash", func(s *story) {
		s.handOver().fault("a", 40, forGood, record.Full)
		s.empty(day - 1)
	}},
	{"the trash goes with its disk", "", func(s *story) {
		s.handOver().fault("a", 59, 61, down, record.Forgets)
		s.empty(1)
	}},
	{"a crash takes from it a slot that was rebuilt on a failing disk", "", func(s *story) { s.tornInTrash().fault("d", 19, 21, record.Full) }},
	{"or on a sound one", "trash", func(s *story) { s.tornInTrash().fault("d", 21, 22, record.Full) }},
	{"a slot comes back from the trash", "", func(s *story) {
		s.handOver().empty(1)
		s.gain("a", 0, 60.1)
	}},

	{"a dead host's slot is not counted yet", "", func(s *story) { s.dies(49).status(29.9) }},
	{"nor after two graces", "counted", func(s *story) { s.dies(49).status(30.1) }},
	{"it is counted", "", func(s *story) { s.dies(49).status(30.1).Lost = 1 }},
	{"or status says that it is behind", "", func(s *story) { s.dies(49).warn(30.1) }},
	{"but not if it only warns of a charge", "counted", func(s *story) { s.dies(49).warnOfCharges(30.1) }},
	{"which covers a host that fails its readers", "repaired liars-caught", func(s *story) { s.trickles().warnOfCharges(60) }},
	{"as nothing else does", "repaired liars-caught counted warned", func(s *story) { s.trickles().status(60) }},
	{"and is out of place in a calm swarm", "warned", func(s *story) { s.warnOfCharges(60) }},
	{"or its keeper has been away", "", func(s *story) {
		s.dies(49).status(30.1)
		s.fault("k", 21, 22, down)
	}},
	{"a host that fails its readers is given its old seat again", "repaired", func(s *story) { s.reseatsTrickler() }},
	{"by keepers that have lost their catalog since", "", func(s *story) { s.reseatsTrickler().fault("k", 40, 41, down, record.Forgets) }},
	{"but they must take it away in time", "repaired", func(s *story) {
		s.reseatsTrickler().fault("k", 40, 41, down, record.Forgets)
		s.seats(120, "a", "b", "c")
	}},
	{"a host that is mostly down is given its old seat again", "repaired", func(s *story) { s.reseatsAbsentee(dishonest) }},
	{"by a lost catalog, in which its successor lies", "", func(s *story) { s.reseatsAbsentee(dishonest).loseCatalog(70) }},
	{"but not if its successor is sound", "repaired", func(s *story) { s.reseatsAbsentee().loseCatalog(70) }},
	{"nor if it has never been back", "repaired", func(s *story) { s.reseatsAbsentee(dishonest).loseCatalog(70).fault("a", 60, forGood, down) }},
	{"nor if the catalog was lost before its successor served", "repaired", func(s *story) { s.reseatsAbsentee(dishonest).loseCatalog(50) }},
	{"nor if it lies, and is not down", "repaired", func(s *story) {
		s.reseatsAbsentee(dishonest).loseCatalog(70)
		s.Faults[0].Effects, s.Faults[0].Firm = []record.Effect{dishonest, record.NoProofs}, record.Span{}
	}},
	{"and the seat must move again in time", "repaired", func(s *story) { s.reseatsAbsentee(dishonest).loseCatalog(70).seats(112, "a", "b", "c") }},
	{"rebuilding the slot for a dead successor gives its loss no new date, even if no other host is free", "repaired", func(s *story) { s.rebuildsForSuccessor("e", "x", "y", "z") }},
	{"or if one is", "repaired", func(s *story) { s.rebuildsForSuccessor("x", "y", "z") }},
	{"and that loss has a deadline too", "repaired", func(s *story) { s.rebuildsForSuccessor("e", "x", "y", "z").seats(125, "a", "b", "c") }},
	{"nor does taking the seat back with the slot that it has kept", "repaired", func(s *story) { s.returnsForSuccessor("e", "x", "y", "z") }},
	{"whether or not another host is free", "repaired", func(s *story) { s.returnsForSuccessor("x", "y", "z") }},
	{"and again with a deadline", "repaired", func(s *story) { s.returnsForSuccessor("e", "x", "y", "z").seats(125, "a", "b", "c") }},
	{"a slot that a host rebuilds in its first return is lost anew", "repaired", func(s *story) { s.rebuiltOnAbsentee(34.2).status(50) }},
	{"and must be counted in its turn", "repaired counted", func(s *story) { s.rebuiltOnAbsentee(34.2).status(62) }},
	{"and warned of", "repaired warned", func(s *story) { s.rebuiltOnAbsentee(34.2).status(63).Lost = 1 }},
	{"but in a later return the first loss goes on", "repaired counted warned", func(s *story) { s.rebuiltOnAbsentee(38.5).status(50) }},
	{"a lost catalog need not count a dead copy, if an earlier try of its file is sound", "", func(s *story) { s.deadBesideATry("x", "y", "z") }},
	{"but must if that has too few slots as well", "counted warned", func(s *story) { s.deadBesideATry("x", "", "") }},
	{"an erased slot is not counted yet", "", func(s *story) { s.erased(49).status(47.4) }},
	{"nor after a period, and a grace and a half", "counted", func(s *story) { s.erased(49).status(47.6) }},
	{"a loss outlasts the deadline with no warning", "repaired warned", func(s *story) { s.dies(51).status(49).Lost = 1 }},
	{"or with one", "repaired", func(s *story) { s.dies(51).warn(49).Lost = 1 }},
	{"or with one of losses from before the keepers started, if they had stopped during it", "repaired", func(s *story) {
		s.dies(110).fault("k", 21, 22, down)
		s.warnOfUntimed(100).Lost = 1
	}},
	{"but not if they had stopped only before it", "repaired warned", func(s *story) {
		s.dies(110).fault("k", 1, 2, down)
		s.warnOfUntimed(100).Lost = 1
	}},
	{"and that warning too is out of place in a calm swarm", "warned", func(s *story) { s.warnOfUntimed(60) }},
	{"or with one of some other file that was given up", "repaired warned", func(s *story) {
		r := s.dies(51).status(49)
		r.Lost, r.GivenUp, r.Warnings = 1, 3, []string{"a file is unprotected"}
	}},
	{"which will do for a file that has too few slots", "", func(s *story) {
		s.fault("a", 20, forGood, down)
		s.fault("b", 20, forGood, down)
		r := s.status(100)
		r.GivenUp, r.Warnings = 3, []string{"a file is unprotected"}
	}},
	{"a file has too few slots to repair, and status does not warn", "warned", func(s *story) {
		s.fault("a", 20, forGood, down)
		s.fault("b", 20, forGood, down)
		s.status(100).Lost = 2
	}},
	{"nor need it, once the file is stored again and the dead copy is counted", "", func(s *story) {
		retire(s.storedAgain().status(100))
	}},
	{"but it must while the dead copy is not retired", "warned", func(s *story) { s.storedAgain().status(100).Lost = 2 }},
	{"a catalog that was lost need not even count it", "", func(s *story) {
		s.storedAgain().fault("k", 40, 41, down, record.Forgets)
		s.status(100)
	}},
	{"nor a later copy that died while the first lives", "", func(s *story) {
		s.place("file", "again", 30, "x", "y", "d")
		s.store("file", "", 30, ok)
		s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(35, 35.1), Host: "x", Lost: []record.Slot{{Root: "file", Group: "again"}}})
		s.fault("x", 35, 35.1, record.Forgets)
		s.fault("d", 35, forGood, down)
		s.fault("k", 40, 41, down, record.Forgets)
		s.status(100)
	}},
	{"unless it was lost before the first store", "counted warned", func(s *story) {
		s.storedAgain().fault("k", 1, 2, down, record.Forgets)
		s.status(100)
	}},
	{"or if the file was not stored again", "warned", func(s *story) {
		s.fault("a", 20, forGood, down)
		s.fault("b", 20, forGood, down)
		s.status(100).GivenUp = 3
	}},
	{"a file has gone from the catalog and every disk", "", func(s *story) {
		s.eraseAll("a", "b", "c").fault("k", 21, 22, down, record.Forgets)
		s.status(100)
	}},
	{"or from all but one", "counted warned", func(s *story) {
		s.eraseAll("a", "b").fault("k", 21, 22, down, record.Forgets)
		s.status(100)
	}},
	{"or from the disks alone", "counted warned", func(s *story) { s.eraseAll("a", "b", "c").status(100) }},
	{"a warning within a deadline of a repair", "", func(s *story) { s.dies(49).warn(78) }},
	{"a warning in a calm swarm", "warned", func(s *story) { s.dies(49).warn(80) }},

	{"the swarm settles", "", func(s *story) { s.dies(49).settle(160) }},
	{"a loss runs on into the calm", "repaired", func(s *story) {
		s.fault("a", 129, forGood, down)
		s.Runs[0].Calm = span(129, 160)
		s.warn(159)
	}},
	{"no keeper answers at the end", "settled", func(s *story) { s.settle(160).Span = span(150, 151) }},
	{"the catalog is never sure", "settled", func(s *story) { s.settle(160).Incomplete = true }},
	{"it is sure only on the admin's word, though every host is there", "settled", func(s *story) {
		s.status(150).AwaitsHosts = true
		s.settle(160)
	}},
	{"or while one is not", "", func(s *story) {
		s.dies(49).status(150).AwaitsHosts = true
		s.settle(160)
	}},
	{"a move never ends", "settled", func(s *story) { s.settle(160).Moving = 1 }},
	{"a slot is still counted as lost", "settled", func(s *story) { s.dies(49).settle(160).Lost = 1 }},
	{"as it should be, with fewer than k", "", func(s *story) {
		s.fault("a", 20, forGood, down)
		s.fault("b", 20, forGood, down)
		r := s.settle(160)
		r.Lost, r.Stalled, r.Warnings = 2, true, []string{"the oldest loss is old"}
	}},
	{"a stray shelf is counted", "", func(s *story) {
		s.gain("d", 0, 20)
		s.settle(160).Strays = 1
	}},
	{"or is not", "settled", func(s *story) {
		s.gain("d", 0, 20)
		s.settle(160)
	}},
	{"k slots are left, one of them on an old shelf, and the file is not read back", "readable settled", func(s *story) { s.onlyByStray(); s.fetch(161, failed(record.Unavailable)) }},
	{"or it is", "", func(s *story) { s.onlyByStray(); s.fetch(161, ok) }},

	{"under n hosts are honest, and a lost slot has none to go to", "", func(s *story) { s.lostAmongLiars("b", "d", "e", "x", "y", "z") }},
	{"or it has one", "repaired", func(s *story) { s.lostAmongLiars("b", "e", "x", "y", "z") }},
	{"a slot waits for keepers that keep restarting", "repaired", func(s *story) {
		s.fault("k", 15, 100, record.Restarts)
		s.fault("a", 20, forGood, down)
		s.gain("d", 0, 55)
	}},
	{"a file is lost to two deaths within two graces", "", func(s *story) { s.lostInTurn(29) }},
	{"or further apart, though inside the deadline", "repaired", func(s *story) { s.lostInTurn(31) }},

	{"banned for silence", "not-banned", func(s *story) {
		s.fault("d", 20, 60, down)
		s.report(50, 0, "d")
	}},
	{"moved after a silence of a grace", "", func(s *story) { s.moved(25) }},
	{"moved after a shorter one", "not-robbed", func(s *story) { s.moved(24.5) }},
	{"a standby has its seat back from a silent host", "", func(s *story) { s.stoodBy(7) }},
	{"but not from one that is there", "not-robbed", func(s *story) { s.stoodBy(0) }},
	{"and it is then a holder like any other", "not-robbed", func(s *story) {
		s.stoodBy(7)
		s.gain("e", 0, 84)
		s.seats(85, "e", "b", "c")
	}},
	{"a guest gives an invited seat back", "", func(s *story) { s.invited("111-1 111").stoodIn() }},
	{"even to a host that had begun first", "", func(s *story) { s.invited("111-1 111").outrunByAGuest() }},
	{"but not if that is a guest too", "not-robbed", func(s *story) { s.invited("111-- -11").lateOn(140, "y", "z", "b").outrunByAGuest() }},
	{"a guest may give way to a liar, which loses the seat before any report", "", func(s *story) { s.outrunUnseen("111-1 -11", 33, dishonest).swap("e", 32) }},
	{"but only if a keeper says that it had the seat", "not-robbed", func(s *story) { s.outrunUnseen("111-1 -11", 33, dishonest) }},
	{"and has had it since the guest", "not-robbed", func(s *story) { s.outrunUnseen("111-1 -11", 33, dishonest).swap("e", 26.5) }},
	{"but an honest host would have kept it", "not-robbed", func(s *story) { s.outrunUnseen("111-1 -11", 33).swap("e", 32) }},
	{"a liar that is down cannot have had it", "not-robbed", func(s *story) { s.outrunUnseen("111-1 -11", 33, dishonest, down).swap("e", 32) }},
	{"nor one that is a guest", "not-robbed", func(s *story) { s.outrunUnseen("111-- -11", 33, dishonest).swap("e", 32) }},
	{"nor any, if the next shelf was made while the guest had the seat", "not-robbed", func(s *story) { s.outrunUnseen("111-1 -11", 29, dishonest) }},
	{"nor a guest to another guest", "not-robbed", func(s *story) { s.invited("111-- 111").stoodIn() }},
	{"a host gives another side's seat back", "", func(s *story) { s.invited("12321 123").stoodIn() }},
	{"but not its own side's", "not-robbed", func(s *story) { s.invited("12311 123").stoodIn() }},
	{"nor to a host of a third side", "not-robbed", func(s *story) { s.invited("12323 123").stoodIn() }},
	{"nor a guest to a host of the wrong side", "not-robbed", func(s *story) { s.invited("123-2 123").stoodIn() }},
	{"no store is acknowledged with a guest in an invited seat", "placed", func(s *story) { s.invited("11-11 111") }},
	{"nor with a host in another side's", "placed", func(s *story) { s.invited("13211 123") }},
	{"with no sides, no invited host gives way", "not-robbed", func(s *story) { s.invited("11111 111").stoodIn() }},
	{"a lying keeper says not_found", "", func(s *story) { s.fetch(20, failed(record.NotFound)).Via = record.ViaLiar }},
	{"but may not get wrong bytes past its client", "true-bytes", func(s *story) {
		f := s.fetch(20, ok)
		f.Via, f.Got = record.ViaLiar, "other"
	}},
	{"moved after a stolen key's order about that shelf", "", func(s *story) {
		s.fault("a", 15, 15, record.Misled)
		s.Faults[0].Groups = []string{"g"}
		s.moved(21)
	}},
	{"but not after one about another shelf", "not-robbed", func(s *story) {
		s.fault("a", 15, 15, record.Misled)
		s.Faults[0].Groups = []string{"other"}
		s.moved(21)
	}},
	{"moved once a stolen key has put junk in its list", "", func(s *story) {
		s.junk("g")
		s.moved(21)
	}},
	{"but not for junk in another list", "not-robbed", func(s *story) {
		s.junk("other")
		s.moved(21)
	}},
	{"the slots of that junk stay lost", "", func(s *story) {
		s.junk("g")
		s.settle(160).Lost = 3
	}},
	{"and no others", "settled", func(s *story) {
		s.junk("g")
		s.settle(160).Lost = 4
	}},
	{"given back to a liar by an old catalog, and then moved on", "", func(s *story) {
		s.fault("k", 27, 27.5, down, record.Forgets)
		s.takenFromItsSecondHolder()
	}},
	{"but not with no such catalog", "not-robbed", (*story).takenFromItsSecondHolder},
	{"moved because it has a hole", "", func(s *story) {
		s.place("forgery", "g", 12, "", "b", "c")
		s.store("forgery", record.Forged, 12, ok)
		s.moved(21)
	}},
	{"or had one where the file that is followed is", "", func(s *story) { s.filledThenMoved(65) }},
	{"but not a deadline after that was filled", "not-robbed", func(s *story) { s.filledThenMoved(75) }},
	{"or lacks what its host had only on an earlier shelf", "", func(s *story) {
		s.onEarlierShelf("forgery")
		s.moved(21)
	}},
	{"but not if the present one has that too", "not-robbed", func(s *story) {
		s.onEarlierShelf("forgery")
		s.place("forgery", "g", 10, "a")
		s.moved(21)
	}},
	{"moved for want of a slot that was never acknowledged", "not-robbed", func(s *story) {
		s.place("half", "g", 12, "", "b", "c")
		s.store("half", "", 12, failed(record.Busy))
		s.moved(21)
	}},
	{"unless its keeper died", "", func(s *story) {
		s.place("half", "g", 12, "", "b", "c")
		s.store("half", "", 12, failed(record.Busy))
		s.fault("k", 12, 13, down)
		s.moved(21)
	}},
	{"even if it had that slot until a seal freed it", "", func(s *story) { s.halfStoredThenMoved(true, true) }},
	{"but not if it has it still", "not-robbed", func(s *story) { s.halfStoredThenMoved(false, true) }},
	{"or if nobody rebuilds it", "not-robbed", func(s *story) { s.halfStoredThenMoved(true, false) }},
	{"nor if the slot left only with its shelf", "not-robbed", func(s *story) {
		s.halfStoredThenMoved(false, false)
		s.Seats = s.Seats[:1]
		s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(29.8, 30), Host: "a", Lost: []record.Slot{{Root: "half", Group: "g"}}})
		s.place("half", "g", 32, "d")
		s.seats(33, "d", "b", "c")
	}},
	{"but not once that slot's fellows have been freed", "not-robbed", func(s *story) {
		s.place("half", "g", 12, "", "b", "")
		s.store("half", "", 12, failed(record.Busy))
		s.fault("k", 12, 13, down)
		s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(15, 15.2), Host: "b", Lost: []record.Slot{{Root: "half", Group: "g", Index: 1}}})
		s.moved(21)
	}},
	{"moved as the catalog was lost, with both shelves there", "", func(s *story) {
		s.fault("k", 24, 24.5, down, record.Forgets)
		s.moved(21)
	}},
	{"moved after it was lost", "not-robbed", func(s *story) {
		s.fault("k", 21, 21.5, down, record.Forgets)
		s.moved(21)
	}},
	{"moved as a lost catalog could first list the file again", "", func(s *story) { s.unlistedUntil(19).moved(21) }},
	{"or over a grace later", "not-robbed", func(s *story) { s.unlistedUntil(17).moved(21) }},
	{"moved after the copy had it handed over", "", func(s *story) { s.handedOverBefore(true) }},
	{"or with no copy", "not-robbed", func(s *story) { s.handedOverBefore(false) }},
	{"a lost catalog gives a seat back to its first holder, which then loses it", "", func(s *story) {
		s.givenBack().fault("k", 24, 24.5, down, record.Forgets)
	}},
	{"or a keeper that is behind only says so", "not-robbed", func(s *story) { s.givenBack() }},
	{"two hosts of a ring go back to their old shelves", "", func(s *story) { s.exchange(20, 20) }},
	{"but not if one of those is new", "not-robbed", func(s *story) { s.exchange(20, 49) }},
	{"or both are", "not-robbed", func(s *story) { s.exchange(49, 49) }},
	{"or one had gone, and is made again", "not-robbed", func(s *story) { s.exchange(20, 20).makes("e", 0, 49) }},
	{"or the later shelves come only afterwards", "not-robbed", func(s *story) { s.exchange(49, 49).makes("d", 0, 70).makes("e", 1, 70) }},
	{"or only the host that takes the seat goes back, having lost its own with cause", "not-robbed", func(s *story) {
		s.exchange(49, 20).makes("d", 2, 49.5).fault("e", 45, forGood, record.Leaving)
	}},
	{"or if a host is left without a seat", "not-robbed", func(s *story) {
		s.exchange(20, 20).Seats[1].Hosts[1] = "b"
	}},
	{"or if a third host takes the seat", "not-robbed", func(s *story) {
		s.exchange(20, 20).makes("x", 0, 49).gain("x", 0, 50)
		s.Seats[1].Hosts[0] = "x"
		s.fault("e", 45, forGood, record.Leaving)
	}},
	{"a host of that ring is robbed afterwards", "not-robbed", func(s *story) {
		s.exchange(20, 20).gain("x", 0, 60)
		s.seats(61, "x", "d", "c")
	}},
	{"one that had the slot all along loses the seat again with cause", "", func(s *story) {
		s.gain("e", 0, 21)
		s.exchange(20, 20).gain("x", 0, 60)
		s.fault("e", 55, forGood, record.Leaving)
		s.seats(61, "x", "d", "c")
	}},
	{"moved because its host is leaving", "", func(s *story) {
		s.fault("a", 15, forGood, record.Leaving)
		s.moved(21)
	}},
	{"moved before it asked to", "not-robbed", func(s *story) {
		s.fault("a", 27, forGood, record.Leaving)
		s.moved(21)
	}},
	{"moved while a copy of the keepers ran", "", func(s *story) {
		s.fault("k", 10, 18, record.Copied)
		s.moved(21)
	}},
	{"or over a grace after it had stopped", "not-robbed", func(s *story) {
		s.fault("k", 10, 17.5, record.Copied)
		s.moved(21)
	}},
	{"a seat goes back to the shelf that a copy had ordered, and that host dies", "", func(s *story) {
		s.backToTheCopysShelf()
		s.fault("d", 50, end, record.Down)
	}},
	{"or is robbed", "not-robbed", func(s *story) {
		s.backToTheCopysShelf()
		s.fault("e", 50, end, record.Down)
	}},
	{"a keeper that is behind robs nobody", "", func(s *story) {
		s.moved(25)
		s.seats(28, "a", "b", "c")
	}},

	{"a liar that two readers met", "", func(s *story) {
		s.fault("a", 20, forGood, record.NoReads, dishonest)
		s.lies("a", 30, 2)
	}},
	{"a liar that three met", "repaired liars-caught", func(s *story) {
		s.fault("a", 20, forGood, record.NoReads, dishonest)
		s.lies("a", 30, 3)
	}},
	{"a forger is banned", "", func(s *story) {
		s.forgeries("d", 20)
		s.report(51, 0, "d")
	}},
	{"a forger's ban waits after another's", "", func(s *story) {
		s.forgeries("d", 20)
		s.forgeries("e", 20)
		s.place("other", "h", 10, "e")
		s.Reports = append(s.Reports, record.Report{Span: span(51, 51.01), Banned: []string{"e"}, BanWaits: []string{"d"}})
	}},
	{"or after that of a key that held nothing", "liars-caught", func(s *story) {
		s.forgeries("d", 20)
		s.forgeries("e", 20)
		s.Reports = append(s.Reports, record.Report{Span: span(51, 51.01), Banned: []string{"e"}, BanWaits: []string{"d"}})
	}},
	{"a forger is banned after the deadline", "liars-caught", func(s *story) {
		s.forgeries("d", 20)
		s.report(51, 0)
		s.report(52, 0, "d")
	}},
	{"a forger's ban waits for no reason", "liars-caught", func(s *story) {
		s.forgeries("d", 20)
		s.Reports = append(s.Reports, record.Report{Span: span(51, 51.01), BanWaits: []string{"d"}})
	}},
	{"an honest host's ban waits", "not-banned", func(s *story) {
		s.Reports = append(s.Reports, record.Report{Span: span(51, 51.01), BanWaits: []string{"a"}})
	}},
	{"a forger is not", "liars-caught", func(s *story) {
		s.forgeries("d", 20)
		s.report(51, 0)
	}},

	{"a crowd's file is kept twice", "one-copy", func(s *story) {
		s.place("new", "g", 20, "a", "b", "c")
		s.place("new", "other", 20, "c", "d", "e")
		s.store("new", record.Crowd, 20, ok)
		s.store("new", record.Crowd, 20, ok)
	}},
	{"as it must be if a host spoiled the first try's proof", "", func(s *story) {
		s.crowdTwice("c", "d", "e")
		s.fault("e", 15, 25, record.NoProofs, dishonest)
	}},
	{"or threw its slot away", "", func(s *story) {
		s.crowdTwice("c", "d", "")
		s.fault("e", 15, 25, dishonest)
	}},
	{"but not if the liar had no part in it", "one-copy", func(s *story) {
		s.crowdTwice("c", "d", "e")
		s.fault("x", 15, 25, record.NoProofs, dishonest)
	}},
	{"or began to lie afterwards", "one-copy", func(s *story) {
		s.crowdTwice("c", "d", "e")
		s.fault("e", 21, 25, record.NoProofs, dishonest)
	}},
	{"or if a slot was only never sent", "one-copy", func(s *story) { s.crowdTwice("c", "d", "") }},
	{"or its host was only down", "one-copy", func(s *story) { s.crowdTwice("c", "d", ""); s.fault("e", 15, 25, down) }},
	{"even if the others were then restarted", "one-copy", func(s *story) {
		s.crowdTwice("c", "d", "")
		s.restart("c", 30).restart("d", 30).fault("e", 15, 25, down)
	}},
	{"a later store of a crowd's file makes a second copy", "one-copy", func(s *story) { s.crowdAndLater() }},
	{"as it may if a host of the first is slow", "", func(s *story) { s.crowdAndLater().fault("a", 30, 45, record.Slow) }},
	{"but not if another host is", "one-copy", func(s *story) { s.crowdAndLater().fault("d", 30, 45, record.Slow) }},
	{"or that host only afterwards", "one-copy", func(s *story) { s.crowdAndLater().fault("a", 41, 45, record.Slow) }},
	{"or only long before", "one-copy", func(s *story) { s.crowdAndLater().fault("a", 22, 25, record.Slow) }},
	{"a fault before a later store does not excuse the crowd's own second copy", "one-copy", func(s *story) {
		s.crowdTwice("c", "d", "e")
		s.fault("a", 30, 32, down)
		s.store("new", "", 40, ok)
	}},
	{"a store tries once at each keeper while the catalog is full", "", func(s *story) {
		s.moreKeepers()
		s.tryInVain("1", "2", "3")
	}},
	{"or twice at one", "one-copy", func(s *story) { s.tryInVain("1", "2") }},
	{"a lost file cannot be stored again", "not-blocked", func(s *story) { s.store("new", record.Insisting, 20, failed("failed")) }},
	{"or is put off while a new file is stored", "not-blocked", func(s *story) {
		s.place("new", "g", 20, "a", "b", "c")
		s.store("new", "", 20, ok)
		s.Stores = append(s.Stores, record.Store{Span: span(15, 25), CID: "lost", Manner: record.Insisting, Outcome: failed(record.Busy)})
	}},
	{"but a duplicate shows no room for one", "", func(s *story) {
		s.store("file", "", 20, ok)
		s.Stores = append(s.Stores, record.Store{Span: span(15, 25), CID: "lost", Manner: record.Insisting, Outcome: failed(record.Busy)})
	}},
	{"a vanished client's slots stay", "space-back", func(s *story) {
		s.place("new", "g", 20, "a", "", "")
		s.store("new", record.Vanished, 20, failed("failed"))
	}},
	{"so do those of one that was killed", "space-back", func(s *story) {
		s.place("new", "g", 20, "a", "b", "")
		s.store("new", record.Killed, 20, failed("killed"))
	}},
	{"and the swarm makes up the rest", "space-back", func(s *story) {
		s.place("new", "g", 20, "a", "b", "")
		s.store("new", record.Killed, 20, failed("killed"))
		s.place("new", "g", 23, "", "", "c")
	}},
	{"as it must if a host swallowed the last, and the others were proved", "", func(s *story) {
		s.fault("e", 15, 25, dishonest)
		s.place("new", "g", 20, "a", "b", "")
		s.store("new", record.Killed, 20, failed("killed"))
		s.place("new", "g", 23, "", "", "c")
	}},
	{"but one such host explains only one slot", "space-back", func(s *story) {
		s.fault("e", 15, 25, dishonest)
		s.place("new", "g", 20, "a", "", "")
		s.store("new", record.Killed, 20, failed("killed"))
	}},
	{"one that sent them all may have committed, though a slot is lost at once", "", func(s *story) {
		s.place("new", "g", 20, "a", "b", "d")
		s.store("new", record.Killed, 20, failed("killed"))
		s.fault("d", 21, 21.1, record.Forgets)
		s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(21, 21.2), Host: "d", Lost: []record.Slot{{Root: "new", Group: "g", Index: 2}}})
	}},
	{"but not if it was lost before the last came", "space-back", (*story).killAfterALoss},
	{"a host keeps what it finds at a restart, and status counts it", "", func(s *story) { s.abandon(1, "a", "", "").restart("a", 21) }},
	{"but status must count it", "space-back", func(s *story) { s.abandon(0, "a", "", "").restart("a", 21) }},
	{"and every such slot", "space-back", func(s *story) { s.abandon(1, "a", "b", "").restart("a", 21).restart("b", 21) }},
	{"to count a slot is no reason to keep it", "space-back", func(s *story) { s.abandon(9, "a", "", "") }},
	{"nor is another host's restart", "space-back", func(s *story) { s.abandon(9, "a", "b", "").restart("a", 21) }},
	{"nor one before the slot came", "space-back", func(s *story) { s.abandon(9, "a", "", "").restart("a", 15) }},
	{"nor one after it was due to be freed", "space-back", func(s *story) { s.abandon(9, "a", "", "").restart("a", 90) }},
	{"a host keeps what another operator has it prove", "", func(s *story) { s.abandon(1, "a", "", "").ask("a", 21) }},
	{"if status counts that slot", "space-back", func(s *story) { s.abandon(0, "a", "", "").ask("a", 21) }},
	{"which excuses no other host", "space-back", func(s *story) { s.abandon(9, "a", "b", "").ask("a", 21) }},
	{"nor a slot that was overdue by then", "space-back", func(s *story) { s.abandon(9, "a", "", "").ask("a", 90) }},
	{"a host keeps what it brings back from its trash", "", func(s *story) { s.abandon(1, "a", "", "").viaTrash(30) }},
	{"if status counts it", "space-back", func(s *story) { s.abandon(0, "a", "", "").viaTrash(30) }},
	{"and it was not overdue as it went there", "space-back", func(s *story) { s.abandon(1, "a", "", "").viaTrash(81) }},
	{"unless it was already kept", "", func(s *story) { s.abandon(1, "a", "", "").restart("a", 21).viaTrash(81) }},
	{"a hostile operator's slot may stay", "", func(s *story) { s.abandon(1, "a", "", "").Stores[2].Manner = record.Forged }},
	{"if status counts that too", "space-back", func(s *story) { s.abandon(0, "a", "", "").Stores[2].Manner = record.Forged }},
	{"a successor copies a kept slot", "", func(s *story) {
		s.abandon(2, "a", "", "").restart("a", 21)
		s.place("new", "g", 30, "d", "", "")
	}},
	{"but nobody makes up the rest from fewer than k", "space-back", func(s *story) {
		s.abandon(9, "a", "", "").restart("a", 21)
		s.place("new", "g", 30, "", "b", "c")
	}},
	{"a file that is kept at k indexes is listed, and made whole", "", func(s *story) {
		s.abandon(0, "a", "b", "").restart("a", 21).restart("b", 21)
		s.place("new", "g", 30, "", "", "c")
	}},
	{"a client that sent every slot may have had them proved", "", func(s *story) {
		s.killAfterALoss()
		s.Reports = append(s.Reports, record.Report{Span: span(149, 149.01), Unlisted: 2})
	}},
	{"a second liar is banned", "", func(s *story) { s.bannedInTurn(0.049) }},
	{"though the first held a twentieth of the bytes", "not-banned", func(s *story) { s.bannedInTurn(0.05) }},
	{"an intruder gets in", "denied", func(s *story) { s.Probes = []record.Probe{{Span: span(20, 21)}} }},
	{"an intruder is told to try later", "denied", func(s *story) {
		s.Probes = []record.Probe{{Span: span(20, 21), Outcome: failed(record.Busy), Store: true}}
	}},
	{"a revocation is lost with every disk", "", func(s *story) { s.revokedAndForgotten("k", "a", "b", "c", "d", "e", "x", "y", "z") }},
	{"but not with disks that are lost one at a time, as the others tell each node again", "denied", func(s *story) { s.revokedAndLostInTurn(10) }},
	{"unless there is no time for that", "", func(s *story) { s.revokedAndLostInTurn(0.5) }},
	{"nor with disks that were lost before it was confirmed", "denied", func(s *story) {
		s.revokedAndForgotten("k", "a", "b", "c", "d", "e", "x", "y", "z")
		s.Probes[0].Revoked = at(5)
	}},
	{"a keeper that has forgotten it may admit the key while the hosts that know are down", "", func(s *story) {
		s.revokedAndForgotten("k", "a", "b", "c", "d", "e", "x", "y")
		s.fault("z", 3, 8.5, down)
	}},
	{"but not while all hosts are", "denied", func(s *story) {
		s.revokedAndForgotten("k")
		for _, host := range s.Nodes[:8] {
			s.fault(host.Name, 3, 8.5, down)
		}
	}},
	{"and one host that kept its disk must bring it back", "denied", func(s *story) { s.revokedAndForgotten("k", "a", "b", "c", "d", "e", "x", "y") }},
	{"a quota is overrun", "denied", func(s *story) { s.Probes = []record.Probe{{Span: span(20, 30), FromCatalog: true}} }},
	{"but the keeper died before it could charge it", "", func(s *story) {
		s.Probes = []record.Probe{{Span: span(20, 30), FromCatalog: true}}
		s.fault("k", 22, 23, down)
	}},
	{"a store over quota is taken after a lost catalog", "denied", func(s *story) { s.overQuota().fault("k", 21, 22, down, record.Forgets) }},
	{"but that was lost before the quota was used", "denied", func(s *story) { s.overQuota().fault("k", 18, 19, down, record.Forgets) }},
	{"or the keeper only restarted", "denied", func(s *story) { s.overQuota().fault("k", 21, 22, down) }},
	{"too little is done", "progress", func(s *story) { s.Runs[0].Least.Fetches = 2 }},
	{"too few stores are made", "progress", func(s *story) { s.refusedWhileShort() }},
	{"the rest are refused for want of hosts", "", func(s *story) { s.refusedWhileShort(60) }},
	{"or one is refused with hosts enough", "progress", func(s *story) { s.refusedWhileShort(60, 90) }},
	{"even if too few could have been made", "progress", func(s *story) {
		s.refusedWhileShort(60, 61, 90)
		s.Runs[0].Least.Stores = 4
	}},
	{"or a grace after they came back", "progress", func(s *story) { s.refusedWhileShort(75.5) }},
	{"or for want of a prompt one", "", func(s *story) { s.refusedWhileSlow(60, "c") }},
	{"but not once it has been prompt for a grace", "progress", func(s *story) { s.refusedWhileSlow(75.5, "c") }},
	{"nor if the others are enough", "progress", func(s *story) { s.refusedWhileSlow(60, "d") }},
	{"a closed network refuses stores with too few invited hosts", "", func(s *story) { s.refusedAtTheEndWith("c", "d") }},
	{"a moment with too few excuses no later refusal", "progress", func(s *story) {
		s.refusedAtTheEndWith("d")
		s.fault("c", 121, 122, record.Full)
	}},
	{"nor do just enough", "progress", func(s *story) { s.refusedAtTheEndWith("d") }},
	{"stores never resume", "progress", func(s *story) {
		s.store("new", "", 141, failed(record.Busy))
		s.store("new", "", 142, failed(record.Busy))
	}},
}

// dies has a leave for good at 20 s, and its slot rebuilt on d.
func (s *story) dies(rebuilt float64) *story {
	s.fault("a", 20, forGood, down)
	s.gain("d", 0, rebuilt)
	return s
}

// lastCopyBeside has a die while b has a stray of its slot, and the free hosts, but for some, fill up at some time.
func (s *story) lastCopyBeside(full float64, but ...string) *story {
	s.gain("b", 0, 15)
	s.fault("a", 100, forGood, down)
	for _, host := range []string{"d", "e", "x", "y", "z"} {
		if !slices.Contains(but, host) {
			s.fault(host, full, forGood, record.Full)
		}
	}
	return s
}

// shortOfHosts leaves b and c as the only hosts that could take a shelf, until d joins.
func (s *story) shortOfHosts(joined float64) *story {
	for _, host := range []string{"e", "x", "y", "z"} {
		s.fault(host, 0, 100, record.Leaving)
	}
	s.Nodes[3].Joined = at(joined)
	return s
}

// deniedWhileAway has the catalog lost, and the file not found, while some hosts are down.
func (s *story) deniedWhileAway(hosts ...string) {
	for _, host := range hosts {
		s.fault(host, 20, 45, down)
	}
	s.fault("k", 21, 22, down, record.Forgets)
	s.fetch(40, failed(record.NotFound))
}

// freesReplacedUpload has d get a slot before a does, whom the acknowledgement names, and free it later.
func (s *story) freesReplacedUpload() *story {
	s.gain("d", 0, 8)
	s.lose("d", 0, 30)
	s.Sweeps[len(s.Sweeps)-1].Trashed = nil
	return s
}

// freesUploadAfterErasure is [story.freesReplacedUpload] for a liar, and a has gone back to a backup at 25 s.
func (s *story) freesUploadAfterErasure() *story {
	s.fault("d", 1, forGood, dishonest)
	s.freesReplacedUpload().spoil("a", 25, record.Forgets)
	s.gain("e", 0, 40)
	return s
}

// unreadAfterReturn has two hosts away from before the catalog is lost, until shortly before it is full at 35 s.
func (s *story) unreadAfterReturn(back float64) {
	s.fault("a", 19, back, down)
	s.fault("b", 19, back, down)
	s.unreadAfterLoss(35).Via = record.ViaKeepersOnly
}

// unreadAfterLoss has the catalog lost at 20 s, refuse writes from some time on, and a fetch fail at 40 s.
func (s *story) unreadAfterLoss(full float64) *record.Fetch {
	s.loseCatalog(20).fault("k", full, 50, record.NoWrites)
	return s.fetch(40, failed(record.Unavailable))
}

// refusedAtTheEndWith has a closed network, in which four hosts are invited, refuse its last stores while some hosts are full.
func (s *story) refusedAtTheEndWith(full ...string) {
	for _, host := range full {
		s.fault(host, 100, forGood, record.Full)
	}
	s.invited("1111").lateOn(90, "a", "b", "c").store("new", "", 141, failed(record.Busy))
	s.store("new", "", 142, failed(record.Busy))
}

// lateOn has the late file stored at another time, and on other hosts.
func (s *story) lateOn(t float64, hosts ...string) *story {
	s.Stores = s.Stores[:1]
	s.place("late", "i", t, hosts...)
	s.store("late", "", t, ok)
	return s
}

// stoodIn has a's seat go to d, and then to e.
func (s *story) stoodIn() {
	s.fault("a", 20, forGood, down)
	s.gain("d", 0, 26)
	s.seats(28, "d", "b", "c")
	s.gain("e", 0, 33)
	s.seats(34, "e", "b", "c")
}

// outrunByAGuest has a's seat go to d, then to e, which lies and had rebuilt the slot sooner, and then to x.
func (s *story) outrunByAGuest() {
	s.fault("a", 20, forGood, down)
	s.gain("e", 0, 26)
	s.gain("d", 0, 27)
	s.seats(28, "d", "b", "c")
	s.seats(30, "e", "b", "c")
	s.fault("e", 31, forGood, dishonest)
	s.gain("x", 0, 33)
	s.seats(34, "x", "b", "c")
}

// outrunUnseen is outrunByAGuest with no report of e, which has some effects from before d has the seat.
func (s *story) outrunUnseen(invitations string, nextMade float64, effects ...record.Effect) *story {
	s.invited(invitations).lateOn(140, "y", "z", "b")
	s.fault("a", 20, forGood, down)
	s.gain("e", 0, 26)
	s.gain("d", 0, 27)
	s.fault("e", 27.5, forGood, effects...)
	s.seats(28, "d", "b", "c")
	s.gain("x", 0, nextMade)
	s.seats(31, "d", "b", "c")
	s.seats(34, "x", "b", "c")
	return s
}

// swap has a keeper say that it has given a host the seat of slot 0.
func (s *story) swap(host string, t float64) *story {
	s.Swaps = append(s.Swaps, record.Swap{At: at(t), Shelf: record.Shelf{Group: "g"}, Host: host})
	return s
}

func (s *story) deniedAfterRollback(nodes ...string) {
	s.eraseAll("a", "b", "c")
	for _, node := range nodes {
		s.fault(node, 21, 22, down, record.Forgets)
	}
	s.fetch(61, failed(record.NotFound))
}

func (s *story) deniedWithHostAway(away record.Span) {
	s.deniedAfterRollback("k", "x", "y", "z", "a", "b", "c", "d")
	s.Faults = append(s.Faults, record.Fault{Span: away, Nodes: []string{"e"}, Effects: []record.Effect{down}})
}

func (s *story) deniedWithHostJoining(joined float64) {
	s.deniedAfterRollback("k", "x", "y", "z", "a", "b", "c", "d")
	s.Nodes[slices.IndexFunc(s.Nodes, func(n record.Node) bool { return n.Name == "e" })].Joined = at(joined)
}

func (s *story) eraseAll(hosts ...string) *story {
	for _, host := range hosts {
		s.spoil(host, 20, record.Erased)
	}
	return s
}

// storedAgainWhileAway leaves the file's first copy with one slot from 20 s to 60 s, and then two.
func (s *story) storedAgainWhileAway() *story {
	s.fault("a", 20, forGood, down)
	s.fault("b", 20, 60, down)
	s.place("file", "other", 40, "x", "y", "z")
	s.store("file", "", 40, ok)
	return s
}

// secondCopyAway has the file stored again while its first copy is away. That is whole from
// 60 s on, and the second has one slot from 62 s to 100 s, and then two.
func (s *story) secondCopyAway() *story {
	s.fault("a", 20, 60, down)
	s.fault("b", 20, 60, down)
	s.place("file", "other", 40, "d", "e", "z")
	s.store("file", "", 40, ok)
	s.fault("d", 62, forGood, down)
	s.fault("e", 62, 100, down)
	return s
}

// tornInTrash has d drop a slot that it rebuilt at 20 s, and lose it in a crash.
func (s *story) tornInTrash() *story {
	s.gain("d", 0, 20)
	s.lose("d", 0, 30)
	s.fault("d", 40, 41, down)
	s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(40, 40), Host: "d", Emptied: []record.Slot{{Root: "file", Group: "g"}}})
	return s
}

// unlistedUntil loses the catalog while the file has only a's slot in reach.
func (s *story) unlistedUntil(back float64) *story {
	s.fault("b", 12, back, down)
	s.fault("c", 12, back, down)
	s.fault("k", 13, 14, down, record.Forgets)
	return s
}

// tryInVain sends a file to some groups while the catalog refuses writes.
func (s *story) tryInVain(groups ...string) {
	s.fault("k", 15, 25, record.NoWrites)
	for _, group := range groups {
		s.place("new", group, 20, "a", "b", "c")
	}
	s.store("new", "", 20, failed(record.Unavailable))
}

// handedOverBefore has a hand its slot to e, which never gets the seat, and d get that later.
func (s *story) handedOverBefore(copied bool) {
	if copied {
		s.fault("k", 15, 20, record.Copied)
	}
	s.place("file", "g", 5, "e")
	s.seats(19, "a", "b", "c")
	s.lose("a", 0, 20)
	s.gain("d", 0, 40)
	s.seats(41, "d", "b", "c")
}

// givenBack has stat name a, d, a again and then e. Only a has been silent.
func (s *story) givenBack() *story {
	s.fault("a", 20, 26, down)
	s.seats(19, "a", "b", "c")
	s.gain("d", 0, 23)
	s.seats(27, "d", "b", "c")
	s.seats(40, "a", "b", "c")
	s.gain("e", 0, 45)
	s.seats(46, "e", "b", "c")
	return s
}

// erased has a's slot erased at 20 s, and rebuilt on d.
func (s *story) erased(rebuilt float64) *story {
	s.spoil("a", 20, record.Erased)
	s.gain("d", 0, rebuilt)
	return s
}

// loseRebuilt has d lose a slot a second after it has rebuilt it.
func (s *story) loseRebuilt() *story {
	s.dies(30).lose("d", 0, 31)
	s.gain("e", 0, 40)
	return s
}

// onlyByStray has the newest holders of two slots die, while an older copy of one lives.
func (s *story) onlyByStray() {
	s.gain("d", 0, 20)
	s.fault("d", 155, forGood, down)
	s.fault("b", 155, forGood, down)
	s.settle(160)
}

// killAfterALoss has a client send every slot and die. One was lost before the last came.
func (s *story) killAfterALoss() {
	s.place("new", "g", 18, "a", "", "d")
	s.fault("d", 19, 19.1, record.Forgets)
	s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(19, 19.2), Host: "d", Lost: []record.Slot{{Root: "new", Group: "g", Index: 2}}})
	s.place("new", "g", 20, "", "b", "")
	s.store("new", record.Killed, 20, failed("killed"))
}

// abandon has a client vanish at 20 s, and the last status count some unlisted slots.
func (s *story) abandon(counted int64, hosts ...string) *story {
	s.place("new", "g", 20, hosts...)
	s.store("new", record.Vanished, 20, failed("failed"))
	s.Reports = append(s.Reports, record.Report{Span: span(149, 149.01), Unlisted: counted})
	return s
}

// viaTrash has a drop the slot that was abandoned, and bring it back 10 s later.
func (s *story) viaTrash(t float64) {
	slot := []record.Slot{{Root: "new", Group: "g"}}
	s.Sweeps = append(s.Sweeps,
		record.Sweep{Span: span(t, t+0.2), Host: "a", Lost: slot, Trashed: slot},
		record.Sweep{Span: span(t+10, t+10.2), Host: "a", Gained: slot, Emptied: slot})
}

func (s *story) restart(host string, t float64) *story {
	s.Starts = append(s.Starts, record.Start{At: at(t), Node: host})
	return s
}

// ask has a host prove slot 0 of the abandoned file.
func (s *story) ask(host string, t float64) {
	s.Asks = append(s.Asks, record.Ask{Span: span(t, t+0.1), Host: host, Slot: record.Slot{Root: "new", Group: "g"}})
}

// reseatsTrickler has a's slot move to d. That host dies at 78 s, a rebuilds the slot and has
// the seat at 86 s, and e has the slot from 90 s.
func (s *story) reseatsTrickler() *story {
	s.trickles().handOver().seats(77, "d", "b", "c")
	s.fault("d", 78, forGood, down)
	s.gain("a", 0, 85)
	s.seats(86, "a", "b", "c")
	s.gain("e", 0, 90)
	return s
}

// reseatsAbsentee has a be mostly down from 20 s on, and lose its seat to d. It has it again at 86 s.
func (s *story) reseatsAbsentee(ofSuccessor ...record.Effect) *story {
	s.fault("a", 20, forGood, down)
	s.Faults[len(s.Faults)-1].Firm = span(20, 24)
	s.gain("d", 0, 35)
	s.fault("d", 65, forGood, ofSuccessor...)
	s.seats(69, "d", "b", "c")
	s.seats(86, "a", "b", "c")
	return s
}

// rebuildsForSuccessor is [story.returnsForSuccessor], but a has handed its slot over, and must rebuild it.
func (s *story) rebuildsForSuccessor(full ...string) *story {
	s.lose("a", 0, 40)
	s.gain("a", 0, 80)
	return s.returnsForSuccessor(full...)
}

// returnsForSuccessor has a be mostly down from 20 s on, and lose its seat to d. When d has died, a gets
// the seat back while some hosts are full, and e rebuilds the slot later.
func (s *story) returnsForSuccessor(full ...string) *story {
	s.fault("a", 20, forGood, down)
	s.Faults[len(s.Faults)-1].Firm = span(20, 24)
	s.gain("d", 0, 35)
	s.seats(69, "d", "b", "c")
	s.fault("d", 72, forGood, down)
	for _, host := range full {
		s.fault(host, 72, 82, record.Full)
	}
	s.seats(86, "a", "b", "c")
	s.gain("e", 0, 90)
	return s
}

// rebuiltOnAbsentee has a die at 20 s. Its slot is on d from t, and on e from 70 s. But d is mostly down from 30 s on, and first back at 34 s.
func (s *story) rebuiltOnAbsentee(t float64) *story {
	s.fault("a", 20, forGood, down)
	s.fault("d", 30, forGood, down)
	s.Faults[len(s.Faults)-1].Firm = span(30, 34)
	s.gain("d", 0, t)
	s.gain("e", 0, 70)
	return s
}

func (s *story) loseCatalog(t float64) *story {
	s.fault("k", t, t+1, down, record.Forgets)
	return s
}

// refusedWhileShort has too few hosts from 50 s to 70 s, and a store refused at each of some times. The run needs three stores.
func (s *story) refusedWhileShort(times ...float64) {
	s.Runs[0].Least.Stores = 3
	for _, host := range []string{"d", "e", "x", "y", "z", "c"} {
		s.fault(host, 50, 70, record.Full)
	}
	for _, t := range times {
		s.store("new", "", t, failed(record.Busy))
	}
}

// refusedWhileSlow has only a, b and c fit from 50 s to 70 s, some host slow meanwhile, and a store refused at t.
func (s *story) refusedWhileSlow(t float64, host string) {
	s.refusedWhileShort(t)
	s.Faults = s.Faults[:len(s.Faults)-1]
	s.fault(host, 50, 70, record.Slow)
}

// deadBesideATry loses the catalog and all but one slot of the file, which had been tried on some other hosts first.
func (s *story) deadBesideATry(hosts ...string) {
	s.place("file", "other", 9, hosts...)
	s.fault("a", 20, forGood, down)
	s.fault("b", 20, forGood, down)
	s.fault("k", 20, 21, down, record.Forgets)
	s.status(70)
}

// backToTheCopysShelf has a copy of the keepers put a's slot on d, and the true ones on e.
// They then give d the seat, and x at 60 s.
func (s *story) backToTheCopysShelf() {
	s.fault("k", 15, 22, record.Copied)
	s.gain("d", 0, 20)
	s.gain("e", 0, 29)
	s.seats(30, "e", "b", "c")
	s.seats(35, "d", "b", "c")
	s.gain("x", 0, 59)
	s.seats(60, "x", "b", "c")
}

// moved has a go silent at 20 s, and d sit in its seat at 26 s.
func (s *story) moved(back float64) {
	s.fault("a", 20, back, down)
	s.seats(19, "a", "b", "c")
	s.gain("d", 0, 23)
	s.seats(26, "d", "b", "c")
	s.lose("a", 0, 30)
}

// exchange has d hold seat 0 and e seat 1, on shelves made at 25 s, and each have the other's seat at 51 s.
// Their shelves for those, with no good slot before 50 s, were made at the given times.
func (s *story) exchange(onD, onE float64) *story {
	s.makes("d", 1, onD).makes("e", 0, onE).makes("d", 0, 25).makes("e", 1, 25)
	s.gain("d", 0, 26)
	s.gain("e", 1, 26)
	s.seats(30, "d", "e", "c")
	s.gain("d", 1, 50)
	s.gain("e", 0, 50)
	s.seats(51, "e", "d", "c")
	return s
}

func (s *story) makes(host string, index int, t float64) *story {
	s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(t-0.2, t), Host: host, Made: []record.Shelf{{Group: "g", Index: index}}})
	return s
}

// takenFromItsSecondHolder has stat give the slot of a liar to d, to the liar again, and to e.
func (s *story) takenFromItsSecondHolder() {
	s.fault("a", 20, forGood, dishonest)
	s.seats(19, "a", "b", "c")
	s.gain("d", 0, 23)
	s.seats(26, "d", "b", "c")
	s.seats(30, "a", "b", "c")
	s.gain("e", 0, 33)
	s.seats(36, "e", "b", "c")
}

// filledThenMoved has d take the seat of a, which is dead, with a neighbour's slot
// at 30 s and the file's own only at 40 s. Later the seat goes to e.
func (s *story) filledThenMoved(moved float64) {
	s.place("neighbour", "g", 12, "a", "b", "c")
	s.store("neighbour", "", 12, ok)
	s.fault("a", 20, forGood, down)
	s.place("neighbour", "g", 30, "d")
	s.gain("d", 0, 40)
	s.seats(41, "d", "b", "c")
	s.gain("e", 0, moved-1)
	s.seats(moved, "e", "b", "c")
}

// movedBack has a's erased slot move to d, and then to a again: at 55 s by stat,
// and by the ledger at some time from the one given until 60 s.
func (s *story) movedBack(sweep float64) {
	s.spoil("a", 20, record.Erased)
	s.gain("d", 0, 30)
	s.seats(31, "d", "b", "c")
	s.fault("d", 45, forGood, down)
	s.seats(55, "a", "b", "c")
	s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(sweep, 60), Host: "a", Gained: []record.Slot{{Root: "file", Group: "g"}}})
}

// onEarlierShelf has a lose a listed slot of its group before the file comes.
func (s *story) onEarlierShelf(root string) {
	s.place(root, "g", 2, "a", "b", "c")
	s.store(root, record.Forged, 2, ok)
	s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(5, 5.2), Host: "a", Lost: []record.Slot{{Root: root, Group: "g"}}})
}

// unrotted has a's slot rot at 20 s. The drill undoes that at 24 s, and the slot is whole again at t.
func (s *story) unrotted(t float64) {
	s.spoil("a", 20, record.Rotted, record.Erased)
	s.fault("a", 24, 24.1, record.Unrotted)
	s.Faults[len(s.Faults)-1].Slots = []record.Slot{{Root: "file", Group: "g"}}
	s.gain("a", 0, t)
}

// bannedInTurn has liar d banned, with some share of the bytes, and then liar e.
func (s *story) bannedInTurn(share float64) {
	s.fault("d", 15, forGood, dishonest)
	s.fault("e", 15, forGood, dishonest)
	s.report(20, 0, "d")
	s.Reports[0].BannedShare = share
	s.report(30, 0, "d", "e")
}

// revokedAndForgotten has a key revoked, some nodes lose their disks, and the key then be let in.
func (s *story) revokedAndForgotten(nodes ...string) {
	for _, node := range nodes {
		s.fault(node, 3, 4, down, record.Forgets)
	}
	s.Probes = []record.Probe{{Span: span(7, 8), Revoked: at(2)}}
}

// revokedAndLostInTurn has a key revoked, each node lose its disk some seconds after the last, and the key then be let in.
func (s *story) revokedAndLostInTurn(apart float64) {
	for i, node := range s.Nodes {
		s.fault(node.Name, 20+apart*float64(i), 21+apart*float64(i), down, record.Forgets)
	}
	s.Probes = []record.Probe{{Span: span(130, 131), Revoked: at(2)}}
}

func TestVerdicts(t *testing.T) {
	everBroken := map[string]bool{}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			s := newStory()
			c.tell(s)
			v, err := Judge(&s.Record, 0)
			if err != nil {
				t.Fatal(err)
			}
			if !slices.Equal(v.Broken(), strings.Fields(c.broken)) {
				var account strings.Builder
				v.Explain(&account, 5)
				t.Errorf("want %q broken, but it %s", c.broken, &account)
			}
			for _, name := range v.Broken() {
				everBroken[name] = true
			}
		})
	}
	for _, p := range Promises {
		if !everBroken[p.Name] {
			t.Errorf("no case shows that %s can be broken", p.Name)
		}
	}
}

func TestAnEmptyRecordDoesNotPass(t *testing.T) {
	if _, err := Judge(new(record.Record), 0); err == nil {
		t.Error("judged a record with no run")
	}
}
