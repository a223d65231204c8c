package keeper

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/disk"
	"github.com/ferrowood/holdfast/internal/examine"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/pause"
	"github.com/ferrowood/holdfast/internal/quorum"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

// maxIdle connections must outnumber a keeper's hosts. It pings them in turn, so
// with fewer, each would be closed just before it was needed. With its server's,
// and its budget of calls, they still fit a limit of 20,000 open files.
const maxIdle = 10_000

// maxCallers has room for each of the target's 3,000 operators, who store through
// every keeper, for the hosts that sound their links against this one, and for readers.
const maxCallers = 6_000

// Config is what a keeper needs to start.
type Config struct {
	Self     *identity.Self // must trust a signed set that names it
	DataDir  string
	Addr     string     // where others find it
	Source   netip.Addr // of its own connections, if that matters
	Settings settings.Network
	Members  []quorum.Member // of etcd. This keeper need not be one
	// HasRun is known from outside DataDir. It tells an empty catalog that was
	// lost from one that is new, before any host has had the chance to.
	HasRun bool
	Log    *slog.Logger

	// These stand in for TCP, for the members' etcd, and for what lies in DataDir.
	// All are optional.
	Dial    wire.Dial
	Etcd    catalog.Store
	FS      disk.FS // the keeper's own files
	IndexFS disk.FS
	SavedFS vfs.FS
}

// Keeper is one keeper.
type Keeper struct {
	cfg      Config
	deadline settings.Deadline
	log      *slog.Logger
	client   *wire.Client
	catalog  *catalog.Catalog
	member   *quorum.Node // nil unless it is one
	sets     *setStore
	started  time.Time

	roster   roster
	view     atomic.Pointer[census.View]
	ledger   ledger
	desk     desk
	docket   docket
	mover    mover
	holes    holeChecks
	survey   census.Survey
	spreader spreader
	chores   chores
	fitness  fitness
	silences silences
	absences absences

	leftovers leftovers

	starvedAt atomic.Int64 // steady time
	absorbing pause.Mutex  // many hosts bring the same unknown mark at once

	hostChecks hostChecks

	chronicle chronicle
	report    cachedReport
	undated   undatedLosses

	budget      callBudget
	joins       *joinMeter
	complaints  complaintRation
	examiner    *examine.Examiner
	firstProofs recent[wire.TicketID] // when each lately stored file was proved
	movedProofs recent[seatOf]        // and each lately moved shelf
	tried       recent[accusation]    // when each was last tried
	askedDamage recent[seatOf]        // when each shelf with a written-off slot was last asked what is damaged
	retiring    recent[group.ID]      // when each group's lost files were last looked for elsewhere
	headless    recent[group.HostNum] // when each host last had a shelf without a label looked into
	cleared     recent[group.HostNum] // when each host that was sent away was last cleared out
	trying      sync.Map              // the shelves on trial now
	gossiped    sync.Map              // by keeper; see lastGossip
}

// seatOf names a shelf by its holder.
type seatOf struct {
	group group.ID
	host  group.HostNum
}

// New returns a keeper that is ready to run.
func New(cfg Config) (*Keeper, error) {
	if cfg.Self.Role() != identity.Keeper {
		return nil, errors.New("this key is not a keeper's; use a folder made by `holdfast init` or `holdfast keeper add`")
	}
	if err := cfg.Settings.Code.Validate(); err != nil {
		return nil, err
	}
	sets, err := openSetStore(cfg)
	if err != nil {
		return nil, err
	}
	k := &Keeper{cfg: cfg, sets: sets, deadline: cfg.Settings.Deadline, log: cfg.Log, started: time.Now()}
	k.roster.init(k.deadline, k.steady())
	k.view.Store(&census.View{})
	k.examiner = examine.New(cfg.Settings.ProofPeriod())
	k.budget, k.joins, k.complaints = newCallBudget(k.deadline), newJoinMeter(k.deadline), newComplaintRation(k.deadline)
	k.ledger.init()
	k.desk.init(k.deadline)
	k.docket.room = firstHearings
	k.mover.init(k.deadline)
	k.fitness.init(k.deadline)
	return k, nil
}

