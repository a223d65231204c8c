package upload

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

var (
	errStalled = errors.New("it stalled, or is far slower than the others")
	// errCutShort ends a slot through no fault of its host.
	errCutShort = errors.New("cut short")
)

// attempt is one try at sending some slots of a file, all at once.
type attempt struct {
	*delivery
	feeds   map[int]*feed // by index
	ended   chan outcome
	reading atomic.Bool // the encoder is at work, and not waiting for a host

	pingedAt time.Time // when it began to ping the present stragglers
	gaveUp   bool      // on a host, for its ping
}

type outcome struct {
	index int
	err   error
}

// send sends the given slots, and returns the errors of those that failed, by
// index. Its own error is for what no other host would cure.
func (d *delivery) send(ctx context.Context, indexes []int) (map[int]error, error) {
	if d.unbudgeted { // It must not wait for the budget, whose holders may be waiting for this ticket.
		if err := core.Enter(ctx, d.uploader.unbudgetedSends); err != nil {
			return nil, err
		}
		defer func() { <-d.uploader.unbudgetedSends }()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	d.uploader.uplink.noteSend()
	v := &attempt{delivery: d, feeds: make(map[int]*feed, len(indexes)), ended: make(chan outcome, len(indexes))}
	for _, i := range indexes {
		v.feeds[i] = newFeed(ctx, d.files, i, d.core.Throttle.Up)
		d.watch.restart(i)
		go v.upload(i, v.feeds[i])
	}
	encoded := make(chan error, 1)
	go func() {
		err := v.encode(ctx)
		if encoded <- err; err != nil {
			cancel()
		}
	}()
	failed := v.await()
	return failed, <-encoded
}

func (v *attempt) upload(index int, f *feed) {
	req := api.SlotUpload{Ticket: v.offer.Ticket, Index: index}
	_, err := api.PutSlot.Do(f.ctx, v.core.RPC, v.offer.Hosts[index], req, f, v.slotSize())
	if err != nil && f.ctx.Err() != nil {
		err = context.Cause(f.ctx)
	}
	f.stop(nil)
	v.ended <- outcome{index, err}
}

// encode fills the feeds of a large file, for as long as any of them runs.
func (v *attempt) encode(ctx context.Context) error {
	if v.files[0].bodies != nil {
		return nil
	}
	v.reading.Store(true)
	defer v.reading.Store(false)
	err := v.files[0].encodeAgain(ctx, func(stripe *slot.EncodedStripe) error {
		v.reading.Store(false)
		defer v.reading.Store(true)
		wanted := false
		for _, f := range v.feeds {
			wanted = f.push(stripe) || wanted
		}
		if !wanted {
			return errCutShort
		}
		return nil
	})
	if err != nil && !errors.Is(err, errCutShort) {
		return err
	}
	for _, f := range v.feeds {
		f.flush()
		close(f.queue)
	}
	return nil
}

// await collects the outcomes, and stops the slots that are not worth waiting for.
func (v *attempt) await() map[int]error {
	failed := map[int]error{}
	running := make(map[int]*feed, len(v.feeds))
	for i, f := range v.feeds {
		running[i] = f
	}
	// Time is counted in ticks, so that a pause of this process blames no host.
	interval := min(v.timing.SlowHost/20, 100*time.Millisecond)
	tick := time.NewTicker(interval)
	defer tick.Stop()
	var doomed <-chan time.Time
	for len(running) > 0 {
		select {
		case o := <-v.ended:
			delete(running, o.index)
			if o.err == nil {
				continue
			}
			failed[o.index] = o.err
			if doomed == nil && !v.mayRetry(o.err) {
				// Linger, to learn of the other bad hosts too and avoid them all at once.
				doomed = time.After(2 * interval)
			}
		case <-doomed:
			for _, f := range running {
				f.stop(errCutShort)
			}
		case <-tick.C:
			strides, ourTurn := v.look(running)
			for _, i := range v.watch.observe(interval, strides, ourTurn) {
				running[i].stop(errStalled)
			}
			for _, i := range v.silentSlots() {
				running[i].stop(errHostSilent)
			}
			v.report(running)
		}
	}
	return failed
}

// look returns where each slot stands, and whether any waits for this client.
func (v *attempt) look(running map[int]*feed) (strides []slotProgress, ourTurn bool) {
	strides, ourTurn = make([]slotProgress, len(v.offer.Hosts)), v.reading.Load()
	for i, f := range running {
		throttled := f.throttled.Load()
		strides[i] = slotProgress{sent: f.sent.Load(), pending: !f.waiting.Load() && !throttled}
		ourTurn = ourTurn || throttled
	}
	return strides, ourTurn
}

func (v *attempt) report(running map[int]*feed) {
	var left int64
	for _, f := range running {
		left += v.slotSize() - f.sent.Load()
	}
	size := v.files[0].entry.Size
	share := float64(left) / float64(v.slotSize()*int64(len(v.offer.Hosts)))
	v.options.Progress(size-int64(share*float64(size)), size)
}
