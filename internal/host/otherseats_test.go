package host

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// take gives the host another index of a shelf's files, beside any shelves of the group that it has.
func (r *rig) take(s *shelftest.Shelf, index int) {
	r.t.Helper()
	other := r.own(s)
	other.ID.Index, other.Slots = index, nil
	r.want("", r.host.store.CreateBeside(other.SignedLabel(1), true))
	for i, sl := range s.Slots {
		other.Add(slot.Entry{}, sl.Entry.Size)
		sl = other.Slots[i]
		req := api.SlotUpload{Ticket: identity.Sign(r.keeper, r.ticket(other, sl)), Index: index}
		body := append(sl.Head.Encode(), sl.Body...)
		r.want("", errOf(api.PutSlot.Do(r.t.Context(), r.asOperator, r.peer, req, bytes.NewReader(body), int64(len(body)))))
	}
}

// hostWith starts a host that has some indexes of a shelf's files.
func (r *rig) hostWith(s *shelftest.Shelf, indexes ...int) rpc.Peer {
	r.t.Helper()
	other := r.emptyHost()
	for _, index := range indexes {
		other.take(s, index)
	}
	return other.peer
}

// B2820. The stray is of seat 1, and its successor also keeps the slots of seat 2.
func TestAHandoverLeavesAFileOnAsManyHostsAsBefore(t *testing.T) {
	type holders = map[int]rpc.Peer
	for name, c := range map[string]struct {
		holders func(r *rig, s *shelftest.Shelf, successor rpc.Peer) holders
		dropped bool
	}{
		"seat 2 is vacant": {func(*rig, *shelftest.Shelf, rpc.Peer) holders { return nil }, false},
		"its holder has lost its shelf": {func(r *rig, s *shelftest.Shelf, _ rpc.Peer) holders {
			return holders{2: r.hostWith(s)}
		}, false},
		"its holder lacks a file": {func(r *rig, s *shelftest.Shelf, _ rpc.Peer) holders {
			fewer := *s
			fewer.Slots = s.Slots[:1]
			return holders{2: r.hostWith(&fewer, 2)}
		}, false},
		"its holder only says that it has the slots": {func(r *rig, _ *shelftest.Shelf, _ rpc.Peer) holders {
			return holders{2: r.impostor(func(_ context.Context, req api.SuccessorRequest) (api.Answer, error) {
				return api.Answer{Proofs: [][]byte{{1}, {2}}[:len(req.Places)]}, nil
			})}
		}, false},
		"the successor is named as its holder": {func(_ *rig, _ *shelftest.Shelf, successor rpc.Peer) holders {
			return holders{2: successor}
		}, false},
		"its holder has the last slots of seat 3": {func(r *rig, s *shelftest.Shelf, _ rpc.Peer) holders {
			return holders{2: r.hostWith(s, 2, 3), 3: r.hostWith(s)}
		}, false},
		"its holder proves them": {func(r *rig, s *shelftest.Shelf, _ rpc.Peer) holders {
			return holders{2: r.hostWith(s, 2)}
		}, true},
		"its holder and that of seat 3 have each other's slots": {func(r *rig, s *shelftest.Shelf, _ rpc.Peer) holders {
			return holders{2: r.hostWith(s, 2, 3), 3: r.hostWith(s, 3, 2)}
		}, true},
		"the stray's host is its holder, at an address that it cannot dial": {func(r *rig, s *shelftest.Shelf, _ rpc.Peer) holders {
			r.take(s, 2)
			return holders{2: {ID: r.peer.ID, Addr: "no port"}}
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, time.Hour)
			s := r.stock(1000, 5000)
			successor := r.hostWith(s, 1, 2)
			drop := api.Drop{Label: s.Label(1), Successor: &successor, Holders: make([]rpc.Peer, s.Code.N)}
			for index, holder := range c.holders(r, s, successor) {
				drop.Holders[index] = holder
			}
			_, err := order(r, api.DropShelf, identity.Sign(r.keeper, drop))
			if dropped := !r.host.store.Has(s.ID); dropped != c.dropped || !dropped && rpc.CodeOf(err) != rpc.Unavailable {
				t.Errorf("dropped: %v, with %v", dropped, err)
			}
		})
	}
}

func TestAnEmptyShelfOfAnotherSeatHoldsUpNoHandover(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.stock(1000, 5000)
	next, empty := r.successorOf(s, 0, 1), *s
	empty.Slots = nil
	next.take(&empty, 2)
	r.wantDropped(s, next.peer)
}
