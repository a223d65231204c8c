package keeper

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/audit"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/expiry"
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
	"github.com/ferrowood/holdfast/internal/keeper/tagging"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/trash"
	"github.com/ferrowood/holdfast/internal/keeper/trust"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/keeper/witness"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

// services are those of a running keeper. Each calls only those that are listed before it,
// but through [above].
type services struct {
	node       *node.Node
	load       *load.Service
	trust      *trust.Service
	generation *generation.Service
	witness    *witness.Service
	copies     stopgap.Copies
	groups     *groups.Service
	members    *members.Service
	fitness    *fitness.Service
	relay      *relay.Service
	tagging    *tagging.Service
	audit      *audit.Service
	names      *names.Service
	intake     *intake.Service
	handover   *handover.Service
	repair     *repair.Service
	recovery   *recovery.Service
	trash      *trash.Service
	expiry     *expiry.Service
	lookup     *lookup.Service
	roster     *roster.Service
	report     *report.Service
}

func newServices(n *node.Node, sets *trust.Sets, restored bool, member *quorum.Node) *services {
	n.LoadAges()
	k := &services{node: n, load: load.New(n), trust: trust.New(n, sets)}
	k.generation = generation.New(n, k.load, k.trust, restored)
	k.witness = witness.New(n, k.generation)
	k.groups = groups.New(n, k.generation, &k.copies)
	k.members = members.New(n, members.Deps{Load: k.load, Trust: k.trust, Generation: k.generation, Groups: k.groups, Above: above{k}})
	k.fitness = fitness.New(n, k.load, k.members, member)
	k.relay = relay.New(n, k.fitness)
	k.tagging = tagging.New(n, k.load, k.groups)
	k.audit = audit.New(n, k.load, k.groups, k.members, k.tagging)
	k.names = names.New(n, k.groups, k.witness)
	k.intake = intake.New(n, intake.Deps{Witness: k.witness, Names: k.names, Load: k.load, Trust: k.trust, Groups: k.groups, Audit: k.audit, Fitness: k.fitness})
	k.handover = handover.New(n, k.groups, k.audit, k.intake, above{k})
	k.repair = repair.New(n, repair.Deps{
		Load: k.load, Groups: k.groups, Members: k.members, Fitness: k.fitness, Audit: k.audit, Intake: k.intake, Handover: k.handover,
	})
	k.recovery = recovery.New(n, recovery.Deps{Load: k.load, Groups: k.groups, Members: k.members, Audit: k.audit, Handover: k.handover})
	k.trash = trash.New(n, trash.Deps{Groups: k.groups, Members: k.members, Handover: k.handover, Recovery: k.recovery})
	k.expiry = expiry.New(n, k.groups)
	k.lookup = lookup.New(n, lookup.Deps{Groups: k.groups, Members: k.members, Intake: k.intake, Repair: k.repair})
	k.roster = roster.New(n)
	k.report = report.New(n, report.Deps{
		Witness: k.witness, Tagging: k.tagging,
		Names: k.names, Load: k.load, Groups: k.groups, Members: k.members, Fitness: k.fitness, Audit: k.audit, Intake: k.intake, Repair: k.repair, Recovery: k.recovery,
	})
	return k
}

func (k *services) register(server *rpc.Server) {
	api.Clock.Handle(server, func(context.Context, rpc.Caller, rpc.None) (int64, error) { return time.Now().UnixNano(), nil })
	for _, service := range []interface{ Register(*rpc.Server) }{
		k.witness, k.relay, k.trust, k.groups, k.members, k.fitness, k.tagging, k.audit, k.names, k.intake, k.recovery, k.trash, k.lookup, k.roster, k.report,
	} {
		service.Register(server)
	}
}

// runTicks ticks twice a beat while the keeper is quiet. News brings the next tick
// forward: a change in the catalog, a host's return, or room for a task.
func (k *services) runTicks(ctx context.Context) {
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
func (k *services) tick() *view.View {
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
	guard.Run(k.groups.StartRecordingProofs)
	guard.Run(func() { k.recovery.Tick(v) })
	guard.Run(func() { k.expiry.Tick(v) })
	guard.Run(func() { k.names.Tick(v) })
	guard.Run(func() { k.tagging.Tick(v) })
	guard.Run(func() { k.audit.Tick(v) })
	guard.Run(func() { k.repair.Tick(v) })
	guard.Run(func() { k.roster.Tick(v) })
	guard.Run(func() { k.report.Tick(v) })
	return v
}
