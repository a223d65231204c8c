// Package node is what all of a keeper's services share: its settings, its client, the
// catalog, the latest view, and the runner of background tasks. It holds no policy.
package node

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// InSeconds rounds a number of seconds to a whole one, for messages.
func InSeconds(s float64) time.Duration { return time.Duration(s+0.5) * time.Second }

// Config is what a keeper needs to start.
type Config struct {
	Self     *identity.Self // must trust a signed set that names it
	DataDir  string
	Addr     string     // where others find it
	Source   netip.Addr // of its own connections, if that matters
	Settings settings.Network
	Members  []quorum.Member // of etcd. This keeper need not be one
	Former   []quorum.FormerMembers
	// HasRun is known from outside DataDir. It tells an empty catalog that was
	// lost from one that is new, before any host has had the chance to.
	HasRun bool
	// NoteRun, which is optional, saves HasRun for later starts. It is called once there is a catalog to lose.
	NoteRun func() error
	// Secrets are those of the latest epochs of sums, the latest first. SaveSecrets, which is optional, keeps them outside DataDir.
	Secrets     []sums.Secret
	SaveSecrets func([]sums.Secret) error
	// Link is its download in bytes a second, which it keeps within under sums. Zero is a gigabit.
	Link int64
	// OpenFiles is the process's limit on descriptors. Zero means that there are enough.
	OpenFiles int
	// Restored is the admin's word that DataDir is from a backup.
	Restored bool
	Log      *slog.Logger

	// These stand in for TCP, for the members' etcd, and for what lies in DataDir.
	// All are optional.
	Dial    rpc.Dial
	Etcd    catalog.Store
	FS      disk.FS // the keeper's own files
	IndexFS disk.FS
}

// Node is one keeper, as its services see it.
type Node struct {
	Config
	Deadline   settings.Deadline
	Client     *rpc.Client
	Relays     *rpc.Relays // of Client; see package relay
	Catalog    *catalog.Catalog
	Tasks      *task.Runner
	Challenger *challenge.Challenger
	Health     Health
	Started    time.Time
	Origin     time.Duration // the steady time at Started, which is the date that the clock then gave

	News      task.Signal // brings the next tick forward
	RepairDue task.Signal // has the repairs that are waiting looked at again

	view      atomic.Pointer[view.View]
	toldAt    atomic.Pointer[time.Time]
	confirmed atomic.Pointer[confirmation]
	sums      atomic.Pointer[SumsNews]
	budget    callBudget
	dates     knownDates
}

// New returns a node with an empty view. Its owner must close its client.
func New(cfg Config, c *catalog.Catalog, started time.Time) *Node {
	d := cfg.Settings.Deadline
	n := &Node{
		Config: cfg, Catalog: c, Deadline: d, Challenger: challenge.New(cfg.Settings.ProofPeriod()), Started: started, Origin: time.Duration(started.UnixNano()),
		News: task.NewSignal(), RepairDue: task.NewSignal(), budget: newCallBudget(&cfg), dates: knownDates{asked: Ages{}},
	}
	n.Relays = rpc.NewRelays(d.CallOverdue())
	n.Client = rpc.NewClient(cfg.Self, rpc.ClientOptions{
		MaxIdle: n.mostIdle(), MaxIdleBytes: idleBytes, IdleRoom: n.idleRoom, Dial: cfg.Dial, Source: cfg.Source, Payer: n.PayerOf, Relays: n.Relays,
	})
	n.Tasks = task.NewRunner(d, cfg.Log, n.News)
	n.Health.init(d)
	n.SetView(&view.View{Room: view.Room{Outage: d.Day()}})
	return n
}

// View returns the swarm as it looked at the last tick. A decision should take one
// view, and go by that throughout.
func (n *Node) View() *view.View { return n.view.Load() }

// SetView publishes a view, which must not change afterwards.
func (n *Node) SetView(v *view.View) { n.view.Store(v) }

// Starting reports whether the keeper is still learning who is in the swarm.
func (n *Node) Starting() bool { return time.Since(n.Started) < n.Deadline.Startup() }

// ReuseTime returns for how long to reuse a plan or a report, given the time that it took to
// make. The result is bounded, since that time may have been a pause of the whole keeper.
func (n *Node) ReuseTime(took time.Duration) time.Duration { return min(10*took, n.Deadline.Move()) }

// SteadyTime returns the time since 1970, unmoved by later changes to the clock.
func (n *Node) SteadyTime() time.Duration { return n.Origin + time.Since(n.Started) }

// ClockSetBy returns how far the clock has been put forward since this keeper started.
func (n *Node) ClockSetBy() time.Duration {
	return (time.Duration(time.Now().UnixNano()) - n.SteadyTime()).Round(time.Second)
}

// DateMS returns a steady time as a date by the clock as it is now, in milliseconds since 1970. Zero stays zero.
func (n *Node) DateMS(steady time.Duration) int64 {
	if steady == 0 {
		return 0
	}
	return (steady + n.ClockSetBy()).Milliseconds()
}

// Files returns the folder of the keeper's own files.
func (c *Config) Files() disk.FS { return cmp.Or(c.FS, disk.Dir(c.DataDir)) }

// ID returns this keeper's key.
func (n *Node) ID() identity.ID { return n.Self.ID() }

// Peer returns this keeper's key and address.
func (n *Node) Peer() rpc.Peer { return rpc.Peer{ID: n.ID(), Addr: n.Addr} }

// Rand draws placements and probers that nobody else can foresee. Its
// source has no state, so it is safe to share.
var Rand = rand.New(secretSource{})

type secretSource struct{}

func (secretSource) Uint64() uint64 { return rand.Uint64() } // the runtime's ChaCha8

// Ask makes a call that may take at most timeout.
func Ask[Req, Reply any](ctx context.Context, n *Node, timeout time.Duration, call rpc.Call[Req, Reply], to rpc.Peer, req Req) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := call.Do(ctx, n.Client, to, req)
	n.Health.NoteCall(err)
	return reply, err
}
