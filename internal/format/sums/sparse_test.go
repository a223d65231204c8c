package sums

import (
	"fmt"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

func TestADroppedSlotOfAFileThatIsNearlyAllZerosIsFound(t *testing.T) {
	const rounds = 100
	sparse := make([]byte, 100<<10)
	sparse[0] = 1
	onlyTags := func(_ int, _ slot.Symbol, symbol, tag []byte) ([]byte, []byte) { return make([]byte, len(symbol)), tag }
	var hidden error
	if passed := tag(keyFor(usual), sparse).passes(onlyTags, 1, rounds); passed > rounds/20 {
		hidden = fmt.Errorf("a host that has only its tags passes %d of %d challenges", passed, rounds)
	}
	knownbug.Shows(t, "B3694", hidden)
}
