package keeper

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/fitness"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/recovery/generation"
	"github.com/ferrowood/holdfast/internal/keeper/report"
	"github.com/ferrowood/holdfast/internal/keeper/stopgap"
	"github.com/ferrowood/holdfast/internal/keeper/trust"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/guard"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// maxCallers has room for each of the target's 3,000 operators, who store through
// every keeper, for the hosts that measure their links against this one, and for readers.
const maxCallers = 6_000

// Config is what a keeper needs to start.
type Config = node.Config

// IndexDir is the folder in a keeper's DataDir that IndexFS stands in for.
const IndexDir = "index"

// EtcdDir is the folder in a keeper's DataDir that has a member's catalog.
const EtcdDir = "etcd"

// ErrRestart is how [Keeper.Run] ends when its etcd has failed. That keeps its files locked, so the
// caller must replace the process.
var ErrRestart = fitness.ErrRestart

// MembersChangedError is how [Keeper.Run] ends when the caller must make the keeper again, with the set in the error.
type MembersChangedError = node.MembersChangedError

// Readings is what a keeper shows to monitoring.
type Readings = report.Readings

// Keeper is one keeper. It has no services until it runs, since they need the catalog.
type Keeper struct {
	cfg      Config
	started  time.Time
	sets     *trust.Sets
	restored bool
	report   atomic.Pointer[report.Service]
}

// New returns a keeper that is ready to run.
func New(cfg Config) (_ *Keeper, err error) {
	if cfg.Self.Role() != identity.Keeper {
		return nil, errors.New("this key is not a keeper's; use a folder made by `holdfast init` or `holdfast keeper add`")
	}
	if err := cfg.Settings.Code.Validate(); err != nil {
		return nil, err
	}
	keeper := &Keeper{cfg: cfg, started: time.Now()}
	if keeper.sets, err = trust.OpenSets(&keeper.cfg); err != nil {
		return nil, err
	}
	if keeper.restored, err = generation.NoteRestore(&keeper.cfg); err != nil {
		return nil, err
	}
	return keeper, nil
}

// Run serves on l until ctx ends, and returns once all its work has stopped.
// It may be called once.
//
// A keeper that conflicts with the newest set leaves etcd, which ends its session and its work. Once it can follow the newest, Run
// returns a [MembersChangedError]. Until then it still says where files are, hands that set on, and tells status why it has stopped.
func (keeper *Keeper) Run(ctx context.Context, l net.Listener) error {
	cfg := &keeper.cfg
	var k *services // made before the catalog runs and the server listens
	server := rpc.NewServer(cfg.Self, rpc.ServerOptions{
		Log: cfg.Log, MaxConns: cfg.Connections(maxCallers), MoreConns: func() int { return k.node.FurtherCallers() },
		OnTooOld: func(path string, from rpc.Caller, theirs rpc.Protocol) { k.members.NoteTooOld(path, from, theirs) },
	})
	etcd, err := keeper.connectEtcd(server)
	if err != nil {
		return err
	}
	defer etcd.disconnect()
	c, err := catalog.Open(filepath.Join(cfg.DataDir, IndexDir), catalog.Options{
		Etcd: etcd.store, Self: rpc.Peer{ID: cfg.Self.ID(), Addr: cfg.Addr}, Deadline: cfg.Settings.Deadline, Log: cfg.Log,
		Trust: cfg.Self.Trust(), CheckSet: cfg.CheckSet, FS: cfg.IndexFS,
		OnGroup: func(rec *group.Record) { k.groups.Note(rec); k.expiry.Note(rec); k.node.News.Raise() },
		OnHost:  func(h catalog.Host) { k.members.Note(h); k.node.News.Raise() },
	})
	if err != nil {
		return fmt.Errorf("open the catalog: %w", err)
	}
	defer c.Close()
	n := node.New(*cfg, c, keeper.started)
	defer n.Client.Close()
	k = newServices(n, keeper.sets, keeper.restored, etcd.member)
	keeper.report.Store(k.report)

	g, ctx := errgroup.WithContext(ctx)
	n.Tasks.SetContext(ctx)
	defer n.Tasks.Wait()
	k.register(server)
	inSet, leave := context.WithCancel(ctx)
	voting, stopVoting := context.WithCancel(ctx)
	g.Go(func() error {
		defer stopVoting()
		k.trust.AwaitConflict(ctx)
		leave()
		// The others take one of these to stop writing, and may be removed before they hand that on.
		for pause.For(ctx, 2*n.Deadline.Retry()) {
			stopVoting()
			if err := n.MembersChanged(); err != nil {
				return err
			}
		}
		return nil
	})
	if etcd.quorum != nil {
		g.Go(func() error { return etcd.quorum.Run(voting) })
		g.Go(func() error { return k.fitness.AwaitRestart(ctx) })
	}
	g.Go(func() error { return k.generation.AwaitRefusal(ctx) })
	g.Go(func() error { return n.Catalog.Run(inSet) })
	g.Go(func() error { return server.Serve(ctx, k.load.Listener(l)) })
	g.Go(func() error { guard.Loop(ctx, k.runTicks); return nil })
	g.Go(func() error { guard.Loop(ctx, k.repair.Run); return nil })
	g.Go(func() error {
		guard.Loop(ctx, func(ctx context.Context) { stopgap.Run(ctx, n, k.groups, &k.copies) })
		return nil
	})
	g.Go(func() error { guard.Loop(ctx, k.report.Run); return nil })
	return g.Wait()
}

// etcdLink is how a keeper takes part in etcd.
type etcdLink struct {
	store      catalog.Store
	quorum     *quorum.Node // nil unless it is or was a member
	member     *quorum.Node // the same, but nil unless it is one now
	disconnect func()
}

// connectEtcd makes this keeper's member of etcd, if it is to have one, and a client of etcd.
func (keeper *Keeper) connectEtcd(server *rpc.Server) (link etcdLink, err error) {
	c := &keeper.cfg
	// The node's own client looks callees up in the catalog, and this one calls before there is any.
	client := rpc.NewClient(c.Self, rpc.ClientOptions{Dial: c.Dial, Source: c.Source})
	cfg := quorum.Config{
		Dir: filepath.Join(c.DataDir, EtcdDir), Self: c.Self, Client: client,
		Members: c.Members, Listen: c.Source, Deadline: c.Settings.Deadline, Log: c.Log, Intact: catalog.Intact,
		Former: c.Former, Restored: keeper.restored,
	}
	isMember := slices.ContainsFunc(c.Members, func(m quorum.Member) bool { return m.Peer.ID == c.Self.ID() })
	if isMember || cfg.WasMember() {
		if link.quorum, err = quorum.New(cfg); err != nil {
			return link, err
		}
		link.quorum.Register(server)
	}
	if isMember {
		link.member = link.quorum
	}
	if c.Etcd != nil {
		link.store, link.disconnect = c.Etcd, client.Close
		return link, nil
	}
	etcd, err := quorum.Dial(cfg, link.member)
	link.store, link.disconnect = etcd, func() { etcd.Close(); client.Close() }
	return link, err
}

// Readings may be called at any time.
func (keeper *Keeper) Readings(ctx context.Context) Readings {
	if r := keeper.report.Load(); r != nil {
		return r.Readings(ctx)
	}
	return Readings{}
}

// Ready returns why the keeper cannot take its share of the work now, or nil.
func (keeper *Keeper) Ready(ctx context.Context) error {
	if r := keeper.report.Load(); r != nil {
		return r.Ready(ctx)
	}
	return node.ErrNoQuorum
}
