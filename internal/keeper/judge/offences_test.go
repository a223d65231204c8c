package judge

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

func TestOffencesCountWithinTheirWindows(t *testing.T) {
	const day = 24 * time.Hour
	for _, c := range []struct {
		kind       Offence
		times      int
		gap, after time.Duration // between the offences, and since the last
		recent     int
		penalty    Penalty
	}{
		{Lie, 2, time.Hour, 23 * time.Hour, 2, NoPenalty},
		{Lie, 2, time.Hour, 25 * time.Hour, 0, NoPenalty},
		{Lie, 3, 25 * time.Hour, 0, 1, NoPenalty},
		{Lie, 3, 23 * time.Hour, 1000 * day, 3, Ban},
		{FailedRead, 1, 0, 59 * time.Minute, 1, LastChoice},
		{FailedRead, 2, time.Minute, 61 * time.Minute, 0, NoPenalty},
		{FailedRead, 3, 61 * time.Minute, 0, 1, LastChoice},
		{FailedRead, 3, 59 * time.Minute, 23 * time.Hour, 3, Dismissal},
		{FailedRead, 3, 59 * time.Minute, 25 * time.Hour, 0, NoPenalty},
		{Stall, 50, time.Minute, 59 * time.Minute, 50, LastChoice},
		{Stall, 1, 0, 61 * time.Minute, 0, NoPenalty},
		{LostShelf, 2, time.Minute, 0, 2, NoPenalty},
		{LostShelf, 3, 29 * time.Minute, 29 * time.Minute, 3, LastChoice},
		{LostShelf, 3, 29 * time.Minute, 31 * time.Minute, 0, NoPenalty},
	} {
		var o Offences
		d, now := settings.DefaultDeadline, group.FirstInstant
		for range c.times {
			now = now.Add(c.gap)
			o.Add(d, c.kind, now)
		}
		now = now.Add(c.after)
		if recent, penalty := o.Recent(d, c.kind, now), o.Penalty(d, now); recent != c.recent || penalty != c.penalty {
			t.Errorf("%+v: %d count, and the penalty is %d", c, recent, penalty)
		}
	}
}

func TestAnyOffenceCanEarnADismissal(t *testing.T) {
	defer func(was []rule) { rules = was }(rules)
	rules = []rule{{Stall, 1, day, LastChoice, probation}, {Stall, 2, day, Dismissal, day}}

	var o Offences
	d, first := settings.DefaultDeadline, group.FirstInstant
	second := first.Add(2 * time.Hour)
	o.Add(d, Stall, first)
	if penalty := o.Penalty(d, second); penalty != NoPenalty || o.Earned(Dismissal, 0) {
		t.Fatalf("two hours after one stall the penalty is %d", penalty)
	}
	o.Add(d, Stall, second)
	if kind, dismissed := o.Dismissal(d, second); !dismissed || kind != Stall || !o.Earned(Dismissal, second) {
		t.Errorf("a second stall, while the first still counted, brought no dismissal: %+v", o)
	}
	if _, dismissed := o.Dismissal(d, second.Add(25*time.Hour)); dismissed || o.Earned(Dismissal, second+1) {
		t.Error("the dismissal never ends")
	}
}
