package planner

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/seats/seatstest"
)

// A lie is how a liar's moves end, and when. With no time, it never finishes.
type lie struct {
	ending Ending
	after  time.Duration
	busy   bool // it never asks for a move
}

// timeToHeal runs a swarm in which hosts other than honest tell one lie. It returns when
// that one is given a move, or an hour, and the most moves that were under way at once.
func (w *world) timeToHeal(honest group.HostNum, l lie) (took time.Duration, most int) {
	for i := range w.hosts {
		if l.busy && i > seatstest.Code.N && i != int(honest) {
			w.hosts[i].Spare = 0
		}
	}
	var moves []*Move
	ends := map[*Move]time.Time{}
	for ; took < time.Hour; took += w.deadline.Beat() {
		moves = slices.DeleteFunc(moves, func(mv *Move) bool {
			if w.now.Before(ends[mv]) {
				return false
			}
			w.End(w.now, mv, l.ending)
			return true
		})
		for _, mv := range w.dispatch() {
			if mv.To == honest {
				return took, most
			} else if moves, ends[mv] = append(moves, mv), w.now.Add(l.after); l.after == 0 {
				ends[mv] = w.now.Add(mv.Limit)
			}
		}
		most = max(most, len(moves))
		w.wait(w.deadline.Beat())
	}
	return took, most
}

// The one honest host is the last that the planner would choose.
func TestLiarsCostASeatATurnForEachDoublingOfTheirNumber(t *testing.T) {
	lies := map[string]lie{
		"never finish":             {ending: Abandoned},
		"fail at once":             {ending: Abandoned, after: time.Second},
		"fail within their turn":   {ending: Abandoned, after: 80 * time.Second},
		"leave false holes":        {ending: FalseHoles, after: 80 * time.Second},
		"refuse at once":           {ending: Refused, after: time.Second},
		"refuse within their turn": {ending: Refused, after: 80 * time.Second},
		"are always busy":          {busy: true},
	}
	lastResorts := map[string]func(*world) group.HostNum{
		"slow":         func(w *world) group.HostNum { w.hosts[25].Slow = true; return 25 },
		"badly placed": func(w *world) group.HostNum { w.hosts[25].Machine = w.hosts[2].Machine; return 25 },
		"in need of a handover": func(w *world) group.HostNum {
			w.NoteStray(w.now, &Move{To: 25}, 7)
			return 25
		},
		"the holder": func(w *world) group.HostNum {
			w.hosts[1].Member, w.hosts[1].Reachable, w.hosts[25].Member = true, true, false
			seats.Lose(w.groups[group.ID{}], 0, 1)
			return 1
		},
	}
	for lieName, l := range lies {
		for place, prepare := range lastResorts {
			for _, liars := range []uint{1, 4, 30} {
				t.Run(fmt.Sprintf("%d %s, and the honest host is %s", liars, lieName, place), func(t *testing.T) {
					w := newWorld(25+int(liars), 1)
					turns := time.Duration(bits.Len(liars) + 2)
					if took, _ := w.timeToHeal(prepare(w), l); took > turns*w.deadline.Move() {
						t.Errorf("the seat waited %v", took)
					}
				})
			}
		}
	}
}

func TestAHolderThatNeverFinishesItsRepairHasTwoGraces(t *testing.T) {
	w := newWorld(25, 1)
	w.hosts[1].Member, w.hosts[1].Reachable = true, true
	seats.AddHoles(w.groups[group.ID{}], 0, []int64{0}, w.now.UnixMilli())
	if took, _ := w.timeToHeal(25, lie{ending: Abandoned}); took < 2*w.deadline.Grace() || took > 2*w.deadline.Grace()+w.deadline.Beat() {
		t.Errorf("another host was asked after %v", took)
	}
}

