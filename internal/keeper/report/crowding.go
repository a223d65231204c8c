package report

import (
	"fmt"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// reportPlacement warns if the limits for new groups are looser than the ideal, and of the groups that exceed
// even those limits: because the swarm was smaller when they were placed, or because repair found room nowhere else.
func (s *Service) reportPlacement(v *view.View, r *api.SwarmReport) {
	code, limits := s.Settings.Code, v.Limits
	if ideal := placement.Ideal(code); limits.PerMachine > ideal.PerMachine || limits.LargestRegion() > ideal.PerRegion {
		r.Warnings = append(r.Warnings, fmt.Sprintf("too few machines or regions: "+
			"a file may have %d slots on one machine and %d in one region, not %d and %d",
			limits.PerMachine, limits.LargestRegion(), ideal.PerMachine, ideal.PerRegion))
	}
	spare := code.N - code.K
	warn := func(c crowding, where, advice string) {
		if c.groups == 0 {
			return
		}
		if c.most > spare {
			where += ", and would be lost with it"
		}
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d groups are not spread out: some files have %d slots %s (that of host %s). %s",
			c.groups, c.most, where, s.HostName(c.host), advice))
	}
	machine, region := func(h placement.Host) string { return h.Machine }, func(h placement.Host) string { return h.Region }
	warn(s.crowdingBy(v, machine, func(string) int { return limits.PerMachine }), "on one machine",
		"Keep it running until this warning ends; the slots move when other machines have room, which may take over a day")
	// A repair that is late may exceed a region's share, and nothing undoes that. So only a region that could take a file with it counts.
	inRegion := func(name string) int {
		if name == "" { // Nothing says that hosts with no label fail together.
			return code.N
		}
		return max(spare, limits.PerRegion+limits.Extra[name])
	}
	warn(s.crowdingBy(v, region, inRegion), "in one region", "The slots move only when their hosts leave")
}

// crowding describes the groups that have too many seats on one machine, or in one region.
type crowding struct {
	groups int
	most   int           // seats, in the worst of them
	host   group.HostNum // that has one of those seats
}

// crowdingBy finds the groups with files in which more hosts share a place than its limit. It reads the seats
// only of places that have so many hosts. Like placement, it leaves out hosts that are neither members nor reachable.
func (s *Service) crowdingBy(v *view.View, placeOf func(placement.Host) string, limit func(place string) int) (c crowding) {
	hostsIn := map[string][]group.HostNum{}
	for _, h := range v.Swarm.Hosts {
		if h.Member || h.Reachable {
			hostsIn[placeOf(h.Host)] = append(hostsIn[placeOf(h.Host)], h.Num)
		}
	}
	crowded := map[group.ID]bool{}
	for place, hosts := range hostsIn {
		allowed := limit(place)
		if len(hosts) <= allowed || allowed >= s.Settings.Code.N {
			continue
		}
		seats := map[group.ID]int{}
		for _, num := range hosts {
			for _, rec := range s.Catalog.RecordsOf(num) {
				if seats[rec.ID]++; seats[rec.ID] <= allowed || s.ContentsOf(rec).Files == 0 {
					continue
				}
				crowded[rec.ID] = true
				if n := seats[rec.ID]; n > c.most || n == c.most && num < c.host {
					c.most, c.host = n, num
				}
			}
		}
	}
	c.groups = len(crowded)
	return c
}
