package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/pause"
	"github.com/ferrowood/holdfast/internal/wire"
)

// maxVolleys is how often slots are sent under one ticket.
const maxVolleys = 4

var errUnproved = errors.New("it failed its first proof")

// delivery is the life of one ticket.
type delivery struct {
	*store
	keeper wire.Peer
	offer  wire.OfferReply
	watch  *stallWatch
}

// deliver sends the slots and has them committed. Nil is the acknowledgement.
// Any other outcome gives the ticket back.
func (s *store) deliver(ctx context.Context, keeper wire.Peer, offer wire.OfferReply) error {
	n := s.cargo.entry.Code.N
	d := &delivery{s, keeper, offer, newStallWatch(n, s.timing.patience, s.stalls)}
	failed, err := d.run(ctx)
	if err == nil && len(failed) == 0 {
		return nil
	}
	blamed := culprits(failed, n)
	d.abandon(ctx, err, blamed)
	if err != nil {
		return err
	}
	return d.blame(failed, blamed)
}

// run returns no failures and no error only if the keeper says Stored, and the
// hosts confirm it.
func (d *delivery) run(ctx context.Context) (failed map[int]error, err error) {
	if _, err := d.ticketedCopy(); err != nil {
		return nil, err
	}
	ticket, lapse := context.WithCancelCause(ctx)
	defer lapse(nil)
	go d.renew(ticket, lapse)

	indexes := make([]int, len(d.offer.Hosts))
	for i := range indexes {
		indexes[i] = i
	}
	for volleys := 1; ; volleys++ {
		failed, err = d.send(ticket, indexes)
		if ticket.Err() != nil {
			return nil, context.Cause(ticket)
		}
		if err == nil && len(failed) == 0 {
			// Not under the ticket's context: committing it makes it lapse.
			failed, err = d.commit(ctx)
		}
		if err != nil {
			return nil, err
		}
		if len(failed) == 0 || volleys == maxVolleys || !d.mend(ticket, failed, volleys) {
			return failed, nil
		}
		indexes = slices.Sorted(maps.Keys(failed))
	}
}

// renew keeps the ticket alive until ctx ends, which a stalled send soon brings
// about. It calls lapse if the ticket is surely dead, so that no more is sent in vain.
func (d *delivery) renew(ctx context.Context, lapse context.CancelCauseFunc) {
	lease := max(d.offer.Lease, d.timing.pause)
	renewed := time.Now()
	for pause.For(ctx, lease/4) {
		call, cancel := context.WithTimeout(ctx, lease)
		_, err := wire.Renew.Do(call, d.client.wire, d.keeper, d.offer.ID)
		cancel()
		d.client.replies.note(d.keeper, err)
		switch {
		case err == nil:
			renewed = time.Now()
		case wire.CodeOf(err) == wire.Conflict:
			lapse(err)
		case ctx.Err() == nil && time.Since(renewed) > max(lease, d.timing.silence):
			d.client.keepers.Failed(d.keeper)
			lapse(because(err, Unavailable, "keeper %s was lost in mid-store", d.keeper.Addr))
		}
	}
}

// commit challenges the hosts while the keeper does, so that it adds no round trip.
// It is no part of the upload, since a host keeps for good what it has proved.
func (d *delivery) commit(ctx context.Context) (map[int]error, error) {
	if err := d.options.unchanged(); err != nil {
		return nil, err
	}
	sent, err := d.ticketedCopy() // again, as hosts may have been replaced
	if err != nil {
		return nil, err
	}
	confirming, cancel := context.WithCancel(ctx)
	defer cancel()
	unconfirmed := make(chan map[int]error, 1)
	go func() { unconfirmed <- d.confirm(confirming, sent, true) }()
	reply, err := attend(ctx, d.store, d.keeper, wire.Commit, d.offer.ID)
	if err != nil {
		return nil, err
	} else if reply.Stored {
		return nil, d.unconfirmed(d.keeper, true, sent.Hosts, <-unconfirmed)
	}
	failed := map[int]error{}
	for _, i := range reply.Failed {
		if i >= 0 && i < len(d.offer.Hosts) {
			failed[i] = errUnproved
		}
	}
	if len(failed) == 0 {
		return nil, wire.Errorf(wire.Conflict, "keeper %s did not commit the file", d.keeper.Addr)
	}
	return failed, nil
}

// mendable reports whether a slot that failed so may yet be stored under this ticket.
func (d *delivery) mendable(err error) bool { return d.offer.Alone || wire.CodeOf(err) == Busy }

// mend makes the failed slots ready to be sent again, and reports whether it
// could. A busy host is waited for. In a group of its own, a file swaps the
// hosts that failed, and those that stay busy. One that the keeper finds sound has
// a second chance, as insisting makes a copy that no other operator shares.
func (d *delivery) mend(ctx context.Context, failed map[int]error, volleys int) bool {
	var swap []int
	var wait time.Duration
	for i, err := range failed {
		switch {
		case !d.mendable(err):
			return false
		case wire.CodeOf(err) == Busy && (volleys == 1 || !d.offer.Alone):
			wait = max(wait, d.timing.backoff(volleys, min(RetryAfter(err), d.timing.brief)))
		default:
			swap = append(swap, i)
		}
	}
	if 2*len(swap) > len(d.offer.Hosts) {
		return false // The fault is ours, or the ticket's.
	}
	for _, i := range swap {
		req := wire.ReplaceRequest{Ticket: d.offer.ID, Index: i, Insist: d.avoid(d.offer.Hosts[i].ID)}
		if host, err := attend(ctx, d.store, d.keeper, wire.Replace, req); err == nil {
			d.offer.Hosts[i] = host
		} else if !errors.Is(err, wire.ErrHostSound) {
			return false
		}
	}
	return pause.For(ctx, wait)
}

// culprits returns the indexes of the hosts that are to blame for a failed
// delivery. When most fail, it is not their fault.
func culprits(failed map[int]error, n int) []int {
	var blamed []int
	for i, err := range failed {
		if !errors.Is(err, errCutShort) {
			blamed = append(blamed, i)
		}
	}
	if 2*len(blamed) > n {
		return nil
	}
	slices.Sort(blamed)
	return blamed
}

// blame makes the store's next offer wiser, and names a host that failed.
func (d *delivery) blame(failed map[int]error, blamed []int) error {
	for _, i := range blamed {
		d.avoid(d.offer.Hosts[i].ID)
	}
	var example error
	stalled, busy := false, true
	for i, err := range failed {
		stalled, busy = stalled || errors.Is(err, errStalled), busy && wire.CodeOf(err) == Busy
		if !errors.Is(err, errCutShort) {
			example = because(err, Busy, "host %s did not take its slot", d.offer.Hosts[i].Addr)
		}
	}
	if stalled {
		d.stalls++
	}
	if busy {
		return fmt.Errorf("%w: %w", errCrowded, example)
	}
	return example
}

// abandon frees the ticket's place and those who wait on it, even when the
// caller has gone. If it fails, the ticket lapses by itself.
func (d *delivery) abandon(ctx context.Context, reason error, blamed []int) {
	within := d.timing.silence
	if ctx.Err() != nil || CodeOf(reason) == Unavailable {
		within = flushTime // The caller is leaving, or the keeper is not likely to hear.
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), within)
	defer cancel()
	_, _ = wire.Abandon.Do(ctx, d.client.wire, d.keeper, wire.AbandonRequest{Ticket: d.offer.ID, Failed: blamed})
}