// Nobody else may be asked for a partial file, and its holes break no promise.
func TestAHolderThatNeverFinishesAPartialFileIsLeftAloneForHours(t *testing.T) {
	w := newWorld(25, 1)
	w.hosts[1].Member, w.hosts[1].Reachable = true, true
	rec := w.groups[group.ID{}]
	rec.Partial = []int64{0}
	seats.AddHoles(rec, 0, []int64{0}, 1)
	mv := w.wantOneMoveTo(t, 1)
	w.wait(mv.Limit)
	w.End(w.now, mv, Abandoned)
	if _, most := w.timeToHeal(25, lie{ending: Abandoned}); most > 0 {
		t.Error("it was asked again within the hour")
	}
	w.wait(w.deadline.Day() / 6)
	w.wantOneMoveTo(t, 1)
}

func TestAStormDoesNotGiveManyLiarsATurnEach(t *testing.T) {
	w := newWorld(25+30, 1)
	w.hosts[25].Slow, w.storm = true, true
	if took, _ := w.timeToHeal(25, lie{ending: Abandoned}); took > 9*w.deadline.Move() {
		t.Errorf("the seat waited %v", took)
	}
}

// The liars report good progress, so none is seen to lag.
func TestNMinusKLiarsCostASeatThreeSteps(t *testing.T) {
	for name, crowd := range map[string]func(*world){
		"a calm swarm": func(*world) {},
		"a storm":      func(w *world) { w.storm = true },
		"k quick sources": func(w *world) {
			for num := 2 + seatstest.Code.K; num <= seatstest.Code.N; num++ {
				w.hosts[num].Slow = true
			}
		},
	} {
		for span, movesInStep := range map[int64]time.Duration{1000: 1, 64 << 20: 2, 1 << 30: 2} {
			w := newWorld(25+seatstest.Code.N-seatstest.Code.K, 1)
			w.hosts[25].Slow, w.groups[group.ID{}].Contents.Span = true, span
			crowd(w)
			if took, _ := w.timeToHeal(25, lie{ending: Abandoned}); took > 3*(movesInStep*w.deadline.Move()+w.deadline.Beat()) {
				t.Errorf("with %s and a shelf of %d bytes, the honest host was asked after %v", name, span, took)
			}
		}
	}
}

// A lost shelf can pass for good until its next proof, and a host that stalls that gains more time.
func TestNMinusKLiarsLeaveTimeForALossThatWasFoundLate(t *testing.T) {
	for _, left := range []time.Duration{10 * time.Minute, 150 * time.Second} {
		w := newWorld(25+seatstest.Code.N-seatstest.Code.K, 1).largeShelves()
		w.hosts[25].Slow = true
		seats.Lose(w.groups[group.ID{}], 0, w.now.Add(left-time.Duration(w.deadline)).UnixMilli())
		if took, _ := w.timeToHeal(25, lie{ending: Abandoned}); took > left*2/3 {
			t.Errorf("with %v left, the honest host was asked after %v", left, took)
		}
	}
}

func TestARepairTakesAWorsePlaceBeforeOneMoreNewcomer(t *testing.T) {
	w := newWorld(60, 1)
	for num := range w.hosts {
		w.hosts[num].Newcomer = num >= 2 && num <= 5 || num > 25 // The group has all the newcomers that it may.
	}
	w.hosts[25].Machine = w.hosts[9].Machine
	w.wantOneMoveTo(t, 25)

	w = newWorld(25, 1)
	for num := range w.hosts {
		w.hosts[num].Newcomer = num >= 2 && num <= 5 || num == 25
	}
	w.wantOneMoveTo(t, 25) // There is no older host.
}

// B751: a host that has earned a ban fails every shelf, and is backed off again as soon as it is asked for another.
func TestARepairDoesNotWaitForAnOlderHostWhoseBanWaits(t *testing.T) {
	for _, banWaits := range []bool{false, true} {
		w := newWorld(26, 1)
		for num := range w.hosts {
			w.hosts[num].Newcomer = num >= 2 && num < 2+seatstest.Code.N-seatstest.Code.K || num == 26
		}
		w.hosts[25].Spare, w.hosts[25].BanWaits = 0, banWaits
		healed := false
		for began := w.now; !healed && w.now.Sub(began) < time.Duration(w.deadline)/2; w.wait(w.deadline.Beat()) {
			healed = slices.ContainsFunc(w.dispatch(), func(mv *Move) bool { return mv.To == 26 })
		}
		if healed != banWaits {
			t.Errorf("the older host's ban waits: %v; the newcomer was asked: %v", banWaits, healed)
		}
	}
}

