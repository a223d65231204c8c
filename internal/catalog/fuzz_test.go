package catalog

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowood/holdfast/internal/codec"
	"github.com/ferrowood/holdfast/internal/erasure"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/slot"
)

func oneFile() group.List {
	code, _ := erasure.NewCode(erasure.ReedSolomon, 1, 2)
	return group.List{{Entry: slot.Entry{Size: 1, Code: code}}}
}

// FuzzAnotherKeepersList checks that only the true list passes for a group's.
func FuzzAnotherKeepersList(f *testing.F) {
	want := oneFile()
	rec := &group.Record{Code: want[0].Entry.Code, Stage: group.RolledUp, Contents: want.Contents()}
	f.Add(codec.MustMarshal(want))
	f.Add(codec.MustMarshal(group.List{{}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var list group.List
		if codec.Unmarshal(data, &list) == nil && matches(list, rec) != slices.Equal(list, want) {
			t.Errorf("%+v was misjudged", list)
		}
	})
}

// FuzzSaved puts a value under a key of the saved mirror. It must either be read,
// or have the copy emptied to be made again.
func FuzzSaved(f *testing.F) {
	s, err := openSaved(vfs.Default, f.TempDir(), slog.New(slog.DiscardHandler))
	if err != nil {
		f.Fatal(err)
	}
	defer s.db.close()
	f.Add(hostKey(1), codec.MustMarshal(savedValue{Revision: 1, Value: codec.MustMarshal(Host{Num: 1})}))
	f.Add(groupKey(group.ID{1}), []byte("damage"))
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		defer s.db.apply([]write{{key: key}})
		if err := s.db.apply([]write{{key: key, value: value}}); err != nil {
			t.Fatal(err)
		}
		s.load()
		if sound := value == nil || codec.Unmarshal(value, &savedValue{}) == nil; sound == drain(s.wiped) {
			t.Errorf("the value is sound: %v, and so the copy must be emptied: %v", sound, !sound)
		}
	})
}
