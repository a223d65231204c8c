package keeper_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

// These tests are of hosts that try to make a lost catalog seem complete.

// wantNeverDenied fails if a file is anything but unavailable in the next two deadlines.
func (s *swarm) wantNeverDenied(f file) {
	s.Helper()
	s.awaitWarning("have been heard")
	for end := time.Now().Add(2 * time.Duration(s.deadline)); time.Now().Before(end); time.Sleep(s.deadline.Grace()) {
		s.wantUnavailable(f)
	}
}

// showOnly has a host claim to hold just the shelves that are described.
func (s *swarm) showOnly(h *node, shelves map[group.ShelfID]wire.Description) {
	f := s.putFrontOn(h)
	wire.Inventory.Handle(f.Server, func(context.Context, wire.Caller, wire.None) (all []wire.Holding, _ error) {
		for id := range shelves {
			all = append(all, wire.Holding{Shelf: id})
		}
		return all, nil
	})
	wire.Describe.Handle(f.Server, func(_ context.Context, _ wire.Caller, id group.ShelfID) (wire.Description, error) {
		return shelves[id], nil
	})
}

func TestOldLabelsAreNoSeatsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(ownGroup)
		holders, op := s.awaitWhole(f), s.byHand(s.operator)
		liar, labels := s.hostsBut(holders...)[0], map[group.ShelfID]wire.Description{}
		for len(labels) < s.code.N { // from stores that were given up
			entry, _ := s.encode(random(ownGroup))
			offer := op.offerAndAbandon(wire.OfferRequest{Entry: entry})
			if i := slices.Index(offer.Hosts, liar.peer()); i >= 0 {
				id := group.ShelfID{Group: offer.ID.Group, Index: i}
				labels[id] = wire.Description{Label: s.describe(liar, id).Label, Places: group.List{{Entry: entry}}}
			}
		}
		s.awaitMarks(int64(s.code.N))
		stop(holders...)
		s.showOnly(liar, labels)
		s.loseCatalog()
		s.wantNeverDenied(f)
	})
}

func TestSeatsThatAreGivenDuringAWaitAreNoSeatsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(ownGroup)
		away := s.awaitWhole(f)[:s.code.N-s.code.K]
		s.awaitMarks(int64(s.code.N))
		for _, h := range s.hostsBut(s.holders(f)...) {
			liar := s.putFrontOn(h)
			wire.Inventory.Handle(liar.Server, func(ctx context.Context, _ wire.Caller, _ wire.None) ([]wire.Holding, error) {
				holdings, err := wire.Inventory.Do(ctx, liar.client, liar.real, wire.None{})
				for i := range holdings {
					holdings[i].Generation = 0
				}
				return holdings, err
			})
		}
		stop(away...)
		s.loseCatalog()
		s.awaitWhole(f, away...)
		s.wantNeverDenied(file{})
	})
}

// Every host here is honest. One remembers the mark of a stolen key, which has been removed.
func TestAForgedMarkDoesNotMakeNewSeatsCountAsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(ownGroup)
		holders := s.awaitWhole(f)
		away, told := holders[:s.code.N-s.code.K], s.hostsBut(holders...)[0]
		s.awaitMarks(int64(s.code.N))
		stop(away...)
		s.keeper.stop()
		thief := s.network.Keeper()
		news := &wire.News{Mark: identity.Sign(thief, group.Mark{Generation: math.MaxUint64})}
		if _, err := wire.Ping.Do(t.Context(), wiretest.Client(t, thief), told.peer(), wire.PingRequest{News: news}); err != nil {
			t.Fatal(err)
		}
		without := s.network.Set(2, s.code, s.deadline, thief.ID())
		for _, h := range s.hostsBut(away...) {
			if _, err := askAsKeeper(s, wire.AdoptSet, h, without); err != nil {
				t.Fatal(err)
			}
		}
		s.loseCatalog()
		s.awaitWhole(f, away...)
		s.wantNeverDenied(file{})
	})
}

