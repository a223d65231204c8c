package intake

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

func TestATrickleOfStoresKeepsAGroupOpenForADayAtMost(t *testing.T) {
	const d = settings.DefaultDeadline
	g := openGroup{opened: time.Now(), tickets: 1}
	for age, want := range map[time.Duration]bool{d.Day(): false, d.Day() + time.Second: true} {
		if g.lastUsed = g.opened.Add(age); g.finished(g.lastUsed, d) != want {
			t.Errorf("after %v, spent is %v", age, !want)
		}
	}
}

func TestWasteIsMadeUpForByCommitsAndByTime(t *testing.T) {
	var d ticketTable
	d.init(settings.DefaultDeadline)
	w, now, flaky, idle := &d.waste, time.Now(), identity.ID{1}, identity.ID{2}
	for range 10 * maxWaste {
		w.take(flaky, 2, now)
		w.commit(flaky, 1, now)
	}
	w.take(idle, maxWaste, now)
	if w.exceeded(flaky, now) || !w.exceeded(idle, now) || w.exceeded(idle, now.Add(w.day/maxWaste)) {
		t.Errorf("at %v the counts clear at %v", now, w.clearAt)
	}
}

func TestEachOperatorHasOneTurnAtAFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turn = time.Second
		s, entry := senders{tickets: map[slot.Entry][]*ticket{}}, slot.Entry{Size: 1}
		stranger, first, second := identity.ID{1}, identity.ID{2}, identity.ID{3}
		waits := func(operator identity.ID) bool { return s.ahead(entry, operator, turn, 0) != nil }
		placedNow := func(operator identity.ID) *ticket {
			return &ticket{operator: operator, claimed: time.Now(), placed: time.Now()}
		}
		s.add(entry, placedNow(stranger))
		if !waits(first) || !waits(second) {
			t.Fatal("a file that is being sent may be sent again at once")
		}
		time.Sleep(turn)
		if s.add(entry, placedNow(stranger)); waits(first) {
			t.Fatal("another ticket has bought the stranger more time")
		}
		time.Sleep(5 * turn) // However long they have waited, a new sender has its turn.
		if s.add(entry, placedNow(first)); !waits(second) || !waits(first) {
			t.Fatal("all who waited may send at once")
		}
	})
}

func TestUncommittedSlotsCostWhatTheyWillTakeHoweverOftenAHostNamesThem(t *testing.T) {
	code, _ := erasure.NewCode(erasure.ReedSolomon, 3, 6)
	lone, few, many := identity.ID{1}, identity.ID{2}, identity.ID{3}
	at := func(block int64) group.Place {
		return group.Place{Offset: block * slot.Align, Entry: slot.Entry{Code: code}}
	}
	u := uncommitted{operators: map[group.Place]identity.ID{at(0): lone, at(1): few, at(2): many}}
	liar := group.List{at(0), at(0), at(1), at(0), at(2), at(3)}
	costs, unlisted := u.due([]group.List{u.among(liar), u.among(group.List{at(3), at(2), at(1)}), {at(2)}, nil})
	if want := map[identity.ID]int64{lone: slot.Align / 2, few: slot.Align, many: 3 * slot.Align}; !maps.Equal(costs, want) || unlisted != 3*slot.Align {
		t.Errorf("the charges are %v, with %d bytes unlisted; want %v", costs, unlisted, want)
	}
}

func TestOnlyAFewIdleGroupsADayAreSealedEarly(t *testing.T) {
	const d = settings.DefaultDeadline
	var table ticketTable
	table.init(d)
	now := time.Now()
	idle := &openGroup{lastUsed: now.Add(-2 * d.Grace())}
	table.groups[group.ID{1}], table.groups[group.ID{2}] = idle, &openGroup{}
	sealed := 0
	for range 100 {
		if table.mayCloseIdle(idle, now, d) {
			sealed++
		}
	}
	if idle.lastUsed = now.Add(-d.LongIdle() - time.Second); sealed != earlySeals || !table.mayCloseIdle(idle, now, d) {
		t.Errorf("%d were sealed early, or one that is long idle stays open", sealed)
	}
}
