package recovery

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// find has an inventory find the stray, during the recovery scan or after it.
func (c claim) find(phase view.Phase) {
	v := *c.View()
	v.Phase = phase
	c.SetView(&v)
	c.settle(c.t.Context(), c.Stray, api.Holding{Shelf: c.Shelf.ID, Assigned: true, Sealed: true})
}

func forge(proofs [][]byte) error { proofs[1][0]++; return nil }

func lose(rec *group.Record) { seats.Lose(rec, shelftest.Index, 1) }

// A liar that kept only its assignment looks like an honest host whose
// shelf is damaged, and that may be one of its group's last k.
func TestAStrayIsASourceOnItsWordButTakesASeatOnlyOnAProof(t *testing.T) {
	for name, seat := range map[string]struct {
		prepare func(claim)
		phase   view.Phase
		fault   group.FaultKind
	}{
		"a sealed holder, in the recovery scan": {func(claim) {}, view.Scanning, group.Holed},
		"a lost shelf":                          {func(c claim) { c.Edit(lose) }, view.Waiting, group.Lost},
		"a holder that does not answer": {func(c claim) {
			api.Describe.Handle(c.Server, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) {
				return api.Description{}, rpc.Errorf(rpc.Unavailable, "not now")
			})
		}, view.Scanning, group.Holed},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			c := newClaim(t)
			seat.prepare(c)
			for _, spoil := range []func([][]byte) error{
				func([][]byte) error { return rpc.Errorf(rpc.NotFound, "no slots at all") },
				func([][]byte) error { return rpc.Errorf(rpc.Unavailable, "not now") },
				func(proofs [][]byte) error { proofs[1] = nil; return nil }, // a hole, or rot
				forge,
			} {
				c.Proves(c.StrayServer, spoil)
				c.find(seat.phase)
				c.Tasks.Wait()
				c.Want(seat.fault, c.Host, c.Stray)
				time.Sleep(time.Second) // so that it may be asked again
			}
			c.Proves(c.StrayServer, func([][]byte) error { return nil })
			c.find(seat.phase)
			c.Tasks.Wait()
			c.Want(0, c.Stray)
		})
	}
}

func TestAShelfTakesAVacantSeatOnlyOnceItHasProvedASlot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newClaim(t)
		c.Edit(func(rec *group.Record) { rec.Seats[shelftest.Index] = group.Seat{} })
		for _, spoil := range []func([][]byte) error{
			func([][]byte) error { return rpc.Errorf(rpc.Unavailable, "not now") },
			func(proofs [][]byte) error { clear(proofs); return nil },
		} {
			c.Proves(c.StrayServer, spoil)
			c.find(view.Scanning)
			if rec, _ := c.Catalog.Group(c.Rec.ID); !slices.Equal(seats.Holders(rec, shelftest.Index), []group.HostNum{group.Vacant, c.Stray.Num}) {
				t.Fatalf("the seat's holder and sources are %v", seats.Holders(rec, shelftest.Index))
			}
		}
		c.Proves(c.StrayServer, func(proofs [][]byte) error { proofs[0] = nil; return nil })
		c.find(view.Scanning)
		c.Want(0, c.Stray)
	})
}

// The stray's higher assignment can only be from a copy of the keepers, which knew less.
func TestAShelfThatTheCatalogHasOrderedSinceItStartedYieldsToNoAssignment(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newClaim(t)
		check(t, c.Catalog.NewGeneration(t.Context(), false))
		own := c.Catalog.Mark()
		c.GiveAt(c.Server, c.Host, 1, own)
		c.GiveAt(c.StrayServer, c.Stray, 5, group.Mark{Generation: own.Generation + 1})
		c.find(view.Scanning)
		c.Tasks.Wait()
		c.Want(0, c.Host)
	})
}

func TestASlowStrayIsASourceWhileItsProofIsAwaited(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c, answer := newClaim(t), make(chan struct{})
		c.Proves(c.StrayServer, func([][]byte) error { <-answer; return nil })
		c.find(view.Scanning)
		c.Want(group.Holed, c.Host, c.Stray)
		close(answer)
		c.Tasks.Wait()
		c.Want(0, c.Stray)
	})
}

