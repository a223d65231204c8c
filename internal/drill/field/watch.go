package field

import (
	"context"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

const (
	batchesAtOnce = 16
	statsAtOnce   = 128
	// patience is with one question. If it runs out, the clock just runs on.
	patience = 10 * time.Second
)

// watcher follows one file of each group, since a group's files move together.
// It speaks the keepers' protocol, because only a look-up names a file's group,
// and costs little enough to be made of every group every few seconds.
type watcher struct {
	keepers *wire.Keepers
	record  *Recorder
	groups  []*watched
}

type watched struct {
	Group // as last recorded
	id    group.ID
	cid   client.ContentID
}

// Watch finds every file of an archive. Then, until ctx ends, it records each
// change of hosts, the keepers' own report, and the waits between proofs.
func Watch(ctx context.Context, cfg config.Client, a Archive, record *Recorder, log *log.Logger) error {
	conn := wire.NewClient(cfg.Self, wire.ClientOptions{})
	defer conn.Close()
	w := &watcher{keepers: wire.NewKeepers(conn, cfg.Keepers), record: record}
	welcome, err := w.keepers.Welcome(ctx)
	if err != nil {
		return err
	}
	if err := w.rollCall(ctx, a); err != nil {
		return err
	}
	for w.poll(ctx); slices.ContainsFunc(w.groups, func(g *watched) bool { return g.Hosts == nil }); w.poll(ctx) {
		if err := load.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
	log.Printf("watching %d files in %d groups", a.Files, len(w.groups))

	network := welcome.Settings
	var wg sync.WaitGroup
	wg.Go(func() { w.watchProofs(ctx, network.ProofPeriod()) })
	wg.Go(func() { w.watchSwarm(ctx, network.Deadline) })
	for load.Sleep(ctx, time.Duration(network.Deadline)/200) == nil {
		w.poll(ctx)
	}
	wg.Wait()
	return nil
}

func ask[Req, Reply any](ctx context.Context, w *watcher, call wire.Call[Req, Reply], req Req) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return wire.Ask(ctx, w.keepers, call, req)
}

func (w *watcher) lookUp(ctx context.Context, cids []client.ContentID) ([]wire.Whereabouts, error) {
	found, err := ask(ctx, w, wire.Lookup, wire.LookupRequest{CIDs: cids})
	if err == nil && len(found) != len(cids) {
		return nil, fmt.Errorf("a keeper answered %d of %d questions", len(found), len(cids))
	}
	return found, err
}

// rollCall sorts the archive into groups. A file with two copies counts in both.
func (w *watcher) rollCall(ctx context.Context, a Archive) error {
	var mu sync.Mutex
	groups := map[group.ID]*watched{}
	batches := slices.Collect(slices.Chunk(a.part(0, 1), wire.MaxLookup))
	return load.Each(ctx, batches, batchesAtOnce, func(ctx context.Context, _ int, batch []int) (err error) {
		cids := make([]client.ContentID, len(batch))
		for i, number := range batch {
			if cids[i], err = client.ParseContentID(a.File(number).CID); err != nil {
				return err
			}
		}
		found, err := w.lookUp(ctx, cids)
		mu.Lock()
		defer mu.Unlock()
		for i, file := range found {
			if len(file.Locations) == 0 {
				return fmt.Errorf("the swarm lacks file %d, %v: has every fill ended, with the same --seed, --files and sizes?", batch[i], cids[i])
			}
			for _, at := range file.Locations {
				g := groups[at.Group]
				if g == nil {
					g = &watched{id: at.Group}
					groups[at.Group], w.groups = g, append(w.groups, g)
				}
				// Of two copies, stat may show either.
				if g.Files == 0 || len(file.Locations) == 1 {
					g.cid, g.Sample = cids[i], cids[i].String()
				}
				g.Files, g.Bytes = g.Files+1, g.Bytes+at.Place.Entry.Size
			}
		}
		return err
	})
}

// poll looks every group up, and asks closely about those that may have changed.
func (w *watcher) poll(ctx context.Context) {
	batches := slices.Collect(slices.Chunk(w.groups, wire.MaxLookup))
	stale := make([][]*watched, len(batches))
	load.Each(ctx, batches, batchesAtOnce, func(ctx context.Context, b int, batch []*watched) error {
		cids := make([]client.ContentID, len(batch))
		for i, g := range batch {
			cids[i] = g.cid
		}
		found, _ := w.lookUp(ctx, cids)
		for i, file := range found {
			if slices.ContainsFunc(file.Locations, batch[i].differs) {
				stale[b] = append(stale[b], batch[i])
			}
		}
		return nil
	})
	load.Each(ctx, slices.Concat(stale...), statsAtOnce, func(ctx context.Context, _ int, g *watched) error {
		if report, err := ask(ctx, w, wire.Stat, g.cid); err == nil && g.update(report) {
			w.record.add(Event{Group: &g.Group})
		}
		return nil
	})
}

// differs reports whether a location names another host than the record does,
// or one that answers again after its slot was in doubt.
func (g *watched) differs(at wire.Location) bool {
	if at.Group != g.id {
		return false
	}
	// The holder of a slot comes before those who once held it.
	holders := slices.CompactFunc(slices.Clone(at.Sources), func(a, b wire.Source) bool { return a.Index == b.Index })
	return len(holders) != len(g.Hosts) || slices.ContainsFunc(holders, func(s wire.Source) bool {
		return Name(s.Peer.ID) != g.Hosts[s.Index] || !s.Silent && slices.Contains(g.Unheld, s.Index)
	})
}

func (g *watched) update(report client.FileReport) (changed bool) {
	was := g.Group
	g.K, g.Hosts, g.Unheld = report.K, nil, nil
	for i, s := range report.Slots {
		if g.Hosts = append(g.Hosts, Name(s.Host)); s.State != "held" {
			g.Unheld = append(g.Unheld, i)
		}
	}
	return !slices.Equal(g.Hosts, was.Hosts) || !slices.Equal(g.Unheld, was.Unheld)
}

func (w *watcher) watchSwarm(ctx context.Context, deadline settings.Deadline) {
	standings := map[identity.ID]wire.Standing{}
	for ; ctx.Err() == nil; load.Sleep(ctx, time.Duration(deadline)/60) {
		w.keepers.Welcome(ctx) // to learn which keepers have died
		report, err := ask(ctx, w, wire.Status, wire.None{})
		if err != nil {
			continue
		}
		report.Hosts = slices.DeleteFunc(report.Hosts, func(h wire.HostReport) bool { return standings[h.ID] == h.Standing })
		for _, h := range report.Hosts {
			standings[h.ID] = h.Standing
		}
		w.record.add(Event{Swarm: &report})
	}
}
