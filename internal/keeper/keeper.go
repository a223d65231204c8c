package keeper

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/audit"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/fitness"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/handover"
	"github.com/ferrowood/holdfast/internal/keeper/intake"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/lookup"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/names"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/recovery"
	"github.com/ferrowood/holdfast/internal/keeper/recovery/generation"
	"github.com/ferrowood/holdfast/internal/keeper/relay"
	"github.com/ferrowood/holdfast/internal/keeper/repair"
	"github.com/ferrowood/holdfast/internal/keeper/report"
	"github.com/ferrowood/holdfast/internal/keeper/roster"
	"github.com/ferrowood/holdfast/internal/keeper/stopgap"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/trash"
	"github.com/ferrowood/holdfast/internal/keeper/trust"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/keeper/witness"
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

// Keeper is one keeper. Each service calls only those that are listed before it,
// but through [above].
type Keeper struct {
	node       *node.Node
	quorum     *quorum.Node // nil unless it is or was a member
	load       *load.Service
	trust      *trust.Service
	generation *generation.Service
	witness    *witness.Service
	copies     stopgap.Copies
	groups     *groups.Service
	members    *members.Service
	fitness    *fitness.Service
	relay      *relay.Service
	audit      *audit.Service
	names      *names.Service
	intake     *intake.Service
	handover   *handover.Service
	repair     *repair.Service
	recovery   *recovery.Service
	trash      *trash.Service
	lookup     *lookup.Service
	roster     *roster.Service
	report     *report.Service
}

// New returns a keeper that is ready to run.
func New(cfg Config) (_ *Keeper, err error) {
	if cfg.Self.Role() != identity.Keeper {
		return nil, errors.New("this key is not a keeper's; use a folder made by `holdfast init` or `holdfast keeper add`")
	}
	if err := cfg.Settings.Code.Validate(); err != nil {
		return nil, err
	}
	n := node.New(cfg)
	n.LoadAges()
	k := &Keeper{node: n, load: load.New(n)}
	if k.trust, err = trust.New(n); err != nil {
		n.Client.Close()
		return nil, err
	}
	k.generation = generation.New(n, k.load, k.trust)
	if err := k.generation.NoteRestore(); err != nil {
		n.Client.Close()
		return nil, err
	}
	k.witness = witness.New(n, k.generation)
	k.groups = groups.New(n, k.generation, &k.copies)
	k.members = members.New(n, members.Deps{Load: k.load, Trust: k.trust, Generation: k.generation, Groups: k.groups, Above: above{k}})
	k.fitness = fitness.New(n, k.load, k.members)
	k.relay = relay.New(n, k.fitness)
	k.audit = audit.New(n, k.load, k.groups, k.members)
	k.names = names.New(n, k.groups, k.witness)
	k.intake = intake.New(n, intake.Deps{Witness: k.witness, Names: k.names, Load: k.load, Trust: k.trust, Groups: k.groups, Audit: k.audit, Fitness: k.fitness})
	k.handover = handover.New(n, k.groups, k.audit, k.intake, above{k})
	k.repair = repair.New(n, repair.Deps{
		Load: k.load, Groups: k.groups, Members: k.members, Fitness: k.fitness, Audit: k.audit, Intake: k.intake, Handover: k.handover,
	})
	k.recovery = recovery.New(n, recovery.Deps{Load: k.load, Groups: k.groups, Members: k.members, Audit: k.audit, Handover: k.handover})
	k.trash = trash.New(n, trash.Deps{Groups: k.groups, Members: k.members, Handover: k.handover, Recovery: k.recovery})
	k.lookup = lookup.New(n, lookup.Deps{Groups: k.groups, Members: k.members, Intake: k.intake, Repair: k.repair})
	k.roster = roster.New(n)
	k.report = report.New(n, report.Deps{
		Witness: k.witness,
		Names:   k.names, Load: k.load, Groups: k.groups, Members: k.members, Fitness: k.fitness, Audit: k.audit, Intake: k.intake, Repair: k.repair, Recovery: k.recovery,
	})
	return k, nil
}