// No key is stolen. The first hosts to be heard were off while later generations began.
func TestALateMarkDoesNotMakeNewSeatsCountAsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(ownGroup)
		holders := s.awaitWhole(f)
		away, late := holders[:s.code.N-s.code.K], s.hostsBut(holders...)[0]
		s.awaitMarks(int64(s.code.N))
		stop(away...)
		s.keeper.stop()
		news := &wire.News{Mark: identity.Sign(s.keeper.self, group.Mark{Generation: 9 << 32, Seats: int64(s.code.N)})}
		if _, err := askAsKeeper(s, wire.Ping, late, wire.PingRequest{News: news}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(s.deadline.Beat()) // for it to be saved
		stop(late)
		s.loseCatalog()
		s.awaitWhole(f, append(slices.Clone(away), late)...)
		s.start(late)
		s.wantNeverDenied(file{})
	})
}

// The mark is of the wait's own generation, at a revision that the catalog has not reached.
// A stolen key can sign one, and so can a catalog that is then put back from a snapshot.
func TestAMarkOfTheWaitsOwnGenerationDoesNotMakeNewSeatsCountAsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(ownGroup)
		holders := s.awaitWhole(f)
		away, told := holders[:s.code.N-s.code.K], holders[s.code.N-1]
		s.awaitMarks(int64(s.code.N))
		stop(away...)
		s.loseCatalog()
		s.awaitWhole(f, away...)
		vitals, err := askAsKeeper(s, wire.PingForMark, told, wire.PingRequest{AskMark: true})
		if err != nil {
			t.Fatal(err)
		}
		mark, _, err := vitals.Mark.OpenPast(s.keeper.self.Trust())
		if err != nil {
			t.Fatal(err)
		}
		mark.Revision += 1 << 20
		news := &wire.News{Mark: identity.Sign(s.keeper.self, mark)}
		if _, err := askAsKeeper(s, wire.Ping, told, wire.PingRequest{News: news}); err != nil {
			t.Fatal(err)
		}
		s.wantNeverDenied(file{})
	})
}

// Each has a shelf that it can prove, as an attacker's keys could by reading from the group.
func TestASeatIsHeardOnceThoughTwoHostsHaveItsShelf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(ownGroup)
		former := s.awaitWhole(f)[:s.code.N-s.code.K]
		stop(former...)
		holders := s.awaitWhole(f, former...)
		s.awaitMarks(int64(s.code.N), former...)
		stop(holders[len(former):]...)
		s.keeper.stop()
		for _, h := range former {
			s.start(h)
		}
		s.loseCatalog()
		s.wantNeverDenied(file{})
	})
}

// The first hosts to be heard may have been off for long, or have saved an old mark.
func TestAWaitBeginsAgainWhenAMarkCountsMoreSeatsThanItWentBy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.awaitMarks(0)
		early := s.hosts[:s.code.K]
		stop(early...)
		s.await("them to be gone", func() bool { return s.standing(early[1]) == wire.Gone })
		f := s.put(ownGroup)
		holders := s.awaitWhole(f)
		s.awaitMarks(int64(s.code.N), early...)
		stop(s.hosts...)
		s.loseCatalog()
		for _, h := range early {
			s.start(h)
		}
		s.awaitSure() // nothing in reach knows better

		s.start(s.hostsBut(slices.Concat(early, holders)...)[0])
		s.wantNeverDenied(f)
	})
}

// A list is recovered from the first k shelves to answer, and the other seats get holes.
// Their hosts are honest, and still have the shelves that are waited for.
func TestASeatIsHeardThoughItsFilesWereListedWithoutIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(1000)
		holders := s.awaitWhole(f)
		s.awaitMarks(int64(s.code.N))
		s.keeper.stop()
		first, late := holders[:s.code.K], holders[s.code.K:]
		stop(first...)
		var seated atomic.Int64
		var listed atomic.Bool
		for _, h := range late { // each answers once, which gives it its seat, and then not until the file is listed
			front, answered := s.putFrontOn(h), new(atomic.Bool)
			wire.Describe.Handle(front.Server, func(ctx context.Context, _ wire.Caller, id group.ShelfID) (wire.Description, error) {
				if !answered.Swap(true) {
					defer seated.Add(1)
				} else if !listed.Load() {
					return wire.Description{}, errors.New("not now")
				}
				return wire.Describe.Do(ctx, front.client, front.real, id)
			})
		}
		s.loseCatalog()
		s.await("the late hosts to show their shelves", func() bool { return seated.Load() == int64(len(late)) })
		for _, h := range first {
			s.start(h)
		}
		s.awaitFile(f)
		listed.Store(true)
		s.awaitSure()
	})
}
