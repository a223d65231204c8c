package shelf

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// recent is what this process knows of the slots that it has written. It is in
// memory alone: after a restart every finished slot is kept, and none is known to be synced.
type recent struct {
	// filling is true from the first upload until the seal. For that long the store
	// holds on to the shelf's shared state, even if nobody has it open.
	filling atomic.Bool
	// frees rises, with mu held, after any bytes have been freed.
	frees atomic.Uint64

	mu sync.Mutex
	// unproved has the places of uploads that nobody has challenged or listed, by rising offset. A file is
	// acknowledged only once all its hosts have proved it, so none of these has been. They are the only
	// finished slots that may be freed.
	unproved group.List
	// unsynced has, by offset, the number of the first sync that covers each slot.
	unsynced map[int64]uint64
}

// beingWritten stands for the number of a sync while none can cover the slot.
const beingWritten = math.MaxUint64

// begin notes that a slot is about to be written.
func (r *recent) begin(p group.Place, upload bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.unsynced == nil {
		r.unsynced = map[int64]uint64{}
	}
	if r.unsynced[p.Offset] = beingWritten; upload {
		r.filling.Store(true)
		r.unproved = withPlaces(r.unproved, group.List{p})
	}
}

// end notes that a place's writer will write no more, and which sync covers its work.
func (r *recent) end(p group.Place, sync uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unsynced[p.Offset] = sync
}

// synced forgets the slots that a sync has covered.
func (r *recent) synced(sync uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.unsynced, func(_ int64, need uint64) bool { return need <= sync })
	if len(r.unsynced) == 0 {
		r.unsynced = nil // A map never shrinks.
	}
}

// remove takes a place off the unproved. The caller holds r.mu.
func (r *recent) remove(p group.Place) {
	if from, to := overlapRange(r.unproved, p.Offset, p.End()); slices.Contains(r.unproved[from:to], p) {
		r.unproved = slices.Delete(r.unproved, from, to)
	}
}

// keepAll forgets all uploads, so that any that are still there are kept.
func (r *recent) keepAll() {
	r.filling.Store(false)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unproved = nil
}

func (r *recent) isUnproved(p group.Place) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.unproved.Has(p)
}
