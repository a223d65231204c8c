// Package host is a volunteer's node. It keeps shelves, proves that it does, serves them to readers, and
// acts only on what a keeper has signed.
//
// This package has the handlers ([Host.route] lists them) and the background tasks ([Host.Run]). Package
// shelf is the disk, rebuild runs rebuilds, link shares out the network link, nat finds the host's address,
// and traffic counts its bytes.
//
//	store     upload.go, relaying.go, confirm.go, fingerprint.go, orders.go
//	prove     prove.go, prooflimit.go, sums.go, verify.go, check.go, scrub.go
//	read      read.go, and for readers who reach no keeper locate.go, roster.go
//	repair    rebuild.go
//	names     commitnotes.go, notefiles.go
//	handover  handover.go, successor.go, trash.go
//	memory    limits.go
//	its owner status.go, budget.go, moved.go
//	keepers   join.go, presence.go, state.go, voucher.go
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

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/host/link"
	"github.com/ferrowood/holdfast/internal/host/nat"
	"github.com/ferrowood/holdfast/internal/host/rebuild"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/host/tags"
	"github.com/ferrowood/holdfast/internal/host/traffic"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/cpu"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

// Config describes a host.
type Config struct {
	Self    *identity.Self // must trust a signed set
	DataDir string
	Addr    string // where others can reach it, unless Locate is set
	Region  string
	Keepers []rpc.Peer // any one of them can name the rest
	Hosts   []rpc.Peer // from its invitation, to ask for the keepers if none of those answers

	Space    int64      // most bytes of disk to use; zero for no limit
	DiskID   uint32     // see [disk.ID]; zero if no other host can be on its disk
	Traffic  int64      // most bytes to move in a month, as far as taking fewer shelves can ensure that; zero for no limit
	Up, Down int64      // its link, in bytes a second; zero to have it find the limit
	Disk     int64      // bytes a second that its disk reads; zero if unknown
	Source   netip.Addr // where its own connections come from; optional
	Log      *slog.Logger

	// FS stands in for DataDir, and Dial for TCP. Both are optional.
	FS   disk.FS
	Dial rpc.Dial

	// Locate is asked before each join, with the IP that a keeper sees, and every keeper that is known. Optional.
	Locate func(ctx context.Context, seen netip.Addr, keepers []rpc.Peer) (nat.Address, error)
	// Leaving says whether the owner wants the shelves moved. Optional.
	Leaving func() bool

	// Vouchers are the host's own, already checked. Without one it is a guest.
	Vouchers identity.Vouchers
	// SaveVouchers writes them where they outlast DataDir. Without it the host accepts no new one.
	SaveVouchers func(identity.Vouchers) error
}

