package disk

import (
	"slices"
	"testing"
)

func TestMergeReadsAGapOnlyToSpareASeek(t *testing.T) {
	const long = LongRead
	for name, c := range map[string]struct{ extents, want []Extent }{
		"near, and out of order": {[]Extent{{long - 1, long}, {0, 1}}, []Extent{{0, long}}},
		"too far":                {[]Extent{{0, 1}, {long, long + 1}}, []Extent{{0, 1}, {long, long + 1}}},
		"one inside another":     {[]Extent{{0, 3 * long}, {1, 2}}, []Extent{{0, 3 * long}}},
		"in a long one's reach":  {[]Extent{{0, long + 1}, {2*long - 1, 2 * long}}, []Extent{{0, 2 * long}}},
	} {
		if got := Merge(c.extents); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}
