package catalog

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

func oneFile() group.List {
	code, _ := erasure.NewCode(erasure.ReedSolomon, 1, 2)
	return group.List{{Entry: slot.Entry{Size: 1, Code: code}}}
}

// FuzzAnotherKeepersList checks that only the true list passes for a group's.
func FuzzAnotherKeepersList(f *testing.F) {
	want := oneFile()
	rec := &group.Record{Code: want[0].Entry.Code, Stage: group.Indexed, Contents: want.Contents()}
	f.Add(codec.MustMarshal(want))
	f.Add(codec.MustMarshal(group.List{{}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var list group.List
		if codec.Unmarshal(data, &list) == nil && matches(list, rec) != slices.Equal(list, want) {
			t.Errorf("%+v was misjudged", list)
		}
	})
}
