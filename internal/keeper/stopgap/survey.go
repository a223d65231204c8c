package stopgap

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

const (
	// maxCalls is how many hosts are pinged at once, and how many copies are followed.
	maxCalls = 512
	// lostAfter is in surveys.
	lostAfter = 2
)

// host is what the surveys have shown of one.
type host struct {
	missed   int  // surveys in a row
	answered bool // some survey
	unkept   bool // by the last survey, no keeper looks after it, and it knows of no later catalog than ours
	room     int64
	copies   []group.ShelfID // that it has made
	strays   []group.ShelfID // that it says it had already, and that have yet to be needed
	listed   bool            // it has been asked for those
	takes    bool            // copies: it answered the last survey, and is in good standing
}

// survey pings every host. It reports whether this keeper may act, as no other looks after the hosts of half of the shelves.
func (o *outage) survey(ctx context.Context) bool {
	v := o.View()
	var pings errgroup.Group
	pings.SetLimit(o.Connections(maxCalls))
	for h := range v.All() {
		if h.Record.Standing != api.Banned && (h.Record.Standing != api.Gone || h.Shelves > 0) {
			pings.Go(func() error { o.ping(ctx, h, v.Generation.Number); return nil })
		}
	}
	_ = pings.Wait()

	o.mu.Lock()
	defer o.mu.Unlock()
	seats, unkept := 0, 0
	for h := range v.All() {
		if seats += h.Shelves; o.hosts[h.Num] != nil && o.hosts[h.Num].unkept {
			unkept += h.Shelves
		}
	}
	for _, c := range o.copies {
		if c.made && o.hosts[c.host].unkept {
			unkept++
		}
	}
	return 2*unkept >= seats
}

func (o *outage) ping(ctx context.Context, h *view.Host, generation uint64) {
	reply, err := node.Ask(ctx, o.Node, o.Deadline.QuickCallTimeout(), api.Ping, h.ReadersPeer, api.PingRequest{Generation: generation})
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.hosts[h.Num] == nil {
		o.hosts[h.Num] = new(host)
	}
	seen := o.hosts[h.Num]
	if err != nil {
		seen.missed, seen.takes, seen.unkept = seen.missed+1, false, false
		return
	} else if !seen.answered {
		seen.answered, seen.room = true, reply.Free/4
	}
	seen.missed, seen.unkept = 0, reply.NoNews && reply.Mark == nil
	seen.takes = seen.unkept && !reply.Leaving && h.Record.Standing == api.Good && !o.Self.Trust().Revoked(h.Record.Peer.ID)
}