// Run serves on l until ctx ends, and returns once all its work has stopped.
func (k *Keeper) Run(ctx context.Context, l net.Listener) error {
	k.client = wire.NewClient(k.cfg.Self, wire.ClientOptions{MaxIdle: maxIdle, Dial: k.cfg.Dial, Source: k.cfg.Source, Payer: k.payerOf})
	defer k.client.Close()
	members := wire.NewClient(k.cfg.Self, wire.ClientOptions{Dial: k.cfg.Dial, Source: k.cfg.Source}) // which calls before there is a catalog
	defer members.Close()
	k.holes.gatherer = gather.New(k.client, gather.Options{})
	server := wire.NewServer(k.cfg.Self, wire.ServerOptions{Log: k.log, MaxConns: maxCallers})
	g, ctx := errgroup.WithContext(ctx)

	agreement := quorum.Config{
		Dir: filepath.Join(k.cfg.DataDir, "etcd"), Self: k.cfg.Self, Client: members,
		Members: k.cfg.Members, Listen: k.cfg.Source, Deadline: k.deadline, Log: k.log,
	}
	if slices.ContainsFunc(k.cfg.Members, func(m quorum.Member) bool { return m.Peer.ID == k.id() }) {
		var err error
		if k.member, err = quorum.New(agreement); err != nil {
			return err
		}
		k.member.Register(server)
	}
	etcd := k.cfg.Etcd
	if etcd == nil {
		client, err := quorum.Dial(agreement, k.member)
		if err != nil {
			return err
		}
		defer client.Close()
		etcd = client
	}
	var err error
	k.catalog, err = catalog.Open(filepath.Join(k.cfg.DataDir, "index"), catalog.Options{
		Etcd: etcd, Self: k.peer(), Deadline: k.deadline, Log: k.log, Trust: k.cfg.Self.Trust(),
		IndexFS: k.cfg.IndexFS, SavedFS: k.cfg.SavedFS,
		OnGroup: k.ledger.note, OnHost: k.roster.note,
	})
	if err != nil {
		return fmt.Errorf("open the catalog: %w", err)
	}
	defer k.catalog.Close()

	k.chores.init(ctx)
	defer k.chores.wait()
	k.handle(server)
	if k.member != nil {
		g.Go(func() error { return k.member.Run(ctx) })
		g.Go(func() error { return k.exitOnceMended(ctx) })
	}
	g.Go(func() error { return k.catalog.Run(ctx) })
	g.Go(func() error { return server.Serve(ctx, door{l, k.wary}) })
	g.Go(func() error { k.keepTime(ctx); return nil })
	g.Go(func() error { k.keepRepairing(ctx); return nil })
	g.Go(func() error { k.keepHistory(ctx); return nil })
	return g.Wait()
}

func tellTime(context.Context, wire.Caller, wire.None) (int64, error) {
	return time.Now().UnixNano(), nil
}

func (k *Keeper) handle(s *wire.Server) {
	wire.Hello.Handle(s, k.hello)
	wire.Clock.Handle(s, tellTime)
	wire.Join.Handle(s, k.join)
	wire.AccountOf.Handle(s, k.account)
	wire.Probe.Handle(s, k.probe)
	wire.Offer.Handle(s, k.offer)
	wire.Renew.Handle(s, k.renew)
	wire.Replace.Handle(s, k.replace)
	wire.Commit.Handle(s, k.commit)
	wire.Abandon.Handle(s, k.abandon)
	wire.Lookup.Handle(s, k.lookup)
	wire.Complain.Handle(s, k.complain)
	wire.Stat.Handle(s, k.stat)
	wire.StatRoot.Handle(s, k.statRoot)
	wire.Status.Handle(s, k.status)
	wire.LastStatus.Handle(s, k.lastStatus)
	wire.Overview.Handle(s, k.overview)
	wire.LastOverview.Handle(s, k.lastOverview)
	wire.ListHosts.Handle(s, k.listHosts)
	wire.StatHost.Handle(s, k.statHost)
	wire.AnnounceSet.Handle(s, k.announceSet)
	wire.Revoke.Handle(s, k.revoke)
	wire.Unban.Handle(s, k.unban)
	wire.ConfirmBans.Handle(s, k.confirmBans)
	wire.EndWait.Handle(s, k.endWait)
	wire.Revoked.Handle(s, k.revoked)
	wire.Untrash.Handle(s, k.untrash)
	wire.LastUntrash.Handle(s, k.lastUntrash)
	wire.ListPurgeable.Handle(s, k.listPurgeable)
	wire.OrderPurge.Handle(s, k.purge)
	gossipCall.Handle(s, k.gossip)
	troubleCall.Handle(s, k.tellTrouble)
	lastProofsCall.Handle(s, k.lastProofs)
	listCall.Handle(s, k.serveList)
}