// Host is a host. Make one with [New].
type Host struct {
	cfg     Config
	log     *slog.Logger
	boot    uint64
	started time.Time

	processor cpu.Meter

	store   *shelf.Store
	state   *savedState
	roster  *savedRoster
	notes   *noteFiles
	tags    *tags.Store
	link    *link.Link
	disk    diskTurns
	traffic traffic.Meter
	client  *rpc.Client
	server  *rpc.Server
	keepers *api.Keepers
	contact contact

	monthMeter monthMeter
	taken      taken
	writes     writeCheck

	gatherer   *gather.Gatherer
	rebuilder  *rebuild.Rebuilder
	proofs     atomic.Int32 // challenges being answered
	reads      atomic.Int32 // reads being served to readers
	helps      atomic.Int32 // reads being served to rebuilders
	relayHolds atomic.Int32 // what relaying has taken of uploads, besides the slots themselves
	readers    servedMeter
	rebuilders servedMeter
	complaints chan api.Complaint

	vouchers vouchers
	rejoin   chan struct{} // signals that the keepers lack the host's voucher

	besideMu sync.Mutex // held from the note of a shelf in state.Beside until it exists

	uploads    *uploadLimiter
	locates    *locateLimiter
	proving    proofLimiter
	verifies   verifyQueue
	confirms   *confirmQueue
	checker    *checker
	handovers  *handovers
	drops      *savedDrops
	suspects   chan slotAt
	rebuilt    chan rebuiltShelf
	trashNeeds trashNeeds
	trashDue   chan struct{}
	scrubDue   chan struct{}
	joined     chan struct{}
	pinged     chan struct{}
	marksRead  chan struct{} // closed once state has taken in the marks on the shelves

	fingerprints limiter
	permits      permitExpiry

	damageLoaded atomic.Bool // the shelves that were damaged before the start have been checked again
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
		state:     loadState(fsys, cfg.Self.Trust(), cfg.Log),
		link:      link.New(cfg.Up, cfg.Down),
		disk:      newDiskTurns(),
		roster:    loadRoster(fsys, cfg.Self.Trust()),
		notes:     &noteFiles{fs: fsys},
		writes:    writeCheck{fs: fsys, due: make(chan struct{}, 1)},
		rebuilt:   make(chan rebuiltShelf, maxRebuiltShelves),
		locates:   newLocateLimiter(),
		uploads:   newUploadLimiter(),
		proving:   newProofLimiter(),
		verifies:  newVerifyQueue(),
		confirms:  newConfirmQueue(),
		handovers: newHandovers(),
		drops:     loadDrops(fsys),
		suspects:  make(chan slotAt, maxSuspects),
		trashDue:  make(chan struct{}, 1),
		scrubDue:  make(chan struct{}, 1),
		joined:    make(chan struct{}, 1),
		pinged:    make(chan struct{}, 1),
		marksRead: make(chan struct{}),

		complaints:   make(chan api.Complaint, maxComplaints),
		rejoin:       make(chan struct{}, 1),
		fingerprints: make(limiter, fingerprintsAtOnce),
	}
	h.vouchers.set(cfg.Vouchers)
	h.monthMeter.month, h.taken.counted = h.state.get().Month, h.state.get().Slots
	store, err := shelf.Open(fsys, shelf.Options{
		Reserve: true,
		Host:    cfg.Self, Space: cfg.Space, LastLimit: h.state.get().Limit, Trust: cfg.Self.Trust(), Deadline: h.deadline,
		Needed: h.trashNeeds.needed, Useful: h.trashNeeds.useful, Recheck: h.recheckTrash,
	})
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", cfg.DataDir, err)
	}
	if h.store = store; store.NoHoles() {
		h.log.Warn("this file system has no sparse files, so the host could not keep to its space; it serves what it has, and takes nothing new")
	}
	h.client = rpc.NewClient(cfg.Self, rpc.ClientOptions{MaxIdle: maxIdle, Dial: cfg.Dial, Source: cfg.Source, Pacer: h.link, Prepare: h.link.PrepareDial, Watch: h.traffic.Watch})
	h.server = rpc.NewServer(cfg.Self, rpc.ServerOptions{
		Pacer: h.link, Log: h.log, StallTimeout: h.stallTimeout, MaxConns: maxConns, Turns: readTurns, LargeBudget: largeBudget,
	})
	h.keepers = api.NewKeepers(h.client, cfg.Keepers)
	h.keepers.Learn(h.state.get().Keepers)
	h.gatherer = gather.New(h.client, gather.Options{Complain: h.complain, Lender: h.uploads})
	h.rebuilder = rebuild.New(rebuild.Config{Spend: h.spend, Store: store, Gatherer: h.gatherer, Deadline: h.deadline, Down: h.down, Log: h.log, Sealed: h.wantCommitNotes})
	h.tags = tags.New(store, h.client)
	h.checker = newChecker(h.diskInUse)
	h.route()
	return h, nil
}

func (h *Host) route() {
	api.Ping.Handle(h.server, h.ping)
	api.Unpinged.Handle(h.server, h.tellUnpinged)
	api.Distrust.Handle(h.server, h.distrust)
	api.AdoptSet.Handle(h.server, h.adoptSet)
	api.ShowKeepers.Handle(h.server, h.showKeepers)
	api.GiveVoucher.Handle(h.server, h.takeVoucher)
	api.PingProbe.Handle(h.server, h.pingProbe)
	api.Echo.Handle(h.server, echo)
	api.Prove.Handle(h.server, h.proveToKeeper)
	h.routeSums()
	api.Verify.Handle(h.server, h.verify)
	api.Confirm.Handle(h.server, h.confirm)
	api.SaveCommitNote.Handle(h.server, h.saveCommitNote)
	api.ShowCommitNotes.Handle(h.server, h.showCommitNotes)
	api.OpenShelf.Handle(h.server, h.openShelf)
	api.PutSlot.Handle(h.server, h.putSlot)
	h.routeRelaying()
	api.DiscardSlot.Handle(h.server, h.discardSlot)
	api.SealShelf.Handle(h.server, h.sealShelf)
	api.DropShelf.Handle(h.server, h.dropShelf)
	api.RestoreTrash.Handle(h.server, h.restoreTrash)
	api.PurgeShelf.Handle(h.server, h.purgeShelf)
	api.CopySlots.Handle(h.server, h.copySlots)
	api.ListSuccessor.Handle(h.server, h.listSuccessor)
	api.AskSuccessor.Handle(h.server, h.askSuccessor)
	api.SinceScrub.Handle(h.server, h.sinceScrub)
	api.ListDrops.Handle(h.server, h.drops.list)
	api.ShowDrop.Handle(h.server, h.drops.show)
	api.AskOtherShelves.Handle(h.server, h.askOtherShelves)
	api.ProveSuccessor.Handle(h.server, h.proveSuccessor)
	api.Inventory.Handle(h.server, h.inventory)
	api.Describe.Handle(h.server, h.describe)
	api.DescribeTrashed.Handle(h.server, h.describeTrashed)
	api.ReadShelf.Handle(h.server, h.readShelf)
	api.Locate.Handle(h.server, h.locateFiles)
	api.SaveRoster.Handle(h.server, h.saveRoster)
	api.ShowRoster.Handle(h.server, h.showRoster)
	api.AskLoad.Handle(h.server, h.askLoad)
	api.Rebuild.Handle(h.server, h.startRebuild)
	api.AwaitRebuild.Handle(h.server, h.awaitRebuild)
	api.ShowProgress.Handle(h.server, h.showProgress)
	api.ShowOrders.Handle(h.server, h.showOrders)
	api.ListDamage.Handle(h.server, h.listDamage)
	api.ScrubShelf.Handle(h.server, h.orderScrub)
	api.EndRebuild.Handle(h.server, h.endRebuild)
	api.ReadProbe.Handle(h.server, h.readProbe)
}

