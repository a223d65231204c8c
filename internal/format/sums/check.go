package sums

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// ErrBadSum means that an answer is not the sum of the challenged symbols and of their tags.
var ErrBadSum = errors.New("sum does not match its tag")

// Check returns nil if an answer proves the slots with some index of those files. The host may say which rows of the group's
// list it has summed: it cannot pass for a file that was never tagged. So a keeper needs no record of what was.
// The rows must come from the keeper's own list, since a mask depends on no field of an entry but its root.
func (k *Key) Check(rows group.List, index int, seed slot.Seed, answer []byte) error {
	if len(answer) != AnswerSize(k.code) {
		return ErrBadSum
	}
	sum, tag := split(answer)
	want, err := k.TagOf(rows, index, seed, sum)
	if err == nil && subtle.ConstantTimeCompare(want, tag) == 0 {
		return ErrBadSum
	}
	return err
}

// TagOf returns the tag that must follow a sum in an answer. It needs no slot, so whoever has the key can pass with any sum.
func (k *Key) TagOf(rows group.List, index int, seed slot.Seed, sum []byte) ([]byte, error) {
	if index < 0 || index >= k.code.N {
		return nil, fmt.Errorf("a file of %d slots has no slot %d", k.code.N, index)
	} else if err := validateRows(k.code, rows); err != nil {
		return nil, err
	} else if len(sum) != k.code.Symbol {
		return nil, ErrBadSum
	}
	tag, err := k.maskOfSum(rows, challenge{index, seed})
	if err == nil {
		k.hasher.Add(tag, sum)
	}
	return tag, err
}

// maskOfSum returns the sum of the challenged symbols' masks. A stored symbol's mask is the encoding of its stripe's masks. Since
// the code is linear, it adds up the stripes' masks for each lane first, and then encodes once, with the lanes' sums side by side.
func (k *Key) maskOfSum(rows group.List, c challenge) ([]byte, error) {
	size, lanes := k.stripeTagsSize(), k.code.Symbols()
	masks, byLane := make([]byte, size), make([]byte, lanes*size)
	var symbols []slot.Symbol
	for _, row := range rows {
		symbols = c.appendSymbols(symbols[:0], row)
		for i, s := range symbols {
			if i == 0 || s.Stripe != symbols[i-1].Stripe {
				k.setMasks(masks, row.Entry.Root, s.Stripe)
			}
			erasure.AddScaled(byLane[s.Lane*size:], c.factor(row, s), masks)
		}
	}

	symbolSize, stripe := lanes*tagSize, make([]byte, len(byLane))
	for lane := range lanes {
		for symbol := range k.code.DataSymbols() {
			*(*[tagSize]byte)(stripe[symbol*symbolSize+lane*tagSize:]) = [tagSize]byte(byLane[lane*size+symbol*tagSize:])
		}
	}
	blocks := slices.Collect(slices.Chunk(make([]byte, k.code.N*lanes*symbolSize), lanes*symbolSize))
	if err := k.coder.Encode(blocks, stripe); err != nil {
		return nil, err
	}
	mask := make([]byte, tagSize)
	for lane := range lanes {
		subtle.XORBytes(mask, mask, blocks[c.index][lane*symbolSize+lane*tagSize:])
	}
	return mask, nil
}
