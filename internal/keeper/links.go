package keeper

import (
	"context"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/pause"
	"github.com/ferrowood/holdfast/internal/wire"
)

var linksChore = &chore{"check the links to hosts", 1}

// linkSample is how many hosts are pinged to check a keeper's own links.
const linkSample = 32

func isGood(h *census.Host) bool { return h.Standing() == wire.Good }

// missed pings some hosts, and returns how many did not answer.
func (k *Keeper) missed(ctx context.Context, hosts []*census.Host) int {
	var reached atomic.Int32
	each(len(hosts), func(i int) {
		if _, err := ask(ctx, k, 2*k.deadline.Beat(), wire.Ping, hosts[i].Record.Peer, wire.PaddedPing()); err == nil {
			reached.Add(1)
		}
	})
	return len(hosts) - int(reached.Load())
}

// checkLinks follows a move that has failed. A keeper with few hosts of its own cannot
// tell from those that it is cut off, and would keep its groups and repair none. It is
// cut off for as long as it misses most of the hosts that their keepers call good.
func (k *Keeper) checkLinks(ctx context.Context) error {
	defer k.fitness.cutOff.Store(false)
	for {
		hosts := k.view.Load().SampleBySeats(secret, linkSample, isGood)
		missed := k.missed(ctx, hosts)
		cutOff := missed >= 2 && 2*missed > len(hosts)
		if k.fitness.cutOff.Store(cutOff); !pause.For(ctx, 2*k.deadline.Beat()) || !cutOff {
			return nil
		}
	}
}
