package verdict

import (
	"maps"
	"slices"

	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

func checkNames(h *history, f *Finding) {
	for i, r := range h.NameReads {
		f.Checked++
		if r.OK() {
			h.checkAgainstReads(f, r, h.NameReads[:i])
			h.checkValues(f, r)
		}
		h.checkAgainstWrites(f, r)
	}
	for i, w := range h.NameWrites {
		for _, other := range h.NameWrites[:i] {
			between := record.Span{From: other.From, To: w.To}
			if w.OK() && other.OK() && w.Name == other.Name && w.Key == other.Key && !h.mayForget(max(w.Version, other.Version), between, between) && !h.undone(other, w.To) {
				f.violate(w.Span, "two writers were told that they had created %s/%s, in versions %d and %d", w.Name, w.Key, other.Version, w.Version)
			}
		}
	}
}

// checkAgainstReads compares a read that succeeded with those that ended before it. No key is ever replaced or deleted.
func (h *history) checkAgainstReads(f *Finding, r record.NameRead, earlier []record.NameRead) {
	sinceStart := record.Span{From: h.run.From, To: r.To}
	for _, e := range earlier {
		between := record.Span{From: e.From, To: r.To}
		if e.Pinned { // It may have read a version that was forgotten already.
			between = sinceStart
		}
		follows := !r.Pinned && e.To < r.From
		switch key, lost := lostKey(e, r); {
		case !e.OK() || e.Name != r.Name || h.mayForget(r.Version, between, sinceStart) || h.sawUndone(e, r.To):
			continue
		case e.Version == r.Version && !maps.Equal(e.Contents, r.Contents):
			f.violate(r.Span, "%s@%d has changed since it was read at %s", r.Name, r.Version, h.at(e.To))
		case follows && r.Version < e.Version:
			f.violate(r.Span, "%s went back to version %d from %d, which was read at %s", r.Name, r.Version, e.Version, h.at(e.To))
		case follows && lost:
			f.violate(r.Span, "%s@%d lacks what version %d had under %s at %s", r.Name, r.Version, e.Version, key, h.at(e.To))
		default:
			continue
		}
		return
	}
}

// lostKey returns the first key of an earlier read that a later one lacks, or has with another value.
func lostKey(earlier, later record.NameRead) (_ string, found bool) {
	for _, key := range slices.Sorted(maps.Keys(earlier.Contents)) {
		if later.Contents[key] != earlier.Contents[key] {
			return key, true
		}
	}
	return "", false
}

func (h *history) checkValues(f *Finding, r record.NameRead) {
	for key, value := range r.Contents {
		if !slices.ContainsFunc(h.NameWrites, func(w record.NameWrite) bool { return w.Name == r.Name && w.Key == key && w.Value == value }) {
			f.violate(r.Span, "%s@%d has %q under %s, which nobody wrote", r.Name, r.Version, value, key)
		}
	}
}

// checkAgainstWrites holds a read to the acknowledged writes that it must have: those of its version or
// an earlier one, and if it is of the latest, all that were acknowledged before it began.
func (h *history) checkAgainstWrites(f *Finding, r record.NameRead) {
	for _, w := range h.NameWrites {
		since := record.Span{From: w.From, To: r.To}
		precedes := w.To < r.From && (!r.Pinned || w.Version == r.Version)
		switch value := r.Contents[w.Key]; {
		case !w.OK() || w.Name != r.Name || h.undone(w, r.To) || w.To > r.To && h.sawUndone(r, w.To):
			continue
		case precedes && (r.Code == record.NotFound || h.shouldSucceed(r, since)):
			f.violate(r.Span, "%s could not be read, though version %d was acknowledged: %s: %s", r.Name, w.Version, r.Code, r.Error)
		case r.OK() && (precedes || w.Version <= r.Version) && value != w.Value && !h.mayForget(r.Version, since, since):
			f.violate(r.Span, "%s@%d has %q under %s, but %q was acknowledged in version %d at %s", r.Name, r.Version, value, w.Key, w.Value, w.Version, h.at(w.To))
		default:
			continue
		}
		return
	}
}

// undone reports whether, by t, the whole swarm had gone back to before the end of a write: every keeper, and every host that has run since
// the copies were made. A write that was acknowledged after their return is owed.
// The disks must bear that out, by having no slot left that came in between. It is the limit that B55 states.
func (h *history) undone(w record.NameWrite, t record.Time) bool {
	return slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
		if f.BackTo == 0 || w.To < f.BackTo || w.From > f.From || w.To > f.To || f.From > t {
			return false
		}
		lost := record.Span{From: f.BackTo, To: f.From}
		remembers := func(node string) bool {
			return !slices.Contains(f.Nodes, node) && lost.Minus(h.surelyDown(node)).Length() > 0
		}
		outlasts := func(p *placing) bool {
			return slices.ContainsFunc(slices.Concat(p.holdings...), func(c *holding) bool {
				return lost.From < c.came.From && c.came.To < lost.To && c.went.From > f.To
			})
		}
		return !slices.ContainsFunc(slices.Concat(h.keepers, h.hosts), remembers) && !slices.ContainsFunc(slices.Concat(slices.Collect(maps.Values(h.placings))...), outlasts)
	})
}

