package fitness

import (
	"context"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// LinksTask is the kind of task that runs [Service.CheckLinks].
var LinksTask = &task.Kind{Name: "check the links to hosts", Limit: 1}

// linkSample is how many hosts are pinged to check a keeper's own links.
const linkSample = 32

func isGood(h *view.Host) bool { return h.Standing() == api.Good }

// missed tests the links to some hosts, and returns how many did not answer.
func (s *Service) missed(ctx context.Context, hosts []*view.Host) int {
	var reached atomic.Int32
	task.Each(len(hosts), func(i int) {
		if _, err := node.Ask(ctx, s.Node, s.Deadline.Prompt(), api.LinkTest, hosts[i].Record.Peer, api.LinkTestPing()); err == nil {
			reached.Add(1)
		}
	})
	return len(hosts) - int(reached.Load())
}

// CheckLinks finds out whether this keeper is cut off, after a move or the opening of a group has failed, or a host has needed a relay. A keeper
// with few hosts of its own cannot tell from those, and would keep its share of the repairs and stores, and do none. It
// counts as cut off for as long as it misses over a third of the hosts that their keepers call good.
func (s *Service) CheckLinks(ctx context.Context) error {
	defer s.Health.CutOff.Store(false)
	for {
		hosts := s.View().SampleBySeats(node.Rand, linkSample, isGood)
		missed := s.missed(ctx, hosts)
		cutOff := missed >= 2 && 3*missed > len(hosts)
		if s.Health.CutOff.Store(cutOff); !pause.For(ctx, s.Deadline.Prompt()) || !cutOff {
			return nil
		}
	}
}
