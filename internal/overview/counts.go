// Package overview sums a census up for people: how near files are to loss, where
// hosts are silent, and how that has changed. It does no I/O.
package overview

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

// CountFiles works out how near to loss each file is, and the backlog, whose
// bytes it returns.
func CountFiles(v *census.View, now time.Time, groups iter.Seq[*group.Record], contents func(*group.Record) group.Contents, o *wire.SwarmOverview) (backlog int64) {
	here := make([]bool, len(v.Hosts)) // so that a whole group costs next to nothing
	for h := range v.All() {
		here[h.Num] = v.Seeming(h.Num).Presence == repair.Here
	}
	away := func(s group.Seat) bool { return int(s.Host) >= len(here) || !here[s.Host] }

	o.Spare = make([]int64, o.Settings.Code.N-o.Settings.Code.K+1)
	for rec := range groups {
		var needs []repair.Need
		if len(rec.Troubles) > 0 || slices.ContainsFunc(rec.Seats, away) {
			needs = repair.Needs(rec, v.Seeming)
		}
		held := contents(rec)
		countGroup(o, rec, int64(held.Files), needs)
		for _, need := range needs {
			if need.Reason == repair.Lost || need.Reason == repair.AtRisk {
				backlog += held.Span
			}
			// A seat that nobody is known to have held has no date.
			if need.Reason != repair.Departing && need.SinceMS > 0 && held.Files > 0 {
				o.Now.Oldest = max(o.Now.Oldest, now.Sub(time.UnixMilli(need.SinceMS)))
			}
		}
	}
	return backlog
}

// countGroup adds the files of one group, whose needs are given, to o.
func countGroup(o *wire.SwarmOverview, rec *group.Record, files int64, needs []repair.Need) {
	spare := rec.Code.N - rec.Code.K
	holes := map[int64]int{} // how many more slots the file at each offset lacks
	for _, need := range needs {
		switch need.Reason {
		case repair.Lost:
			spare, o.Now.Lost = spare-1, o.Now.Lost+files
		case repair.AtRisk:
			spare, o.Now.AtRisk = spare-1, o.Now.AtRisk+files
		case repair.Holed:
			for _, offset := range repair.TroubleOf(rec, need.Shelf.Index).Holes {
				holes[offset]++
				o.Now.Lost++
			}
		}
	}
	add := func(spare int, files int64) {
		if spare < 0 {
			o.Unreadable += files
		} else if files > 0 {
			for len(o.Spare) <= spare { // A group names its own code.
				o.Spare = append(o.Spare, 0)
			}
			o.Spare[spare] += files
		}
	}
	for _, lacking := range holes {
		add(spare-lacking, 1)
	}
	add(spare, files-int64(len(holes)))
}

// CountHosts adds the hosts to o, by standing and by region, the worst off first.
func CountHosts(v *census.View, isFormer func(*census.Host) bool, o *wire.SwarmOverview) {
	o.Hosts = wire.Headcount{}
	regions := map[string]wire.Headcount{}
	for h := range v.All() {
		if isFormer(h) {
			o.FormerHosts++
			continue
		}
		if regions[h.Region] == nil {
			regions[h.Region] = wire.Headcount{}
		}
		regions[h.Region][h.Standing()]++
		o.Hosts[h.Standing()]++
	}
	names := slices.SortedFunc(maps.Keys(regions), func(a, b string) int {
		x, y := regions[a], regions[b]
		return cmp.Or(y[wire.Silent]+y[wire.Gone]-x[wire.Silent]-x[wire.Gone], y[wire.Good]-x[wire.Good], cmp.Compare(a, b))
	})
	o.MoreRegions = max(0, len(names)-wire.MaxRegions)
	for _, name := range names[:len(names)-o.MoreRegions] {
		o.Regions = append(o.Regions, wire.Region{Name: name, Hosts: regions[name]})
	}
}
