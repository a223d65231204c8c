package listing

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// memory is a store of nodes that counts bytes.
type memory struct {
	files         map[slot.ContentID][]byte
	read, written int
}

func newMemory() *memory { return &memory{files: map[slot.ContentID][]byte{}} }

var errMissing = errors.New("no such node")

func (m *memory) source(id slot.ContentID) (*Node, error) {
	if m.files[id] == nil {
		return nil, errMissing
	}
	m.read += len(m.files[id])
	return DecodeNode(m.files[id])
}

func (m *memory) add(b []byte) slot.ContentID {
	m.files[merkle.Sum(b)], m.written = b, m.written+len(b)
	return merkle.Sum(b)
}

type fataler interface{ Fatal(...any) }

func (m *memory) apply(t fataler, r Record, shape Shape, changes map[Key]Row) Record {
	r, nodes, err := r.With(sorted(changes)).Settle(m.source, shape)
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range nodes {
		m.add(b)
	}
	return r
}

func sorted(rows map[Key]Row) (list []Row) {
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		list = append(list, rows[key])
	}
	return list
}

func collect(r Record, src Source, first Key) (rows []Row, _ error) {
	for row, err := range r.Rows(src, Range{First: first}) {
		if err != nil {
			return rows, err
		}
		rows = append(rows, row)
	}
	return rows, nil
}

func fileRow(key Key, n int) Row {
	return Row{Key: key, ModifiedNS: 1.8e18 + int64(n), MD5: [16]byte{1}, Extents: []Extent{{File: slot.ContentID{1}, Offset: 100_000, Length: 1000, Packed: slot.ContentID{2}}}}
}

func TestAListingAgreesWithAMap(t *testing.T) {
	keys := rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]byte{0, '/', 'a', 0xff}), 1, 4), func(b []byte) Key { return Key(b) })
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.IntRange(1, 600)
		shape := Shape{size.Draw(t, "record"), size.Draw(t, "buffer"), size.Draw(t, "leaf"), rapid.IntRange(3, 5).Draw(t, "children")}
		m, model, record := newMemory(), map[Key]Row{}, Record{}
		for step := range rapid.IntRange(1, 20).Draw(t, "steps") {
			changes, deleting, before := map[Key]Row{}, rapid.Bool().Draw(t, "deleting"), record
			for _, key := range rapid.SliceOfN(keys, 0, 60).Draw(t, "keys") {
				if changes[key], model[key] = fileRow(key, step), fileRow(key, step); deleting {
					changes[key] = Row{Key: key, Deleted: true}
					delete(model, key)
				}
			}
			var err error
			if record, err = DecodeVersion(EncodeVersion(m.apply(t, record, shape, changes), nil), 1, slot.Hash{1}); err != nil {
				t.Fatal(err)
			}
			first := keys.Draw(t, "first")
			want := slices.DeleteFunc(sorted(model), func(r Row) bool { return r.Key < first })
			if got, err := collect(record, m.source, first); err != nil || !slices.EqualFunc(got, want, Row.equal) {
				t.Fatalf("from %q: got %v, %v; want %v", first, got, err, want)
			}
			for _, key := range append(slices.Collect(maps.Keys(changes)), first) {
				if got, found, err := record.Find(m.source, key); err != nil || found != (model[key].Key != "") || !got.equal(model[key]) {
					t.Fatalf("key %q: got %v, %v, %v", key, got, found, err)
				}
			}
			since, err := record.ChangesSince(m.source, before)
			if got, _ := collect(before.With(since), m.source, ""); err != nil || len(since) > len(changes) || !slices.EqualFunc(got, sorted(model), Row.equal) {
				t.Fatalf("the changes %v do not lead from the last listing to this one: %v", since, err)
			}
		}
	})
}

