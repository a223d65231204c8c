package promises

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

func (s *strike) newFile() load.File { return load.Mix{Min: 16 << 10, Max: 128 << 10}.File(s.rng) }

// misdeed records a fault of a client that lasts while do runs.
func (s *strike) misdeed(do func() error) error { return s.during(s.fault(nil), do) }

// openClients returns some new clients, and a function that closes them.
func (s *strike) openClients(count int) (endpoints []operator.Endpoint, close func(), err error) {
	for range count {
		endpoint, err := s.clients.NewClient()
		if err != nil {
			return nil, nil, err
		}
		endpoints = append(endpoints, endpoint)
	}
	return endpoints, func() {
		for _, endpoint := range endpoints {
			endpoint.Close()
		}
	}, nil
}

func clientCrowd(s *strike) error {
	endpoints, close, err := s.openClients(12)
	if err != nil {
		return err
	}
	defer close()
	return s.misdeed(func() error {
		for range 3 {
			file := s.newFile()
			var crowd sync.WaitGroup
			for _, endpoint := range endpoints {
				crowd.Go(func() {
					if s.clients.Store(s.ctx, endpoint, record.Crowd, file) {
						s.clients.Fetch(s.ctx, endpoint, file)
					}
				})
			}
			crowd.Wait()
		}
		return nil
	})
}

// clientKill kills the real command as soon as a host has one of its slots.
func clientKill(s *strike) error {
	file := load.NewFile(s.rng.Uint64(), bulky)
	store := record.Store{CID: file.CID, Root: s.clients.Root(file), Size: file.Size, Manner: record.Killed}
	began := record.Now()
	return s.misdeed(func() error {
		kill, err := s.swarm.startPut(s.ctx, file)
		if err != nil {
			return err
		}
		s.sleep(time.Duration(30+s.rng.IntN(120)) * time.Millisecond)
		kill()
		store.Span, store.Outcome = record.Since(began), record.Outcome{Code: "killed"}
		s.Record.Write(record.Record{Stores: []record.Store{store}})
		return nil
	})
}

func (s *strike) rogue(self *identity.Self) *rogue.Client {
	return rogue.NewOver(s.swarm.dial(), self, s.operator.Keepers)
}

// attempt is one store by a rogue client.
type attempt struct {
	*rogue.Client
	ctx     context.Context
	encoded rogue.Encoded
	ticket  rogue.Ticket
}

// goRogue gets a ticket for an encoded file, has act use it, and records the store,
// which was acknowledged if act returns nil. It tries again until enough says
// that the outcome will do.
func (s *strike) goRogue(manner record.Manner, p rogue.Encoded, act func(attempt) error, enough func(error) bool) error {
	return s.goRogueAs(s.operator.Self, manner, p, act, enough)
}

func (s *strike) goRogueAs(self *identity.Self, manner record.Manner, p rogue.Encoded, act func(attempt) error, enough func(error) bool) error {
	c := s.rogue(self)
	defer c.Close()
	return s.misdeed(func() error {
		done := s.await(func() bool {
			ctx, cancel := context.WithTimeout(s.ctx, s.grace())
			defer cancel()
			began := record.Now()
			ticket, err := c.Offer(ctx, p)
			if err != nil {
				return false
			}
			a := attempt{c, ctx, p, ticket}
			return enough(s.recordAttempt(a, manner, began, act(a)))
		})
		if !done {
			return errNoTarget
		}
		return nil
	})
}

// recordAttempt records a store that has just ended in err, and returns err.
func (s *strike) recordAttempt(a attempt, manner record.Manner, began record.Time, err error) error {
	p := a.encoded
	s.Record.Write(record.Record{Stores: []record.Store{{
		Span: record.Since(began), Outcome: operator.Outcome(a.ctx, err), Manner: manner,
		CID: p.CID.String(), Acked: p.CID.String(), Root: record.Name(p.Root[:]), Size: p.Size,
		Copy: operator.CopyOf(a.ticket.Copy()), Miscoded: p.Miscoded,
	}}})
	return err
}

func always(error) bool      { return true }
func acked(err error) bool   { return err == nil }
func (a attempt) slots() int { return a.encoded.Code.N }

// finish sends some slots and asks for the commit.
func (a attempt) finish(slots int) error {
	if err := a.Send(a.ctx, a.ticket, a.encoded, slots); err != nil {
		return err
	}
	return a.Commit(a.ctx, a.ticket)
}

func (s *strike) pack(file load.File) rogue.Encoded {
	encoded, err := rogue.Pack(s.clients.Settings().Code, file)
	if err != nil {
		panic(err) // It reads no disk, and the code is a keeper's.
	}
	return encoded
}

func clientVanish(s *strike) error {
	return s.goRogue(record.Vanished, s.pack(s.newFile()), func(a attempt) error {
		a.Send(a.ctx, a.ticket, a.encoded, 1+s.rng.IntN(a.slots()-1)) // Whatever arrives must be freed.
		return context.Canceled
	}, always)
}

func clientHollow(s *strike) error {
	return s.goRogue(record.Hollow, s.pack(s.newFile()), func(a attempt) error { return a.finish(a.slots() - 1) }, always)
}

// wrongParity leaves a file just k right slots.
func wrongParity(p rogue.Encoded) rogue.Encoded { return p.Falsify(p.Code.K) }

// clientForge stores a forgery before the true file, and another after one.
func clientForge(falsify func(rogue.Encoded) rogue.Encoded) func(*strike) error {
	return func(s *strike) error {
		forge := func(file load.File) error {
			err := s.forgeAndCommit(falsify(s.pack(file)))
			s.clients.Fetch(s.ctx, s.clients.Endpoint(), file)
			return err
		}
		// This goes first: a keeper that took any copy for the file would refuse the other forgery.
		later := s.newFile()
		if err := forge(later); err != nil {
			return err
		} else if err := s.wantStored(later); err != nil {
			return err
		}
		earlier, _, err := s.storeOwn("")
		if err != nil {
			return err
		}
		return forge(earlier)
	}
}

func clientReplay(s *strike) error {
	thief := s.rogue(s.guests.thief)
	defer thief.Close()
	file := s.newFile()
	err := s.goRogue(record.Replayed, s.pack(file), func(a attempt) error {
		t, p := a.ticket, a.encoded
		s.probe("using another operator's ticket", func(ctx context.Context) error { return thief.Put(ctx, t.Ticket, t.Hosts[0], p, 0) })
		s.probe("putting a slot on another slot's host", func(ctx context.Context) error { return a.Put(ctx, t.Ticket, t.Hosts[1], p, 0) })
		if err := a.finish(a.slots()); err != nil {
			return err
		}
		// A host may say yes to these, as it has the slots. The ledger shows if it wrote.
		a.Send(a.ctx, t, p.Falsify(0), a.slots())
		a.Send(a.ctx, t, p, a.slots())
		return nil
	}, acked)
	s.clients.Fetch(s.ctx, s.clients.Endpoint(), file)
	return err
}
