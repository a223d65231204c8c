package listing

import (
	"fmt"
	"testing"
)

func TestAGapThatIsFullStopsNoWriteToOtherKeys(t *testing.T) {
	for name, shape := range map[string]Shape{"below the top": DefaultShape, "deeper": {RecordBytes: 20 << 10, BufferBytes: 80 << 10, LeafBytes: 84 << 10, Children: 3}} {
		t.Run(name, func(t *testing.T) { writeBesideAFullGap(t, shape) })
	}
}

func writeBesideAFullGap(t *testing.T, shape Shape) {
	m, r, keyOf := grow(t, shape, 4000, 4000, false)
	lost := r.Tree
	for n, _ := m.source(lost); n.Height > 0; n, _ = m.source(lost) {
		lost = n.Children[0].Node
	}
	delete(m.files, lost)
	written := map[Key]bool{}
	stores, serial := 0, 0
	// write adds rows after a key, a few at a time as an S3 writer does, until it is refused.
	write := func(after Key, rows int) error {
		for ; rows > 0; rows -= 4 {
			var some []Row
			for ; len(some) < 4; serial++ {
				some = append(some, fileRow(after+Key(fmt.Sprintf("/%01000d", serial)), serial))
			}
			next, nodes, err := r.With(some).Settle(m.source, shape, some...)
			if err != nil {
				return err
			}
			for _, b := range nodes {
				m.add(b)
			}
			for _, row := range some {
				written[row.Key] = true
			}
			r, stores = next, stores+min(len(nodes), 1)
		}
		return nil
	}
	for range 30 {
		if err := write(keyOf(0), 100_000); !isGap(err) {
			t.Fatalf("writes into the gap ended with %v", err)
		} else if weight := weightOf(r.Changes); weight > 5*shape.BufferBytes {
			t.Fatalf("writes to other keys keep making room for the gap, and the record has %d bytes", weight)
		}
		stores = 0
		if err := write(keyOf(3999), 40); err != nil || stores > 3 {
			t.Fatalf("%d of 10 writes to other keys stored nodes: %v", stores, err)
		}
	}
	for row := range r.Rows(m.source, Range{}) {
		delete(written, row.Key)
	}
	if len(written) > 0 {
		t.Errorf("%d rows are missing", len(written))
	}
}
