package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/seats/seatstest"
)

// pace returns the part of its shelf that a move makes in a second, while some moves are under way.
type pace func(mv *Move, all []*Move) float64

// repair loses seat 0 of every group, as of a grace ago, and plays the keeper's part until all are healed or
// four deadlines are over. A host for which stalls is true does the work, but for the last block.
// It returns the time from the loss, and how many moves were started.
func (w *world) repair(pace pace, stalls func(group.HostNum) bool) (took time.Duration, started int) {
	lost, beat := w.now.Add(-w.deadline.Grace()), w.deadline.Beat()
	for _, rec := range w.groups {
		seats.Lose(rec, 0, lost.UnixMilli())
	}
	var moves []*Move
	made, offered := map[*Move]float64{}, slices.Clone(w.hosts)
	for len(w.groups) > 0 && w.now.Sub(lost) < 4*time.Duration(w.deadline) {
		fresh := w.dispatch()
		moves, started = append(moves, fresh...), started+len(fresh)
		w.wait(beat)
		for _, mv := range moves {
			if made[mv] += pace(mv, moves) * beat.Seconds(); stalls(mv.To) {
				made[mv] = min(made[mv], 0.999)
			}
		}
		for i := range w.hosts {
			w.hosts[i].Spare = offered[i].Spare
		}
		moves = slices.DeleteFunc(moves, func(mv *Move) bool {
			switch {
			case w.groups[mv.Shelf.Group] == nil:
				w.End(w.now, mv, Cancelled)
			case made[mv] >= 1:
				w.Release(w.now, mv, 0)
				w.NoteProved(w.now, mv)
				w.End(w.now, mv, Healed)
				delete(w.groups, mv.Shelf.Group)
			case w.now.Sub(mv.began) > mv.Limit:
				w.End(w.now, mv, Abandoned)
			default:
				if w.NoteProgress(w.now, mv, int64(made[mv]*float64(mv.Bytes))) {
					w.NoteChecked(w.now, mv, made[mv])
				}
				w.hosts[mv.To].Spare--
				return false
			}
			return true
		})
	}
	return w.now.Sub(lost), started
}

func takes(d time.Duration) pace { return func(*Move, []*Move) float64 { return 1 / d.Seconds() } }

func nobody(group.HostNum) bool { return false }

// withFloor sizes the shelves so that a typical link needs some time for one.
func (w *world) withFloor(d time.Duration) *world {
	for _, rec := range w.groups {
		rec.Contents.Span = int64(d.Seconds() * float64(w.swarm().Link) / rec.Code.RepairCost())
	}
	for i := range w.hosts {
		w.hosts[i].Free = 1 << 50
	}
	return w
}

func TestAnHonestRebuildOfAnySizeGetsNoRival(t *testing.T) {
	for _, minutes := range []time.Duration{1, 4, 8, 10, 12, 16, 20} {
		w := newWorld(60, 1).withFloor(minutes * time.Minute)
		if _, started := w.repair(takes(minutes*time.Minute*9/8), nobody); started != 1 {
			t.Errorf("%d hosts began on a shelf of %d minutes", started, minutes)
		}
	}
}

// The liars pass every check, at whatever pace. The honest host is the last that the planner would choose.
func TestNMinusKLiarsThatDoTheWorkCannotMakeASeatLate(t *testing.T) {
	const honest = 25
	for _, minutes := range []time.Duration{1, 2, 4, 7, 10} {
		for _, slower := range []float64{0.25, 1, 2, 4, 7} {
			w := newWorld(honest+seatstest.Code.N-seatstest.Code.K, 1).withFloor(minutes * time.Minute)
			w.hosts[honest].Slow = true
			took, _ := w.repair(func(mv *Move, all []*Move) float64 {
				if mv.To == honest {
					return takes(minutes*time.Minute*9/8)(mv, all)
				}
				return takes(minutes*time.Minute)(mv, all) / slower
			}, func(num group.HostNum) bool { return num != honest })
			if took > time.Duration(w.deadline) {
				t.Errorf("a shelf of %d minutes, with liars %v times slower, healed after %v", minutes, slower, took)
			}
		}
	}
}

