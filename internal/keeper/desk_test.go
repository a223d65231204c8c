package keeper

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/slot"
)

func TestATrickleOfStoresKeepsAGroupOpenForADayAtMost(t *testing.T) {
	const d = settings.DefaultDeadline
	g := openGroup{opened: time.Now(), tickets: 1}
	for age, want := range map[time.Duration]bool{d.Day(): false, d.Day() + time.Second: true} {
		if g.lastUsed = g.opened.Add(age); g.spent(g.lastUsed, d) != want {
			t.Errorf("after %v, spent is %v", age, !want)
		}
	}
}

func TestWasteIsMadeUpForByCommitsAndByTime(t *testing.T) {
	var d desk
	d.init(settings.DefaultDeadline)
	w, now, flaky, idle := &d.waste, time.Now(), identity.ID{1}, identity.ID{2}
	for range 10 * maxWaste {
		w.take(flaky, 2, now)
		w.commit(flaky, 1, now)
	}
	w.take(idle, maxWaste, now)
	if w.spent(flaky, now) || !w.spent(idle, now) || w.spent(idle, now.Add(w.day/maxWaste)) {
		t.Errorf("at %v the counts clear at %v", now, w.clearAt)
	}
}

func TestAStoreWaitsOneTurnForEachOtherSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turn = time.Second
		s, entry := senders{tickets: map[slot.Entry][]*ticket{}}, slot.Entry{Size: 1}
		stranger, first, second := identity.ID{1}, identity.ID{2}, identity.ID{3}
		waits := func(operator identity.ID) bool { return s.ahead(entry, operator, turn) != nil }
		s.add(entry, &ticket{operator: stranger})
		if !waits(first) || !waits(second) {
			t.Fatal("a file that is being sent may be sent again at once")
		}
		time.Sleep(turn)
		if s.add(entry, &ticket{operator: stranger}); waits(first) {
			t.Fatal("another ticket has bought the stranger more time")
		}
		if s.add(entry, &ticket{operator: first}); !waits(second) || !waits(first) {
			t.Fatal("all who waited may send at once")
		}
	})
}
