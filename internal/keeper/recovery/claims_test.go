package recovery

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func (k rig) claimBy(h catalog.Host, index uint16, order uint32, kind claimKind) queuedClaim {
	return queuedClaim{by: &claimant{k.Catalog.Generation().Number, h.Peer.ID}, order: order, index: index, kind: kind}
}

// write returns the group's record after some claims.
func (k rig) write(t *testing.T, claims ...queuedClaim) *group.Record {
	check(t, k.writeClaims(t.Context(), k.Rec.ID, groupClaims{k.Rec.Contents.List, claims}))
	rec, _ := k.Catalog.Group(k.Rec.ID)
	return rec
}

func TestAClaimTakesOnlyASeatThatIsStillAsItWasChecked(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		first, _ := k.AddHost()
		second, _ := k.AddHost()
		k.Edit(func(rec *group.Record) { seats.Fence(rec, 3, 9) })
		claim := func(h catalog.Host, index uint16) queuedClaim { return k.claimBy(h, index, 1, sampled) }
		otherList, otherGeneration := k.Rec.Contents.List, claim(second, 2)
		otherList[0]++
		otherGeneration.by.generation++
		if err := k.writeClaims(t.Context(), k.Rec.ID, groupClaims{otherList, []queuedClaim{claim(second, 2)}}); !errors.Is(err, catalog.ErrConflict) {
			t.Errorf("a claim for another list: %v", err)
		}
		k.write(t, claim(second, 0), claim(second, 3), claim(second, 4), claim(catalog.Host{}, 2), otherGeneration,
			claim(first, 1), claim(second, 1), claim(first, 2))
		rec, _ := k.Catalog.Group(k.Rec.ID)
		want := []group.HostNum{k.Host.Num, first.Num, group.Vacant, group.Vacant}
		if !slices.EqualFunc(rec.Seats, want, func(s group.Seat, num group.HostNum) bool { return s.Host == num }) {
			t.Errorf("the seats are %v, want those of %v", rec.Seats, want)
		}
	})
}

func TestClaimsThatEtcdWasTooSlowForAreWrittenLater(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		h, _ := k.AddHost()
		k.claims.add(hostClaims{k.Catalog.Generation().Number, h.Peer.ID, []seatClaim{{Shelf: group.ShelfID{Group: k.Rec.ID, Index: 1}, Order: 1, List: k.Rec.Contents.List}}}, 1)
		late, cancel := context.WithTimeout(t.Context(), 0)
		defer cancel()
		if err := k.writeQueuedClaims(late, 0); !errors.Is(err, catalog.ErrNoQuorum) {
			t.Fatalf("a write with no time left: %v", err)
		}
		check(t, k.writeQueuedClaims(t.Context(), 0))
		if rec, _ := k.Catalog.Group(k.Rec.ID); rec.Seats[1].Host != h.Num || k.claims.claims != 0 {
			t.Errorf("the seats are %v, and %d claims wait", rec.Seats, k.claims.claims)
		}
	})
}

func TestAnInventoryWaitsForClaimsOnlyWhileTheyAreBeingWritten(t *testing.T) {
	const timeout = 20
	w := claimWait{wanted: 600, until: timeout}
	if !w.holds(1, 15, timeout) || !w.holds(1, 30, timeout) {
		t.Error("it did not wait for claims that were being written")
	}
	if done := w; done.holds(600, 31, timeout) {
		t.Error("it waits though all have been written")
	}
	queued := w
	if queued.extend(34, timeout); !queued.holds(1, 50, timeout) {
		t.Error("it gave up while the keepers' queues were long")
	}
	if w.extend(36, timeout); w.holds(1, 36, timeout) || w.holds(2, 37, timeout) {
		t.Error("it waits for claims that were lost")
	}
}

func TestAFloodOfClaimsHasOneWriterUntilItEndsOrFillsTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q claimQueue
		want := func(writers int, when string) {
			if q.writers() != writers {
				t.Errorf("%s there are %d writers", when, q.writers())
			}
		}
		send := func(perSecond, seconds int) {
			for range seconds {
				q.add(hostClaims{Seats: make([]seatClaim, perSecond)}, 1)
				time.Sleep(time.Second)
			}
		}
		send(400, 30)
		want(writeClaimsTask.Limit, "in a trickle")
		send(3000, 10)
		want(1, "in a flood")
		time.Sleep(maxCost)
		want(writeClaimsTask.Limit, "after it")
		q.claims = maxQueuedClaims * 9 / 10
		send(3000, 2)
		want(writeClaimsTask.Limit, "with little room left")
	})
}

func TestAClaimIsWrittenThoughItsHostHasYetToReachTheMirror(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k, behind := newRig(t), nodetest.New(t)
		behind.Etcd = k.Etcd
		behind.Open(func(catalog.Host) { time.Sleep(time.Second) }, nil)
		k.AddHost() // holds that mirror up
		h, _ := k.AddHost()
		claims := groupClaims{k.Rec.Contents.List, []queuedClaim{k.claimBy(h, 1, 1, sampled)}}
		check(t, New(behind.Node, Deps{}).writeClaims(t.Context(), k.Rec.ID, claims))
		if rec, _ := behind.Catalog.Group(k.Rec.ID); rec.Seats[1].Host != h.Num {
			t.Errorf("the seats are %v", rec.Seats)
		}
	})
}
