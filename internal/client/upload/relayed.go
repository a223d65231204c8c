package upload

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/client/scatter"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/buffers"
)

// sendQuickest is [delivery.send], through the hosts' relays if that is quicker. Only a ticket's first attempt may be relayed.
func (d *delivery) sendQuickest(ctx context.Context, indexes []int, first bool) (map[int]error, error) {
	if !first {
		return d.send(ctx, indexes)
	} else if !d.ticketNamesItsHosts() || !d.uploader.relays.Prefers(ctx, d.offer.Ticket, d.isBadRelay) {
		began := time.Now()
		failed, err := d.send(ctx, indexes)
		if err == nil && len(failed) == 0 {
			d.uploader.relays.NoteDirect(entriesOf(d.files), time.Since(began))
		}
		return failed, err
	}
	failed, left, err := d.sendRelayed(ctx)
	for _, cause := range failed {
		if !d.mayRetry(cause) {
			return failed, err
		}
	}
	if err != nil || len(left) == 0 {
		return failed, err
	}
	more, err := d.send(ctx, left)
	maps.Copy(failed, more)
	return failed, err
}

// freeIfRelayed gives back a large file's share of the memory budget once it has been encoded, if the uplink has room for more files. Relays need none
// of the share, and the budget admits only six such files, which spend most of their time on round trips. The caller must call done.
func (s *store) freeIfRelayed(freeMemory func()) (done func()) {
	if s.files[0].bodies == nil {
		done = s.uploader.relays.Reserve(s.files[0].entry)
	}
	if s.unbudgeted = done != nil; !s.unbudgeted {
		return func() {}
	}
	freeMemory()
	return done
}

// ticketNamesItsHosts reports whether the ticket lets relays call the very hosts that this client is to challenge.
func (d *delivery) ticketNamesItsHosts() bool {
	ticket, err := d.offer.Ticket.Peek()
	return err == nil && ticket.Relays != nil && slices.Equal(ticket.Relays.Hosts, d.offer.Hosts)
}

func (d *delivery) isBadRelay(host identity.ID) bool { return d.bad.has(host, relayLostBlocks) }

func entriesOf(files []*encodedFile) (entries []slot.Entry) {
	for _, file := range files {
		entries = append(entries, file.entry)
	}
	return entries
}

// sendRelayed is an [attempt] whose slots come through relays. Hosts are watched as in any other, but only while it is their own turn,
// so none is given up for what a relay did. It also returns the slots that are left to be sent directly, through nobody's fault.
func (d *delivery) sendRelayed(ctx context.Context) (failed map[int]error, left []int, _ error) {
	d.uploader.uplink.noteSend()
	n := len(d.offer.Hosts)
	v := &attempt{delivery: d, feeds: make(map[int]*feed, n), ended: make(chan outcome, n)}
	job := scatter.Job{
		Ticket: d.offer.Ticket, Relaying: v.reading.Store, IsBadRelay: d.isBadRelay,
		NoteBadRelay: func(host identity.ID, until time.Time) { d.bad.note(host, relayLostBlocks, until) },
	}
	verifiers := make([]*slot.Verifier, len(d.files))
	for i, file := range d.files {
		var err error
		if verifiers[i], err = slot.NewVerifier(file.entry, file.tree); err != nil {
			return nil, nil, errMiscoded
		}
		job.Heads = append(job.Heads, file.head...)
	}
	job.ReadStripe = func(place int, stripe int64, data []byte) error {
		return ReadFailure(cmp.Or(d.files[place].readStripe(stripe, data), verifiers[place].Check(stripe, data)))
	}
	for i, host := range d.offer.Hosts {
		f := &feed{index: i}
		f.ctx, f.stop = context.WithCancelCause(ctx)
		f.waiting.Store(true)
		v.feeds[i] = f
		d.watch.restart(i)
		job.Slots = append(job.Slots, scatter.Slot{Context: f.ctx, Progress: d.followRelayed(f, host), End: func(err error) {
			if errors.Is(err, scatter.ErrSendDirectly) {
				left, err = append(left, i), nil
			} else if err != nil && f.ctx.Err() != nil {
				err = context.Cause(f.ctx)
			}
			f.stop(nil)
			v.ended <- outcome{i, err}
		}})
	}
	ran := make(chan error, 1)
	go func() { ran <- d.uploader.relays.Run(ctx, job) }()
	failed = v.await()
	err := <-ran
	slices.Sort(left)
	return failed, left, err
}

// followRelayed returns what keeps a feed's state for the [stallWatch]. That waits for socket buffers
// to drain before it has a host pinged. A host's reports hide nothing, so here a silence is enough.
func (d *delivery) followRelayed(f *feed, host rpc.Peer) func(float64, bool) {
	size, moved := d.slotSize(), time.Now()
	return func(part float64, hostsTurn bool) {
		f.waiting.Store(!hostsTurn)
		if sent := int64(part * float64(size)); sent != f.sent.Swap(sent) || !hostsTurn {
			moved = time.Now()
		} else if time.Since(moved) > pingGap+2*d.core.RPC.Latency().RoundTrip() {
			d.core.Pinger.Ping(host)
			moved = time.Now()
		}
	}
}

// readStripe fills data with a stripe. A small file is not read again, as its caller may have left a batch that is still sending it.
func (c *encodedFile) readStripe(number int64, data []byte) error {
	offset, _, at, size := c.entry.Layout().Stripe(number)
	if c.bodies == nil {
		if n, err := c.file.ReadAt(data, offset); n < len(data) {
			return err
		}
		return nil
	}
	blocks := make([][]byte, len(c.bodies))
	for i, body := range c.bodies {
		blocks[i] = body[at:][:size]
	}
	room := buffers.Borrow(c.entry.Code.Padded(len(data)))
	defer buffers.GiveBack(room)
	stripe, err := c.entry.Layout().Decode(*room, number, blocks)
	if err == nil {
		copy(data, stripe.Data())
	}
	return err
}
