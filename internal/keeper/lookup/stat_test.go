package lookup

import (
	"context"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestStatWaitsForTheOnlyKeeperThatKnowsOfAProof(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := keepertest.Empty(t)
		k, network := serviceOn(s), s.Network
		proved, v := time.UnixMilli(1e12).UTC(), &view.View{Self: k.ID()}
		// The second keeper never answers, and must not be waited for once all is known.
		for _, delay := range []time.Duration{1500 * time.Millisecond, time.Hour} {
			other := rpctest.Start(t, network.Keeper())
			lastProofsCall.Handle(other.Server, func(ctx context.Context, _ rpc.Caller, _ api.TicketID) ([]int64, error) {
				select {
				case <-time.After(delay):
				case <-ctx.Done():
					return nil, ctx.Err()
				}
				return []int64{proved.UnixMilli(), proved.UnixMilli()}, nil
			})
			v.Keepers = append(v.Keepers, catalog.Keeper{Peer: other.Peer})
		}
		for i, got := range k.gatherLastProofs(t.Context(), v, api.TicketID{}, make([]group.Seat, 2)) {
			if !got.Equal(proved) {
				t.Errorf("slot %d was last proved at %v", i, got)
			}
		}
	})
}

// It cannot tell by itself that its disk is old.
func TestAKeeperNamesNoHoldersUntilItHasHeardItsHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		check(t, k.Catalog.AddList(k.Rec.ID, keepertest.OneFile))
		for _, phase := range []view.Phase{view.Scanning, view.Waiting} {
			v := *k.View()
			v.Phase = phase
			k.SetView(&v)
			if _, err := k.Stat(t.Context(), rpc.Caller{}, keepertest.OneFile[0].Entry.CID); (err == nil) != (phase == view.Waiting) {
				t.Errorf("in phase %v, and stat gives %v", phase, err)
			}
		}
	})
}

// Nothing challenges the hosts here, as when their keeper is stuck.
func TestASlotWhoseProofIsOverdueIsNotHeld(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		check(t, k.Catalog.AddList(k.Rec.ID, keepertest.OneFile))
		k.FillSeats()
		k.EndScan()
		k.Settings.Period = time.Second // so that the test is over before the node is
		stat := func() string {
			report, err := k.Stat(t.Context(), rpc.Caller{}, keepertest.OneFile[0].Entry.CID)
			check(t, err)
			return report.State
		}
		if state := stat(); state != api.FileWhole {
			t.Fatalf("a new file is %s", state)
		}
		k.Deadline = settings.Deadline(time.Minute)
		time.Sleep(time.Minute)
		if state := stat(); state != api.FileUnavailable {
			t.Errorf("a deadline later, with no proof, it is %s", state)
		}
	})
}

// B645: a host that only its keeper could not reach made its slot suspect, and so the file unavailable.
func TestAFileIsNotUnavailableForSilencesThatNobodyConfirms(t *testing.T) {
	for _, confirmed := range []bool{false, true} {
		simtest.RunNamed(t, fmt.Sprint("confirmed: ", confirmed), func(t *testing.T) {
			c := keepertest.NewStray(t)
			if report := statWhileSilent(t, c, confirmed); (report.Slots[shelftest.Index].State == view.Held) == confirmed {
				t.Errorf("a slot that can be proved is %s", report.Slots[shelftest.Index].State)
			}
		})
	}
}

// statWhileSilent reports on a file of which no holder answers its keeper's pings.
func statWhileSilent(t *testing.T, c *keepertest.Claim, confirmed bool) api.FileReport {
	k := serviceOn(c.Swarm)
	rec, _ := k.Catalog.Group(c.Rec.ID)
	for _, seat := range rec.Seats {
		c.Members.MonitorOf(seat.Host).Publish(func(p *view.Status) { p.Standing, p.Missed = api.Silent, confirmed })
	}
	c.Recount()
	var report api.FileReport
	report.Slots, report.State = k.slotsOf(t.Context(), k.View(), copyOf{rec, c.Shelf.Slots[0].Place})
	return report
}

func TestAProofIsDatedByTheClockAsItIsNow(t *testing.T) {
	for name, wrongBy := range map[string]time.Duration{"it was ahead": time.Hour, "it was behind": -time.Hour} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			k := newRig(t)
			k.Origin += wrongBy // when the keeper started
			k.FillSeats()
			k.Members.AdvanceClock(k.SteadyTime(), true)
			k.Members.MonitorOf(k.Rec.Seats[0].Host).WithHistory(func(history *judge.Host, now judge.Time) {
				history.Hurry()
				for _, id := range history.Due(now, []group.ID{k.Rec.ID}) {
					history.Close(now, id, judge.Passed)
				}
			})
			proved, err := k.lastProofs(t.Context(), rpc.Caller{}, api.TicketID{Group: k.Rec.ID})
			check(t, err)
			if age := time.Since(time.UnixMilli(proved[0])); age.Abs() > time.Millisecond {
				t.Errorf("a proof that has just passed is %v old", age)
			}
		})
	}
}

