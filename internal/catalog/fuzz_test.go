package catalog

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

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

// FuzzIndex puts a value under each kind of key on the index's disk. It must
// either be read, or have the index emptied to be made again.
func FuzzIndex(f *testing.F) {
	x, _, err := openIndex(f.TempDir(), slog.New(slog.DiscardHandler))
	if err != nil {
		f.Fatal(err)
	}
	defer x.close()
	id, list := group.ID{1}, oneFile()
	cid, hash := list[0].Entry.CID, list.Contents().List
	keys := []string{diskMirror + hostKey(1), numberKey(diskHash, 0), numberKey(diskList, 0), leadKey(cid)}
	for i, value := range [][]byte{
		codec.MustMarshal(saved{Revision: 1}), slices.Concat(id[:], hash[:]), slices.Concat(id[:], list.Encode()), make([]byte, leadSize),
	} {
		f.Add(uint8(i), value)
	}
	f.Fuzz(func(t *testing.T, which uint8, value []byte) {
		key := keys[int(which)%len(keys)]
		defer x.disk.apply([]write{{key: key}, {key: leadKey(cid)}})
		x.next = 0
		clear(x.held)
		if err := errors.Join(x.addList(id, list), x.disk.apply([]write{{key: key, value: value}})); err != nil {
			t.Fatal(err)
		}
		x.cache.Purge()
		x.check(x.load(newState()))
		x.find(cid)
		if got, ok := x.list(id, hash); ok && !slices.Equal(got, list) {
			t.Errorf("the index gave %+v for the list", got)
		}
	})
}
