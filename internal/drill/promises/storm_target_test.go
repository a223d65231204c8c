package promises

import (
	"math"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/slot"
)

func TestTheTargetsStormHasItsMixAndItsOverheads(t *testing.T) {
	p := TargetStorm()
	if err := p.validate(); err != nil {
		t.Fatal(err)
	}
	network, _ := p.settings().Network()
	proof := func(size float64) float64 {
		return slot.RoutineProofSize(slot.Entry{Code: network.Code, Size: int64(size)})
	}
	var files []float64
	var proofs float64
	for _, part := range p.archiveParts() {
		files = append(files, part.bytes/part.mix.Mean())
		proofs += 24 * part.bytes / part.mix.Mean() * proof(part.mix.Mean())
	}
	if small, large := files[0], files[1]; small < 2*large {
		t.Errorf("%.0f files are small, and %.0f large", small, large)
	}
	share, atTarget := proofs/network.ProofPeriod().Seconds()/p.allLinks(), 60e6*24*proof(2e15/60e6)/1200/(40_000*12.5e6)
	if math.Abs(share/atTarget-1) > 0.01 {
		t.Errorf("proofs take %.4f of the links, and %.4f at the target", share, atTarget)
	}
	if trip, probes := p.roundTrip().Round(time.Microsecond), network.ProbeInterval(); trip != 4*time.Millisecond || probes != 50*10*time.Minute {
		t.Errorf("a round trip takes %v, and probes come every %v", trip, probes)
	}
	if s := TrueWeightStorm().settings(); s.Period != 0 || s.ProbePeriod != 0 {
		t.Errorf("a storm that is not scaled has the settings %+v", s)
	}
}
