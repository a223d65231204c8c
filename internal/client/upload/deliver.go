package upload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// maxAttempts is how often slots are sent under one ticket, unless hosts are spoiling it: see [delivery.mostAttempts].
const maxAttempts = 4

var errUnproved = errors.New("it failed its first proof")

// delivery is the life of one ticket.
type delivery struct {
	*store
	files  []*encodedFile // those of the store's that are on the ticket
	keeper rpc.Peer
	offer  api.OfferReply
	began  time.Time
	watch  *stallWatch
	tried  []rpc.Peer // the hosts of the latest attempt, some of which may since have been replaced in the offer

	challenged bool // its hosts have been asked for proofs, and keep what they proved
	spoiled    bool // the latest attempt failed at our own challenge, and was not committed
	mismatched bool // the fingerprints of some attempt disagreed
}

// deliver sends the slots and has them committed. Nil is the acknowledgement.
// Any other outcome gives the ticket back.
func (s *store) deliver(ctx context.Context, keeper rpc.Peer, offer api.OfferReply, files []*encodedFile) error {
	n := s.files[0].entry.Code.N
	d := &delivery{store: s, files: files, keeper: keeper, offer: offer, began: time.Now(), watch: newStallWatch(n, s.timing.SlowHost, s.stalls)}
	failed, err := d.run(ctx)
	if err == nil && len(failed) == 0 {
		return nil
	}
	defer d.noteFailedGuests() // once the hosts at fault are among those avoided
	if d.challenged {
		s.copiesLeft++
	}
	blamed := s.hostsAtFault(failed)
	d.discard(ctx, failed)
	d.abandon(ctx, err, blamed)
	if err != nil {
		return err
	} else if d.spoiled {
		return d.unproved(keeper, d.tried, failed)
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
	for attempts := 1; ; attempts++ {
		d.tried, d.spoiled = slices.Clone(d.offer.Hosts), false
		failed, err = d.sendQuickest(ticket, indexes, attempts == 1)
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
		if len(failed) == 0 || attempts >= d.mostAttempts() || !d.prepareRetry(ticket, failed, attempts) {
			return failed, nil
		}
		indexes = slices.Sorted(maps.Keys(failed))
	}
}

// mostAttempts is higher once the hosts of a group of one file keep their slots, as another ticket would make
// another copy. Each of n−k hostile hosts can then cost two attempts.
func (d *delivery) mostAttempts() int {
	if code := d.files[0].entry.Code; d.offer.Alone && d.challenged {
		return maxAttempts + 2*(code.N-code.K)
	}
	return maxAttempts
}

// renew keeps the ticket alive until ctx ends, which a stalled send soon brings
// about. It calls lapse if the ticket is surely dead, so that no more is sent in vain.
func (d *delivery) renew(ctx context.Context, lapse context.CancelCauseFunc) {
	lease := max(d.offer.Lease, d.timing.Pause)
	renewed := time.Now()
	for pause.For(ctx, lease/4) {
		call, cancel := context.WithTimeout(ctx, lease)
		_, err := api.Renew.Do(call, d.core.RPC, d.keeper, d.offer.ID)
		cancel()
		switch {
		case err == nil:
			renewed = time.Now()
		case rpc.CodeOf(err) == rpc.Conflict:
			lapse(err)
		case ctx.Err() == nil && time.Since(renewed) > max(lease, d.timing.Silence):
			d.core.Keepers.Failed(d.keeper)
			lapse(errs.Because(err, rpc.Unavailable, "keeper %s was lost in mid-store", d.keeper.Addr))
		}
	}
}

// commit challenges the hosts while the keeper does, and asks the second keeper meanwhile, so that neither adds a round trip.
// It is no part of the upload, since a host keeps for good what it has proved. In a group of one
// file the client's challenge comes first, as a host can be replaced only before the commit.
func (d *delivery) commit(ctx context.Context) (map[int]error, error) {
	if err := d.options.Unchanged(); err != nil {
		return nil, err
	}
	sent, err := d.ticketedCopy() // again, as hosts may have been replaced
	if err != nil {
		return nil, err
	}
	if err := d.checkStillWanted(ctx); err != nil {
		return nil, err
	}
	d.challenged = true
	suspects, others := d.splitBySuspicion(sent)
	patience := d.patienceFor(sent, d.offer.SlotsSentAgain())
	if failed := d.confirmSuspects(ctx, sent, patience, suspects); len(failed) > 0 {
		d.spoiled = true
		return failed, ctx.Err()
	}
	confirming, cancel := context.WithCancel(ctx)
	defer cancel()
	unconfirmed := make(chan map[int]error, 1)
	if !d.offer.Alone {
		go func() { unconfirmed <- d.confirmSent(confirming, sent, patience, others) }()
	} else if failed := d.confirmSent(ctx, sent, patience, others); len(failed) > 0 {
		d.spoiled = true
		return failed, ctx.Err()
	} else {
		unconfirmed <- nil
	}
	var seconded atomic.Bool
	go func() { seconded.Store(api.AskSecondKeeperAhead(confirming, d.core.Keepers, d.keeper.ID, sent)) }()
	reply, err := callKeeper(ctx, d.store, d.keeper, api.Commit, d.offer.ID)
	if err != nil {
		return nil, err
	} else if reply.Stored {
		d.noteCommit(reply)
		failed := <-unconfirmed
		d.noteUnanswered(sent.Hosts, failed)
		if err = d.unconfirmed(d.keeper, sent.Hosts, failed); err == nil {
			err = d.accept(ctx, d.keeper, sent, acceptance{sent: true, seconded: seconded.Load()})
		}
		return nil, err
	} else if reply.Mismatch != nil {
		d.mismatched = true
		return d.explainMismatch(ctx, *reply.Mismatch)
	}
	failed := map[int]error{}
	for _, i := range reply.Failed {
		if i >= 0 && i < len(d.offer.Hosts) {
			failed[i] = errUnproved
		}
	}
	if len(failed) == 0 {
		return nil, rpc.Errorf(rpc.Conflict, "keeper %s did not commit the file", d.keeper.Addr)
	}
	return failed, nil
}

// checkStillWanted fails if the keeper is lost, or another client has stored the file meanwhile. Proofs would then leave a second copy. It costs
// a round trip, so it asks only after a long upload, or if the ticket is contested or provisional.
func (d *delivery) checkStillWanted(ctx context.Context) error {
	if d.challenged || !d.offer.Contested && !d.offer.Provisional && time.Since(d.began) < d.timing.Brief {
		return nil
	}
	_, err := callKeeper(ctx, d.store, d.keeper, api.BeginCommit, d.offer.ID)
	return err
}

// mayRetry reports whether a slot that failed so may yet be stored under this ticket.
func (d *delivery) mayRetry(err error) bool { return d.offer.Alone || rpc.CodeOf(err) == rpc.Busy }

// prepareRetry makes the failed slots ready to be sent again, and reports whether it
// could. A busy host is waited for. In a group of its own, a file swaps the
// hosts that failed, and those that stay busy. One that the keeper finds sound has
// a second chance, as insisting makes a copy that no other operator shares.
func (d *delivery) prepareRetry(ctx context.Context, failed map[int]error, attempts int) bool {
	var swap []int
	var wait time.Duration
	for i, err := range failed {
		switch {
		case !d.mayRetry(err):
			return false
		case rpc.CodeOf(err) == rpc.Busy && (attempts == 1 || !d.offer.Alone):
			wait = max(wait, d.timing.Backoff(attempts, min(errs.RetryAfter(err), d.timing.Brief)))
		default:
			swap = append(swap, i)
		}
	}
	if len(swap) > d.mostAtFault() {
		return false // The fault is ours, or the ticket's.
	}
	for _, i := range swap {
		req := api.ReplaceRequest{Ticket: d.offer.ID, Index: i, Insist: d.bad.avoid(d.offer.Hosts[i].ID)}
		if host, err := callKeeper(ctx, d.store, d.keeper, api.Replace, req); err == nil {
			d.offer.Hosts[i] = host
		} else if !errors.Is(err, api.ErrHostSound) {
			return false
		}
	}
	return pause.For(ctx, wait)
}

// hostsAtFault returns the indexes of the hosts that are to blame for a failed
// delivery. When too many fail, it is not their fault.
func (s *store) hostsAtFault(failed map[int]error) []int {
	var blamed []int
	for i, err := range failed {
		if !errors.Is(err, errCutShort) {
			blamed = append(blamed, i)
		}
	}
	if len(blamed) > s.mostAtFault() {
		return nil
	}
	slices.Sort(blamed)
	return blamed
}

// mostAtFault is how many hosts may fail a store together, and be blamed. Up to n-k may be
// in league, and if none were named the keeper would offer the same ones for ever.
func (s *store) mostAtFault() int {
	code := s.files[0].entry.Code
	return max(code.N/2, code.N-code.K)
}

// blame makes the store's next offer wiser, and names a host that failed.
func (d *delivery) blame(failed map[int]error, blamed []int) error {
	for _, i := range blamed {
		d.bad.avoid(d.tried[i].ID)
	}
	var example error = rpc.Errorf(rpc.Busy, "the slots were cut short") // Never nil, which is the acknowledgement.
	stalled, busy := false, true
	for i, err := range failed {
		stalled, busy = stalled || errors.Is(err, errStalled), busy && rpc.CodeOf(err) == rpc.Busy
		if !errors.Is(err, errCutShort) {
			example = errs.Because(err, rpc.Busy, "host %s did not take its slot", d.tried[i].Addr)
		}
	}
	if stalled {
		d.stalls++
	}
	if busy {
		return fmt.Errorf("%w: %w", errHostsBusy, example)
	}
	return example
}

// abandon frees the ticket's place and those who wait on it, even when the
// caller has gone. If it fails, the ticket lapses by itself.
func (d *delivery) abandon(ctx context.Context, reason error, blamed []int) {
	// The keeper blames whoever has a seat now, so those whose hosts have been replaced are left out.
	blamed = slices.DeleteFunc(slices.Clone(blamed), func(i int) bool { return d.tried[i].ID != d.offer.Hosts[i].ID })
	if d.core.RPC.Latency().Silent(d.keeper.ID) && errs.CodeOf(reason) == rpc.Unavailable {
		return
	}
	within := d.timing.Silence
	if ctx.Err() != nil || errs.CodeOf(reason) == rpc.Unavailable {
		within = core.FlushTime // The caller is leaving, or the keeper is not likely to hear.
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), within)
	defer cancel()
	_, _ = api.Abandon.Do(ctx, d.core.RPC, d.keeper, api.AbandonRequest{Ticket: d.offer.ID, Failed: blamed})
}

// slotSize is how many bytes each host is sent.
func (d *delivery) slotSize() (size int64) {
	for _, file := range d.files {
		size += file.slotSize()
	}
	return size
}
