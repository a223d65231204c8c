package erasure

import (
	"bytes"
	"slices"
)

// parityCoder is the arithmetic of a code whose first K blocks are the stripe, end to end.
type parityCoder interface {
	Repairer
	// makeParity overwrites the last N-K blocks with the parity of the first K.
	makeParity(blocks [][]byte) error
	// fillData fills in those of the first K blocks that are missing, from any K.
	fillData(blocks [][]byte) error
}

// systematic makes a [Coder] of a [parityCoder].
type systematic struct {
	parityCoder
	code Code
}

func (s systematic) Encode(blocks [][]byte, stripe []byte) error {
	size, err := s.code.checkStripe(stripe, blocks, s.code.N)
	if err != nil {
		return err
	}
	for i, block := range blocks[:s.code.K] {
		copy(block, stripe[i*size:])
	}
	return s.makeParity(blocks)
}

func (s systematic) Decode(stripe []byte, blocks [][]byte) error {
	size, err := s.code.checkStripe(stripe, blocks, s.code.K)
	if err != nil {
		return err
	}
	blocks = slices.Clone(blocks)
	for i, block := range blocks[:s.code.K] {
		if copy(stripe[i*size:], block) == 0 {
			blocks[i] = stripe[i*size : i*size : (i+1)*size] // to be made where it belongs
		}
	}
	return s.fillData(blocks)
}

// IsCodeword decodes each run of K parity blocks. Any K blocks fix all the others,
// so all are right if each run gives the first K.
func (s systematic) IsCodeword(blocks [][]byte) bool {
	k, n := s.code.K, s.code.N
	size, err := s.code.checkParts(blocks, n)
	if err != nil {
		return false
	}
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	some := make([][]byte, n)
	for from := k; from < n; from += k {
		clear(some)
		for i, room := range w.blocks(k, size) {
			some[i] = room[:0]
		}
		first := min(from, n-k)
		copy(some[first:first+k], blocks[first:])
		if s.fillData(some) != nil || !slices.EqualFunc(some[:k], blocks[:k], bytes.Equal) {
			return false
		}
	}
	return true
}

// A [Codeword] is the blocks, end to end.

func (s systematic) symbolsOfBlock(index int) []span {
	return []span{{index * s.code.Symbols(), (index + 1) * s.code.Symbols()}}
}

func (s systematic) blocksIn(word []byte) [][]byte {
	return slices.Collect(slices.Chunk(word, len(word)/s.code.N))
}

func (s systematic) fillCodeword(word []byte, _ int) error { return s.makeParity(s.blocksIn(word)) }
func (s systematic) checkCodeword(word []byte, _ int) bool { return s.IsCodeword(s.blocksIn(word)) }
