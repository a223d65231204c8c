package liar

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"math"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// RelayVices are all the ways in which a host can be a bad relay.
var RelayVices = []Vice{RelayWrongly, RelayNothing, RelaySome, RelayNever, RelayLate}

const relayLateBy = 5 * time.Second

func (h *Host) routeRelaying() {
	api.AssembleSlot.Handle(h.server, h.assemble)
	api.RelayStripe.Handle(h.server, h.relayStripe)
	api.GiveBlocks.Handle(h.server, h.takeBlocks)
}

// assemble is refused by a host that means to lie about its slot, which is then sent as one upload.
func (h *Host) assemble(ctx context.Context, from rpc.Caller, req api.AssembleRequest, w io.Writer) error {
	ticket, _ := req.Upload.Ticket.Peek() // The real host refuses one that is malformed.
	if h.viceFor(ticket.Group) == Swallow || h.league() != nil {
		return rpc.Errorf(rpc.Busy, "send the slot directly")
	}
	reports, err := api.AssembleSlot.Do(h.dawdle(ctx, from), h.as(from), h.real, req)
	if err != nil {
		return err
	}
	defer reports.Close()
	send := func(at api.Assembly) error { return cmp.Or(at.Write(w), w.(interface{ Flush() error }).Flush()) }
	switch h.viceFor(ticket.Group) {
	case ReportSlowly:
		for at := (api.Assembly{Ahead: [2]uint64{math.MaxUint64, math.MaxUint64}}); send(at) == nil && load.Sleep(ctx, 3*time.Second) == nil; at.Next++ {
			h.relayLies.Add(1)
		}
		return ctx.Err()
	case ReportLess:
		h.relayLies.Add(1)
		_ = cmp.Or(send(api.Assembly{Ahead: [2]uint64{math.MaxUint64, math.MaxUint64}}), load.Sleep(ctx, 2*time.Second), send(api.Assembly{}))
		<-ctx.Done()
		return ctx.Err()
	}
	for {
		at, err := api.ReadAssembly(reports)
		if err == nil {
			err = send(at)
		}
		if err != nil || at.State != api.Assembling {
			return err
		}
	}
}

func (h *Host) relayStripe(ctx context.Context, from rpc.Caller, req api.RelayRequest, body io.Reader) (rpc.None, error) {
	vice := h.viceFor(req.Ticket.Group)
	if vice == RelayNever {
		h.relayLies.Add(1)
		load.Sleep(ctx, time.Minute) // A caller's hang-up is not seen while its body is unread.
		return rpc.None{}, context.DeadlineExceeded
	}
	stripe, err := io.ReadAll(io.LimitReader(body, erasure.StripeSize))
	if err != nil {
		return rpc.None{}, err
	} else if slices.Contains(RelayVices, vice) {
		h.relayLies.Add(1)
	}
	switch vice {
	case RelayWrongly:
		for i := range stripe {
			stripe[i] ^= byte(i) | 1
		}
	case RelayNothing:
		return rpc.None{}, nil
	case RelaySome:
		for i := 0; i < len(req.Tags); i += 2 {
			req.Tags[i] = api.Tag{}
		}
	case RelayLate:
		ctx = context.WithoutCancel(ctx)
		time.Sleep(relayLateBy)
	}
	return api.RelayStripe.Do(h.dawdle(ctx, from), h.as(from), h.real, req, bytes.NewReader(stripe), int64(len(stripe)))
}

// takeBlocks passes another host's blocks on in the real host's own name, which its ticket has too.
func (h *Host) takeBlocks(ctx context.Context, from rpc.Caller, req api.GivenBlocks, body io.Reader) (rpc.None, error) {
	blocks, err := io.ReadAll(io.LimitReader(body, api.MaxWindow*erasure.StripeSize))
	if err != nil {
		return rpc.None{}, err
	}
	as, known := h.clients[from.ID]
	if !known {
		as = h.itself
	}
	return api.GiveBlocks.Do(h.dawdle(ctx, from), as, h.real, req, bytes.NewReader(blocks), int64(len(blocks)))
}

// RelayLies returns how many stripes the host has not relayed honestly. That is no offence, so [Config.Told] does not hear of them.
func (h *Host) RelayLies() int64 { return h.relayLies.Load() }
