package scale

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Size is that of a made-up swarm.
type Size struct{ Hosts, Groups int }

const (
	regions = 20 // so that one is a storm
	writers = 512
)

// groupID returns the i-th group's ID, from which all else about it follows.
func (r *rig) groupID(i int) (id group.ID) {
	rng := load.NewRand(r.Seed, uint64(i))
	binary.LittleEndian.PutUint64(id[:], rng.Uint64())
	binary.LittleEndian.PutUint64(id[8:], rng.Uint64())
	return id
}

// listOf makes up a group's packing list, of files of 33 MB on average.
func (r *rig) listOf(id group.ID) group.List {
	source := rand.NewChaCha8([32]byte(slices.Concat(id[:], id[:])))
	list, offset := make(group.List, filesPerGroup), int64(0)
	for i := range list {
		e := slot.Entry{Code: r.settings.Code, Size: int64(source.Uint64() % 66e6)}
		source.Read(e.CID[:])
		source.Read(e.Root[:])
		list[i] = group.Place{Offset: offset, Entry: e}
		offset = list[i].End()
	}
	return list
}

// populate enters made-up hosts, all of them one keeper's, and indexed groups.
func (r *rig) populate(ctx context.Context, c *catalog.Catalog, size Size, keeper identity.ID) error {
	r.Log.Printf("entering %d hosts and %d groups", size.Hosts, size.Groups)
	if err := c.NewGeneration(ctx, false); err != nil {
		return err
	}
	err := load.Each(ctx, make([]struct{}, size.Hosts), writers, func(ctx context.Context, i int, _ struct{}) error {
		machine := fmt.Sprintf("198.18.%d.%d", i>>8, i&255) // set aside for benchmarks, and never called
		h := catalog.Host{Peer: rpc.Peer{Addr: machine + ":7500"}, Machine: machine, Region: fmt.Sprint("region-", i%regions), Standing: api.Good, Keeper: keeper}
		binary.LittleEndian.PutUint64(h.Peer.ID[:], uint64(i+1))
		return persist(ctx, func() error { _, err := c.AddHost(ctx, h); return err })
	})
	return errors.Join(err, load.Each(ctx, make([]struct{}, size.Groups), writers, func(ctx context.Context, i int, _ struct{}) error {
		id, rng := r.groupID(i), load.NewRand(r.Seed+1, uint64(i))
		rec := &group.Record{ID: id, Code: r.settings.Code, Stage: group.Indexed, Contents: r.listOf(id).Contents()}
		for len(rec.Seats) < rec.Code.N {
			if num := group.HostNum(1 + rng.IntN(size.Hosts)); rec.IndexOf(num) < 0 {
				rec.Seats = append(rec.Seats, group.Seat{Host: num})
			}
		}
		return persist(ctx, func() error { return c.CreateGroup(ctx, rec, nil) })
	}))
}

// persist makes a write again if its outcome is unknown, as after an election.
func persist(ctx context.Context, write func() error) error {
	for {
		if err := write(); !errors.Is(err, catalog.ErrNoQuorum) || load.Sleep(ctx, 100*time.Millisecond) != nil {
			return err
		}
	}
}

// standIn is some of a keeper's parts, run by the drill under that keeper's key.
type standIn struct {
	quorum.Config
	server *rpc.Server
	ctx    context.Context
	cancel context.CancelCauseFunc
	tasks  sync.WaitGroup
}

func (r *rig) standIn(ctx context.Context, keeper int) (*standIn, error) {
	node, key := r.keepers[keeper], r.keys[keeper]
	members, err := r.members()
	if err != nil {
		return nil, err
	}
	s := &standIn{server: rpc.NewServer(key, rpc.ServerOptions{}), Config: quorum.Config{
		Dir: filepath.Join(node.DataDir(), "etcd"), Self: key, Client: rpc.NewClient(key, rpc.ClientOptions{}),
		Members: members, Listen: node.IP(), Deadline: r.settings.Deadline,
	}}
	listener, err := net.Listen("tcp", node.Addr.String())
	if err != nil {
		return nil, err
	}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.run(func(ctx context.Context) error { return s.server.Serve(ctx, listener) })
	return s, nil
}

// members returns etcd's members.
func (r *rig) members() (members []quorum.Member, err error) {
	saved, err := config.LoadKeeper(r.keepers[0].Dir)
	if err != nil {
		return nil, err
	}
	for _, m := range saved.Members {
		members = append(members, quorum.Member{Peer: rpc.Peer{ID: m.ID, Addr: m.Addr}, PeerAddr: m.PeerAddr, ClientAddr: m.ClientAddr})
	}
	return members, nil
}

func (s *standIn) run(task func(context.Context) error) {
	s.tasks.Go(func() { s.cancel(task(s.ctx)) })
}

func (s *standIn) stop() {
	s.cancel(nil)
	s.tasks.Wait()
	s.Client.Close()
}

// member runs a member of etcd in a keeper's folder.
func (r *rig) member(ctx context.Context, keeper int) (*standIn, error) {
	s, err := r.standIn(ctx, keeper)
	if err != nil {
		return nil, err
	}
	node, err := quorum.New(s.Config)
	if err != nil {
		s.stop()
		return nil, err
	}
	node.Register(s.server)
	s.run(node.Run)
	return s, nil
}

// mirror runs a catalog in a keeper's folder, and returns once it has a session.
func (r *rig) mirror(ctx context.Context, keeper int) (_ *standIn, c *catalog.Catalog, err error) {
	s, err := r.standIn(ctx, keeper)
	if err != nil {
		return nil, nil, err
	}
	defer func() {
		if err != nil {
			s.stop()
		}
	}()
	etcd, err := quorum.Dial(s.Config, nil)
	if err != nil {
		return nil, nil, err
	}
	c, err = catalog.Open(filepath.Join(r.keepers[keeper].DataDir(), "index"), catalog.Options{Etcd: etcd, Self: r.peer(keeper), Deadline: s.Deadline})
	if err != nil {
		return nil, nil, errors.Join(err, etcd.Close())
	}
	s.run(func(ctx context.Context) error { return errors.Join(c.Run(ctx), c.Close(), etcd.Close()) })
	return s, c, await(ctx, "a session", func() bool { _, alive := c.Session(); return alive })
}
