package listing

import (
	"fmt"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/slot"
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

func TestFindingOneChangeReadsLittleOfALargeListing(t *testing.T) {
	m, before, keyOf := grow(t, DefaultShape, 4000, 4000, false)
	after := m.apply(t, before, DefaultShape, map[Key]Row{keyOf(7): fileRow(keyOf(7), -1)})
	nodes := map[slot.ContentID]*Node{}
	cached := func(id slot.ContentID) (_ *Node, err error) {
		if nodes[id] == nil {
			nodes[id], err = m.source(id)
		}
		return nodes[id], err
	}
	if rows, err := after.ChangesSince(cached, before); err != nil || len(rows) != 1 {
		t.Fatalf("%d changes were found: %v", len(rows), err)
	}
	var wasted error
	if len(nodes) > len(m.files)/2 {
		wasted = fmt.Errorf("%d of %d nodes were read", len(nodes), len(m.files))
	}
	knownbug.Shows(t, "B5049", wasted)
}