// sawUndone reports whether a read had a value whose write had been undone by t, and only after that read began.
func (h *history) sawUndone(r record.NameRead, t record.Time) bool {
	return slices.ContainsFunc(h.NameWrites, func(w record.NameWrite) bool {
		value, has := r.Contents[w.Key]
		return w.Name == r.Name && has && value == w.Value && h.undone(w, t) && !h.undone(w, r.From)
	})
}

// shouldSucceed reports whether a read failed with no excuse: at the end of the run, or for want of an acknowledged version's commit note.
func (h *history) shouldSucceed(r record.NameRead, sinceWrite record.Span) bool {
	if r.Unresumed && r.Code == record.Busy && r.Span.Minus(h.storeless).Length() == 0 {
		return false // A resume is a store, and must not be acknowledged on fewer than n hosts.
	}
	return !r.OK() && (r.Last || r.InDoubt) && !h.manyHostsFailed(sinceWrite, r.Span) && !h.mayHaveDestroyedAKey(r)
}

// mayForget reports whether a version may come after a resume that passed over others. That takes a loss of the catalog
// during one span, and too few hosts from then on, counting those that lost their data during the other.
func (h *history) mayForget(version uint64, loss, damage record.Span) bool {
	losses := h.catalogLosses().Plus(h.under(h.keepers[0], record.Copied))
	first := slices.IndexFunc(losses, loss.Touches)
	return version >= slot.ResumeStep && first >= 0 && h.manyHostsFailed(damage, record.Span{From: max(losses[first].From, loss.From), To: loss.To})
}

// manyHostsFailed reports whether over n-k hosts lost data during one span or were out of reach during another, so that a version may have had too few slots.
func (h *history) manyHostsFailed(damage, away record.Span) bool {
	return h.manyHostsHad(func(f record.Fault) bool {
		return destroys(f, damage) || f.Has(record.Dishonest) && f.Touches(damage) || f.Has(record.Down, record.NoReads) && f.Touches(away)
	})
}

func destroys(f record.Fault, during record.Span) bool {
	return f.Has(record.Forgets, record.Erased, record.Rotted) && f.Touches(during)
}

// mayHaveDestroyedAKey reports whether faults have destroyed data on over n-k hosts since a name's first acknowledged write.
// A read takes in every key, so it can then fail for good, however many writes succeed afterwards.
func (h *history) mayHaveDestroyedAKey(r record.NameRead) bool {
	return slices.ContainsFunc(h.NameWrites, func(w record.NameWrite) bool {
		return w.OK() && w.Name == r.Name && h.manyHostsHad(func(f record.Fault) bool { return destroys(f, record.Span{From: w.From, To: r.To}) })
	})
}

// manyHostsHad reports whether over n-k hosts had a fault that matches. An erasure takes no time in
// the simulator. Such faults add up only within one group, and count only if they may have hit a name's slots.
func (h *history) manyHostsHad(matches func(record.Fault) bool) bool {
	groups := map[string]bool{"": true} // The empty one stands for those that no fault names.
	for _, f := range h.Faults {
		for _, group := range f.Groups {
			groups[group] = true
		}
	}
	for group := range groups {
		counts := func(f record.Fault) bool {
			return matches(f) && (f.From < f.To || f.Covers(group) && !h.hitOnlyPlainFiles(f))
		}
		failed := 0
		for _, host := range h.hosts {
			if slices.ContainsFunc(h.faultsOf[host], counts) {
				failed++
			}
		}
		if failed > h.run.N-h.run.K {
			return true
		}
	}
	return false
}

// hitOnlyPlainFiles reports whether a fault damaged only slots of files that were stored outside any name.
func (h *history) hitOnlyPlainFiles(f record.Fault) bool {
	for _, slot := range f.Slots {
		if !slices.ContainsFunc(h.Stores, func(s record.Store) bool { return s.Root == slot.Root }) {
			return false
		}
	}
	return len(f.Slots) > 0
}