// Run serves on listener until ctx ends, which is no error. It returns once all
// of the host's work has stopped. A host runs only once.
func (h *Host) Run(ctx context.Context, listener net.Listener) error {
	ctx, stop := context.WithCancel(ctx)
	var work sync.WaitGroup
	for _, task := range []func(context.Context){
		h.readMarks, h.stayJoined, h.askForSet, h.checkSuspects, h.scrub, h.scrubAsOrdered, h.housekeep, h.tendTrash, h.findLimits, h.rebuilder.Run, h.sendComplaints, h.expirePermits,
		h.indexShelves, h.fetchCommitNotes, h.checkWrites,
	} {
		work.Go(func() { guard.Loop(ctx, task) })
	}
	err := h.server.Serve(ctx, h.traffic.Listen(h.link.Listen(listener)))
	stop()
	work.Wait()
	h.client.Close()
	h.save()
	if err := h.store.DiscardAllUnproved(); err != nil {
		h.log.Warn("cannot free the slots of unfinished stores, so they stay until a purge", "error", err)
	}
	return err
}

// housekeep saves the host's state, at once when that is urgent, and clears away the commit notes and tags of shelves that have gone.
func (h *Host) housekeep(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-h.state.urgent:
		case <-time.After(h.deadline().Grace()):
			h.notes.prune(h.store)
		}
		h.store.PruneSidecars(!h.usesSums())
		h.save()
	}
}

// save writes the host's state. A failure does little harm, since keepers will send again all that is theirs.
func (h *Host) save() {
	limit, month, slots, reached := h.store.LastLimit(), h.month(), h.taken.slots(), h.lastReached()
	h.state.update(func(r *state) { r.Limit, r.Month, r.Slots, r.Reached = limit, month, slots, reached })
	if h.damageLoaded.Load() {
		damaged := sample(h.store.Damaged(), maxDamagedSaved)
		h.state.update(func(r *state) { r.Damaged = damaged })
	}
	if err := h.state.save(); err != nil {
		h.log.Warn("cannot save the host's state", "error", err)
		signal(h.writes.due)
	}
}

// findLimits finds the link's capacity from the delay to a keeper. A keeper's link carries no files, so any
// queue on the way is the host's own. It lets the join go first, since keepers may have thousands of those to answer.
func (h *Host) findLimits(ctx context.Context) {
	select {
	case <-h.joined:
	case <-time.After(h.deadline().Grace() / 4): // Reads go on without a quorum, and joins do not.
	case <-ctx.Done():
		return
	}
	meter := link.NewDelayMeter(h.client, h.cfg.Source, h.cfg.Dial, func() (rpc.Peer, bool) {
		if keepers := h.keepers.Ranked(h.ownKeeperFirst()); len(keepers) > 0 {
			return keepers[0], true
		}
		return rpc.Peer{}, false
	})
	h.link.FindLimits(ctx, link.Gauges{Queues: meter.Queues, Totals: h.totals})
}

// deadline returns the network's deadline, from which most timers follow. It is the
// signed set's, so that no keeper can shorten the life of the trash.
func (h *Host) deadline() settings.Deadline { return h.cfg.Self.Trust().Set().Deadline }

// firstRound returns the first wait of a task that runs once in a grace. It is random, or hosts that start
// together would for ever call the keepers together, and read a disk that they share together.
func (h *Host) firstRound() time.Duration { return h.deadline().Grace() - rand.N(h.deadline().Grace()) }

// signal sends on a channel of capacity one, without waiting.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
