package host

import (
	"testing"
	"time"
)

func TestAHostRemembersWhyItsShelvesWereMoved(t *testing.T) {
	for want, befall := range map[Cause]func(*rig){
		OtherCause:   func(*rig) {},
		AskedToLeave: func(r *rig) { r.cfg.Leaving = func() bool { return true } },
		OverSpace:    func(r *rig) { r.cfg.Space = 100_000 },
		Absence: func(r *rig) {
			r.host.contact.mu.Lock()
			defer r.host.contact.mu.Unlock()
			r.host.contact.pingedAt = time.Now().Add(-2 * r.host.deadline().Grace())
		},
	} {
		t.Run(string(want), func(t *testing.T) {
			r := newRig(t, time.Hour)
			s := r.stock(1_000_000)
			successor := r.successorOf(s, 0)
			befall(r)
			r.restart()
			r.reply()
			r.wantDropped(s, successor.peer)
			r.restart()
			if got := r.host.Status().Moved; len(got) != 1 || got[0].Cause != want || got[0].Shelves != 1 {
				t.Errorf("got %+v", got)
			}
		})
	}
}
