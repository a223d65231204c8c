package slot

import (
	"iter"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// Shares that are a lane of their slot come with a proof for each tile, so that a wrong one
// names its sender before it can spoil a rebuild. Any other share is judged by the slot that it helps to make.

// minProvedLane is the length of the shortest lane whose shares are proved. A proof has about 1.5 KiB, and
// a slot with shorter lanes costs little to make again.
const minProvedLane = 32 << 10

// provedLane returns the lane that a helper's shares for a target are, if they come with proofs.
func (l Layout) provedLane(helper, target int) (lane int, ok bool) {
	lane, ok = l.code.Lane(helper, target)
	return lane, ok && l.Body() >= minProvedLane*int64(l.code.Symbols())
}

// ProvesShares reports whether a helper's shares for a target come with proofs.
func (l Layout) ProvesShares(helper, target int) bool {
	_, ok := l.provedLane(helper, target)
	return ok
}

// Shares yields the slot's shares for another slot or for a patch, for the stripes in [from, to). Like [Stored.Blocks], it checks
// what it reads. If they have proofs, it appends those to proofs.
func (s *Stored) Shares(target int, from, to int64, proofs *[]byte) iter.Seq2[[]byte, error] {
	l := s.Entry.Layout()
	lane, ok := l.code.Lane(s.Index, target)
	if !ok && l.tiled() {
		return s.summedShares(target, from, to)
	} else if !ok {
		return s.computedShares(target, from, to)
	}
	return s.pieces(from, to, l.tileEnd, func(root Hash, from, to int64, yield func([]byte, error) bool) bool {
		run := s.bodyTree(prefetched{s}).Excerpt(root, []merkle.Range{l.laneRange(lane, from, to)})
		defer run.Release()
		var sent []merkle.Range
		for stripe := from; stripe < to; stripe++ {
			at := l.laneRange(lane, stripe, stripe+1)
			share, err := run.Bytes(at)
			if !yield(share, blockError(stripe, err)) {
				return false
			} else if err == nil {
				sent = append(sent, at)
			}
		}
		if len(sent) > 0 && l.ProvesShares(s.Index, target) {
			*proofs = run.AppendProof(*proofs, sent)
		}
		return true
	})
}

// computedShares works each share out from its whole block.
func (s *Stored) computedShares(target int, from, to int64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		code := s.Entry.Code
		coder, _ := erasure.For(code) // Open has validated the code.
		var share []byte
		for block, err := range s.Blocks(from, to) {
			if size := code.ShareSymbols(target) * coder.ShareSize(len(block)); err == nil {
				share = slices.Grow(share[:0], size)[:size]
				err = coder.Share(share, block, s.Index, target)
			}
			if !yield(share, err) {
				return
			}
		}
	}
}

// summedSymbols bounds the symbols of the shares that are summed together: 164 KiB at 8 of 24.
const summedSymbols = 64

// summedShares is [Stored.computedShares] for a tiled body. It adds up a few lanes at a time, so that its reads can be
// long without its holding all their blocks.
func (s *Stored) summedShares(target int, from, to int64) iter.Seq2[[]byte, error] {
	l := s.Entry.Layout()
	symbols, add := int64(l.code.ShareSymbols(target)), l.code.ShareByLanes(s.Index, target)
	return s.pieces(from, to, l.windowEnd(max(summedSymbols/symbols, tileWindow)), func(root Hash, from, to int64, yield func([]byte, error) bool) bool {
		shares := make([][]byte, to-from)
		for i := range to - from {
			shares[i] = make([]byte, symbols*l.laneRange(0, from+i, from+i+1).Len())
		}
		errs := s.readSymbols(root, from, to, s.Entry.Layout().allLanes(), func(i, lane int, symbol []byte) { add(shares[i], lane, symbol) })
		for i, share := range shares {
			if !yield(share, errs[i]) {
				return false
			}
		}
		return true
	})
}

// CheckShares reports whether proofs begins with those for a helper's shares of some consecutive stripes, and returns
// what follows. A share that was not sent is nil. Shares that have no proofs pass.
func (h Head) CheckShares(helper, target int, first int64, shares [][]byte, proofs []byte) (rest []byte, ok bool) {
	l := h.Layout()
	lane, proved := l.provedLane(helper, target)
	for stripe, end := first, first+int64(len(shares)); proved && stripe < end; {
		var sent []merkle.Range
		tile := shares[stripe-first : min(l.tileEnd(stripe), end)-first]
		for _, share := range tile {
			if share != nil {
				sent = append(sent, l.laneRange(lane, stripe, stripe+1))
			}
			stripe++
		}
		if len(sent) == 0 {
			continue
		}
		size := merkle.RangesProofSize(l.Body(), sent)
		if len(proofs) < size || !merkle.CheckRanges(h.Roots[helper], l.Body(), sent, slices.Concat(tile...), proofs[:size]) {
			return nil, false
		}
		proofs = proofs[size:]
	}
	return proofs, true
}
