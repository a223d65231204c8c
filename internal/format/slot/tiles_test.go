package slot

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
)

func laned(k, n, d int) erasure.Code {
	return must(erasure.Code{Kind: erasure.Lanes, K: k, N: n}.WithHelpers(d))
}

// twoTiles has a full tile, and one of three stripes of which the last is short.
var twoTiles = sync.OnceValue(func() file {
	return encode(laned(4, 6, 4), randomBytes((tileStripes+2)*erasure.StripeSize+777))
})

// plainBody follows docs/format.md. It returns a slot's body, and the stripe that each of its bytes belongs to.
func (f file) plainBody(index int) (body, stripes []byte) {
	if f.Code.Kind != erasure.Lanes {
		return f.bodies[index], nil
	}
	blocks := slices.Collect(slices.Chunk(f.bodies[index], f.Code.D*f.Code.Symbol))
	for first := 0; first < len(blocks); first += 128 {
		for lane := range f.Code.D {
			for i, block := range blocks[first:min(first+128, len(blocks))] {
				symbol := part(block, lane, len(block)/f.Code.D)
				body, stripes = append(body, symbol...), append(stripes, bytes.Repeat([]byte{byte(first + i)}, len(symbol))...)
			}
		}
	}
	return body, stripes
}

// rangesProof follows docs/format.md, for the node at some height, and the bytes that have some mark.
func (t plainTree) rangesProof(height, number int, marks []byte, mark byte) (proof []byte) {
	if (number<<height)*1024 >= len(t.data) {
		return nil
	}
	under := part(marks, number, 1024<<height)
	switch count := bytes.Count(under, []byte{mark}); {
	case count == 0:
		return t.heights[height][number]
	case height > 0:
		return slices.Concat(t.rangesProof(height-1, 2*number, marks, mark), t.rangesProof(height-1, 2*number+1, marks, mark))
	}
	for i, b := range part(t.data, number, 1024) {
		if under[i] != mark {
			proof = append(proof, b)
		}
	}
	return proof
}

func TestABodyOfTwoTilesIsThatOfTheSpecification(t *testing.T) { matchesThePlainSlot(t, twoTiles()) }

// countedReads counts the bytes that are read.
type countedReads struct {
	io.ReaderAt
	bytes int
}

func (c *countedReads) ReadAt(p []byte, at int64) (int, error) {
	c.bytes += len(p)
	return c.ReaderAt.ReadAt(p, at)
}

func collectShares(s *Stored, target int, from, to int64) (shares [][]byte, proofs []byte) {
	for share, err := range s.Shares(target, from, to, &proofs) {
		if err != nil {
			share = nil
		}
		shares = append(shares, slices.Clone(share))
	}
	return shares, proofs
}

func TestAHelperReadsOnlyTheLaneThatItSendsAndProvesIt(t *testing.T) {
	const helper, from = 2, 100
	f := twoTiles()
	d, coder := &countedReads{ReaderAt: f.shelve(t, helper)}, must(erasure.For(f.Code))
	for _, target := range []int{0, 3, 5} {
		d.bytes = 0
		shares, proofs := collectShares(must(Open(d, shelfStart)), target, from, f.Layout().Stripes())
		for i, share := range shares {
			block := f.block(helper, int64(from+i))
			want := make([]byte, coder.ShareSize(len(block)))
			if must(0, coder.Share(want, block, helper, target)); !bytes.Equal(share, want) {
				t.Fatalf("the share of stripe %d for slot %d differs", from+i, target)
			}
		}
		if rest, ok := f.CheckShares(helper, target, from, shares, proofs); !ok || len(rest) > 0 {
			t.Errorf("the shares for slot %d fail their proofs", target)
		}
		sent := len(slices.Concat(shares...))
		if target == 3 { // It is in the helper's own class.
			if d.bytes > f.Code.D*sent*21/20 {
				t.Errorf("to stand in with %d bytes, a helper read %d", sent, d.bytes)
			}
			continue
		}
		if d.bytes > sent*11/10 || len(proofs) > sent/100 {
			t.Errorf("to send %d bytes, a helper read %d and added %d", sent, d.bytes, len(proofs))
		}
		for _, share := range [][]byte{shares[0], shares[len(shares)-1]} {
			share[len(share)-1] ^= 1
			if _, ok := f.CheckShares(helper, target, from, shares, proofs); ok {
				t.Errorf("a wrong share for slot %d passes", target)
			}
			share[len(share)-1] ^= 1
		}
	}
}

func TestRotInOneLaneCostsOnlyTheStripesOfItsLeaf(t *testing.T) {
	const helper, target, rotten = 0, 8, 20
	f := encode(laned(8, 24, 16), randomBytes(40*erasure.StripeSize))
	d := f.shelve(t, helper)
	s := must(Open(d, shelfStart))
	d.bytes[s.BodyAt()+f.Layout().BlockRanges(rotten)[0].From] ^= 1
	shares, proofs := collectShares(s, target, 0, 40)
	if _, ok := f.CheckShares(helper, target, 0, shares, proofs); !ok || shares[rotten] != nil {
		t.Error("the rotten share was sent, or the others fail their proofs")
	}
	summed, _ := collectShares(s, helper+1, 0, 40)
	stripe, lost := int64(0), 0
	for block, err := range s.Blocks(0, 40) {
		if shares[stripe] == nil && summed[stripe] == nil && errors.Is(err, ErrDamaged) {
			lost++
		} else if shares[stripe] == nil || summed[stripe] == nil || !bytes.Equal(block, f.block(helper, stripe)) {
			t.Errorf("stripe %d: %v", stripe, err)
		}
		stripe++
	}
	if others, _ := collectShares(s, target+1, 0, 40); lost > 8 || slices.ContainsFunc(others, func(b []byte) bool { return b == nil }) {
		t.Errorf("%d blocks are lost, or a share of another lane", lost)
	}
}

func TestAHandoverDrawsACellInEveryLane(t *testing.T) {
	for _, size := range []int{0, 1, 70_000, 20*erasure.StripeSize + 1} {
		f := encode(laned(8, 24, 16), randomBytes(size))
		s := must(Open(f.shelve(t, 9), shelfStart))
		for seed := range byte(20) {
			proof := must(s.ProveForHandover(Seed{seed}, Align))
			if err := CheckForHandover(f.Entry, 9, Seed{seed}, Align, proof); err != nil {
				t.Fatalf("%d bytes: %v", size, err)
			} else if size == 0 {
				continue
			}
			cells := challenge{f.Root, Seed{seed}, Align, 9, true}.appendBodyCells(nil, f.Layout())
			for lane, at := range f.Layout().laneRanges(0, f.Layout().Stripes()) {
				if !slices.ContainsFunc(cells, func(cell int64) bool { return cell*1024 < at.To && at.From < (cell+1)*1024 }) {
					t.Errorf("%d bytes: none of the cells %v is in lane %d", size, cells, lane)
				}
			}
		}
	}
}