// keepTime runs the keeper's ticks. Nothing in one waits on the network: it
// looks at what is known, and starts chores.
func (k *Keeper) keepTime(ctx context.Context) {
	ticker := time.NewTicker(k.tick())
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		v := k.look()
		k.paceHearings()
		k.keepGeneration(v)
		k.heedRevocations()
		k.listenToKeepers(v)
		k.tidyDesk(v)
		k.reviewFitness(v)
		k.followAbsences(v)
		if v.Session != 0 {
			k.watchHosts(v)
			k.timeSilences(v)
			k.tendGroups(v)
			k.keepExpiring()
			k.keepSpreading(v)
		}
	}
}

// tick is well under a beat, so that a tick that is beats late means a pause.
func (k *Keeper) tick() time.Duration { return min(k.deadline.Beat()/2, 250*time.Millisecond) }

// patience is how long to wait for a peer when a client waits for us.
func (k *Keeper) patience() time.Duration {
	return min(max(k.deadline.Grace()/2, 2*time.Second), 30*time.Second)
}

// restAfter returns how long to go by a plan or report that took so long to make.
// That is bounded, as the time may have been a pause of the whole keeper.
func (k *Keeper) restAfter(took time.Duration) time.Duration { return min(10*took, k.deadline.Move()) }

// steady returns the time since 1970, unmoved by later changes to the clock.
func (k *Keeper) steady() time.Duration {
	return time.Duration(k.started.UnixNano()) + time.Since(k.started)
}

func (k *Keeper) id() identity.ID { return k.cfg.Self.ID() }
func (k *Keeper) peer() wire.Peer { return wire.Peer{ID: k.id(), Addr: k.cfg.Addr} }

// secret draws placements and witnesses that nobody else can foresee. Its
// source has no state, so it is safe to share.
var secret = rand.New(secretSource{})

type secretSource struct{}

func (secretSource) Uint64() uint64 { return rand.Uint64() } // the runtime's ChaCha8

var errNoQuorum = wire.Errorf(wire.Unavailable, "this keeper has no quorum, or is catching up")

// unavailable is [errNoQuorum], unless a better reason is known why this keeper
// cannot write to the catalog.
func (k *Keeper) unavailable() error {
	if err := k.catalog.WriteError(); errors.Is(err, catalog.ErrFull) {
		return err
	} else if why := k.fitness.reason(); why != "" && err == nil {
		return wire.Errorf(wire.Unavailable, "this keeper has given up its work: %s", why)
	}
	return errNoQuorum
}

// ask makes a call that may take at most timeout.
func ask[Req, Reply any](ctx context.Context, k *Keeper, timeout time.Duration, call wire.Call[Req, Reply], to wire.Peer, req Req) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := call.Do(ctx, k.client, to, req)
	k.fitness.noteCall(err)
	return reply, err
}

// eachOf runs f on all the items, so many at a time.
func eachOf[T any](items []T, atOnce int, f func(T) error) error {
	var g errgroup.Group
	g.SetLimit(atOnce)
	for _, item := range items {
		g.Go(func() error { return f(item) })
	}
	return g.Wait()
}

// each runs f for 0 to n-1 at once, and waits for them all.
func each(n int, f func(i int)) {
	var wg sync.WaitGroup
	for i := range n {
		wg.Go(func() { f(i) })
	}
	wg.Wait()
}