func TestAHostileTreeIsAnErrorAndNeverAShortListing(t *testing.T) {
	m := newMemory()
	add := func(n Node) slot.ContentID { return m.add(codec.MustMarshal(n)) }
	leaf := func(key Key) slot.ContentID { return add(Node{Rows: []Row{fileRow(key, 0)}}) }
	pair := func(height int, left, right slot.ContentID) slot.ContentID {
		return add(Node{Height: height, Children: []Child{{Node: left}, {"m", right}}})
	}
	for name, c := range map[string]struct {
		top  slot.ContentID
		want error
	}{
		"one leaf under two ranges": {pair(1, leaf("a"), leaf("a")), ErrInvalid},
		"swapped leaves":            {pair(1, leaf("z"), leaf("a")), ErrInvalid},
		"a wrong height":            {pair(2, leaf("a"), leaf("z")), ErrInvalid},
		"an empty leaf":             {pair(1, leaf("a"), add(Node{})), ErrInvalid},
		"a tombstone in a leaf":     {add(Node{Rows: []Row{{Key: "z", Deleted: true}}}), ErrInvalid},
		"a key twice":               {add(Node{Rows: []Row{{Key: "z"}, {Key: "z"}}}), ErrInvalid},
		"children out of order":     {add(Node{Height: 1, Children: []Child{{"m", leaf("z")}}}), ErrInvalid},
		"too high":                  {add(Node{Height: maxHeight + 1, Children: []Child{{}}}), ErrInvalid},
		"a local extent":            {add(Node{Rows: []Row{{Key: "z", Extents: []Extent{{Length: 1, Packed: slot.ContentID{1}}}}}}), ErrInvalid},
		"a negative length":         {add(Node{Rows: []Row{{Key: "z", Extents: []Extent{{File: slot.ContentID{1}, Length: -1}}}}}), ErrInvalid},
		"some other file":           {m.add([]byte("hello")), ErrInvalid},
		"a later format":            {m.add(codec.MustMarshal(map[int]int{-1: 1})), codec.ErrRequiredField},
		"a node that is away":       {pair(1, leaf("a"), slot.ContentID{9}), errMissing},
	} {
		r := Record{Tree: c.top}
		if _, err := collect(r, m.source, ""); !errors.Is(err, c.want) {
			t.Errorf("%s: listing gives %v", name, err)
		}
		if _, _, err := r.Find(m.source, "z"); !errors.Is(err, c.want) {
			t.Errorf("%s: a look-up gives %v", name, err)
		}
	}
}

// grow adds keys in batches, in their own order or in that of their hashes.
func grow(t fataler, shape Shape, keys, batch int, scattered bool) (*memory, Record, func(int) Key) {
	keyOf := func(i int) Key {
		if sum := merkle.Sum(fmt.Append(nil, i)); scattered {
			return Key(fmt.Sprintf("bucket/%x.xdr", sum[:8]))
		}
		return Key(fmt.Sprintf("ledger/%016d.xdr", i))
	}
	m, r := newMemory(), Record{}
	for i := 0; i < keys; {
		changes := map[Key]Row{}
		for ; len(changes) < batch; i++ {
			changes[keyOf(i)] = fileRow(keyOf(i), i)
		}
		r = m.apply(t, r, shape, changes)
	}
	return m, r, keyOf
}

func mostRead(t fataler, m *memory, r Record, keyOf func(int) Key, keys int) (most int) {
	for i := 0; i < keys; i += keys / 50 {
		m.read = len(EncodeVersion(r, nil))
		if _, found, err := r.Find(m.source, keyOf(i)); !found {
			t.Fatal("key", i, "is missing:", err)
		}
		most = max(most, m.read)
	}
	return most
}

func TestALookUpReadsLittleAndKeysInOrderAreWrittenAboutOnce(t *testing.T) {
	const keys = 40_000
	m, r, keyOf := grow(t, DefaultShape, keys, 4000, false)
	if read, each := mostRead(t, m, r, keyOf, keys), m.written/keys; read > 300<<10 || each > 200 {
		t.Errorf("a look-up read %d bytes, and %d were written for each key", read, each)
	}
}

// BenchmarkShapes gives the table in journal/names.md.
func BenchmarkShapes(b *testing.B) {
	for _, c := range []struct {
		keys, batch int
		scattered   bool
	}{{1_000_000, 4000, false}, {50_000, 32, false}, {50_000, 32, true}} {
		for _, shape := range []Shape{DefaultShape, {20 << 10, 80 << 10, 84 << 10, 16}, {20 << 10, 0, 84 << 10, 1000}, {20 << 10, 0, 2 << 10, 32}} {
			b.Run(fmt.Sprint(c, shape), func(b *testing.B) {
				for b.Loop() {
					m, r, keyOf := grow(b, shape, c.keys, c.batch, c.scattered)
					b.ReportMetric(float64(m.written)/float64(c.keys), "written-B/key")
					b.ReportMetric(float64(len(m.files)), "nodes")
					b.ReportMetric(float64(mostRead(b, m, r, keyOf, c.keys)), "read-B")
				}
			})
		}
	}
}
