package scale

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Catalog gives a real keeper, which is also etcd's one member, a made-up swarm.
// The drill is a second keeper: the hosts are its own, and it has the packing
// lists, which a keeper with an empty index would else get from the shelves.
type Catalog struct {
	Size
	Lookups int

	truth *catalog.Catalog // the drill's own, to check answers by
}

// listsCall is how one keeper asks another for packing lists.
var listsCall = rpc.Call[[]group.ID, [][]byte]{Path: "/v1/keepers/lists", From: identity.Keeper, Limit: 2 << 20}

// Run returns the keeper's memory, calm and in a storm, its cost of look-ups, and its times to serve.
func (p Catalog) Run(ctx context.Context, b Bench) (figures []Figure, err error) {
	r, err := newRig(b, config.DefaultSettings, 2, 1)
	if err != nil {
		return nil, err
	}
	defer func() { err = r.close(err) }()
	etcd, err := r.member(ctx, 0)
	if err != nil {
		return nil, err
	}
	defer etcd.stop()
	other, c, err := r.mirror(ctx, 1)
	if err != nil {
		return nil, err
	}
	defer other.stop()
	if err := r.populate(ctx, c, p.Size, r.keys[1].ID()); err != nil {
		return nil, err
	}
	etcd.stop()
	p.truth = c
	var asked atomic.Int64
	listsCall.Handle(other.server, func(_ context.Context, _ rpc.Caller, ids []group.ID) (lists [][]byte, _ error) {
		asked.Add(int64(len(ids)))
		for _, id := range ids {
			lists = append(lists, r.listOf(id).Encode())
		}
		return lists, nil
	})
	var gossiping atomic.Bool // not at first: a keeper that knew of good hosts would ask them for the lists
	gossipCall.Handle(other.server, func(context.Context, rpc.Caller, time.Duration) (gossip, error) {
		if !gossiping.Load() {
			return gossip{}, nil
		}
		return gossipOf(c), nil
	})

	for _, step := range []func() ([]Figure, error){
		func() ([]Figure, error) {
			return p.start(ctx, r, "from an empty index", func() bool { return asked.Load() >= int64(p.Groups) })
		},
		func() ([]Figure, error) { return p.start(ctx, r, "after a kill", func() bool { return true }) },
		func() ([]Figure, error) { return p.serve(ctx, r) },
		func() ([]Figure, error) { return sizesOnDisk(r), nil },
		func() ([]Figure, error) {
			gossiping.Store(true)
			return p.storm(ctx, r)
		},
	} {
		more, err := step()
		for _, f := range more {
			b.Log.Print(f)
		}
		if figures = append(figures, more...); err != nil {
			return figures, err
		}
	}
	return figures, nil
}

func sizesOnDisk(r *rig) []Figure {
	data := r.keepers[0].DataDir()
	return []Figure{mebibytes("index on disk", sizeOf(filepath.Join(data, "index"))), mebibytes("etcd on disk", sizeOf(filepath.Join(data, "etcd")))}
}

// start times the keeper until it has a session and finds a sample of files.
func (p Catalog) start(ctx context.Context, r *rig, how string, indexed func() bool) ([]Figure, error) {
	r.Log.Print("starting the keeper ", how)
	keeper := r.keepers[0]
	if err := keeper.Kill(); err != nil {
		return nil, err
	}
	began, cpu := time.Now(), keeper.CPU()
	if err := start(keeper); err != nil {
		return nil, err
	}
	peak := watchMemory(ctx, keeper)
	if err := await(ctx, "files to be found", func() bool { return !keeper.Running() || indexed() && p.lookUp(ctx, r, 0, api.MaxLookup) == nil }); err != nil {
		return nil, err
	} else if !keeper.Running() {
		return nil, errors.New("the keeper has died")
	}
	finding := time.Since(began)
	_, err := r.awaitStatus(ctx, "a session", func(s api.SwarmReport) bool { return s.Files == int64(p.Groups)*filesPerGroup })
	return []Figure{
		seconds(how+": finds files after", finding), seconds(how+": has a session too after", time.Since(began)),
		seconds(how+": CPU until then", keeper.CPU()-cpu), mebibytes(how+": most memory", peak()),
	}, err
}

// serve times look-ups of files drawn evenly from all, so that no cache helps.
func (p Catalog) serve(ctx context.Context, r *rig) (figures []Figure, err error) {
	const glance, rest = 3 * time.Second, 20 * time.Second
	keeper := r.keepers[0]
	peak := watchMemory(ctx, keeper)
	// Its index may be compacting. Look-ups are timed only once that has died down.
	for busy := true; busy; {
		cpu := keeper.CPU()
		if err := load.Sleep(ctx, glance); err != nil {
			return nil, err
		}
		busy = keeper.CPU()-cpu > glance/2
	}
	cpu := keeper.CPU()
	if err := load.Sleep(ctx, rest); err != nil {
		return nil, err
	}
	figures = append(figures, Figure{"CPU at rest", 100 * float64(keeper.CPU()-cpu) / float64(rest), "% of a core"})
	for _, batch := range []int{api.MaxLookup, 1} {
		calls, cpu := max(1, p.Lookups/max(batch, 4)), keeper.CPU()
		err := load.Each(ctx, make([]struct{}, calls), 4, func(ctx context.Context, i int, _ struct{}) error { return p.lookUp(ctx, r, batch*calls+i, batch) })
		if err != nil {
			return figures, err
		}
		figures = append(figures, Figure{fmt.Sprintf("look-ups, %d to a call", batch), float64(calls*batch) / (keeper.CPU() - cpu).Seconds(), "per keeper CPU-second"})
	}
	return append(figures, mebibytes("most memory while serving", peak())), nil
}

// lookUp asks for some random files, and checks the answer.
func (p Catalog) lookUp(ctx context.Context, r *rig, stream, count int) error {
	rng := load.NewRand(r.Seed+2, uint64(stream))
	var req api.LookupRequest
	var want []api.Location
	for range count {
		id := r.groupID(rng.IntN(p.Groups))
		place := r.listOf(id)[rng.IntN(filesPerGroup)]
		req.CIDs, want = append(req.CIDs, place.Entry.CID), append(want, api.Location{Group: id, Place: place})
	}
	reply, err := api.Lookup.Do(ctx, r.client, r.peer(0), req)
	if err == nil && !slices.EqualFunc(reply, want, func(got api.Whereabouts, want api.Location) bool {
		at := got.Locations
		return len(at) == 1 && at[0].Group == want.Group && at[0].Place == want.Place && p.seated(want.Group, at[0].Sources)
	}) {
		err = errors.New("a look-up did not give a file's place and all of its hosts")
	}
	return err
}

// seated reports whether sources are a group's hosts, each in its seat.
func (p Catalog) seated(id group.ID, sources []api.Source) bool {
	rec, ok := p.truth.Group(id)
	return ok && slices.EqualFunc(sources, rec.Seats, func(s api.Source, seat group.Seat) bool {
		h, _ := p.truth.Host(seat.Host)
		return s.Peer == h.Peer && s.Index == rec.IndexOf(seat.Host)
	})
}

// sizeOf returns the bytes in a folder's files, passing over any that vanish.
func sizeOf(dir string) (total int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
		}
		return nil
	})
	return total
}
