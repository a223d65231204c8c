package judge

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
)

// B5204. Keepers take turns of 12 s, which is too short to save a downtime. A probe ends in only one turn of ten.
func TestBriefKeepersGiveUpOnAHostThatRefusesThemAll(t *testing.T) {
	const turn = 12 * time.Second
	d := settings.DefaultDeadline
	goneAfter := func(answersAtTurn func(int) bool) time.Duration {
		var saved Absence
		for i := 1; time.Duration(i)*turn < time.Duration(d); i++ {
			began := Time{Real: time.Duration(i) * turn, Fair: time.Second}
			now := Time{Real: began.Real + 7*time.Second, Fair: began.Fair + 7*time.Second}
			h := NewHost(1, settings.Network{Deadline: d})
			h.ResumeAbsence(saved, began.Real, 0, false)
			if h.Ping(began); answersAtTurn(i) {
				h.Heard(began, began)
			} else if h.PingFailed(began); i%10 == 1 {
				now.Real, now.Fair = now.Real+4*time.Second, now.Fair+4*time.Second
				h.NoteProbe(now, Missed)
			}
			if h.Gone(now) {
				return time.Duration(i) * turn
			} else if h.AbsenceUnsaved(now, Spell{}, saved, false) {
				saved = h.AbsenceToSave(Spell{}, now.Real, 0)
			}
		}
		return 0
	}
	if took := goneAfter(func(int) bool { return false }); took < d.Grace() || took > 2*d.Grace() {
		t.Errorf("a dead host is gone after %v, where zero is never", took)
	}
	if took := goneAfter(func(i int) bool { return i%20 == 0 }); took != 0 {
		t.Errorf("a host that answers in every grace is gone after %v", took)
	}
}