// B815: all the moves share one processor, so each further one slows the others down.
func TestRebuildsThatAreAllSlowGetFewRivals(t *testing.T) {
	const groups, needed = 250, 20 * time.Minute
	for _, span := range []int64{1 << 20, 16 << 20} {
		w := newWorld(60, groups)
		for _, rec := range w.groups {
			rec.Contents.Span = span
		}
		took, started := w.repair(func(mv *Move, all []*Move) float64 {
			luck := 0.7 + 0.1*float64(mv.To%7)
			return luck * groups / needed.Seconds() / float64(len(all))
		}, nobody)
		if started > groups*21/20 || took > w.deadline.Grace()+needed*11/10 {
			t.Errorf("%d moves for %d shelves of %d bytes, healed after %v", started, groups, span, took)
		}
	}
}

// The helpers' uploads are full to the end, and the steps grow short.
func TestAStormThatEndsAtItsDeadlineStartsFewExtraMoves(t *testing.T) {
	const groups = 250
	w := newWorld(44, groups).withFloor(40 * time.Second)
	w.storm = true
	needed := time.Duration(w.deadline) - w.deadline.Grace()
	took, started := w.repair(func(mv *Move, all []*Move) float64 {
		return (0.7 + 0.1*float64(mv.To%7)) * min(groups/needed.Seconds()/float64(len(all)), 1.0/60)
	}, nobody)
	if started > groups*51/50 {
		t.Errorf("%d moves for %d shelves, healed after %v", started, groups, took)
	}
}

func TestAShelfOfAHostThatFailsItsReadersWaitsForLostOnesWhileItsDeadlineAllows(t *testing.T) {
	w := newWorld(40, 20)
	w.dispatch()
	rec, since := seatstest.Sealed(99), w.now
	w.groups[rec.ID] = rec
	need := seats.Need{Shelf: group.ShelfID{Group: rec.ID, Index: 1}, Holder: 2, Reason: seats.Lost, Extant: true, SinceMS: since.UnixMilli()}
	for moves := []*Move(nil); len(moves) == 0 && w.now.Sub(since) < time.Hour; {
		w.wait(time.Minute)
		moves, _ = w.Dispatch(w.now, w.swarm(), []seats.Need{need})
	}
	if waited := w.now.Sub(since); waited != 20*time.Minute {
		t.Errorf("it waited for %v", waited)
	}
}

// Every fifth host has a tenth of the link that it claims, and asks for all the moves that it can get.
func TestAHostGetsRebuildsByTheSpeedThatItShows(t *testing.T) {
	const groups = 250
	w := newWorld(44, groups).withFloor(40 * time.Second)
	for num := 25; num < len(w.hosts); num += 5 {
		w.hosts[num].Spare, w.hosts[num].Weight = maxMovesPerHost, 2
	}
	wasted := map[*Move]bool{}
	took, started := w.repair(func(mv *Move, all []*Move) float64 {
		link, sharing := 1.0/45, 0.0
		for _, other := range all {
			if other.To == mv.To {
				sharing++
			}
		}
		if mv.To%5 == 0 {
			link, wasted[mv] = link/10, true
		}
		return link / sharing
	}, nobody)
	if len(wasted) > 4*(untestedMoves+1) {
		t.Errorf("the four slow hosts were given %d of %d moves in %v", len(wasted), started, took)
	}
}

func TestAHostThatHasShownItsSpeedGetsAllTheMovesThatItAsksFor(t *testing.T) {
	w := newWorld(25, 20)
	w.hosts[25].Spare = 1000
	first := w.dispatch()
	w.wait(time.Second)
	if w.NoteProgress(w.now, first[0], first[0].Bytes); len(w.dispatch()) > 0 {
		t.Error("its own word earned it more moves")
	}
	w.Release(w.now, first[0], 1000)
	w.NoteProved(w.now, first[0])
	if all := len(first) - 1 + len(w.dispatch()); all != maxMovesPerHost {
		t.Errorf("it has %d moves", all)
	}
}