// B411 shortened a holder's time for old holes. A slow one still has a turn, unless the deadline is just ahead.
func TestASlowHolderOfOldHolesHasATurn(t *testing.T) {
	for _, age := range []time.Duration{16 * time.Minute, 10 * time.Hour} {
		w := newWorld(25, 1)
		w.hosts[1].Member, w.hosts[1].Reachable = true, true
		seats.AddHoles(w.groups[group.ID{}], 0, []int64{0}, w.now.Add(-age).UnixMilli())
		if took, _ := w.timeToHeal(25, lie{ending: Abandoned}); took < w.deadline.Move() || took > w.deadline.Move()+w.deadline.Beat() {
			t.Errorf("with holes %v old, another host was asked after %v", age, took)
		}
	}
}

// B690: one late failure of the only free host kept a leaving host waiting for four hours.
func TestALeavingHostsShelfIsSoonTriedAgainAndThenEverLessOften(t *testing.T) {
	w := newWorld(25, 1)
	w.hosts[1].Reachable = true
	var waits []time.Duration
	for endedAt := w.now; len(waits) < 12; w.wait(w.deadline.Move()) {
		moves, _ := w.Dispatch(w.now, w.swarm(), []seats.Need{{Holder: 1, Reason: seats.Departing, Extant: true}})
		if len(moves) > 0 {
			waits = append(waits, w.now.Sub(endedAt))
			w.wait(moves[0].Limit)
			w.End(w.now, moves[0], Abandoned)
			endedAt = w.now
		}
	}
	if waits[1] > w.deadline.Grace() || waits[11] != w.deadline.Day()/6 {
		t.Errorf("the only free host was asked after %v", waits)
	}
}

// B2305.
func TestAPartialFilesHoleMovesFromAHolderThatCannotWrite(t *testing.T) {
	w := newWorld(25, 1)
	w.hosts[1].Member, w.hosts[1].Reachable, w.hosts[1].Unwritable = true, true, true
	rec := w.groups[group.ID{}]
	rec.Partial = []int64{0}
	seats.AddHoles(rec, 0, []int64{0}, 1)
	mv := w.wantOneMoveTo(t, 1)
	w.End(w.now, mv, Abandoned)
	w.wait(mv.Limit)
	w.wantOneMoveTo(t, 25)
}

// B2305: it was left alone for four hours, and meanwhile no host of the group could leave.
func TestAHolderThatDropsAPartialFileIsSoonTriedAgainAndThenEverLessOften(t *testing.T) {
	w := newWorld(25, 1)
	w.hosts[1].Member, w.hosts[1].Reachable = true, true
	w.groups[group.ID{}].Partial = []int64{0}
	seats.AddHoles(w.groups[group.ID{}], 0, []int64{0}, 1)
	var waits []time.Duration
	for endedAt := w.now; len(waits) < 12; w.wait(w.deadline.Move()) {
		for _, mv := range w.dispatch() {
			waits, mv.Dropped = append(waits, w.now.Sub(endedAt)), true
			w.wait(mv.Limit)
			w.End(w.now, mv, Abandoned)
			endedAt = w.now
		}
	}
	if waits[1] > w.deadline.Grace() || waits[11] != w.deadline.LowRiskRetry() {
		t.Errorf("the holder was asked after %v", waits)
	}
}

func TestAPartialFilesHoleMovesFromAHolderThatNeverFinishes(t *testing.T) {
	w := newWorld(25, 1)
	w.hosts[1].Member, w.hosts[1].Reachable = true, true
	w.groups[group.ID{}].Partial = []int64{0}
	seats.AddHoles(w.groups[group.ID{}], 0, []int64{0}, 1)
	var broken error
	if took, _ := w.timeToHeal(25, lie{ending: Abandoned}); took > time.Duration(w.deadline) {
		broken = fmt.Errorf("the hole was open for %v", took)
	}
	knownbug.Shows(t, "B2305", broken)
}
