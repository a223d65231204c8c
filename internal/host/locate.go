package host

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

const (
	// Questions about files get one part in locateShare of the host's time, on the disk and the processor
	// together, however many there are. After a quiet spell they may take locateBurst without a pause.
	locateShare = 4
	locateBurst = 2 * time.Second
	// locateTime is how long the host works on one question before it replies with what it has so far.
	locateTime = 2 * time.Second
	// maxLocatesPerOrigin is how many questions one address may have waiting.
	maxLocatesPerOrigin = 4
)

// locateLimiter bounds what strangers can cost a host by asking where files are. A question is done in
// steps of one shelf, and all questions take their steps in turn, so a long one holds up no other.
type locateLimiter struct {
	turn   chan struct{} // held during a step
	freeAt time.Time     // when the next step may begin; guarded by turn

	mu      sync.Mutex
	waiting map[netip.Prefix]int
}

func newLocateLimiter() *locateLimiter {
	return &locateLimiter{turn: make(chan struct{}, 1), waiting: map[netip.Prefix]int{}}
}

// admit counts a question against its caller's address, until leave is called.
func (l *locateLimiter) admit(origin netip.Prefix) (leave func(), _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting[origin] == maxLocatesPerOrigin {
		return nil, &rpc.Error{Code: rpc.Busy, Message: "too many questions from one address", RetryAfter: busyRetry}
	}
	l.waiting[origin]++
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.waiting[origin]--; l.waiting[origin] == 0 {
			delete(l.waiting, origin)
		}
	}, nil
}

// step runs work in its turn, unless ctx ends first.
func (l *locateLimiter) step(ctx context.Context, work func()) error {
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if wait := time.Until(l.freeAt); wait > 0 && !pause.For(ctx, wait) {
		return ctx.Err()
	}
	began := time.Now()
	work()
	credit := min(began.Sub(l.freeAt), locateShare*locateBurst)
	l.freeAt = began.Add(locateShare*time.Since(began) - credit)
	return nil
}

// locateFiles tells anyone where the host has slots of some files.
func (h *Host) locateFiles(ctx context.Context, from rpc.Caller, req api.LocateRequest) (api.LocateReply, error) {
	reply := api.LocateReply{Pages: h.roster.digests(), Revoked: h.cfg.Self.Trust().Revocations().Digest()}
	leave, err := h.locates.admit(from.Origin())
	if err != nil {
		return reply, err
	}
	defer leave()
	var shelves []group.ShelfID
	if err := h.locates.step(ctx, func() { shelves = h.store.MayHave(req.Files) }); err != nil {
		return reply, err
	}
	start, began := cmp.Or(req.From, &api.LocateCursor{}), time.Now()
	for i, id := range slices.DeleteFunc(shelves, func(id group.ShelfID) bool { return id.Compare(start.Shelf) < 0 }) {
		if i > 0 && time.Since(began) > locateTime {
			reply.Next = &api.LocateCursor{Shelf: id}
			break
		}
		var places group.List
		if err := h.locates.step(ctx, func() { places = h.store.Places(id) }); err != nil {
			return reply, err
		}
		for _, p := range places {
			if _, asked := slices.BinarySearch(req.Files, slot.PrefixOf(p.Entry.CID)); !asked || id == start.Shelf && p.Offset < start.Offset {
				continue
			} else if len(reply.Slots) == api.MaxLocated {
				reply.Next = &api.LocateCursor{Shelf: id, Offset: p.Offset}
				return reply, nil
			}
			reply.Slots = append(reply.Slots, api.HeldSlot{Shelf: id, Place: p})
		}
	}
	return reply, nil
}

// indexShelves reads the shelves that have changed into the index, once in a grace. The first question would
// otherwise have to wait for that: over a minute, for 600 shelves on a hard disk.
func (h *Host) indexShelves(ctx context.Context) {
	for wait := h.firstRound(); pause.For(ctx, wait); wait = h.deadline().Grace() {
		finish := h.taken.recount()
		for _, id := range h.store.Unindexed() {
			if h.locates.step(ctx, func() { h.store.Places(id) }) != nil {
				return
			}
		}
		finish(h.store.Slots())
	}
}
