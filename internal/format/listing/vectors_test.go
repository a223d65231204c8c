package listing

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// The files in testdata freeze the format. Never write them again.

var sampleRoot = slot.Hash{7}

// samples returns the bytes that each good vector must have.
func samples() map[string][]byte {
	leaf := codec.MustMarshal(Node{Rows: []Row{
		{Key: "a"},
		{Key: "a/", Extents: []Extent{{File: slot.ContentID{1}, Root: slot.Hash{2}, Length: 1 << 40}}},
		{Key: "a/b", Extents: []Extent{{File: slot.ContentID{3}, Length: 5 << 20}, {Version: 6, Root: slot.Hash{4}, Offset: 9, Length: 10, Packed: slot.ContentID{5}}},
			ModifiedNS: 1.8e18, MD5: [16]byte{6}, Parts: 2, ContentType: "text/plain", Meta: map[string]string{"ledger": "7"}, Checksum: "CRC32C:yZRlqg=="},
	}})
	last := codec.MustMarshal(Node{Rows: []Row{fileRow("\xff\x00", 0)}})
	inner := codec.MustMarshal(Node{Height: 1, Children: []Child{{Node: merkle.Sum(leaf)}, {"m", merkle.Sum(last)}}, Rows: []Row{{Key: "a", Deleted: true}, {Key: "n"}}})
	record := Record{Tree: merkle.Sum(inner), Changes: []Row{
		{Key: "hello", Extents: []Extent{{Offset: 1, Length: 5, Packed: merkle.Sum([]byte("world"))}}},
		{Key: "n", Deleted: true},
	}}
	return map[string][]byte{"good-leaf.node": leaf, "good-last-leaf.node": last, "good-inner.node": inner, "good.version": EncodeVersion(record, []byte(" world"))}
}

func vectors(t testing.TB) map[string][]byte {
	paths, _ := filepath.Glob("testdata/*.*")
	files := map[string][]byte{}
	for _, path := range paths {
		b, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		files[filepath.Base(path)] = b
	}
	return files
}

func TestVectors(t *testing.T) {
	files, m := vectors(t), newMemory()
	for name, want := range samples() {
		if m.add(files[name]); !bytes.Equal(files[name], want) {
			t.Errorf("%s is now encoded as %x", name, want)
		}
	}
	for name, b := range files {
		_, err := DecodeNode(b)
		if strings.HasSuffix(name, ".version") {
			_, err = DecodeVersion(b, 7, sampleRoot)
		}
		if (err == nil) != strings.HasPrefix(name, "good") {
			t.Errorf("%s: %v", name, err)
		}
	}
	record, _ := DecodeVersion(files["good.version"], 7, sampleRoot)
	rows, err := collect(record, m.source, "")
	if !slices.EqualFunc(rows, []Key{"a/", "a/b", "hello", "\xff\x00"}, func(r Row, key Key) bool { return r.Key == key }) {
		t.Fatalf("the listing is %v, %v", rows, err)
	} else if e := rows[2].Extents[0]; e.Version != 7 || e.Root != sampleRoot {
		t.Errorf("a file in the version itself lies at %v", e)
	}
}

func FuzzDecode(f *testing.F) {
	for _, b := range vectors(f) {
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		m := newMemory()
		for _, sample := range samples() {
			m.add(sample)
		}
		record, err := DecodeVersion(b, 7, sampleRoot)
		if err != nil {
			record = Record{Tree: m.add(b)}
		}
		rows, err := collect(record, m.source, "")
		if err != nil {
			return
		}
		for _, row := range rows {
			if got, found, err := record.Find(m.source, row.Key); !found || !got.equal(row) {
				t.Fatalf("%v is listed, but a look-up gives %v, %v", row, got, err)
			}
		}
		again, err := DecodeVersion(EncodeVersion(m.apply(t, record, Shape{0, 0, 100, 3}, nil), nil), 8, sampleRoot)
		if got, _ := collect(again, m.source, ""); err != nil || !slices.EqualFunc(got, rows, Row.equal) {
			t.Fatalf("%v was written again as %v, %v", rows, got, err)
		}
	})
}