// Run serves on l until ctx ends, and returns once all its work has stopped.
// It may be called once.
//
// A keeper that conflicts with the newest set leaves etcd, which ends its session and its work. If it can follow that set, Run
// returns a [MembersChangedError]. If not, it still says where files are, hands that set on, and tells status why it has stopped.
func (k *Keeper) Run(ctx context.Context, l net.Listener) error {
	n := k.node
	defer n.Client.Close()
	server := rpc.NewServer(n.Self, rpc.ServerOptions{Log: n.Log, MaxConns: n.Connections(maxCallers)})
	etcd, disconnect, err := k.connectEtcd(server)
	if err != nil {
		return err
	}
	defer disconnect()
	n.Catalog, err = catalog.Open(filepath.Join(n.DataDir, IndexDir), catalog.Options{
		Etcd: etcd, Self: n.Peer(), Deadline: n.Deadline, Log: n.Log, Trust: n.Self.Trust(), CheckSet: n.CheckSet, FS: n.IndexFS,
		OnGroup: func(rec *group.Record) { k.groups.Note(rec); n.News.Raise() },
		OnHost:  func(h catalog.Host) { k.members.Note(h); n.News.Raise() },
	})
	if err != nil {
		return fmt.Errorf("open the catalog: %w", err)
	}
	defer n.Catalog.Close()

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
		if pause.For(ctx, 2*n.Deadline.Retry()); ctx.Err() != nil {
			return nil
		}
		return n.MembersChanged()
	})
	if k.quorum != nil {
		g.Go(func() error { return k.quorum.Run(voting) })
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

// connectEtcd makes this keeper's member of etcd, if it is to have one, and a client of etcd.
func (k *Keeper) connectEtcd(server *rpc.Server) (_ catalog.Store, disconnect func(), err error) {
	n := k.node
	// The node's own client looks callees up in the catalog, and this one calls before there is any.
	client := rpc.NewClient(n.Self, rpc.ClientOptions{Dial: n.Dial, Source: n.Source})
	cfg := quorum.Config{
		Dir: filepath.Join(n.DataDir, EtcdDir), Self: n.Self, Client: client,
		Members: n.Members, Listen: n.Source, Deadline: n.Deadline, Log: n.Log, Intact: catalog.Intact,
		Former: n.Former, Restored: k.generation.Restoring(),
	}
	isMember := slices.ContainsFunc(n.Members, func(m quorum.Member) bool { return m.Peer.ID == n.ID() })
	if isMember || cfg.WasMember() {
		if k.quorum, err = quorum.New(cfg); err != nil {
			return nil, nil, err
		}
		k.quorum.Register(server)
	}
	if isMember {
		k.fitness.Member = k.quorum
	}
	if n.Etcd != nil {
		return n.Etcd, client.Close, nil
	}
	etcd, err := quorum.Dial(cfg, k.fitness.Member)
	if err != nil {
		return nil, nil, err
	}
	return etcd, func() { etcd.Close(); client.Close() }, nil
}

func (k *Keeper) register(server *rpc.Server) {
	api.Clock.Handle(server, func(context.Context, rpc.Caller, rpc.None) (int64, error) { return time.Now().UnixNano(), nil })
	for _, service := range []interface{ Register(*rpc.Server) }{
		k.witness, k.relay, k.trust, k.groups, k.members, k.fitness, k.audit, k.names, k.intake, k.recovery, k.trash, k.lookup, k.roster, k.report,
	} {
		service.Register(server)
	}
}

// runTicks ticks twice a beat while the keeper is quiet. News brings the next tick
// forward: a change in the catalog, a host's return, or room for a task.
func (k *Keeper) runTicks(ctx context.Context) {
	n := k.node
	quiet, busy := time.Tick(n.Deadline.IdleTick()), time.Tick(n.Deadline.BusyTick())
	for n.News.Raise(); task.Await(ctx, quiet, n.News) && task.Await(ctx, busy, nil); {
		if v := k.tick(); n.Starting() || v.Session == 0 || members.WantsTicks(v) || k.load.Lag() > 0 {
			n.News.Raise()
		}
	}
}

// tick makes a view, and has each service start what is due by it. None waits on the network,
// and a panic in one does not stop the others.
func (k *Keeper) tick() *view.View {
	v := k.members.Look()
	guard.Run(k.load.Tick)
	guard.Run(k.trust.SyncRevocations)
	guard.Run(func() { k.relay.Tick(v) })
	guard.Run(func() { k.generation.Tick(v) })
	guard.Run(func() { k.witness.Tick(v) })
	guard.Run(func() { k.members.Tick(v) })
	guard.Run(func() { k.fitness.Tick(v) })
	guard.Run(func() { k.intake.Tick(v) })
	guard.Run(func() { k.groups.Tick(v, k.intake.IsOpen) })
	guard.Run(func() { k.recovery.Tick(v) })
	guard.Run(func() { k.names.Tick(v) })
	guard.Run(func() { k.audit.Tick(v) })
	guard.Run(func() { k.repair.Tick(v) })
	guard.Run(func() { k.roster.Tick(v) })
	guard.Run(func() { k.report.Tick(v) })
	return v
}

// Readings may be called at any time.
func (k *Keeper) Readings(ctx context.Context) Readings { return k.report.Readings(ctx) }

// Ready returns why the keeper cannot take its share of the work now, or nil.
func (k *Keeper) Ready(ctx context.Context) error { return k.report.Ready(ctx) }
