package report

import (
	"fmt"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// reportPlacement warns of stand-ins, if the limits of any code are looser than the ideal, and of the groups that exceed
// even those limits: because the swarm was smaller when they were placed, or because repair found room nowhere else.
func (s *Service) reportPlacement(v *view.View, forNewFiles placement.Limits, r *api.SwarmReport) {
	totals := s.countMisplaced(v)
	totals.standIns.report(v, r)
	warnOfLooseLimits(r, "a file", s.CodeForNewFiles(), forNewFiles)
	for _, count := range v.Codes {
		if limits, earlier := v.EarlierLimits[count.Code]; earlier {
			warnOfLooseLimits(r, fmt.Sprint("a file that was stored as ", count.Code), count.Code, limits)
		}
	}
	warn := func(c crowding, where, advice string) {
		if c.groups == 0 {
			return
		}
		if c.fatal {
			where += ", and would be lost with it"
		}
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d groups are not spread out: some files have %d slots %s (that of host %s). %s",
			c.groups, c.worst.seats, where, s.HostName(c.worst.host), advice))
	}
	warn(totals.machines, "on one machine", "Keep it running until this warning ends; the slots move when other machines have room, which may take over a day")
	warn(totals.regions, "in one region", "The slots move only when their hosts leave")
}

func warnOfLooseLimits(r *api.SwarmReport, file string, code erasure.Code, limits placement.Limits) {
	if ideal := placement.Ideal(code); limits.PerMachine > ideal.PerMachine || limits.LargestRegion() > ideal.PerRegion {
		r.Warnings = append(r.Warnings, fmt.Sprintf("too few machines or regions: "+
			"%s may have %d slots on one machine and %d in one region, not %d and %d",
			file, limits.PerMachine, limits.LargestRegion(), ideal.PerMachine, ideal.PerRegion))
	}
}

// crowding describes the groups that have too many seats on one machine, or in one region.
type crowding struct {
	groups int
	worst  crowd
	fatal  bool // the worst has more seats than its group can spare
}

func (c *crowding) add(ofGroup crowd, code erasure.Code) {
	if ofGroup.seats == 0 {
		return
	}
	c.groups++
	if fatal := ofGroup.seats > code.N-code.K; fatal == c.fatal {
		c.worst = c.worst.worse(ofGroup)
	} else if fatal {
		c.worst, c.fatal = ofGroup, true
	}
}