// B2133.
func TestAnotherKeepersWrongClockChangesNoLastProof(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := keepertest.Empty(t)
		k, proved := serviceOn(s), time.Now().Add(-time.Minute)
		for _, wrongBy := range []time.Duration{time.Hour, -time.Hour} {
			other := rpctest.Start(t, s.Network.Keeper())
			lastProofsCall.Handle(other.Server, func(context.Context, rpc.Caller, api.TicketID) ([]int64, error) {
				return []int64{proved.Add(wrongBy).UnixMilli(), 0, time.Now().Add(wrongBy).UnixMilli()}, nil
			})
			v := &view.View{Self: k.ID(), Keepers: []catalog.Keeper{{Peer: other.Peer}}}
			if got := k.gatherLastProofs(t.Context(), v, api.TicketID{}, make([]group.Seat, 2)); got[0].Sub(proved).Abs() > time.Second || !got[1].IsZero() {
				t.Errorf("with a clock that is wrong by %v, a proof at %v and none are given as %v", wrongBy, proved, got)
			}
		}
	})
}

// statOfFastGroup reports on a new group whose keeper's clock was ahead. Its first slot may have a known proof.
func statOfFastGroup(t *testing.T, ahead, wait time.Duration, withProof bool) []api.SlotReport {
	k := newRig(t)
	k.FillSeats()
	k.EndScan()
	stored, _ := k.Catalog.Group(k.Rec.ID)
	rec, v, proved := *stored, *k.View(), time.Now()
	binary.BigEndian.PutUint32(rec.ID[len(rec.ID)-4:], uint32(proved.Add(ahead).Unix()))
	if withProof {
		other := rpctest.Start(t, k.Network.Keeper())
		lastProofsCall.Handle(other.Server, func(context.Context, rpc.Caller, api.TicketID) ([]int64, error) {
			return []int64{proved.UnixMilli()}, nil
		})
		v.Keepers = []catalog.Keeper{{Peer: other.Peer}}
	}
	k.WatchedFor() // It counts from the first call, and no bound is given from before that.
	time.Sleep(wait)
	slots, _ := k.slotsOf(t.Context(), &v, copyOf{&rec, keepertest.OneFile[0]})
	return slots
}

// provedBy returns an error if a slot is said to have been proved after some time.
func provedBy(slots []api.SlotReport, last time.Time) error {
	for _, s := range slots {
		if s.ProvedSince().After(last) {
			return fmt.Errorf("slot %d is said to have been proved %v after its last proof", s.Index, s.ProvedSince().Sub(last))
		}
	}
	return nil
}

// B2133
func TestAGroupThatAFastKeeperOpenedIsNotProvedInTheFuture(t *testing.T) {
	simtest.RunNamed(t, "at once", func(t *testing.T) {
		check(t, provedBy(statOfFastGroup(t, time.Hour, 0, false), time.Now()))
	})
	const wait = 2 * time.Minute
	simtest.RunNamed(t, "once that date has passed", func(t *testing.T) {
		slots := statOfFastGroup(t, wait/2, wait, true)
		if check(t, provedBy(slots, time.Now().Add(-wait))); slots[0].LastProof.IsZero() {
			t.Error("the proof that is known is left out")
		}
	})
	simtest.RunNamed(t, "and no proof is known", func(t *testing.T) {
		check(t, provedBy(statOfFastGroup(t, wait/2, wait, false), time.Now().Add(-wait)))
	})
}

func TestAHostIsNotGivenItsSuccessorsProof(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := keepertest.Empty(t)
		k, other := serviceOn(s), rpctest.Start(t, s.Network.Keeper())
		lastProofsCall.Handle(other.Server, func(context.Context, rpc.Caller, api.TicketID) ([]int64, error) {
			now := time.Now().UnixMilli()
			return []int64{now, now, now, 1, 3}, nil
		})
		v := &view.View{Self: k.ID(), Keepers: []catalog.Keeper{{Peer: other.Peer}}}
		if got := k.gatherLastProofs(t.Context(), v, api.TicketID{}, []group.Seat{{Host: 1}, {Host: 2}}); got[0].IsZero() || !got[1].IsZero() {
			t.Errorf("the second seat has moved, and the last proofs are %v", got)
		}
	})
}
