// Package host is a volunteer's node. It keeps shelves, proves that it does,
// serves them to readers, and acts only on what a keeper has signed.
package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/disk"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/link"
	"github.com/ferrowood/holdfast/internal/reach"
	"github.com/ferrowood/holdfast/internal/rebuild"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/shelf"
	"github.com/ferrowood/holdfast/internal/traffic"
	"github.com/ferrowood/holdfast/internal/wire"
)

// maxIdle connections are enough for the rebuilds under way. In a large swarm
// the next has other helpers, and each one kept costs both ends memory.
const maxIdle = 256

// Config describes a host.
type Config struct {
	Self    *identity.Self // must trust a signed set
	DataDir string
	Addr    string // where others can reach it, unless Locate is set
	Region  string
	Keepers []wire.Peer // any one of them can name the rest

	Space    int64      // most bytes of disk to use; zero for no limit
	Up, Down int64      // its link, in bytes a second; zero to have it find the limit
	Disk     int64      // bytes a second that its disk reads; zero if unknown
	Source   netip.Addr // where its own connections come from; optional
	Log      *slog.Logger

	// FS stands in for DataDir, and Dial for TCP. Both are optional.
	FS   disk.FS
	Dial wire.Dial

	// Locate is asked before each join, with the IP that a keeper sees. Optional.
	Locate func(ctx context.Context, seen netip.Addr) (reach.Address, error)
	// Leaving says whether the owner wants the shelves moved. Optional.
	Leaving func() bool
}

// Host is a host. Make one with [New].
type Host struct {
	cfg     Config
	log     *slog.Logger
	boot    uint64
	started time.Time

	store   *shelf.Store
	memory  *memory
	link    *link.Link
	traffic traffic.Meter
	client  *wire.Client
	server  *wire.Server
	keepers *wire.Keepers
	contact contact

	gatherer   *gather.Gatherer
	rebuilder  *rebuild.Rebuilder
	reads      atomic.Int32 // being served to readers
	helps      atomic.Int32 // and to rebuilders
	complaints chan wire.Complaint

	uploads   *uploadTurns
	verifiers verifiers
	confirms  *confirmQueue
	handovers *handovers
	suspects  chan suspect
	pinged    chan struct{}
	marksRead chan struct{} // closed once memory has seen the marks on the shelves

	damageRecalled atomic.Bool // the store has been shown the damage known before the start
}

// New opens a host's disk. It starts nothing.
func New(cfg Config) (*Host, error) { return newOn(cmp.Or(cfg.FS, disk.Dir(cfg.DataDir)), cfg) }

func newOn(fsys disk.FS, cfg Config) (*Host, error) {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.Self.Trust().Set().Number == 0 {
		return nil, errors.New("a host needs the network's signed set")
	}
	h := &Host{
		cfg: cfg, log: cfg.Log, boot: rand.Uint64(), started: time.Now(),
		memory:    recall(fsys, cfg.Self.Trust(), cfg.Log),
		link:      link.New(cfg.Up, cfg.Down),
		uploads:   newUploadTurns(),
		verifiers: newVerifiers(),
		confirms:  newConfirmQueue(),
		handovers: newHandovers(),
		suspects:  make(chan suspect, maxSuspects),
		pinged:    make(chan struct{}, 1),
		marksRead: make(chan struct{}),

		complaints: make(chan wire.Complaint, maxComplaints),
	}
	store, err := shelf.Open(fsys, shelf.Options{Space: cfg.Space, LastLimit: h.memory.get().Limit, Trust: cfg.Self.Trust(), Deadline: h.deadline})
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", cfg.DataDir, err)
	}
	h.store = store
	h.client = wire.NewClient(cfg.Self, wire.ClientOptions{MaxIdle: maxIdle, Dial: cfg.Dial, Source: cfg.Source, Pacer: h.link, Prepare: h.link.PrepareDial, Watch: h.traffic.Watch})
	h.server = wire.NewServer(cfg.Self, wire.ServerOptions{Pacer: h.link, Log: h.log, Patience: h.patience})
	h.keepers = wire.NewKeepers(h.client, cfg.Keepers)
	h.keepers.Learn(h.memory.get().Keepers)
	h.gatherer = gather.New(h.client, gather.Options{Complain: h.complain})
	h.rebuilder = rebuild.New(rebuild.Config{Store: store, Gatherer: h.gatherer, Deadline: h.deadline, Down: h.down, Log: h.log})
	h.route()
	return h, nil
}

