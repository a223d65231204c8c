package erasure

import (
	"errors"
	"fmt"
	"slices"
)

// ErrTooFew means that too few blocks, or shares, were given.
var ErrTooFew = errors.New("too few blocks")

// Coder does a code's arithmetic, one stripe at a time. It is safe for
// concurrent use. It cannot tell a wrong block from a right one: callers check
// what comes out.
//
// Blocks and shares are passed in a slice of N, by index, where a missing one has length
// zero. A stripe is passed with its padding: see [Code.Padded]. No block need be a part of
// the stripe. But under every code, decoding from the first K blocks only copies bytes.
type Coder interface {
	// Encode overwrites all N blocks with the encoding of a stripe.
	Encode(blocks [][]byte, stripe []byte) error
	// Decode overwrites a stripe with what the first K blocks that are present give.
	Decode(stripe []byte, blocks [][]byte) error
	// IsCodeword reports whether N blocks are the encoding of some stripe. It uses other coefficients
	// and other memory than Encode, so it does not repeat a fault in those.
	IsCodeword(blocks [][]byte) bool

	Repairer
	codewordCoder
}

// Repairer is the part of a [Coder] that makes one block from others.
type Repairer interface {
	// Restore fills in the block at index, and no other, from any K. It uses the
	// missing block's capacity if that is enough.
	Restore(blocks [][]byte, index int) error

	// ShareSize returns the length of a share of a block of the given length.
	ShareSize(blockLen int) int
	// Share writes to dst, of ShareSize bytes, what the holder of block number
	// helper gives towards rebuilding block number target. A patch share is [Code.ShareSymbols] times as long.
	Share(dst, block []byte, helper, target int) error
	// Regenerate writes block number target to dst, of a block's length, from
	// the shares of any D other blocks.
	Regenerate(dst []byte, shares [][]byte, target int) error
}

// coders is bounded, as peers choose the codes that we are shown.
var coders = cache[Code, Coder]{limit: 16}

// For returns the coder for c.
func For(c Code) (Coder, error) {
	if err := c.Validate(); err != nil {
		return nil, err
	}
	return coders.get(c, func() Coder {
		switch c.Kind {
		case Lanes:
			return newLanes(c)
		case Regenerating:
			return systematic{regenerating{c, newProductMatrix(c)}, c}
		}
		return systematic{newReedSolomon(c), c}
	}), nil
}

// IsCodeword is [Coder.IsCodeword]. It also takes fingerprints for blocks.
func (c Code) IsCodeword(blocks [][]byte) bool {
	coder, err := For(c)
	return err == nil && coder.IsCodeword(blocks)
}

// checkStripe is [Code.checkParts] for the blocks of a stripe.
func (c Code) checkStripe(stripe []byte, blocks [][]byte, need int) (size int, err error) {
	if size, err = c.checkParts(blocks, need); err == nil && (size%c.Symbols() != 0 || len(stripe) != size/c.Symbols()*c.DataSymbols()) {
		err = fmt.Errorf("code %v: a stripe of %d bytes does not go with blocks of %d", c, len(stripe), size)
	}
	return size, err
}

// checkParts returns the common length of the blocks or shares that are
// present, of which there must be at least need.
func (c Code) checkParts(parts [][]byte, need int) (size int, err error) {
	if len(parts) != c.N {
		return 0, fmt.Errorf("code %v was given %d blocks", c, len(parts))
	}
	have := 0
	for _, part := range parts {
		if len(part) == 0 {
			continue
		}
		if have > 0 && len(part) != size {
			return 0, fmt.Errorf("blocks of %d and %d bytes in one stripe", size, len(part))
		}
		have, size = have+1, len(part)
	}
	if have < need {
		return 0, fmt.Errorf("%w: have %d, need %d", ErrTooFew, have, need)
	}
	return size, nil
}

func (c Code) checkIndex(index int) error {
	if index < 0 || index >= c.N {
		return fmt.Errorf("code %v has no block %d", c, index)
	}
	return nil
}

// checkShare checks the arguments of [Coder.Share].
func (c Code) checkShare(dst, block []byte, helper, target int) error {
	symbols := c.ShareSymbols(target)
	if symbols == 0 || len(dst)%symbols != 0 {
		return fmt.Errorf("code %v has no share of %d bytes for target %d", c, len(dst), target)
	}
	return errors.Join(c.checkIndex(helper), c.checkShareSize(len(dst)/symbols, len(block)))
}

// checkRegenerate checks the arguments of [Coder.Regenerate], and returns a
// copy of shares without the target's own.
func (c Code) checkRegenerate(dst []byte, shares [][]byte, target, need int) ([][]byte, error) {
	if err := c.checkIndex(target); err != nil {
		return nil, err
	}
	others := slices.Clone(shares)
	if target < len(others) {
		others[target] = nil
	}
	size, err := c.checkParts(others, need)
	if err != nil {
		return nil, err
	}
	return others, c.checkShareSize(size, len(dst))
}

func (c Code) checkShareSize(shareLen, blockLen int) error {
	if shareLen == 0 || shareLen*c.Symbols() != blockLen {
		return fmt.Errorf("code %v: a share of %d bytes does not go with a block of %d", c, shareLen, blockLen)
	}
	return nil
}
