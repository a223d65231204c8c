package promises

import (
	"bytes"
	"context"
	"io"
	"slices"

	"github.com/ferrowood/holdfast/internal/drill/ledger"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/mutate"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// A hostile operator's stores are all recorded as forged, so nothing is promised of
// them. What the judge watches is everybody else's files.

// forgeAndCommit stores a false parcel in full.
func (s *strike) forgeAndCommit(p rogue.Parcel) error {
	return s.goRogue(record.Forged, p, func(a attempt) error { return a.finish(a.slots()) }, acked)
}

// operatorOverlap gives tickets back, so that their places go to others, and uses
// them all the same: at once or late, with whole slots or with parts.
func operatorOverlap(s *strike) error {
	for range 4 {
		err := s.goRogue(record.Forged, s.pack(s.newFile()), func(a attempt) error {
			wire.Abandon.Do(a.ctx, a.Client.Client, a.ticket.Keeper, wire.AbandonRequest{Ticket: a.ticket.ID})
			s.sleep(s.draw(moment))
			for _, i := range s.rng.Perm(a.slots())[s.rng.IntN(a.slots()):] {
				a.PutPart(a.ctx, a.ticket, a.parcel, i, pick(s.rng, []float64{0, 0.5, 1, 1}))
				a.Confirm(a.ctx, a.ticket, i, a.ticket.Places())
			}
			return a.Commit(a.ctx, a.ticket)
		}, always)
		if err != nil {
			return err
		}
	}
	return nil
}

// operatorUncommitted has some hosts keep a file, by challenging them, and never commits it.
func operatorUncommitted(s *strike) error {
	return s.goRogue(record.Forged, s.pack(s.newFile()), func(a attempt) error {
		count := 1 + s.rng.IntN(a.slots())
		a.Send(a.ctx, a.ticket, a.parcel, count)
		for i := range count {
			a.Confirm(a.ctx, a.ticket, i, a.ticket.Places())
		}
		return context.Canceled
	}, always)
}

// operatorNested hides the header of a slot that would cover its neighbours inside
// an upload that it never finishes, and asks the hosts to keep that slot.
func operatorNested(s *strike) error {
	inner := s.pack(load.NewFile(s.rng.Uint64(), 1<<20))
	return s.goRogue(record.Forged, s.pack(load.NewFile(s.rng.Uint64(), 512<<10)), func(a attempt) error {
		for i := range a.slots() {
			outer, place, err := a.parcel.Nest(inner, a.ticket.Places()[0], i)
			if err != nil {
				return err
			}
			a.PutPart(a.ctx, a.ticket, outer, i, pick(s.rng, []float64{0.99, 1}))
			a.Confirm(a.ctx, a.ticket, i, group.List{place})
		}
		return context.Canceled
	}, always)
}

// operatorNearCopy stores, under a file's content ID, a copy that differs in one byte.
func operatorNearCopy(s *strike) error {
	file := load.NewFile(s.rng.Uint64(), bulky)
	data, _ := io.ReadAll(file.Reader()) // It is made in memory.
	data[s.rng.IntN(len(data))]++
	near, err := rogue.PackFrom(s.clients.Settings().Code, bytes.NewReader(data), file.Size)
	if err != nil {
		return err
	} else if err := s.forgeAndCommit(near.Impersonate(s.pack(file).Head)); err != nil {
		return err
	}
	s.clients.Fetch(s.ctx, s.clients.Door(), file)
	return s.wantStored(file)
}

// operatorMiscode puts tiny files with some wrong slots among honest ones, and then one of their hosts dies.
func operatorMiscode(s *strike) error {
	code := s.clients.Settings().Code
	var roots []string
	for range 12 {
		p := s.pack(load.NewFile(s.rng.Uint64(), 1+s.rng.Int64N(2048))).Falsify(s.rng.IntN(code.N))
		if err := s.forgeAndCommit(p); err != nil {
			return err
		}
		roots = append(roots, record.Name(p.Root[:]))
	}
	s.sleep(s.draw(moment))
	hosts := s.free.take(1, func(n *node) bool {
		return slices.ContainsFunc(n.disk.Spots(), func(spot ledger.Spot) bool { return slices.Contains(roots, spot.Root) })
	})
	s.forGood(s.fault(hosts, record.Down))
	return each(hosts, (*node).Kill)()
}

// operatorSquat keeps asking for a file's ticket and renewing it, and sends nothing,
// while another operator stores that file.
func operatorSquat(s *strike) error {
	file, squatter := s.newFile(), s.rogue(s.guests.thief)
	defer squatter.Close()
	parcel := s.pack(file)
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	go func() {
		for load.Sleep(ctx, s.grace()/300) == nil {
			ticket, err := squatter.Offer(ctx, parcel)
			for err == nil && load.Sleep(ctx, ticket.Lease/3) == nil {
				_, err = wire.Renew.Do(ctx, squatter.Client, ticket.Keeper, ticket.ID)
			}
		}
	}()
	s.sleep(s.grace() / 10)
	return s.misdeed(func() error { return s.wantStored(file) })
}

// operatorRedraw offers files again and again, blames the hosts that it is given,
// and sends requests that make no sense.
func operatorRedraw(s *strike) error {
	const offers = 40
	c := s.rogue(s.guests.thief)
	defer c.Close()
	parcels := []rogue.Parcel{s.pack(s.newFile()), s.pack(load.NewFile(s.rng.Uint64(), bulky))}
	return s.misdeed(func() error {
		for range offers {
			keeper, req := pick(s.rng, s.keepers).peer(), wire.OfferRequest{Entry: pick(s.rng, parcels).Entry, Insist: s.rng.IntN(2) == 0}
			for _, host := range shuffled(s.rng, s.hosts)[:s.rng.IntN(4)] {
				req.Avoid = append(req.Avoid, host.self.ID())
			}
			reply, i := callAmiss(s, c, wire.Offer, keeper, req), s.rng.IntN(req.Entry.Code.N)
			callAmiss(s, c, wire.Replace, keeper, wire.ReplaceRequest{Ticket: reply.ID, Index: i, Insist: req.Insist})
			callAmiss(s, c, wire.Commit, keeper, reply.ID)
			callAmiss(s, c, wire.Abandon, keeper, wire.AbandonRequest{Ticket: reply.ID, Failed: []int{i}})
			s.askAmiss(c)
			s.sleep(s.grace() / offers)
		}
		return nil
	})
}

// askAmiss makes an operator's other calls, about a slot that some host has.
func (s *strike) askAmiss(c *rogue.Client) {
	host := pick(s.rng, s.hosts)
	spots := host.disk.Spots()
	if len(spots) == 0 {
		return
	}
	spot := pick(s.rng, spots)
	shelf, place := group.ShelfID{Group: spot.GroupID, Index: spot.Index}, spot.Place()
	callAmiss(s, c, wire.Confirm, host.peer(), wire.Confirmation{Shelf: shelf, Places: group.List{place}})
	callAmiss(s, c, wire.Verify, host.peer(), wire.Challenge{Shelf: shelf, Offsets: []int64{place.Offset}})
	callAmiss(s, c, wire.Lookup, pick(s.rng, s.keepers).peer(), wire.LookupRequest{CIDs: []slot.ContentID{place.Entry.CID}})
	read := wire.ReadRequest{Shelf: shelf, Form: wire.Form(s.rng.IntN(4)), Spans: []wire.Span{{Offset: place.Offset, Root: [8]byte(place.Entry.Root[:]), To: 1}}}
	s.briefly(func(ctx context.Context) {
		if reply, err := wire.ReadShelf.Do(ctx, c.Client, host.peer(), mutate.Message(s.rng, read)); err == nil {
			io.Copy(io.Discard, reply)
			reply.Close()
		}
	})
}

// callAmiss makes a call, with a random change half of the time. A refusal gives an empty reply.
func callAmiss[Req, Reply any](s *strike, c *rogue.Client, call wire.Call[Req, Reply], to wire.Peer, req Req) (reply Reply) {
	if s.rng.IntN(2) == 0 {
		req = mutate.Message(s.rng, req)
	}
	s.briefly(func(ctx context.Context) { reply, _ = call.Do(ctx, c.Client, to, req) })
	return reply
}
