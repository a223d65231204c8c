package judge

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// A host that has lost its power refuses no ping, and each keeper leaves before one runs out of time.
func TestBriefKeepersGiveUpOnAHostThatSendsNoResets(t *testing.T) {
	const tenure = 20 * time.Second
	var saved time.Duration
	late := errors.New("it is not gone after a deadline")
	for real := tenure; real < time.Duration(settings.DefaultDeadline); real += tenure {
		h, end := NewHost(1, settings.Network{Deadline: settings.DefaultDeadline}), Time{Real: real + tenure, Fair: tenure}
		h.resumeSilence(saved, 0)
		h.Ping(Time{Real: real})
		h.NoteProbe(end, Missed)
		if saved = h.ConfirmedSilence(); h.Gone(end) {
			late = nil
		}
	}
	knownbug.Shows(t, "B2261", late)
}
