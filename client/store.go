package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/pause"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// maxAvoid is how many hosts an offer asks to be spared.
const maxAvoid = 64

var (
	errCrowded = errors.New("the hosts are busy")
	errQueued  = wire.Errorf(Busy, "earlier stores were still under way")
)

// store is one call of Put: it offers a file until a keeper says Stored and its
// hosts confirm that. Offering again is always safe, since keepers know a duplicate.
type store struct {
	client  *Client
	options putOptions
	timing  timing
	cargo   *cargo
	riders  []*cargo // on the ticket in hand; see convoy.go

	shunned []identity.ID // hosts that have failed this store
	insists bool          // one has done so twice, and is to be avoided even if the keeper finds it sound
	doubted []identity.ID // keepers whose word did not hold, the latest last
	refuted bool          // its own challenge has failed, so keepers are to prove a duplicate first
	stalls  int           // tickets that were given up for slow hosts
	hasTurn bool          // see turns.go
	queued  bool          // it was still waiting for one when its time ran out
	heard   bool          // a keeper has answered an offer
	setback error         // the latest reason why the file is not stored yet
}

func (s *store) run(ctx context.Context, r io.ReaderAt, size int64) (ContentID, error) {
	network, err := s.network(ctx)
	if err != nil {
		return ContentID{}, err
	}
	s.timing = s.client.timing()
	memory := memoryFor(slot.Entry{Size: size, Code: network.Code})
	if err := s.client.memory.Acquire(ctx, memory); err != nil {
		return ContentID{}, interrupted(ctx, errQueued)
	}
	defer s.client.memory.Release(memory)

	if s.cargo, err = load(ctx, network.Code, r, size); err == nil {
		defer s.cargo.release()
		err = s.options.unchanged()
	}
	if err == nil {
		err = s.ship(ctx)
	}
	switch {
	case err == nil:
		s.options.progress(size, size)
		*s.options.root = s.cargo.entry.Root
		return s.cargo.entry.CID, nil
	case ctx.Err() != nil:
		return ContentID{}, interrupted(ctx, s.lastSetback())
	}
	return ContentID{}, err
}

// network returns the signed set, waiting for a keeper until the caller's
// deadline, or only briefly if there is none.
func (s *store) network(ctx context.Context) (identity.Set, error) {
	for retry := s.client.timing().untilDeadline(ctx); ; {
		set, err := s.client.welcome(ctx)
		if err == nil {
			return set, nil
		} else if CodeOf(err) != Unavailable || !retry(ctx) {
			return set, interrupted(ctx, err)
		}
	}
}

// persist offers the file until it is acknowledged, or resolve runs out.
func (s *store) persist(ctx context.Context) error {
	_, bounded := ctx.Deadline()
	resolve := resolve{timing: s.timing, bounded: bounded}
	for {
		next, err := s.try(ctx, &resolve)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if s.setback = err; next.giveUp {
			return s.lastSetback()
		}
		if next.forgive {
			s.shunned, s.insists = nil, false
		}
		if !pause.For(ctx, next.pause) {
			return ctx.Err()
		}
	}
}

// try offers the file once, and delivers it if it gets a ticket. Nil is the acknowledgement.
func (s *store) try(ctx context.Context, resolve *resolve) (step, error) {
	if err := s.takeTurn(ctx); err != nil {
		return step{}, err
	}
	defer s.endTurn()
	asked := time.Now()
	keeper, reply, err := s.offerToAny(ctx, nil)
	switch {
	case err != nil:
		return resolve.refused(err, time.Since(asked), len(s.shunned) > 0), err
	case reply.Wait:
		return resolve.waited(time.Since(asked)), wire.Errorf(Busy, "another operator was still sending the same file")
	}
	if reply.Stored {
		_, err = s.confirmDuplicates(ctx, keeper, reply.Copies, nil)
	} else {
		err = s.deliver(ctx, keeper, reply)
	}
	if err != nil {
		return resolve.fumbled(err, time.Since(asked)), err
	}
	return step{}, nil
}

// lastSetback returns why the file is not stored, in the caller's terms.
func (s *store) lastSetback() error {
	switch {
	case wire.CodeOf(s.setback) == wire.Conflict:
		return because(s.setback, Busy, "the swarm kept changing under the store; try again later")
	case s.setback != nil:
		return s.setback
	case s.heard || s.cargo == nil:
		return wire.Errorf(Busy, "the file was still on its way")
	case s.queued:
		return errQueued
	}
	return errNoAnswer
}

// offerToAny asks keepers in turn, until one can act.
func (s *store) offerToAny(ctx context.Context, riders []slot.Entry) (keeper wire.Peer, reply wire.OfferReply, err error) {
	if _, err := s.client.welcome(ctx); err != nil { // It also renews the list of keepers.
		return keeper, reply, err
	}
	req := wire.OfferRequest{Entry: s.cargo.entry, Avoid: s.shunned, Insist: s.insists, SkipProof: !s.refuted, Riders: riders}
	err = wire.Errorf(Unavailable, "no keeper is known; check the config")
	for _, keeper = range s.keepersInOrder() {
		if keeper, reply, err = s.offerTo(ctx, keeper, req); CodeOf(err) != Unavailable {
			s.heard = true
			return keeper, reply, err
		}
	}
	return keeper, reply, fmt.Errorf("%w: %w", ErrNoKeeper, err)
}

// offerTo follows a keeper's referral, since the keeper knows better which of
// its kind are working. If that leads nowhere, the keeper must take the file.
func (s *store) offerTo(ctx context.Context, keeper wire.Peer, req wire.OfferRequest) (wire.Peer, wire.OfferReply, error) {
	open := req
	open.Refer = true
	reply, err := attend(ctx, s, keeper, wire.Offer, open)
	if err != nil || reply.Keeper == nil {
		return keeper, reply, err
	}
	other := *reply.Keeper
	if !slices.Contains(s.doubted, other.ID) && s.client.keepers.Follow(other, func() bool {
		reply, err = attend(ctx, s, other, wire.Offer, req)
		return CodeOf(err) != Unavailable
	}) {
		return other, reply, err
	}
	reply, err = attend(ctx, s, keeper, wire.Offer, req)
	return keeper, reply, err
}

// slotSize is how many bytes each host is sent.
func (s *store) slotSize() int64 {
	size := s.cargo.slotSize()
	for _, rider := range s.riders {
		size += rider.slotSize()
	}
	return size
}

// avoid records that a host has failed this store, and reports whether it had before.
func (s *store) avoid(host identity.ID) (again bool) {
	if slices.Contains(s.shunned, host) {
		s.insists = true
		return true
	}
	s.shunned = append(s.shunned[max(0, len(s.shunned)-maxAvoid+1):], host)
	return false
}
