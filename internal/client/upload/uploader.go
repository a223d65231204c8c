// Package upload stores files. A store offers a file to a keeper, delivers its slots under the ticket that it gets, and tries
// again until a keeper says that the file is stored and its hosts prove that to this client. Nothing else acknowledges it.
//
//	one store           put.go, store.go, offer.go, retry.go, badhosts.go
//	one ticket          deliver.go, confirm.go
//	its slots' bytes    encode.go, send.go, feed.go, stall.go, relayed.go
//	small files         batch.go
//	large files         putparts.go, partwriter.go, spool.go
//	a name's version    version.go
//	a term              term.go
//	a dry run           rehearsal.go
package upload

import (
	"context"
	"errors"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/scatter"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/secrets"
	"github.com/ferrowood/holdfast/internal/system/cpu"
)

// The public package documents these.
var (
	ErrTooLarge error = rpc.Errorf(rpc.Usage, "the file is larger than 262,144 parts, which is 64 TiB unless this is a test network: split it")
	ErrSpoiled        = errors.New("no more tries are made, as each may leave a copy")
	ErrChanged  error = rpc.Errorf(rpc.Failed, "the file changed while it was being stored, so it is not acknowledged: store it again once it is at rest")
)

// A Finder says where the swarm has a file already.
type Finder interface {
	LocationsOf(context.Context, slot.ContentID) iter.Seq[api.Location]
}

// Roots is told the root of each file that is acknowledged.
type Roots interface {
	Add(cid slot.ContentID, root slot.Hash, size int64)
}

// Uploader has the limits and the knowledge that all of a client's stores share. It is safe for concurrent use.
type Uploader struct {
	core         *core.Core
	finder       Finder
	roots        Roots
	allowSecrets bool
	ownSecrets   func() *secrets.Own

	memory          *semaphore.Weighted // bytes that stores may hold; see memoryBudget
	spareStripes    spareStripes
	spareSpools     *semaphore.Weighted // see [spools]
	unbudgetedSends chan struct{}       // has an element for each store that sends directly without a share of memory
	batcher         batcher
	inParts         partsQueue
	limiter         *ticketLimiter
	refused         refusedQueue
	uplink          *uplink
	relays          *scatter.Sender

	bad         badHosts // the rows that stores share
	keeperWatch keeperWatch
	heldUp      atomic.Int64 // see [Uploader.HeldUp]
	offered     atomic.Int64 // when a keeper last answered an offer, in Unix nanoseconds
}

func since(unixNano *atomic.Int64) time.Duration { return time.Since(time.Unix(0, unixNano.Load())) }

// New returns an uploader whose streams may have as many more temporary files as spareSpools allows.
func New(c *core.Core, finder Finder, roots Roots, spareSpools *semaphore.Weighted, allowSecrets bool) *Uploader {
	return &Uploader{
		core: c, finder: finder, roots: roots, allowSecrets: allowSecrets, ownSecrets: sync.OnceValue(func() *secrets.Own { return ownSecretsOf(c) }),
		memory: semaphore.NewWeighted(memoryBudget), spareSpools: spareSpools, limiter: newTicketLimiter(cpu.Overloaded), uplink: newUplink(),
		keeperWatch: keeperWatch{core: c}, relays: scatter.New(c), unbudgetedSends: make(chan struct{}, maxUnbudgetedSends),
	}
}

// Options are those of one store. Begin with [NewOptions]. The public package documents most of them.
type Options struct {
	Progress  func(done, size int64)
	Unchanged func() error // fails if the file has been written to
	Following func() int64 // see [api.OfferRequest]
	Spare     int64        // bytes of the quota that must stay free
	Expected  int64        // the size of a stream, if it was given
	ReadBack  bool
	FileName  string
	Searched  bool // for secrets, by the caller
	Term      settings.Term

	// These are told of the acknowledgement.
	Root      *slot.Hash
	Acked     *Copy
	Ends      *time.Time // is left alone for a permanent file
	PartAcked func(offset int64, acked Copy)

	began   time.Time    // when the upload did, if it has a term
	as      slot.Entry   // gives the kind and the parameter
	onlyAs  []slot.Entry // if there are any, a file that encodes as none of them is not offered
	version *Version     // nil unless it is a version of a name
}

// NewOptions returns the defaults.
func NewOptions() Options {
	return Options{
		Progress: func(_, _ int64) {}, Unchanged: func() error { return nil }, Following: func() int64 { return 0 },
		Root: new(slot.Hash), Acked: new(Copy), Ends: new(time.Time), PartAcked: func(int64, Copy) {},
	}
}
