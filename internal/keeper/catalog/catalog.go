// Package catalog is a keeper's view of what all keepers agree on: hosts,
// groups, and which files lie where.
//
// The truth is in etcd. A [Catalog] mirrors all of it in memory, so reads cost
// no round trip and go on, as hints, when there is no quorum. What has left
// etcd, the packing lists of indexed groups, is in an [index.Index] on disk.
// Memory therefore grows with groups, and never with files.
//
// Every write is planned against the mirror, is conditional on that plan still
// holding and on this keeper's session, and returns once the mirror shows it.
// One that ends in [ErrNoQuorum] may or may not have happened, and is safe to
// make again.
package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/index"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// The ways in which a write fails. [rpc.CodeOf] knows them.
var (
	// ErrConflict means that the write did not happen, because what it took
	// for granted is no longer so.
	ErrConflict error = rpc.Errorf(rpc.Conflict, "the catalog has changed")
	// ErrNoQuorum means that the outcome is unknown.
	ErrNoQuorum error = rpc.Errorf(rpc.Unavailable, "this keeper is not in touch with a quorum of keepers")
	// ErrFull means that etcd takes no writes from any keeper. The outcome is unknown.
	ErrFull error = api.ErrCatalogFull
)

// Store is as much of etcd's client as a catalog uses.
type Store interface {
	Txn(ctx context.Context) clientv3.Txn
	GetStream(ctx context.Context, key string, opts ...clientv3.OpOption) (clientv3.GetStreamChan, error)
	Watch(ctx context.Context, key string, opts ...clientv3.OpOption) clientv3.WatchChan
	Grant(ctx context.Context, seconds int64) (*clientv3.LeaseGrantResponse, error)
	KeepAliveOnce(ctx context.Context, id clientv3.LeaseID) (*clientv3.LeaseKeepAliveResponse, error)
	Revoke(ctx context.Context, id clientv3.LeaseID) (*clientv3.LeaseRevokeResponse, error)
}

// Options are what a catalog needs from its keeper.
type Options struct {
	Etcd     Store
	Self     rpc.Peer
	Deadline settings.Deadline
	Log      *slog.Logger
	Trust    *identity.Trust // gives the newest set; nil means the first
	CheckSet func() error    // optional; fails if that set has other members than Etcd

	// FS stands in for the folder of the index and the saved mirror. It is optional.
	FS disk.FS

	// OnGroup and OnHost are called by Run, one call at a time, for each record
	// that is loaded or changed. They may read the catalog, but must not wait
	// for a write: the mirror stands still until they return. A record vanishes
	// only long after its group has ended, or when etcd goes back in time, and then a new session begins.
	OnGroup func(*group.Record)
	OnHost  func(Host)
}

// Catalog is safe for concurrent use.
type Catalog struct {
	opts  Options
	log   *slog.Logger
	index *index.Index
	saved *saved

	adding   sync.Mutex // taken before applying
	applying sync.Mutex // held while the mirror and the index change together
	mu       sync.RWMutex
	state    *state
	shown    progress
	clock    clock
	past     past
	session  session
	readOnly session // see [Catalog.readOnlySession]

	reload     chan struct{} // asks the mirror to start afresh
	syncs      chan chan<- error
	commits    chan []*commit
	enrolments chan enrolment
	race       enrolmentRace
	writes     chan *queuedWrite

	helping  atomic.Bool
	resting  atomic.Value              // a string; see [Catalog.SetResting]
	provedMS atomic.Int64              // see [Catalog.SetProved]
	caughtUp atomic.Pointer[time.Time] // see [Catalog.WasCurrentWithin]
	health   health

	sessionIn uint64 // the cluster of this process's last session; for keepSession alone
}

// Open loads what the catalog in dir knew when it was last open. The caller must
// keep other processes out of dir.
func Open(dir string, opts Options) (*Catalog, error) {
	log := cmp.Or(opts.Log, slog.New(slog.DiscardHandler))
	fs := cmp.Or(opts.FS, disk.Dir(dir))
	lists, err := index.Open(fs, log)
	if err != nil {
		return nil, err
	}
	saved, mirror := openSaved(fs, log)
	c := &Catalog{
		opts:       opts,
		log:        log,
		index:      lists,
		saved:      saved,
		state:      mirror,
		reload:     make(chan struct{}, 1),
		syncs:      make(chan chan<- error),
		commits:    make(chan []*commit),
		enrolments: make(chan enrolment),
		writes:     make(chan *queuedWrite),
	}
	c.clock.resume(opts.Deadline, mirror.clock)
	c.indexLists(c.everything().groups)
	return c, nil
}

// Run follows etcd and keeps a session with it, until ctx ends.
func (c *Catalog) Run(ctx context.Context) error {
	c.notify(c.everything())
	var wg sync.WaitGroup
	for _, loop := range []func(context.Context){c.mirror, c.serveSyncs, c.serveCommits, c.serveEnrolments, c.keepSession, c.keepFlushing, c.keepProbing, c.tendIndex} {
		wg.Go(func() { loop(ctx) })
	}
	for range batchSenders {
		wg.Go(func() { c.serveWrites(ctx) })
	}
	wg.Wait()
	return nil
}

// keepFlushing bounds what a keeper that is killed, and comes back without a
// quorum, has forgotten.
func (c *Catalog) keepFlushing(ctx context.Context) {
	for pause.For(ctx, c.opts.Deadline.Retry()) {
		c.flush()
	}
}

// flush syncs the index, and only then the saved catalog, which drops a group's entries once the index has its list.
func (c *Catalog) flush() {
	c.report(&c.health.save, "sync the saved catalog", c.saved.flush(func() error {
		return errors.Join(c.indexAwaiting(), c.report(&c.health.flush, "sync the index", c.index.Flush()))
	}))
}

func (c *Catalog) tendIndex(ctx context.Context) {
	for compacted := time.Now(); pause.For(ctx, time.Second); {
		if time.Since(compacted) > time.Duration(c.opts.Deadline) {
			c.compactIndex(ctx)
			compacted = time.Now()
		}
		if drain(c.index.Emptied()) {
			c.applying.Lock()
			c.wantOnlyListsOf(c.state)
			c.applying.Unlock()
		}
		if err := c.index.Merge(ctx); ctx.Err() == nil {
			c.report(&c.health.merge, "merge the index's runs", err)
		}
	}
}

// Close releases the index. Call it once Run has returned.
func (c *Catalog) Close() error {
	c.flush()
	return c.index.Close()
}

// etcdTimeout is the longest that we wait for one answer from etcd.
func (c *Catalog) etcdTimeout() time.Duration { return min(c.opts.Deadline.Session(), 10*time.Second) }

// retryPause spaces out attempts that fail at once.
const retryPause = 50 * time.Millisecond

// noQuorum makes an error from etcd into an [ErrNoQuorum], or an [ErrFull].
func noQuorum(err error) error {
	if err == nil || errors.Is(err, ErrNoQuorum) || errors.Is(err, ErrFull) {
		return err
	} else if errors.Is(err, rpctypes.ErrNoSpace) {
		return ErrFull
	}
	return fmt.Errorf("%w: %w", ErrNoQuorum, err)
}
