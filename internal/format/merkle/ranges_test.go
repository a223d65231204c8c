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

// randomRanges returns a few ranges, whose ends are often at or beside those of cells and leaves.
func randomRanges(rng *rand.Rand, size int64) (ranges []Range) {
	for len(ranges) == 0 {
		var ends []int64
		for range 2 + 2*rng.IntN(4) {
			step := []int64{1, CellSize, leafSize, size}[rng.IntN(4)]
			ends = append(ends, min(size, rng.Int64N(size/step+2)*step+rng.Int64N(2)))
		}
		slices.Sort(ends)
		for pair := range slices.Chunk(ends, 2) {
			if r := (Range{max(pair[0], pair[1]-2*pageSpan), pair[1]}); r.Len() > 0 {
				ranges = append(ranges, r)
			}
		}
	}
	return ranges
}

func TestAnyRangesAreProvedAndNoChangePasses(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, size := range sizes {
		all := randomBytes(size)
		tree, root := NewTree(all), blake3.Sum256(all)
		for range 40 {
			ranges := randomRanges(rng, tree.Size)
			excerpt := tree.Excerpt(root, ranges)
			var data []byte
			for _, r := range ranges {
				if got, err := excerpt.Bytes(r); err != nil || !bytes.Equal(got, all[r.From:r.To]) {
					t.Fatalf("range %v of %d bytes came back changed: %v", r, size, err)
				}
				data = append(data, all[r.From:r.To]...)
			}
			proof := excerpt.AppendProof(nil, ranges)
			excerpt.Release()
			if !CheckRanges(root, tree.Size, ranges, data, proof) || len(proof) > len(ranges)*MaxRangeProofSize {
				t.Fatalf("the proof of %v of %d bytes fails, or is too long with %d", ranges, size, len(proof))
			}
			if CheckRanges(root, tree.Size, ranges, data[1:], proof) || CheckRanges(root, tree.Size, ranges, data, append(proof, 0)) {
				t.Errorf("%v of %d bytes pass with another length", ranges, size)
			}
			for _, part := range slices.DeleteFunc([][]byte{data, proof}, func(b []byte) bool { return len(b) == 0 }) {
				b := &part[rng.IntN(len(part))]
				if *b ^= 1; CheckRanges(root, tree.Size, ranges, data, proof) {
					t.Errorf("%v of %d bytes pass with a wrong bit", ranges, size)
				}
				*b ^= 1
			}
		}
	}
}

// badSector fails every read that includes one byte.
type badSector struct {
	io.ReaderAt
	at int64
}

var errBadSector = errors.New("bad sector")

func (b badSector) ReadAt(p []byte, at int64) (int, error) {
	if at <= b.at && b.at < at+int64(len(p)) {
		return 0, errBadSector
	}
	return b.ReaderAt.ReadAt(p, at)
}

func TestABadLeafSpoilsNoOtherInAnExcerpt(t *testing.T) {
	data := randomBytes(5 * leafSize)
	tree, root := NewTree(data), Sum(data)
	data[leafSize+7] ^= 1
	tree.Data = badSector{tree.Data, 3 * leafSize}
	excerpt := tree.Excerpt(root, []Range{{0, tree.Size}})
	defer excerpt.Release()
	for leaf, want := range []error{nil, ErrMismatch, nil, errBadSector, nil} {
		if _, err := excerpt.Bytes(Range{int64(leaf) * leafSize, int64(leaf+1) * leafSize}); err != want {
			t.Errorf("leaf %d: %v, want %v", leaf, err, want)
		}
	}
	if _, err := excerpt.Bytes(Range{leafSize - 1, leafSize + 1}); err != ErrMismatch {
		t.Errorf("bytes that reach into the wrong leaf: %v", err)
	}
}

func TestAnAssemblerMakesTheTreeOfAHasherInAnyOrder(t *testing.T) {
	t.Run("pieces of leaves", func(t *testing.T) { testAssembler(t, 2624) })
	t.Run("whole leaves too", func(t *testing.T) { testAssembler(t, 2*leafSize+100) })
}

func testAssembler(t *testing.T, step int) {
	for _, size := range sizes {
		want := randomBytes(size)
		outboard := make(memory, OutboardSize(int64(size)))
		a := NewAssembler(int64(size), outboard)
		for _, part := range rand.New(rand.NewPCG(1, 2)).Perm((size + step - 1) / step) {
			if _, err := a.Sum(); !errors.Is(err, ErrLength) {
				t.Fatalf("%d bytes have a sum before all are written: %v", size, err)
			}
			a.WriteAt(want[part*step:min((part+1)*step, size)], int64(part*step))
		}
		wantOutboard, _ := io.ReadAll(NewTree(want).Outboard.(io.Reader))
		if root, err := a.Sum(); err != nil || root != blake3.Sum256(want) || !bytes.Equal(outboard, wantOutboard) {
			t.Errorf("%d bytes: the root or the outboard differs: %v", size, err)
		}
	}
}
