package repair

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestSeatsAreLevelledOnlyInTheCalm(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		time.Sleep(time.Duration(k.Deadline))
		calm := *k.Members.Look()
		calm.Phase, calm.Session, calm.ProofLag = view.Complete, 1, 0
		scanning, behind := calm, calm
		scanning.Phase, behind.ProofLag = view.Scanning, k.Deadline.Grace()
		if !k.mayLevel(&calm) || k.mayLevel(&scanning) || k.mayLevel(&behind) {
			t.Errorf("in the calm: %v; during a scan: %v; with proofs behind: %v", k.mayLevel(&calm), k.mayLevel(&scanning), k.mayLevel(&behind))
		}
		k.load.NoteStorm()
		if time.Sleep(k.Deadline.Grace() / 2); k.mayLevel(&calm) {
			t.Error("seats are levelled in a storm")
		}
	})
}
