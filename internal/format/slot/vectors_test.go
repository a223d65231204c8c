package slot

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zeebo/blake3"

	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// The files under testdata are frozen: if a test here fails, stored files have
// become unreadable. ../VECTORS.md says what they hold. Add to them, but never
// change them.

const vectorOffset = Align

var vectorSeed = Seed{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}

type vector struct {
	Code erasure.Code
	Size int
	outcome
}

type outcome struct {
	CID                 ContentID
	Root                string
	Slot, Proof, Proved string // hashes of the last slot on a shelf, its proof and its proved blocks
}

func vectorFile(code erasure.Code, size int) file {
	data := make([]byte, size)
	blake3.New().Digest().Read(data)
	return encode(code, data)
}

func outcomeOf(t *testing.T, f file) outcome {
	d := f.shelve(t, f.Code.N-1)
	s := must(Open(d, shelfStart))
	var proved bytes.Buffer
	if err := s.WriteProved(&proved, 0, f.Layout().Stripes()); err != nil {
		t.Fatal(err)
	}
	hash := func(b []byte) string { return Hash(blake3.Sum256(b)).String() }
	return outcome{f.CID, f.Root.String(), hash(d.bytes[shelfStart:]), hash(must(s.Prove(vectorSeed, vectorOffset))), hash(proved.Bytes())}
}

func TestFrozenFiles(t *testing.T) {
	for name, b := range samples(t, "files") {
		var vectors []vector
		if err := json.Unmarshal(b, &vectors); err != nil || len(vectors) == 0 {
			t.Fatalf("%s: %d vectors, %v", name, len(vectors), err)
		}
		for _, v := range vectors {
			if got := outcomeOf(t, vectorFile(v.Code, v.Size)); got != v.outcome {
				t.Errorf("%v, %d bytes:\n got %+v\nwant %+v", v.Code, v.Size, got, v.outcome)
			}
		}
	}
}

// sampleFile is the file that the frozen slots and proofs were cut from.
func sampleFile() file { return vectorFile(rs(2, 4), 2500) }

const sampleIndex = 3

func samples(t testing.TB, folder string) map[string][]byte {
	byName := map[string][]byte{}
	for _, path := range must(filepath.Glob(filepath.Join("testdata", folder, "*"))) {
		byName[filepath.Base(path)] = must(os.ReadFile(path))
	}
	if len(byName) == 0 {
		t.Fatalf("no samples in testdata/%s", folder)
	}
	return byName
}

// verdict returns the error that a sample's name begins with.
func verdict(name string) error {
	word, _, _ := strings.Cut(name, "-")
	return map[string]error{"good": nil, "absent": ErrAbsent, "damaged": ErrDamaged, "bad": ErrBadProof}[word]
}

func shelved(slot []byte) *disk { return &disk{bytes: append(make([]byte, shelfStart), slot...)} }

func TestFrozenSlots(t *testing.T) {
	for name, slot := range samples(t, "slots") {
		if err := verify(shelved(slot)); !errors.Is(err, verdict(name)) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestFrozenProofs(t *testing.T) {
	entry := sampleFile().Entry
	for name, proof := range samples(t, "proofs") {
		if err := Check(entry, sampleIndex, vectorSeed, vectorOffset, proof); !errors.Is(err, verdict(name)) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
