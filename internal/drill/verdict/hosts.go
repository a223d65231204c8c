package verdict

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// forgeriesToBan is on how many shelves a host must give wrong proofs before
// nobody could call them a speck of rot.
const forgeriesToBan = 10

func checkNotBanned(h *history, f *Finding) {
	h.wantBansPaused(f)
	for _, host := range h.hosts {
		if len(h.Reports) == 0 {
			return
		}
		lied := record.Forever
		if spans := h.under(host, record.Dishonest); len(spans) > 0 {
			lied = spans[0].From
		}
		f.Checked++
		if r, ok := h.firstBan(host); ok && r.To < lied {
			f.violate(r.Span, "host %s was banned, and had not lied", host)
		}
	}
}

// wantBansPaused demands that no host is banned for a day after status has shown that hosts with a
// twentieth of the bytes are. That takes the admin, whom the drill does not play here.
func (h *history) wantBansPaused(f *Finding) {
	var paused *record.Report
	for i, r := range h.Reports {
		if paused != nil && h.catalogLost(record.Span{From: paused.From, To: r.To}.Widen(h.run.Deadline, 0)) || r.From.Sub(h.run.From) > day*h.run.Deadline {
			paused = nil
		}
		if paused != nil && len(r.Banned) > len(paused.Banned) {
			f.violate(r.Span, "hosts %v were banned, though %v had already held %.0f%% of the bytes", r.Banned, paused.Banned, 100*paused.BannedShare)
			return
		} else if paused == nil && r.BannedShare >= 0.05 {
			paused = &h.Reports[i]
		}
	}
}

// firstBan takes a ban that waits for the admin as a ban.
func (h *history) firstBan(host string) (record.Report, bool) {
	for _, r := range h.Reports {
		if slices.Contains(r.Banned, host) || slices.Contains(r.BanWaits, host) {
			return r, true
		}
	}
	return record.Report{}, false
}

func checkNotRobbed(h *history, f *Finding) {
	all := h.seatsOf()
	for p, seats := range all {
		for i, holdings := range p.holdings {
			holder, since := -1, record.Time(0) // since is the end of the first report that named it
			var last record.Time                // the start of the latest report that named it
			newest := -1                        // of the holders so far. It is not the last, once a standby has had the seat back
			for _, s := range seats {
				next := newestOn(holdings, s.Hosts[i], s.To)
				if next < 0 {
					continue
				} else if next == holder {
					last = s.From
					continue
				}
				// A lost catalog may have had to choose between the two, a copy of the keepers have seated the older, or a ring have been undone.
				// A stand-in may also give way to a host that had begun its shelf first.
				if next < holder && (h.twinned(holdings[next], holdings[holder], s.To) || h.movedByCopy(holdings[holder], holdings[next:next+1]) ||
					h.exchanged(holdings[holder], s) || h.gaveWay(i, holdings[holder], holdings[next:next+1])) {
					holder, newest, since, last = next, next, s.To, s.From
					continue
				}
				if holder >= 0 && holdings[holder].host != s.Hosts[i] {
					c, newer := holdings[holder], holdings[min(holder+1, next):next+1]
					lawful := h.mayLose(p, c, s.To) || h.holed(c, i, s.To) || h.twinned(c, holdings[next], s.To) && next > holder || h.movedByCopy(c, newer) ||
						h.relisted(p, newer) || h.exchanged(c, s) || h.gaveWay(i, c, newer) ||
						h.gaveWay(i, c, h.liarsSeatedDuring(holdings[:holder], record.Span{From: last, To: s.To})) || h.levelled(p, c, all, last, s)
					if next <= newest && h.mayBeBehind(s, since) && (!lawful || holdings[next].went.To < s.From) {
						continue
					} else if f.Checked++; !lawful {
						f.violate(s.Span, "slot %d of %v was taken from %s, which had done no wrong: %s", i, p, c.host, h.story(holdings))
					}
				}
				holder, newest, since, last = next, max(newest, next), s.To, s.From
			}
		}
	}
}

// mayBeBehind reports whether a report may be from a keeper that had yet to hear of what another had shown by some time.
// If not, and it names an earlier holder, then that host has stood by and has the seat back.
func (h *history) mayBeBehind(s record.Seats, shown record.Time) bool {
	between := record.Span{From: min(shown, s.From), To: s.To}
	return s.From.Sub(shown) < h.grace+h.skew || !h.undisturbed(between) || h.catalogLost(between.Widen(h.run.Deadline, 0))
}

// newestOn returns the position of a host's latest holding by t, or -1.
func newestOn(holdings []*holding, host string, t record.Time) int {
	for i, c := range slices.Backward(holdings) {
		if c.host == host && c.came.From <= t {
			return i
		}
	}
	return -1
}

