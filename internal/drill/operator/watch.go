package operator

import (
	"context"
	"fmt"
	"log"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	batchesAtOnce = 16
	statsAtOnce   = 128
	// questionTimeout is short, as a poll that waits for one answer is late with all others.
	questionTimeout = 10 * time.Second
	// timedGroups is how many groups have their proofs timed. A group's hosts belong
	// to all keepers alike, so a few thousand shelves show any keeper that is late.
	timedGroups = 200
)

// watched is one group of an archive, and the one file by which it is followed.
type watched struct {
	id    group.ID
	cid   slot.ContentID
	files int
	size  int64
	last  record.Seats // as recorded
}

// Watch finds every file of an archive. Then, until ctx ends, it records each change
// of hosts, what status says, and when proofs pass. It is for a swarm of many machines,
// where the drill does not know which hosts are gone, and there are too many groups to
// stat each at every poll. A look-up costs far less, and shows which may have changed.
func (o *Operators) Watch(ctx context.Context, archive []load.File, log *log.Logger) error {
	groups, err := o.findGroups(ctx, archive)
	if err != nil {
		return err
	}
	for o.poll(ctx, groups); slices.ContainsFunc(groups, func(g *watched) bool { return g.last.K == 0 }); o.poll(ctx, groups) {
		if err := load.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
	code := o.settings.Code
	terms := record.Storm{Deadline: o.Deadline(), SlotScale: code.DiskCost() * float64(code.K) / float64(code.N), RepairCost: code.RepairCost()}
	o.config.Record.Write(record.Record{Storms: []record.Storm{terms}})
	log.Printf("watching %d files in %d groups", len(archive), len(groups))

	var watching sync.WaitGroup
	watching.Go(func() { o.watchProofs(ctx, groups) })
	watching.Go(func() { o.watchStatus(ctx) })
	for load.Sleep(ctx, o.Deadline()/200) == nil {
		o.poll(ctx, groups)
	}
	watching.Wait()
	return nil
}

func askBriefly[Req, Reply any](ctx context.Context, o *Operators, call rpc.Call[Req, Reply], req Req) (Reply, record.Span, error) {
	ctx, cancel := context.WithTimeout(ctx, questionTimeout)
	defer cancel()
	began := record.Now()
	reply, err := api.Ask(ctx, o.keepers, call, req)
	return reply, record.Since(began), err
}

func (o *Operators) lookUp(ctx context.Context, cids []slot.ContentID) ([]api.Whereabouts, error) {
	found, _, err := askBriefly(ctx, o, api.Lookup, api.LookupRequest{CIDs: cids})
	if err == nil && len(found) != len(cids) {
		return nil, fmt.Errorf("a keeper answered %d of %d questions", len(found), len(cids))
	}
	return found, err
}

// findGroups sorts an archive into groups. A file with two copies counts in both.
func (o *Operators) findGroups(ctx context.Context, archive []load.File) (groups []*watched, _ error) {
	var mu sync.Mutex
	byID := map[group.ID]*watched{}
	err := load.Each(ctx, slices.Collect(slices.Chunk(archive, api.MaxLookup)), batchesAtOnce, func(ctx context.Context, _ int, batch []load.File) error {
		cids := make([]slot.ContentID, len(batch))
		for i, file := range batch {
			cids[i], _ = slot.ParseContentID(file.Named().CID) // The drill made it.
		}
		found, err := o.lookUp(ctx, cids)
		mu.Lock()
		defer mu.Unlock()
		for i, file := range found {
			if len(file.Locations) == 0 {
				return fmt.Errorf("the swarm lacks %v: has every fill ended, with the same --seed, --files and sizes?", cids[i])
			}
			for _, at := range file.Locations {
				g := byID[at.Group]
				if g == nil {
					g = &watched{id: at.Group}
					byID[at.Group], groups = g, append(groups, g)
				}
				if g.files == 0 || len(file.Locations) == 1 { // Of two copies, stat may show either.
					g.cid = cids[i]
				}
				g.files, g.size = g.files+1, g.size+at.Place.Entry.Size
			}
		}
		return err
	})
	return groups, err
}

// poll looks every group up, and asks closely about those that may have changed.
func (o *Operators) poll(ctx context.Context, groups []*watched) {
	batches := slices.Collect(slices.Chunk(groups, api.MaxLookup))
	stale := make([][]*watched, len(batches))
	load.Each(ctx, batches, batchesAtOnce, func(ctx context.Context, b int, batch []*watched) error {
		cids := make([]slot.ContentID, len(batch))
		for i, g := range batch {
			cids[i] = g.cid
		}
		found, _ := o.lookUp(ctx, cids) // A failed poll just leaves the clock running.
		for i, file := range found {
			if slices.ContainsFunc(file.Locations, batch[i].differs) {
				stale[b] = append(stale[b], batch[i])
			}
		}
		return nil
	})
	load.Each(ctx, slices.Concat(stale...), statsAtOnce, func(ctx context.Context, _ int, g *watched) error {
		report, when, err := askBriefly(ctx, o, api.Stat, g.cid)
		seats := SeatsOf(report, when)
		if err == nil && seats.K > 0 && (!slices.Equal(seats.Hosts, g.last.Hosts) || !slices.Equal(seats.Doubted, g.last.Doubted)) {
			seats.Files, seats.Size = g.files, g.size
			g.last = seats
			o.config.Record.Write(record.Record{Seats: []record.Seats{seats}})
		}
		return nil
	})
}

// differs reports whether a location names another host than the record does,
// or one that answers again after its slot was in doubt.
func (g *watched) differs(at api.Location) bool {
	if at.Group != g.id {
		return false
	}
	// The holder of a slot comes before those who once held it.
	holders := slices.CompactFunc(slices.Clone(at.Sources), func(a, b api.Source) bool { return a.Index == b.Index })
	return len(holders) != len(g.last.Hosts) || slices.ContainsFunc(holders, func(s api.Source) bool {
		return record.Name(s.Peer.ID[:]) != g.last.Hosts[s.Index] || !s.Silent && !g.last.Held(s.Index)
	})
}

// watchProofs asks about some groups often enough to see every proof of their slots.
func (o *Operators) watchProofs(ctx context.Context, groups []*watched) {
	for some := slices.Collect(slices.Chunk(groups, 1+len(groups)/timedGroups)); ctx.Err() == nil; load.Sleep(ctx, o.settings.ProofPeriod()/40) {
		load.Each(ctx, some, statsAtOnce, func(ctx context.Context, _ int, g []*watched) error {
			if report, when, err := askBriefly(ctx, o, api.Stat, g[0].cid); err == nil {
				o.config.Record.Write(record.Record{Proofs: []record.Seats{SeatsOf(report, when)}})
			}
			return nil
		})
	}
}

// watchStatus also records each host when status first lists it.
func (o *Operators) watchStatus(ctx context.Context) {
	known := map[identity.ID]bool{}
	for ; ctx.Err() == nil; load.Sleep(ctx, o.Deadline()/60) {
		o.keepers.Welcome(ctx) // to learn which keepers have died
		status, when, err := askBriefly(ctx, o, api.Status, rpc.None{})
		if err != nil {
			continue
		}
		news := record.Record{Reports: []record.Report{ReportOf(status, when, o.settings.Deadline, o.settings.Code.N)}}
		for _, h := range status.Hosts {
			if machine, _, _ := net.SplitHostPort(h.Addr); !known[h.ID] {
				known[h.ID] = true
				news.Nodes = append(news.Nodes, record.Node{Name: record.Name(h.ID[:]), Role: record.Host, Machine: machine, Addr: h.Addr, Region: h.Region})
			}
		}
		o.config.Record.Write(news)
	}
}
