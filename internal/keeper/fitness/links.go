package fitness

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/probe"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// LinksTask is the kind of task that runs [Service.CheckLinks].
var LinksTask = &task.Kind{Name: "check the links to hosts", Limit: 1}

// linkSample is how many hosts are pinged to check a keeper's own links.
const linkSample = 32

func isGood(h *view.Host) bool { return h.Standing() == api.Good }

// CheckLinks finds out whether this keeper is cut off, after a move or the opening of a group has failed, or a host has needed a relay. A keeper
// with few hosts of its own cannot tell from those, and would keep its share of the repairs and stores, and do none. It
// counts as cut off for as long as it misses over a third of the hosts that their keepers call good.
func (s *Service) CheckLinks(ctx context.Context) error {
	defer s.Health.CutOff.Store(false)
	for {
		hosts := s.View().SampleBySeats(node.Rand, linkSample, isGood)
		missed := len(probe.Links(ctx, s.load, hosts))
		cutOff := missed >= 2 && 3*missed > len(hosts)
		rest := s.Deadline.Prompt()
		if !cutOff && slices.ContainsFunc(hosts, func(h *view.Host) bool { return s.load.RepairsFill(h.Num) }) {
			rest = s.Deadline.Recheck() // Moves fail on full links, and a test for each would go ahead of the repairs there.
		}
		if s.Health.CutOff.Store(cutOff); !pause.For(ctx, rest) || !cutOff {
			return nil
		}
	}
}