// After the recovery scan its assignment no longer displaces the holder.
func TestAStrayThatFailedItsProofIsKeptUntilTheSeatIsRepaired(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newClaim(t)
		c.Proves(c.StrayServer, func(proofs [][]byte) error { proofs[1] = nil; return nil })
		c.find(view.Scanning)
		c.Tasks.Wait()
		c.find(view.Waiting)
		c.Want(group.Holed, c.Host, c.Stray)

		c.Edit(func(rec *group.Record) {
			seats.Swap(rec, seats.Rebuilt{Index: shelftest.Index, Host: c.Host.Num, Order: rec.Version}, seats.Need{Reason: seats.Holed})
		})
		c.FillSeats()
		if c.find(view.Waiting); !c.Dropped.Load() {
			t.Error("it outlasts the repair in place")
		}
	})
}

// As when a liar was first to show an assignment, and had the seat while it was vacant.
func TestAStrayThatWasFencedOutIsASourceOnceItsSeatIsLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newClaim(t)
		c.Edit(func(rec *group.Record) { seats.Fence(rec, shelftest.Index, 9); lose(rec) })
		c.find(view.Waiting)
		c.Want(group.Lost, c.Host, c.Stray)
	})
}

func TestAStrayIsChallengedInTheScanThoughStallersFillTheTaskLimit(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newClaim(t)
		for i := range proveTask.Limit {
			c.Tasks.Start(proveTask, i, func(ctx context.Context) error { <-ctx.Done(); return nil })
		}
		c.find(view.Scanning)
		c.Want(0, c.Stray)
	})
}

func TestAStraysForgedProofCountsAsOneLie(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newClaim(t)
		c.Proves(c.StrayServer, forge)
		for range 3 {
			c.find(view.Scanning)
			c.Tasks.Wait()
			time.Sleep(time.Second)
		}
		if h, _ := c.Catalog.Host(c.Stray.Num); h.Offences[judge.Lie].Count != 1 {
			t.Errorf("it has %d lies", h.Offences[judge.Lie].Count)
		}
	})
}

func TestAStrayThatWasFencedOutIsASourceOnceItsSeatsHolderIsGone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newClaim(t)
		c.Edit(func(rec *group.Record) { seats.Fence(rec, shelftest.Index, 9) })
		_, err := c.Catalog.UpdateHost(t.Context(), c.Host.Num, func(h *catalog.Host) error { h.Standing = api.Gone; return nil })
		check(t, err)
		c.Members.Look()
		c.find(view.Waiting)
		if rec, _ := c.Catalog.Group(c.Rec.ID); !slices.Contains(seats.Holders(rec, shelftest.Index), c.Stray.Num) || c.Dropped.Load() {
			t.Errorf("faults: %+v; it was dropped: %v", rec.Faults, c.Dropped.Load())
		}
	})
}

func TestASeatThatWasHealedMeanwhileGainsNoSource(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newClaim(t)
		successor, _ := c.AddHost()
		found, err := c.gather(t.Context(), c.Stray, api.Holding{Shelf: c.Shelf.ID, Assigned: true}, false)
		check(t, err)
		c.Edit(func(rec *group.Record) {
			seats.Swap(rec, seats.Rebuilt{Index: shelftest.Index, Host: successor.Num, Order: rec.Version}, seats.Need{Reason: seats.Lost})
		})
		if _, err := c.record(t.Context(), found); !errors.Is(err, catalog.ErrConflict) {
			t.Errorf("the write gave %v", err)
		}
		c.Want(0, successor)
	})
}

// Otherwise the stray would win the seat in the scan after the keepers' next restart.
func TestAHolderThatStaysIsGivenAnAssignmentAboveTheStrays(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newClaim(t)
		check(t, c.Catalog.NewGeneration(t.Context(), false))
		var got group.Label
		api.OpenShelf.Handle(c.Server, func(_ context.Context, _ rpc.Caller, label identity.Signed[group.Label]) (_ rpc.None, err error) {
			got, err = label.Open(c.Self.Trust())
			return rpc.None{}, err
		})
		c.find(view.Waiting)
		c.Want(0, c.Host)
		if !got.Assigned || got.Compare(c.Shelf.Label(5)) <= 0 {
			t.Errorf("the holder was sent %+v", got)
		}
	})
}
