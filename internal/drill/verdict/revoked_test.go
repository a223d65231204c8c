package verdict

import (
	"errors"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/record"
)

// Each node had ten seconds to hear of the revocation again from the others, before the next lost its disk.
func TestDisksThatAreLostOneAtATimeExcuseNoRevokedKey(t *testing.T) {
	s := newStory()
	for i, node := range s.Nodes {
		s.fault(node.Name, float64(20+10*i), float64(21+10*i), down, record.Forgets)
	}
	s.Probes = []record.Probe{{Span: span(130, 131), Revoked: at(2)}}
	v, err := Judge(&s.Record, 0)
	if err != nil {
		t.Fatal(err)
	}
	var excused error
	if len(v.Broken()) == 0 {
		excused = errors.New("a revoked key was let in, and the judge finds nothing broken")
	}
	knownbug.Shows(t, "B93", excused)
}