// mayLose reports whether a host had, by t, given cause to move its shelf.
func (h *history) mayLose(p *placing, c *holding, t record.Time) bool {
	sinceEver := record.Span{To: t}
	if h.under(c.host, record.Dishonest, record.Leaving).Touches(sinceEver) || h.struck(c.shelf, sinceEver, record.Forgets, record.Erased, record.Rotted, record.Full, record.Misled) {
		return true
	}
	if slices.ContainsFunc(h.junk(t), func(f record.Fault) bool { return f.Covers(c.group) }) {
		return true // Every shelf of the group has a hole.
	}
	// Keepers that are cut off from a host spare it for four graces.
	if slices.ContainsFunc(h.under(c.host, record.Unreached), func(s record.Span) bool {
		return min(s.To, t).Sub(s.From) > 4*h.grace && h.mayStillMove(p, c.slot.Index, s.To, t)
	}) {
		return true
	}
	// A keeper dates a silence from the last beat that was answered.
	beat := h.run.Deadline / 120
	return slices.ContainsFunc(h.under(c.host, record.Down), func(s record.Span) bool {
		silent := min(s.To, t).Sub(s.From) + beat + h.skew
		return silent >= h.grace && h.mayStillMove(p, c.slot.Index, s.To, t)
	})
}

// junk returns a fault for each file that a stolen key had added to a list by t.
func (h *history) junk(t record.Time) []record.Fault {
	return slices.DeleteFunc(slices.Clone(h.Faults), func(f record.Fault) bool { return !f.Has(record.Junk) || f.From > t })
}

// holed reports whether a holding's shelf lacked the slot of some other file of
// its group at t, or had within the deadline. A hole is a lost slot, so another
// host may be asked to try.
func (h *history) holed(c *holding, index int, t record.Time) bool {
	c = h.firstOnShelf(c, index)
	for _, store := range h.Stores {
		for _, p := range h.placings[store.Root] {
			if p.group == c.group && h.lacked(c, p, index, t) && h.mayBeListed(p, store, t) {
				return true
			}
		}
	}
	return false
}

// firstOnShelf returns the oldest holding that was on a shelf when c came, or else c.
// The file that is followed may itself have been the hole.
func (h *history) firstOnShelf(c *holding, index int) *holding {
	first := c
	for _, placings := range h.placings {
		for _, p := range placings {
			for _, other := range p.holdings[index] {
				if other.shelf == c.shelf && other.came.To < first.came.To && other.went.From > c.came.To {
					first = other
				}
			}
		}
	}
	return first
}

func (h *history) lacked(c *holding, p *placing, index int, t record.Time) bool {
	i := newestOn(p.holdings[index], c.host, t)
	if i < 0 || p.holdings[index][i].went.To < c.came.From { // or had it only on an earlier shelf
		return true
	}
	// A seal frees a failed store's slot, unless the host has proved it. If the file is
	// then listed, that is a hole. A later rebuild of the slot shows that it was listed.
	// A slot that went only with the rest of its shelf was no hole.
	freed := p.holdings[index][i].went.To
	rebuilt := func(later *holding) bool { return freed < later.came.From && later.came.From <= t }
	if p.acked == 0 && freed < c.went.From && slices.ContainsFunc(p.holdings[index], rebuilt) {
		return true
	}
	filled := p.holdings[index][i].came
	late := filled.From > max(c.came.To, p.began).Add(h.grace/2)
	return late && h.mayStillMove(p, index, filled.To, t)
}

// mayStillMove reports whether, by t, the swarm had had a deadline at most in which to move a slot for a cause that has ended.
func (h *history) mayStillMove(p *placing, index int, ended, t record.Time) bool {
	return record.Span{From: ended, To: t}.Minus(h.immovable(p, index)).Length() <= h.run.Deadline
}

// mayBeListed reports whether a placing had a right to be in its packing list.
// A keeper that seals another's group cannot tell a half-sent file from a
// half-lost one. But what the swarm has freed was not listed.
func (h *history) mayBeListed(p *placing, store record.Store, t record.Time) bool {
	if p.acked != 0 {
		return true
	}
	return p.unfreed(t) && (store.Manner == record.Forged || !h.keepersCalm(record.Span{From: store.From, To: t}))
}

// unfreed reports whether some slot of a placing had come by t, and had not
// been let go by the swarm.
func (p *placing) unfreed(t record.Time) bool {
	return slices.ContainsFunc(slices.Concat(p.holdings...), func(c *holding) bool {
		return c.came.From <= t && (t <= c.went.To || c.destroyed)
	})
}

