package merkle

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/blake3"
)

const pageSpan = pageNodes * leafSize // the data under a page of the lowest level

// sizes lie around each change in the form of the tree. The last has three
// levels, of which the lower two end in a page of one node.
var sizes = []int{
	1, CellSize, CellSize + 1, 5*CellSize - 1, leafSize, leafSize + 1, 7 * leafSize,
	pageSpan, pageSpan + 1, 3*pageSpan + leafSize + 99, pageNodes*pageSpan + 1,
}

func randomBytes(size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(size)}).Read(b)
	return b
}

func TestHashesAreThoseOfAnotherBLAKE3(t *testing.T) {
	for _, size := range append([]int{0}, sizes...) {
		data := randomBytes(size)
		want := blake3.Sum256(data)
		if Sum(data) != want {
			t.Errorf("Sum of %d bytes is wrong", size)
		}
		for _, step := range []int{1000, leafSize, 3*leafSize + 1} {
			h := NewHasher(int64(size), nil)
			for part := range slices.Chunk(data, step) {
				h.Write(part)
			}
			if got, err := h.Sum(); err != nil || got != want {
				t.Errorf("%d bytes in steps of %d: %x, %v", size, step, got, err)
			}
		}
	}
}

func TestHasherWantsItsSizeExactly(t *testing.T) {
	h := NewHasher(10, nil)
	if _, err := h.Write(make([]byte, 11)); !errors.Is(err, ErrLength) {
		t.Errorf("too much: %v", err)
	}
	h.Write(make([]byte, 9))
	if _, err := h.Sum(); !errors.Is(err, ErrLength) {
		t.Errorf("too little: %v", err)
	}
}

func TestProofHoldsOnlyForItsOwnCell(t *testing.T) {
	for _, size := range sizes {
		data := randomBytes(size)
		tree, root, cells := NewTree(data), Sum(data), Cells(int64(size))
		for cell := cells - 1; cell >= 0; cell -= 1 + cells/300 {
			proof, err := tree.AppendProof(nil, cell)
			if err != nil || len(proof) > MaxProofSize(tree.Size) {
				t.Fatalf("size %d, cell %d: proof of %d bytes, %v", size, cell, len(proof), err)
			}
			if rest, ok := CheckProof(root, tree.Size, cell, append(proof, 7)); !ok || !bytes.Equal(rest, []byte{7}) {
				t.Fatalf("size %d, cell %d: ok %v, rest %v", size, cell, ok, rest)
			}
			for _, other := range []int64{-1, cell - 1, cell + 1, cells} {
				if _, ok := CheckProof(root, tree.Size, other, proof); ok {
					t.Fatalf("size %d: the proof of cell %d passed for cell %d", size, cell, other)
				}
			}
		}
	}
}

func TestAnyRangeComesBack(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, size := range sizes {
		data := randomBytes(size)
		tree, root := NewTree(data), Sum(data)
		for try := range 20 {
			from, to := 0, size
			if try > 0 {
				from = rng.IntN(size)
				to = from + 1 + rng.IntN(min(size-from, 2*pageSpan))
			}
			var stream bytes.Buffer
			if err := tree.WriteRange(&stream, int64(from), int64(to)); err != nil {
				t.Fatal(err)
			}
			r, got := NewRangeReader(&stream, root, tree.Size, int64(from)), make([]byte, to-from)
			for part := range slices.Chunk(got, 1+rng.IntN(3*leafSize)) {
				if err := r.Fill(part); err != nil {
					t.Fatalf("bytes %d to %d of %d: %v", from, to, size, err)
				}
			}
			if !bytes.Equal(got, data[from:to]) || stream.Len() > 0 {
				t.Fatalf("bytes %d to %d of %d: changed, or %d bytes left over", from, to, size, stream.Len())
			}
		}
	}
}

// A liar's page agrees with its own leaves. Only the page above can expose it.
func TestForgedPageSpoilsItsLeavesAndNoOthers(t *testing.T) {
	data := randomBytes(3 * pageSpan)
	forged := slices.Clone(data)
	forged[pageSpan+5] ^= 1
	honest, liar := NewTree(data), NewTree(forged)
	var stream, honestStream bytes.Buffer
	liar.WriteRange(&stream, 0, liar.Size)
	honest.WriteRange(&honestStream, 0, honest.Size)
	copy(stream.Bytes(), honestStream.Bytes()[:3*HashSize]) // the highest page

	r := NewRangeReader(&stream, Sum(data), honest.Size, 0)
	for leaf := range 3 * pageNodes {
		var want error
		if leaf/pageNodes == 1 {
			want = ErrMismatch
		}
		if err := r.Fill(make([]byte, leafSize)); err != want {
			t.Errorf("leaf %d: %v, want %v", leaf, err, want)
		}
	}
}

func TestStreamThatIsCutOffNeverEndsCleanly(t *testing.T) {
	data := randomBytes(2 * leafSize)
	var stream bytes.Buffer
	NewTree(data).WriteRange(&stream, 0, 2*leafSize)
	for _, length := range []int{0, 2 * HashSize, 2*HashSize + leafSize, stream.Len() - 1} {
		r := NewRangeReader(bytes.NewReader(stream.Bytes()[:length]), Sum(data), 2*leafSize, 0)
		if err := r.Fill(make([]byte, len(data))); err != io.ErrUnexpectedEOF {
			t.Errorf("cut at %d: %v", length, err)
		}
	}
}

// blank is a disk of zeros that counts its reads.
type blank struct{ reads, bytes int }

func (b *blank) ReadAt(p []byte, _ int64) (int, error) {
	b.reads, b.bytes = b.reads+1, b.bytes+len(p)
	clear(p)
	return len(p), nil
}

func TestProofOfHalfAGibibyteReadsALeafAndThreePages(t *testing.T) {
	var disk blank
	if _, err := (Tree{Size: 512 << 20, Data: &disk, Outboard: &disk}).AppendProof(nil, 123456); err != nil {
		t.Fatal(err)
	}
	if want := (blank{4, leafSize + 3*pageSize}); disk != want {
		t.Errorf("took %+v, want %+v", disk, want)
	}
}

func BenchmarkSum(b *testing.B) {
	data := randomBytes(256 << 10)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		Sum(data)
	}
}
