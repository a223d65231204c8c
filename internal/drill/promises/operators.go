package promises

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/ledger"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/mutate"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A hostile operator's stores are all recorded as forged, so nothing is promised of
// them. What the judge watches is everybody else's files.

// forgeAndCommit stores a false file in full. A miscoded one must be refused. Its hosts have proved their
// slots by then and keep them, so it joins its group's list all the same, and repair must cope with it.
func (s *strike) forgeAndCommit(p rogue.Encoded) error {
	answered := func(err error) bool { return err == nil || p.Miscoded && errors.Is(err, rogue.ErrMismatch) }
	return s.goRogue(record.Forged, p, func(a attempt) error { return a.finish(a.slots()) }, answered)
}

// operatorOverlap gives tickets back, so that their places go to others, and uses
// them all the same: at once or late, with whole slots or with parts.
func operatorOverlap(s *strike) error {
	for range 4 {
		err := s.goRogue(record.Forged, s.pack(s.newFile()), func(a attempt) error {
			api.Abandon.Do(a.ctx, a.Client.Client, a.ticket.Keeper, api.AbandonRequest{Ticket: a.ticket.ID})
			s.sleep(s.draw(moment))
			for _, i := range s.rng.Perm(a.slots())[s.rng.IntN(a.slots()):] {
				a.PutPart(a.ctx, a.ticket, a.encoded, i, pick(s.rng, []float64{0, 0.5, 1, 1}))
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

// operatorUncommitted has hosts keep files, by challenging them, and never commits: one file
// on fewer than k hosts, and one on any number.
func operatorUncommitted(s *strike) error {
	code := s.clients.Settings().Code
	for _, most := range []int{code.K - 1, code.N} {
		if err := s.goRogue(record.Forged, s.pack(s.newFile()), func(a attempt) error {
			a.makeKept(1 + s.rng.IntN(most))
			return context.Canceled
		}, always); err != nil {
			return err
		}
	}
	return nil
}

// makeKept sends some slots and challenges their hosts. It returns how many have answered.
func (a attempt) makeKept(slots int) (kept int) {
	a.Send(a.ctx, a.ticket, a.encoded, slots)
	for i := range slots {
		if a.Confirm(a.ctx, a.ticket, i, a.ticket.Places()) == nil {
			kept++
		}
	}
	return kept
}

// operatorQuota fills a quota with a file that it never commits, and later offers another of that size.
func operatorQuota(s *strike) error {
	p, began, kept := s.pack(load.NewFile(s.rng.Uint64(), bulky)), record.Now(), 0
	self := s.swarm.admin().Issue(identity.Operator, identity.Grant{Name: "dodger", Quota: p.Layout().Span() * int64(p.Code.K)})
	if err := s.goRogueAs(self, record.Forged, p, func(a attempt) error {
		kept = a.makeKept(a.slots())
		api.Abandon.Do(a.ctx, a.Client.Client, a.ticket.Keeper, api.AbandonRequest{Ticket: a.ticket.ID})
		return context.Canceled
	}, always); err != nil || kept < p.Code.N {
		return err
	}
	s.sleep(2 * s.grace()) // The operator is charged once the group is sealed.
	c := s.rogue(self)
	defer c.Close()
	s.probeCatalog("a ticket beyond a quota that uncommitted slots have filled", began, func(ctx context.Context) error {
		_, err := c.Offer(ctx, s.pack(load.NewFile(s.rng.Uint64(), bulky)))
		return err
	})
	return nil
}

// operatorNested hides a slot inside an upload that it never finishes, and meanwhile asks the hosts to
// keep that slot. It is a whole one, or the header of one that would cover its neighbours.
func operatorNested(s *strike) error {
	inners := []rogue.Encoded{s.pack(load.NewFile(s.rng.Uint64(), 1<<20)), s.pack(load.NewFile(s.rng.Uint64(), 1<<10))}
	return s.goRogue(record.Forged, s.pack(load.NewFile(s.rng.Uint64(), 512<<10)), func(a attempt) error {
		for i := range a.slots() {
			outer, place, err := a.encoded.Nest(inners[i%len(inners)], a.ticket.Places()[0], i)
			if err != nil {
				return err
			}
			a.PutAndStall(a.ctx, a.ticket, outer, i, func() {
				s.sleep(s.grace() / 300)
				s.probe("a proof of a slot that was forged inside an upload", func(ctx context.Context) error {
					if !slices.ContainsFunc(s.free.idle(), func(n *node) bool { return n.self.ID() == a.ticket.Hosts[i].ID }) {
						return errors.New("not asked, as the host may be a liar")
					}
					return a.Confirm(ctx, a.ticket, i, group.List{place})
				})
			})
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
	s.clients.Fetch(s.ctx, s.clients.Endpoint(), file)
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
	return s.killForGood(hosts)
}

// operatorSquat keeps asking for a file's ticket and renewing it, and sends nothing,
// while another operator stores that file.
func operatorSquat(s *strike) error {
	file, squatter := s.newFile(), s.rogue(s.guests.thief)
	defer squatter.Close()
	encoded := s.pack(file)
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	go func() {
		for load.Sleep(ctx, s.grace()/300) == nil {
			ticket, err := squatter.Offer(ctx, encoded)
			for err == nil && load.Sleep(ctx, ticket.Lease/3) == nil {
				_, err = api.Renew.Do(ctx, squatter.Client, ticket.Keeper, ticket.ID)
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
	encodings := []rogue.Encoded{s.pack(s.newFile()), s.pack(load.NewFile(s.rng.Uint64(), bulky))}
	return s.misdeed(func() error {
		s.probe("a new draw of hosts at each offer of a large file", func(ctx context.Context) error { return s.drawAgain(ctx, encodings[1]) })
		for range offers {
			keeper, req := pick(s.rng, s.keepers).peer(), api.OfferRequest{Files: []slot.Entry{pick(s.rng, encodings).Entry}, Insist: s.rng.IntN(2) == 0}
			for _, host := range shuffled(s.rng, s.hosts())[:s.rng.IntN(4)] {
				req.Avoid = append(req.Avoid, host.self.ID())
			}
			reply, i := callAmiss(s, c, api.Offer, keeper, req), s.rng.IntN(req.Files[0].Code.N)
			callAmiss(s, c, api.Replace, keeper, api.ReplaceRequest{Ticket: reply.ID, Index: i, Insist: req.Insist})
			callAmiss(s, c, api.Commit, keeper, reply.ID)
			callAmiss(s, c, api.Abandon, keeper, api.AbandonRequest{Ticket: reply.ID, Failed: []int{i}})
			s.askAmiss(c)
			s.sleep(s.grace() / offers)
		}
		return s.chooseHosts(c)
	})
}

// chooseHosts stores a large file after it has refused some sound hosts of its draw. Another
// operator who offers that file must not be told that it is stored.
func (s *strike) chooseHosts(chooser *rogue.Client) error {
	// Slots of 1 MiB get a group of their own. A smaller file may choose among the shared groups, which the keeper drew.
	size := max(bulky, int64(s.clients.Settings().Code.K)<<20)
	p, began := s.pack(load.NewFile(s.rng.Uint64(), size)), record.Now()
	ctx, cancel := s.clients.WithTimeout(s.ctx)
	defer cancel()
	drawn, err := chooser.Offer(ctx, p)
	if err != nil {
		return nil
	}
	api.Abandon.Do(ctx, chooser.Client, drawn.Keeper, api.AbandonRequest{Ticket: drawn.ID})
	refused := s.free.take(2, func(n *node) bool { return slices.Contains(drawn.Hosts, n.peer()) })
	defer s.free.giveBack(0, refused...)
	var avoid []identity.ID
	for _, host := range refused {
		avoid = append(avoid, host.self.ID())
	}
	ticket, err := chooser.Offer(ctx, p, avoid...)
	if err != nil || len(avoid) < 2 {
		return nil
	}
	a := attempt{chooser, ctx, p, ticket}
	if s.recordAttempt(a, record.Forged, began, a.finish(a.slots())) != nil {
		return nil
	} else if slices.ContainsFunc(ticket.Hosts, func(h rpc.Peer) bool { return slices.Contains(avoid, h.ID) }) {
		return nil // The keeper had no other hosts, so the operator chose nothing.
	}
	other := s.rogue(s.operator.Self)
	defer other.Close()
	s.probeCatalog("counting on a copy whose hosts another operator chose", began, func(ctx context.Context) error {
		reply, err := api.Offer.Do(ctx, other.Client, ticket.Keeper, api.OfferRequest{Files: []slot.Entry{p.Entry}})
		if err == nil && !reply.Stored() {
			return errors.New("the file must be sent again")
		}
		return err
	})
	return nil
}

// drawAgain returns nil if several offers of a file in a row all get different hosts.
// Some may, since hosts fail and fill meanwhile. Each has a new key, or it would be given
// the last one's group back.
func (s *strike) drawAgain(ctx context.Context, p rogue.Encoded) error {
	var draws [][]rpc.Peer
	for range 6 {
		c := s.rogue(s.swarm.admin().Issue(identity.Operator, identity.Grant{Name: "redrawer"}))
		defer c.Close()
		ticket, err := c.Offer(ctx, p)
		if err != nil {
			return err
		}
		api.Abandon.Do(ctx, c.Client, ticket.Keeper, api.AbandonRequest{Ticket: ticket.ID}) // Or its lease ends.
		if slices.ContainsFunc(draws, func(hosts []rpc.Peer) bool { return slices.Equal(hosts, ticket.Hosts) }) {
			return errors.New("the same hosts were drawn again")
		}
		draws = append(draws, ticket.Hosts)
	}
	return nil
}

// askAmiss makes an operator's other calls, about a slot that some host has.
func (s *strike) askAmiss(c *rogue.Client) {
	host := pick(s.rng, s.hosts())
	spots := host.disk.Spots()
	if len(spots) == 0 {
		return
	}
	spot := pick(s.rng, spots)
	shelf, place := group.ShelfID{Group: spot.GroupID, Index: spot.Index}, spot.Place()
	began := record.Now()
	callAmiss(s, c, api.Confirm, host.peer(), api.Confirmation{Shelf: shelf, Places: group.List{place}})
	callAmiss(s, c, api.Verify, host.peer(), api.Challenge{Shelf: shelf, Offsets: []int64{place.Offset}})
	s.Record.Write(record.Record{Asks: []record.Ask{{Span: record.Since(began), Host: host.name, Slot: spot.Slot}}})
	callAmiss(s, c, api.Lookup, pick(s.rng, s.keepers).peer(), api.LookupRequest{CIDs: []slot.ContentID{place.Entry.CID}})
	read := api.ReadRequest{Shelf: shelf, Form: api.Form(s.rng.IntN(4)), Spans: []api.Span{{Offset: place.Offset, Root: [8]byte(place.Entry.Root[:]), To: 1}}}
	s.briefly(func(ctx context.Context) {
		if reply, err := api.ReadShelf.Do(ctx, c.Client, host.peer(), mutate.Message(s.rng, read)); err == nil {
			io.Copy(io.Discard, reply)
			reply.Close()
		}
	})
}

// callAmiss makes a call, with a random change half of the time. A refusal gives an empty reply.
func callAmiss[Req, Reply any](s *strike, c *rogue.Client, call rpc.Call[Req, Reply], to rpc.Peer, req Req) (reply Reply) {
	if s.rng.IntN(2) == 0 {
		req = mutate.Message(s.rng, req)
	}
	s.briefly(func(ctx context.Context) { reply, _ = call.Do(ctx, c.Client, to, req) })
	return reply
}
