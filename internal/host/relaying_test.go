package host

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// relayRig is a host with a ticket for one file, on which three other hosts are named.
type relayRig struct {
	*rig
	shelf   *shelftest.Shelf
	slot    shelftest.Slot
	ticket  api.Ticket
	id      api.TicketID
	key     api.TagKey
	asPeer  *rpc.Client
	passed  atomic.Int64 // blocks that the others have been given
	reports io.ReadCloser
}

func newRelayRig(t *testing.T, stripes int64) *relayRig {
	r := &relayRig{rig: newRig(t, 30*time.Minute), key: api.TagKey{7}}
	r.shelf = r.open(stripes * erasure.StripeSize)
	r.slot = r.shelf.Slots[0]
	r.ticket, r.id = r.rig.ticket(r.shelf, r.slot), api.TicketID{Group: r.shelf.ID.Group, Offset: r.slot.Offset}
	r.ticket.Relays = new(api.Relays)
	for range r.shelf.Code.N - 1 {
		self := r.network.Anyone()
		other := rpctest.Start(t, self)
		api.GiveBlocks.Handle(other.Server, func(_ context.Context, _ rpc.Caller, _ api.GivenBlocks, body io.Reader) (rpc.None, error) {
			r.passed.Add(1)
			return rpc.None{}, errOf(io.Copy(io.Discard, body))
		})
		r.ticket.Relays.Hosts, r.asPeer = append(r.ticket.Relays.Hosts, other.Peer), rpctest.Client(t, self)
	}
	r.ticket.Relays.Hosts = slices.Insert(r.ticket.Relays.Hosts, shelftest.Index, r.peer)
	return r
}

func (r *relayRig) assemble(signer *identity.Self) error {
	req := api.AssembleRequest{Upload: api.SlotUpload{Ticket: identity.Sign(signer, r.ticket), Index: shelftest.Index}, Key: r.key, Heads: r.slot.Head.Encode()}
	reports, err := api.AssembleSlot.Do(r.t.Context(), r.asOperator, r.peer, req)
	if err == nil {
		r.reports = reports
		r.t.Cleanup(func() { reports.Close() })
	}
	return err
}

func (r *relayRig) outcome() api.AssemblyState {
	for {
		if at := must(api.ReadAssembly(r.reports)); at.State != api.Assembling {
			return at.State
		}
	}
}

func (r *relayRig) block(stripe int) []byte {
	size := r.shelf.Code.Block()
	return r.slot.Body[stripe*size:][:size]
}

func (r *relayRig) give(as *rpc.Client, stripe int, block []byte, tag api.Tag) error {
	req := api.GivenBlocks{Ticket: r.id, Stripes: []int{stripe}, Tag: tag}
	return errOf(api.GiveBlocks.Do(r.t.Context(), as, r.peer, req, bytes.NewReader(block), int64(len(block))))
}

func (r *relayRig) relay(stripe int) error {
	req := api.RelayRequest{Ticket: r.id, Stripe: stripe, Tags: slices.Repeat([]api.Tag{{1}}, r.shelf.Code.N)}
	return errOf(api.RelayStripe.Do(r.t.Context(), r.asOperator, r.peer, req, bytes.NewReader(make([]byte, erasure.StripeSize)), erasure.StripeSize))
}

func TestASlotIsAssembledFromBlocksInAnyOrderThatHaveTheClientsTags(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRelayRig(t, 3)
		r.want("", r.assemble(r.keeper))
		tag := func(stripe int) api.Tag { return r.key.Tag(stripe, r.block(stripe)) }
		r.want(rpc.Usage, r.give(r.asPeer, 0, r.block(1), tag(0)))
		r.want(rpc.Usage, r.give(r.asPeer, 0, r.block(1), tag(1)))
		r.want(rpc.Usage, r.give(r.asPeer, 0, r.block(1), api.TagKey{}.Tag(0, r.block(1))))
		r.want(rpc.Denied, r.give(rpctest.Client(t, r.network.Anyone()), 0, r.block(0), tag(0)))
		r.want("", r.give(r.asPeer, 2, r.block(2), tag(2)))
		r.want("", r.give(r.asOperator, 1, r.block(1), api.Tag{}))
		r.want("", r.give(r.asPeer, 0, r.block(0), tag(0)))
		if r.outcome() != api.Assembled {
			t.Fatal("the slot was not stored")
		}
		r.want("", r.seal(r.shelf, 2, 0))
		r.wantProofs(r.shelf, "++")
	})
}

