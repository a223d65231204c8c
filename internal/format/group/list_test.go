package group

import (
	"bytes"
	"slices"
	"testing"

	"github.com/zeebo/blake3"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var sampleCode = must(erasure.NewCode(erasure.ReedSolomon, 2, 4))

// sampleList has files of 0, 1000, 2000... bytes, with a gap after each.
func sampleList(files int) (l List) {
	var offset int64
	for i := range files {
		p := Place{Offset: offset, Entry: slot.Entry{
			CID: slot.ContentID{1, byte(i)}, Size: int64(i) * 1000, Code: sampleCode, Root: slot.Hash{2, byte(i)},
		}}
		l, offset = append(l, p), p.End()+slot.Align
	}
	return l
}

func TestListComesBack(t *testing.T) {
	for _, files := range []int{0, 1, 12, MaxFiles} {
		l := sampleList(files)
		if got, err := DecodeList(l.Encode()); err != nil || !slices.Equal(got, l) {
			t.Errorf("%d files: %v", files, err)
		}
	}
	if _, err := DecodeList(sampleList(MaxFiles + 1).Encode()); err == nil {
		t.Error("a list that is too long was decoded")
	}
}

func TestContents(t *testing.T) {
	l := sampleList(3) // Each slot takes one block, and each gap another.
	want := Contents{List: blake3.Sum256(l.Encode()), Files: 3, Bytes: 3000, Span: 3 * slot.Align, End: 5 * slot.Align}
	if got := l.Contents(); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAtFindsOnlyTheStartOfAPlace(t *testing.T) {
	l := sampleList(20)
	for _, p := range l {
		if got, ok := l.At(p.Offset); !ok || got != p {
			t.Errorf("offset %d gave %+v", p.Offset, got)
		}
		if _, ok := l.At(p.Offset + slot.Align); ok {
			t.Errorf("found a place at %d", p.Offset+slot.Align)
		}
	}
}

func TestListIsProved(t *testing.T) {
	for _, files := range []int{0, 1, 12, 200, MaxFiles} {
		l := sampleList(files)
		contents, encoded, other := l.Contents(), l.Encode(), sampleList(files+1).Contents()
		for i := range byte(20) {
			seed := slot.Seed{i}
			proof := ProveList(encoded, seed)
			if err := CheckList(contents, seed, proof); err != nil {
				t.Fatalf("%d files: %v", files, err)
			}
			if CheckList(other, seed, proof) == nil || CheckList(contents, seed, append(proof, 0)) == nil {
				t.Fatalf("%d files: a proof passed for another list, or with a byte more", files)
			}
		}
	}
}

func TestAListsDigestIsItsHashUnderAKeyFromTheSeed(t *testing.T) {
	for i, files := range []int{1, 12, 200, MaxFiles} {
		encoded, seed := sampleList(files).Encode(), slot.Seed{byte(i)}
		key := blake3.Sum256(seed[:])
		plain := must(blake3.NewKeyed(key[:]))
		plain.Write(encoded)
		if !bytes.Equal(DigestList(encoded, seed), plain.Sum(nil)) {
			t.Errorf("a list of %d files has another digest", files)
		}
	}
}

func TestSeedsReachEveryCellOfAList(t *testing.T) {
	encoded, cells := sampleList(100).Encode(), map[string]bool{}
	for i := range byte(200) {
		cells[string(ProveList(encoded, slot.Seed{i}))] = true
	}
	if want := len(encoded)/1024 + 1; len(cells) != want {
		t.Errorf("reached %d cells of %d", len(cells), want)
	}
}

func TestIDComesBackFromText(t *testing.T) {
	id, got := NewID(), ID{}
	if err := got.UnmarshalText(must(id.MarshalText())); err != nil || got != id || id == NewID() {
		t.Errorf("%v came back as %v: %v", id, got, err)
	}
	if _, err := ParseID(id.String() + "00"); err == nil {
		t.Error("a long ID was parsed")
	}
}

func FuzzDecodeList(f *testing.F) {
	for _, list := range samples(f, "lists") {
		f.Add(list)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if l, err := DecodeList(b); err == nil && (!bytes.Equal(l.Encode(), b) || l.Contents().End < 0) {
			t.Errorf("%+v has another encoding, or no end", l)
		}
	})
}

func FuzzCheckList(f *testing.F) {
	l := sampleList(40)
	contents, good := l.Contents(), ProveList(l.Encode(), slot.Seed{})
	f.Add(good)
	f.Fuzz(func(t *testing.T, proof []byte) {
		if err := CheckList(contents, slot.Seed{}, proof); (err == nil) != bytes.Equal(proof, good) {
			t.Errorf("wrong verdict: %v", err)
		}
	})
}
