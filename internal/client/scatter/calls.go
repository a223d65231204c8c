package scatter

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/buffers"
)

// follow has a host assemble its slot, and passes its reports on.
func (r *run) follow(index int) {
	err := r.hearReports(index)
	if _, refused := errors.AsType[*rpc.Error](err); refused {
		err = ErrSendDirectly
	}
	r.post(func() { r.end(index, err) })
}

func (r *run) hearReports(index int) error {
	req := api.AssembleRequest{Upload: api.SlotUpload{Ticket: r.Ticket, Index: index}, Key: r.keys[index], Heads: r.Heads}
	reports, err := api.AssembleSlot.Do(r.receiver[index].ctx, r.core.RPC, r.ticket.Relays.Hosts[index], req)
	if err != nil {
		return err
	}
	defer reports.Close()
	// Each block changes a report twice, and each head once. A host that sent more would keep this client from the others' reports.
	for range 2*r.stripes.Count() + len(r.ticket.Places) + 1 {
		switch at, err := api.ReadAssembly(reports); {
		case err != nil:
			return err
		case at.State == api.Assembling && int64(at.Next) <= int64(r.stripes.Count()):
			r.post(func() { r.heard(index, at) })
		case at.State == api.Assembled:
			r.post(func() { r.heard(index, api.Assembly{Next: uint32(r.stripes.Count())}) })
			_, _ = reports.Read(make([]byte, 1)) // Only a reply that was read to its end leaves its connection for the next call.
			return nil
		default:
			return ErrSendDirectly
		}
	}
	return ErrSendDirectly
}

// relayCall is the call of a [try].
type relayCall struct {
	turn   *turn
	hangUp func()
	sent   atomic.Int64 // bytes of the stripe
}

// relay begins to send a try's stripe. The call may outlast the run by a moment, and then holds nothing of its caller's.
func (r *run) relay(t *try, turn *turn) {
	ctx, hangUp := context.WithCancel(context.WithoutCancel(r.ctx))
	call := &relayCall{turn: turn, hangUp: hangUp}
	r.relaying[t] = call
	targets := slices.Clone(t.targets)
	r.reading.Add(1)
	go func() {
		defer hangUp()
		size, _ := r.stripes.Sizes(t.stripe)
		req, stripe := api.RelayRequest{Ticket: r.id, Stripe: t.stripe, Tags: make([]api.Tag, len(r.keys))}, buffers.Borrow(size)
		err := r.encode(t.stripe, func(word erasure.Codeword) {
			copy(*stripe, word.Stripe()[:size])
			var block []byte
			for _, i := range targets {
				block = word.AppendBlock(block[:0], i)
				req.Tags[i] = r.keys[i].Tag(t.stripe, block)
			}
		})
		if r.reading.Done(); err != nil {
			return
		}
		body := &pacedBody{ctx: ctx, core: r.core, rest: (*stripe)[:size], throttled: new(atomic.Bool), sent: &call.sent}
		body.drained = func() error { buffers.GiveBack(stripe); return nil }
		_, err = api.RelayStripe.Do(ctx, r.core.RPC, r.ticket.Relays.Hosts[t.relay], req, body, int64(size))
		r.post(func() { r.plan.returned(time.Now(), t, rpc.CodeOf(err) == rpc.Busy) })
	}()
}

// give sends a host its blocks of some stripes. If it does not take them, it is sent its whole slot afterwards.
func (r *run) give(index int, stripes []int) {
	to, rest, size := &r.receiver[index], stripes, 0
	for _, stripe := range stripes {
		_, block := r.stripes.Sizes(stripe)
		size += block
	}
	var block []byte
	body := &pacedBody{ctx: to.ctx, core: r.core, throttled: &to.throttled, sent: &to.given}
	body.drained = func() (err error) {
		if len(rest) > 0 {
			err = r.encode(rest[0], func(word erasure.Codeword) { block = word.AppendBlock(block[:0], index) })
			body.rest, rest = block, rest[1:]
		}
		return err
	}
	to.given.Store(0)
	if body.drained() != nil {
		return
	}
	_, err := api.GiveBlocks.Do(to.ctx, r.core.RPC, r.ticket.Relays.Hosts[index], api.GivenBlocks{Ticket: r.id, Stripes: stripes}, body, int64(size))
	r.post(func() {
		// A Conflict means that the host has ended, well or not, and its last report will say which.
		if r.plan.hosts[index].busy = false; err != nil && to.ctx.Err() == nil && rpc.CodeOf(err) != rpc.Conflict {
			r.end(index, ErrSendDirectly)
		}
	})
}

// encode reads and encodes a stripe for use, which must not keep it. A failure ends the run.
func (r *run) encode(stripe int, use func(erasure.Codeword)) error {
	r.encoders <- struct{}{}
	defer func() { <-r.encoders }()
	size, _ := r.stripes.Sizes(stripe)
	buf := buffers.Borrow(r.stripes.Code.CodewordSize(size))
	defer buffers.GiveBack(buf)
	place, within := r.stripes.Find(stripe)
	var word erasure.Codeword
	err := r.ReadStripe(place, within, (*buf)[:size])
	if err == nil {
		word, err = r.stripes.Code.EncodeInPlace(*buf, size)
	}
	if err != nil {
		r.post(func() { r.err = err })
		return err
	}
	use(word)
	return nil
}

// pacedBody yields some bytes within the client's rate limit.
type pacedBody struct {
	ctx       context.Context
	core      *core.Core
	rest      []byte
	drained   func() error // is called whenever rest has been read, and may set it again
	throttled *atomic.Bool
	sent      *atomic.Int64
}

// Read implements [io.Reader].
func (b *pacedBody) Read(p []byte) (int, error) {
	if len(b.rest) == 0 {
		return 0, io.EOF
	}
	b.throttled.Store(b.core.Throttle.Up != nil)
	n, err := core.Admit(b.ctx, b.core.Throttle.Up, min(len(p), len(b.rest)))
	if b.throttled.Store(false); err != nil {
		return 0, err
	}
	b.rest = b.rest[copy(p[:n], b.rest):]
	if b.sent.Add(int64(n)); len(b.rest) == 0 {
		err = b.drained()
	}
	return n, err
}