func TestAnAssembledSlotMustMatchItsRoot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRelayRig(t, 2)
		r.want("", r.assemble(r.keeper))
		r.want("", r.give(r.asOperator, 0, r.block(0), api.Tag{}))
		r.want("", r.give(r.asOperator, 1, r.block(0), api.Tag{}))
		if r.outcome() != api.NotAssembled {
			t.Fatal("a wrong slot was stored")
		}
		r.want("", r.put(r.shelf, r.slot))
	})
}

func TestAHostRelaysOnlyUnderAKeepersTicketThatNamesIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRelayRig(t, 2)
		r.want(rpc.Conflict, r.relay(0))
		r.want(rpc.Denied, r.assemble(r.operator))
		slices.Reverse(r.ticket.Relays.Hosts)
		r.want(rpc.Denied, r.assemble(r.keeper))
		r.ticket.Relays = nil
		r.want(rpc.Denied, r.assemble(r.keeper))
		if r.want(rpc.Conflict, r.relay(0)); r.passed.Load() != 0 {
			t.Errorf("it passed %d blocks on", r.passed.Load())
		}
	})
}

func TestOneTicketMakesAHostRelayOnlyItsShareAndHoldOnlyAWindow(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRelayRig(t, 24)
		stripes, _ := api.StripesOf(r.ticket)
		r.want("", r.assemble(r.keeper))
		for _, outside := range []int{-1, stripes.Window()} {
			r.want(rpc.Usage, r.relay(outside))
			r.want(rpc.Usage, r.give(r.asOperator, outside, r.block(0), api.Tag{}))
		}
		for range stripes.Allowance() {
			r.want("", r.relay(0))
		}
		r.want(rpc.Denied, r.relay(0))
		r.reports.Close()
		r.await("its memory to be freed", func() bool { return r.host.uploads.count() == 0 })
		r.want(rpc.Conflict, r.assemble(r.keeper))
		if got, want := r.passed.Load(), int64(stripes.Allowance()*(r.shelf.Code.N-1)); got != want {
			t.Errorf("it passed %d blocks on, want %d", got, want)
		}
		r.ticket.Relays.Serial++
		r.want("", r.assemble(r.keeper))
	})
}

func TestAHostWithOtherWorkDeclinesToRelay(t *testing.T) {
	for name, occupy := range map[string]func(*relayRig){
		"a rebuilder reads from it": func(r *relayRig) { r.host.helps.Add(1) },
		"its uploads have its memory": func(r *relayRig) {
			for range maxUploads {
				r.host.uploads.take(r.t.Context(), r.network.Anyone().ID(), 1, 0)
			}
		},
		"its traffic is used up": func(r *relayRig) {
			r.host.taken.mu.Lock()
			defer r.host.taken.mu.Unlock()
			r.host.taken.arriving += r.cfg.Traffic
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			r := newRelayRig(t, 2)
			r.cfg.Traffic = 1 << 30
			r.restart()
			r.ticket.Relays.Hosts[shelftest.Index] = r.peer
			r.want("", r.assemble(r.keeper))
			r.want("", r.relay(0))
			occupy(r)
			r.want(rpc.Busy, r.relay(0))
			r.want("", r.give(r.asOperator, 0, r.block(0), api.Tag{}))
		})
	}
}

func TestAnAssemblyThatStallsIsEnded(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r, began := newRelayRig(t, 2), time.Now()
		r.want("", r.assemble(r.keeper))
		if r.outcome() != api.NotAssembled || time.Since(began) > r.host.stallTimeout()+time.Second {
			t.Errorf("it ended after %v", time.Since(began))
		}
	})
}
