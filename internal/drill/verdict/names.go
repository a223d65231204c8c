package verdict

import (
	"maps"
	"slices"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

func checkNames(h *history, f *Finding) {
	for i, r := range h.NameReads {
		f.Checked++
		if r.OK() {
			h.checkAgainstReads(f, r, h.NameReads[:i])
			h.checkValues(f, r)
		}
		if !r.Pinned {
			h.checkAgainstWrites(f, r)
		}
	}
	for i, w := range h.NameWrites {
		for _, other := range h.NameWrites[:i] {
			if w.OK() && other.OK() && w.Name == other.Name && w.Key == other.Key && !h.mayForgetVersions(record.Span{From: other.From, To: w.To}) {
				f.violate(w.Span, "two writers were told that they had created %s/%s, in versions %d and %d", w.Name, w.Key, other.Version, w.Version)
			}
		}
	}
}

// checkAgainstReads compares a read that succeeded with those that ended before it.
func (h *history) checkAgainstReads(f *Finding, r record.NameRead, earlier []record.NameRead) {
	for _, e := range earlier {
		switch {
		case !e.OK() || e.Name != r.Name || h.mayForgetVersions(record.Span{From: h.run.From, To: r.To}):
		case e.Version == r.Version && !maps.Equal(e.Contents, r.Contents):
			f.violate(r.Span, "%s@%d has changed since it was read at %s", r.Name, r.Version, h.at(e.To))
			return
		case !r.Pinned && e.To < r.From && r.Version < e.Version:
			f.violate(r.Span, "%s went back to version %d from %d, which was read at %s", r.Name, r.Version, e.Version, h.at(e.To))
			return
		}
	}
}

func (h *history) checkValues(f *Finding, r record.NameRead) {
	for key, value := range r.Contents {
		if !slices.ContainsFunc(h.NameWrites, func(w record.NameWrite) bool { return w.Name == r.Name && w.Key == key && w.Value == value }) {
			f.violate(r.Span, "%s@%d has %q under %s, which nobody wrote", r.Name, r.Version, value, key)
		}
	}
}

// checkAgainstWrites holds a read of the latest version to the writes that were acknowledged before it began.
func (h *history) checkAgainstWrites(f *Finding, r record.NameRead) {
	for _, w := range h.NameWrites {
		since := record.Span{From: w.From, To: r.To}
		value, present := r.Contents[w.Key]
		switch {
		case !w.OK() || w.Name != r.Name || w.To >= r.From || h.mayForgetVersions(since):
			continue
		case r.Code == record.NotFound || !r.OK() && r.Last && !h.manyHostsFailed(since) && !h.mayHaveDestroyedAKey(r):
			f.violate(r.Span, "%s could not be read: %s: %s", r.Name, r.Code, r.Error)
		case r.OK() && value != w.Value && !(present && h.catalogLost(since)):
			f.violate(r.Span, "%s@%d has %q under %s, but %q was acknowledged in version %d at %s", r.Name, r.Version, value, w.Key, w.Value, w.Version, h.at(w.To))
		default:
			continue
		}
		return
	}
}

// mayForgetVersions reports whether, during s, a name may have been resumed without its latest version.
func (h *history) mayForgetVersions(s record.Span) bool {
	copied := slices.ContainsFunc(h.Faults, func(f record.Fault) bool { return f.Has(record.Copied) && f.Touches(s) })
	return (copied || h.catalogLost(s)) && h.manyHostsFailed(s)
}

// manyHostsFailed reports whether over n-k hosts were at fault at some time in s, so that a version may have had too few slots.
func (h *history) manyHostsFailed(s record.Span) bool {
	return h.manyHostsHad(s, record.Down, record.Forgets, record.Erased, record.Rotted, record.NoReads, record.Dishonest)
}

// mayHaveDestroyedAKey reports whether faults have destroyed data on over n-k hosts since a name's first acknowledged write.
// A read takes in every key, so it can then fail for good, however many writes succeed afterwards.
func (h *history) mayHaveDestroyedAKey(r record.NameRead) bool {
	return slices.ContainsFunc(h.NameWrites, func(w record.NameWrite) bool {
		return w.OK() && w.Name == r.Name && h.manyHostsHad(record.Span{From: w.From, To: r.To}, record.Forgets, record.Erased, record.Rotted)
	})
}

// manyHostsHad reports whether over n-k hosts had a fault with one of some effects during s. An erasure takes no time in
// the simulator. Such faults add up only within one group, and count only if they may have hit a name's slots.
func (h *history) manyHostsHad(s record.Span, effects ...record.Effect) bool {
	groups := map[string]bool{"": true} // The empty one stands for those that no fault names.
	for _, f := range h.Faults {
		for _, group := range f.Groups {
			groups[group] = true
		}
	}
	for group := range groups {
		counts := func(f record.Fault) bool {
			return f.Has(effects...) && f.Touches(s) && (f.From < f.To || f.Covers(group) && !h.hitOnlyPlainFiles(f))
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
