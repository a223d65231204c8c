package gather

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/harddisk"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// frontBytes is what a helper reads of a slot's head and tree.
const frontBytes = 48 << 10

// stormDisk is a host's disk in a storm. A nil one takes no time.
type stormDisk struct {
	harddisk.Disk
	long      int64    // bytes that one seek reads or writes
	arm       link     // which carries nanoseconds
	cached    sync.Map // of channels that are closed once a diskPlace has been read
	unwritten atomic.Int64
	busy      atomic.Int64 // nanoseconds
}

type diskPlace struct {
	group group.ID
	end   int64
}

func newStormDisk(c stormCase) *stormDisk {
	if c.seeks == 0 {
		return nil
	}
	return &stormDisk{Disk: harddisk.Disk{Seeks: c.seeks, Rate: harddisk.Usual.Rate}, long: c.long, arm: link{rate: float64(time.Second)}}
}

func (d *stormDisk) hold(ctx context.Context, length time.Duration) {
	if d.arm.carry(ctx, int(length)) == nil {
		d.busy.Add(int64(length))
	}
}

// read waits for the disk to read some extents of a group's shelf, except what it has read before.
func (d *stormDisk) read(ctx context.Context, id group.ID, extents []disk.Extent) error {
	for _, e := range extents {
		for to := e.To; d != nil && to > e.From && ctx.Err() == nil; to -= d.long {
			read, begun := d.cached.LoadOrStore(diskPlace{id, to}, make(chan struct{}))
			if !begun { // A read that has reached the disk cannot be cancelled.
				d.hold(context.Background(), d.Time(1, float64(min(to-e.From, d.long))))
				close(read.(chan struct{}))
			}
			<-read.(chan struct{})
		}
	}
	return ctx.Err()
}

// write does not wait, as the kernel writes behind.
func (d *stormDisk) write(ctx context.Context, bytes int) {
	if d != nil && d.unwritten.Add(int64(bytes)) > d.long {
		go d.hold(ctx, d.Time(1, float64(d.unwritten.Swap(0))))
	}
}

// doOtherWork takes a share of the disk's time, in bursts, until ctx ends.
func (d *stormDisk) doOtherWork(ctx context.Context, share float64) {
	for d != nil && share > 0 && sleep(ctx, harddisk.UntilBurst(share)) == nil {
		go d.hold(ctx, harddisk.Burst)
	}
}

// checkingShelf is a [Shelf] that checks each rebuilt slot against its root, and keeps nothing.
type checkingShelf struct{}

func (checkingShelf) Slot(int64) (*slot.Stored, error) { return nil, slot.ErrAbsent }

func (checkingShelf) Restore(_ group.Place, head slot.Head, write func(io.Writer) error) error {
	hasher := head.Layout().NewBodyHasher()
	if err := write(hasher); err != nil {
		return err
	} else if root, _ := hasher.Sum(); root != head.Roots[0] {
		return slot.ErrDamaged
	}
	return nil
}
