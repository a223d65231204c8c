package scatter

import (
	"testing"
	"time"
)

// B3492: twelve stripes were given up together. Their timeouts became the link's pace, so four others that
// had begun a moment later, at dead relays too, were waited for for over a minute.
func TestStripesThatAreGivenUpTogetherAreOneStall(t *testing.T) {
	const usual, timeout = 850 * time.Millisecond, 9200 * time.Millisecond
	now, always := time.Now(), func() bool { return true }
	p, u := openPlan(now), newUplink(nil)
	for range 4 {
		u.noteSpread(now, usual)
	}
	waiting := p.begin(now.Add(time.Second), always)
	for range 12 {
		u.noteStuck(now, now.Add(timeout))
	}
	if !p.isLate(waiting.began.Add(timeout), waiting, u.pace()) {
		t.Errorf("a stripe that was on its way has more time than the others had: the pace is %+v", u.pace())
	}
	if u.size() != firstUploads/2 {
		t.Errorf("one stall took the limit from %d to %d", firstUploads, u.size())
	}

	// The link may really have slowed, so the next stripe has longer, until one gets through.
	next := p.begin(now.Add(timeout), always)
	if p.isLate(next.began.Add(2*timeout), next, u.pace()) {
		t.Error("the stripe after a stall has no more time")
	}
	if u.noteSpread(now, usual); !p.isLate(next.began.Add(timeout), next, u.pace()) {
		t.Error("a stripe has got through, and the next still has more time")
	}
}