// twinned reports whether the catalog was lost while two hosts both had a slot.
// Nothing on their shelves says which had the seat.
func (h *history) twinned(older, newer *holding, t record.Time) bool {
	both := record.Span{From: newer.came.From, To: min(older.went.To, t)}
	return h.catalogLost(both)
}

// movedByCopy reports whether a second copy of the keepers may have had a shelf handed
// over, or ordered one of the newer ones. It fills the seats that its own catalog has as vacant.
func (h *history) movedByCopy(c *holding, newer []*holding) bool {
	copied := h.under(h.keepers[0], record.Copied).Prolong(h.grace)
	return copied.Touches(c.went) || slices.ContainsFunc(newer, func(c *holding) bool { return copied.Touches(c.came) })
}

// exchanged reports whether a host gave up a seat in the undoing of a ring, and so lost nothing. It has another seat
// of the group instead, and both it and the new holder have gone back to shelves that they had kept beside later ones.
func (h *history) exchanged(c *holding, s record.Seats) bool {
	given, got := c.slot.Index, slices.Index(s.Hosts, c.host)
	taker := shelf{s.Hosts[given], c.group}
	return got >= 0 && slices.Contains(h.madeBeside(c.shelf, got, s.To), given) && len(h.madeBeside(taker, given, s.To)) > 0
}

// madeBeside returns the indexes of the shelves of a group that a host had made by t while it had the one of an index.
func (h *history) madeBeside(s shelf, index int, t record.Time) (later []int) {
	for _, m := range slices.Backward(h.made[s]) {
		if m.at > t {
			continue
		} else if m.index == index {
			return later
		}
		later = append(later, m.index)
	}
	return nil
}

// relisted reports whether one of some shelves came just as a file that a lost catalog
// could not list had k slots again. Its group has no seats until then, and those
// that are not claimed at once are filled.
func (h *history) relisted(p *placing, newer []*holding) bool {
	return slices.ContainsFunc(h.tooFewSlots(p), func(unlisted record.Span) bool {
		justAfter := record.Span{From: unlisted.To, To: unlisted.To.Add(h.grace)}
		return h.catalogLost(unlisted) && slices.ContainsFunc(newer, func(c *holding) bool { return c.came.Touches(justAfter) })
	})
}

func checkLiarsCaught(h *history, f *Finding) {
	h.wantClosed(f, slices.DeleteFunc(h.gaps(), func(g gap) bool {
		return !slices.ContainsFunc(g.placing.holdings[g.index], func(c *holding) bool {
			return c.perhaps().Touches(g.Span) && h.under(c.host, record.Dishonest).Touches(g.Span)
		})
	}))
	for host, plain := range h.forgers() {
		for _, r := range h.Reports {
			since := record.Span{From: plain, To: r.From}
			if h.keepersTime(since) <= h.run.Deadline || !h.keepersCalm(r.Span) {
				continue
			}
			f.Checked++
			// A ban lives in the catalog alone, and may be lost with it.
			if !h.bannedBy(host, r.To) && !h.catalogLost(since.Widen(h.run.Deadline, 0)) {
				f.violate(since, "host %s gave wrong proofs for %d shelves, and was not banned within the deadline", host, forgeriesToBan)
			}
			break
		}
	}
}

// bannedBy reports whether status had shown by t that a host was banned, or that its
// ban waited after those of hosts that may have held a twentieth of the bytes. No
// host holds more than one part in n.
func (h *history) bannedBy(host string, t record.Time) bool {
	return slices.ContainsFunc(h.Reports, func(r record.Report) bool {
		return r.To <= t && (slices.Contains(r.Banned, host) || slices.Contains(r.BanWaits, host) && 20*h.countHolders(r.Banned) >= h.run.N)
	})
}

// countHolders returns how many of some hosts ever had a slot.
func (h *history) countHolders(hosts []string) (count int) {
	for _, host := range hosts {
		if slices.ContainsFunc(h.Sweeps, func(s record.Sweep) bool { return s.Host == host && len(s.Gained) > 0 }) {
			count++
		}
	}
	return count
}

// forgers returns when each host had given wrong proofs for forgeriesToBan shelves.
func (h *history) forgers() map[string]record.Time {
	plain := map[string]record.Time{}
	forged, shelves := map[shelf]bool{}, map[string]int{}
	for _, lie := range h.Lies {
		if s := (shelf{lie.Host, lie.Group}); lie.Proof && !forged[s] {
			forged[s] = true
			if shelves[lie.Host]++; shelves[lie.Host] == forgeriesToBan {
				plain[lie.Host] = lie.At
			}
		}
	}
	return plain
}