func (h *Host) route() {
	wire.Ping.Handle(h.server, h.ping)
	wire.Distrust.Handle(h.server, h.distrust)
	wire.AdoptSet.Handle(h.server, h.adoptSet)
	wire.Probe.Handle(h.server, h.probe)
	wire.Echo.Handle(h.server, echo)
	wire.Prove.Handle(h.server, h.prove)
	wire.Verify.Handle(h.server, h.verify)
	wire.Confirm.Handle(h.server, h.confirm)
	wire.OpenShelf.Handle(h.server, h.openShelf)
	wire.PutSlot.Handle(h.server, h.putSlot)
	wire.SealShelf.Handle(h.server, h.sealShelf)
	wire.DropShelf.Handle(h.server, h.dropShelf)
	wire.RestoreTrash.Handle(h.server, h.restoreTrash)
	wire.PurgeShelf.Handle(h.server, h.purgeShelf)
	wire.CopySlots.Handle(h.server, h.copySlots)
	wire.AskSuccessor.Handle(h.server, h.askSuccessor)
	wire.ProveSuccessor.Handle(h.server, h.proveSuccessor)
	wire.Inventory.Handle(h.server, h.inventory)
	wire.Describe.Handle(h.server, h.describe)
	wire.ReadShelf.Handle(h.server, h.readShelf)
	wire.AskLoad.Handle(h.server, h.askLoad)
	wire.Rebuild.Handle(h.server, h.startRebuild)
	wire.AwaitRebuild.Handle(h.server, h.awaitRebuild)
	wire.ShowOrders.Handle(h.server, h.showOrders)
	wire.ListDamage.Handle(h.server, h.listDamage)
	wire.EndRebuild.Handle(h.server, h.endRebuild)
	wire.Try.Handle(h.server, h.try)
}

// Run serves on listener until ctx ends, which is no error. It returns once all
// of the host's work has stopped. A host runs only once.
func (h *Host) Run(ctx context.Context, listener net.Listener) error {
	ctx, stop := context.WithCancel(ctx)
	var work sync.WaitGroup
	for _, task := range []func(context.Context){
		h.readMarks, h.stayJoined, h.askForSet, h.checkSuspects, h.scrub, h.keepHouse, h.findLimits, h.rebuilder.Run, h.sendComplaints,
	} {
		work.Go(func() { task(ctx) })
	}
	err := h.server.Serve(ctx, h.traffic.Listen(h.link.Listen(listener)))
	stop()
	work.Wait()
	h.client.Close()
	h.save()
	return err
}

// keepHouse saves the host's memory, at once when that is urgent, and empties
// the trash.
func (h *Host) keepHouse(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-h.memory.urgent:
		case <-time.After(h.deadline().Grace()):
		}
		h.save()
		h.emptyTrash()
	}
}

// save can fail without harm: the keepers will tell the host all of it again.
func (h *Host) save() {
	limit := h.store.LastLimit()
	h.memory.update(func(r *recollection) { r.Limit = limit })
	if h.damageRecalled.Load() {
		damaged := sample(h.store.Damaged(), maxDamagedSaved)
		h.memory.update(func(r *recollection) { r.Damaged = damaged })
	}
	if err := h.memory.save(); err != nil {
		h.log.Warn("cannot save the host's memory", "error", err)
	}
}

// findLimits times the way to a keeper, whose own link carries no files and so
// has no queue to confuse with ours.
func (h *Host) findLimits(ctx context.Context) {
	id := h.cfg.Self.ID()
	sounder := link.NewSounder(h.client, h.cfg.Source, h.cfg.Dial, func() (wire.Peer, bool) {
		if keepers := h.keepers.Ranked(id[:]); len(keepers) > 0 {
			return keepers[0], true
		}
		return wire.Peer{}, false
	})
	h.link.FindLimits(ctx, link.Gauges{Queues: sounder.Queues, Totals: h.totals})
}

// deadline returns the network's deadline, from which all timers follow. It is the
// signed set's, so that no keeper can shorten the life of the trash.
func (h *Host) deadline() settings.Deadline { return h.cfg.Self.Trust().Set().Deadline }

// nudge signals on a channel of capacity one, without waiting.
func nudge(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
