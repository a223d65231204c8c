// Package overview sums a census up for people: how near files are to loss, where
// hosts are silent, and how that has changed. It does no I/O.
package overview

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// CountFiles works out how near to loss each file is, and the backlog. It returns the
// bytes that must be sent to rebuild that.
func CountFiles(v *view.View, now time.Time, groups iter.Seq[*group.Record], contents func(*group.Record) group.Contents, o *api.SwarmOverview) (backlog float64) {
	here := make([]bool, len(v.Hosts)) // so that a whole group costs next to nothing
	holders := make([]seats.Holder, len(v.Hosts))
	for num := range holders {
		holders[num] = v.ApparentHolder(group.HostNum(num))
		here[num] = holders[num].Presence == seats.Here && !holders[num].OutOfReach
	}
	holder := func(num group.HostNum) seats.Holder {
		if int(num) >= len(holders) {
			return v.ApparentHolder(num)
		}
		return holders[num]
	}
	away := func(s group.Seat) bool { return int(s.Host) >= len(here) || !here[s.Host] }

	o.Spare = make([]int64, o.Settings.Code.N-o.Settings.Code.K+1)
	var needs []seats.Need
	for rec := range groups {
		if needs = needs[:0]; len(rec.Faults) > 0 || slices.ContainsFunc(rec.Seats, away) {
			needs = seats.NeedsInto(needs, rec, holder)
		}
		if OnlyLooksLost(v, now, rec, needs) {
			continue
		}
		held := contents(rec)
		countGroup(o, rec, int64(held.Files), needs)
		for _, need := range needs {
			if need.Reason == seats.Lost || need.Reason == seats.AtRisk {
				backlog += float64(held.Span) * rec.Code.RepairCost()
			}
			// A seat that nobody is known to have held has no date.
			if need.Reason != seats.Departing && need.SinceMS > 0 && held.Files > 0 {
				o.Now.Oldest = max(o.Now.Oldest, now.Sub(time.UnixMilli(need.SinceMS)))
			}
		}
	}
	return backlog
}

// OnlyLooksLost reports whether a group that cannot be read has probably ended before, in history that the catalog has lost.
// A host that was away has brought it back, or a backup has. It ends again within a term.
func OnlyLooksLost(v *view.View, now time.Time, rec *group.Record, needs []seats.Need) bool {
	return rec.Term.IsTemporary() && (rec.RecoveredMS != 0 || v.Generation.BehindMS() != 0) && rec.IsPastTerm(now) &&
		slices.ContainsFunc(needs, func(n seats.Need) bool { return n.Margin < 0 })
}

// countGroup adds the files of one group, whose needs are given, to o.
func countGroup(o *api.SwarmOverview, rec *group.Record, files int64, needs []seats.Need) {
	o.Slots += files * int64(rec.Code.N)
	spare := rec.Code.N - rec.Code.K
	holes := map[int64]int{} // how many more slots the file at each offset lacks
	for _, need := range needs {
		switch need.Reason {
		case seats.Lost:
			spare, o.Now.Lost = spare-1, o.Now.Lost+files
		case seats.AtRisk:
			spare, o.Now.AtRisk = spare-1, o.Now.AtRisk+files
		case seats.Holed, seats.Departing:
			for _, offset := range seats.FaultOf(rec, need.Shelf.Index).Holes {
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
			for len(o.FullSpare) <= spare {
				o.FullSpare = append(o.FullSpare, 0)
			}
			o.Spare[spare] += files
			o.FullSpare[spare] = max(o.FullSpare[spare], rec.Code.N-rec.Code.K)
		}
	}
	for _, lacking := range holes {
		add(spare-lacking, 1)
	}
	add(spare, files-int64(len(holes)))
}

// CountHosts adds the hosts to o, by standing and by region, the worst off first.
func CountHosts(v *view.View, hasDeparted func(*view.Host) bool, o *api.SwarmOverview) {
	o.Hosts = api.Headcount{}
	regions := map[string]api.Headcount{}
	for h := range v.All() {
		if hasDeparted(h) {
			o.DepartedHosts++
			continue
		}
		if regions[h.Region] == nil {
			regions[h.Region] = api.Headcount{}
		}
		regions[h.Region][h.ApparentStanding()]++
		o.Hosts[h.ApparentStanding()]++
	}
	names := slices.SortedFunc(maps.Keys(regions), func(a, b string) int {
		x, y := regions[a], regions[b]
		return cmp.Or(y[api.Silent]+y[api.Gone]-x[api.Silent]-x[api.Gone], y[api.Good]-x[api.Good], cmp.Compare(a, b))
	})
	o.MoreRegions = max(0, len(names)-api.MaxRegions)
	for _, name := range names[:len(names)-o.MoreRegions] {
		o.Regions = append(o.Regions, api.Region{Name: name, Hosts: regions[name]})
	}
}
