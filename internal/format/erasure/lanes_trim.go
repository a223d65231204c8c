package erasure

import (
	"cmp"
	"fmt"
	"slices"
)

// Each two rows have a symbol in common, so k whole blocks are longer than their stripe: by 28% at 8 of 24. A block
// that is trimmed by m is the d-m highest coefficients of its row. Any m whole blocks make it whole again, whichever
// they are. So a reader asks k hosts for blocks that are trimmed by 0 to k-1, and a whole block can replace any of them.

// MaxTrim returns by how many symbols a block can be trimmed. Unless that is zero, the code's coder is a [Trimmer].
func (c Code) MaxTrim() int {
	if c.Kind != Lanes {
		return 0
	}
	return c.K - 1
}

// DataLanes returns which symbols of one of the first K blocks are bytes of the stripe as they are. Those of all K,
// end to end, are the padded stripe. The range is empty for any other block, and under the other codes.
func (c Code) DataLanes(index int) (from, to int) {
	if c.Kind != Lanes || index < 0 || index >= c.K {
		return 0, 0
	}
	from = index - index%(c.N-c.D) // The lanes before are shared with the blocks of earlier classes.
	return from, from + c.D - index
}

// Trimmer is a [Coder] that needs less than K whole blocks for a stripe.
type Trimmer interface {
	// Trim writes block number index to dst, which is shorter by 1 to [Code.MaxTrim] symbols.
	Trim(dst, block []byte, index int) error
	// Untrim returns the longest K of some blocks, made whole. No two may be trimmed alike. It
	// puts those that it makes in room, which must have the capacity for K-1.
	Untrim(room []byte, blocks [][]byte) ([][]byte, error)
}

func (l lanes) Trim(dst, block []byte, index int) error {
	symbol := l.ShareSize(len(block))
	if err := l.code.checkShare(block[:symbol], block, index, index); err != nil {
		return err
	}
	trim := l.code.D - len(dst)/symbol
	if len(dst)%symbol != 0 || trim < 1 || trim > l.code.MaxTrim() {
		return fmt.Errorf("code %v: a block of %d bytes cannot be trimmed to %d", l.code, len(block), len(dst))
	}
	plan := func() *program { return l.fromBlock(l.topCoefficients(index, l.code.D-trim)) }
	return l.run(job{purpose: trimming, have: setOf(index), trims: string([]byte{byte(trim)})}, plan, symbol, nil, dst, block)
}

func (l lanes) Untrim(room []byte, blocks [][]byte) ([][]byte, error) {
	if len(blocks) != l.code.N {
		return nil, fmt.Errorf("code %v was given %d blocks", l.code, len(blocks))
	}
	order := indexRange(0, l.code.N)
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(len(blocks[b]), len(blocks[a])) })
	order = order[:l.code.K]
	size := len(blocks[order[0]])
	symbol := l.ShareSize(size)
	if err := l.code.checkShareSize(symbol, size); err != nil {
		return nil, err
	}
	whole, trims := make([][]byte, l.code.N), make([]byte, l.code.N)
	for m, a := range order {
		trim := l.code.D - len(blocks[a])/symbol
		if len(blocks[a])%symbol != 0 || trim > m {
			return nil, fmt.Errorf("%w: block %d has %d bytes of %d, and only %d are longer", ErrTooFew, a, len(blocks[a]), size, m)
		}
		if whole[a], trims[a] = blocks[a], byte(trim); trim > 0 {
			whole[a] = room[(m-1)*size : m*size]
		}
	}
	j := job{purpose: untrimming, have: firstPresent(whole, l.code.K), trims: string(trims)}
	return whole, l.run(j, func() *program { return l.untrimming(order, trims) }, symbol, whole, blocks...)
}

// untrimming returns the program that makes some blocks whole in turn, from their trimmed forms after the first n blocks.
func (l lanes) untrimming(order []int, trims []byte) *program {
	p := new(program)
	for _, a := range order {
		earlier := order[:trims[a]]
		if len(earlier) == 0 {
			continue
		}
		var in []ref
		for _, b := range earlier {
			if lane, kept := l.code.Lane(b, a); kept {
				in = append(in, symbolOf(b, lane))
			} else {
				share := p.newTemps(1)
				p.add(newKernel(l.shareWeights(b, a)), share, symbolsOf(b, l.code.D))
				in = append(in, share...)
			}
		}
		l.makeBlock(p, a, earlier, append(in, symbolsOf(l.code.N+a, l.code.D-len(earlier))...))
	}
	return p
}
