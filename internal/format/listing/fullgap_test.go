package listing

import (
	"fmt"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
)

func TestAGapThatIsFullStopsNoWriteToOtherKeys(t *testing.T) {
	m, r, keyOf := grow(t, DefaultShape, 4000, 4000, false)
	top, _ := m.source(r.Tree)
	delete(m.files, top.Children[0].Node)
	// write adds rows after a key, a few at a time as an S3 writer does, until it is refused.
	write := func(after Key, rows int) error {
		for i := 0; i < rows; {
			var some []Row
			for ; len(some) < 3; i++ {
				some = append(some, fileRow(after+Key(fmt.Sprintf("/%06d", i)), i))
			}
			next, nodes, err := r.With(some).Settle(m.source, DefaultShape)
			if err != nil {
				return err
			}
			for _, b := range nodes {
				m.add(b)
			}
			r = next
		}
		return nil
	}
	if err := write(keyOf(0), 100_000); !isGap(err) {
		t.Fatalf("writes into the gap ended with %v", err)
	}
	knownbug.Shows(t, "B5045", write(keyOf(3999), 1000))
}
