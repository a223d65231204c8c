package erasure

import (
	"bytes"
	"fmt"
	"slices"
)

// The lane code is the product-matrix minimum-bandwidth code of Rashmi, Shah and Kumar, in a form
// that repairs by copying.
//
// A stripe becomes a symmetric table M of n by n symbols, with zeros on its diagonal. M(a, b) is F(a, b)
// for a polynomial F of degree at most d in each variable, in which no term has both degrees at k or more.
// So any d symbols of a row, with its zero, give the rest of that row, and any k rows give the table.
//
// The indexes form classes of n-d. Block a has M(a, b) for the d indexes b of the other classes, by rising
// b. The symbols that lie at one place of a slot's blocks are a lane. The share of block a for block b
// is M(a, b), which is also a symbol of block b. So a rebuild copies one lane from each slot of the
// other classes. A slot of the target's own class can stand in, but must read all its lanes to do so.

const (
	// maxLanes bounds the symbols in a block of the lane code, as maxSymbols does for the others.
	maxLanes = 48
	// maxLanesN keeps every [Code.PatchTarget] below [MaxN].
	maxLanesN = 64
)

// usualLanes returns the d that leaves the most helpers to spare, up to spareHelpers.
func usualLanes(k, n int) int {
	class := max(min(spareHelpers+1, n-k), 1)
	for n%class != 0 {
		class--
	}
	return n - class
}

func (c Code) validateLanes() error {
	switch {
	case c.D < c.K || c.D >= c.N || c.N%(c.N-c.D) != 0:
		return fmt.Errorf("code %v: needs k <= d < n, where n-d divides n, as in 8 of 24 with 16 helpers; msr allows other shapes", c)
	case c.D > maxLanes || c.N > maxLanesN:
		return fmt.Errorf("code %v: needs d <= %d and n <= %d; choose a lower n, or msr", c, maxLanes, maxLanesN)
	}
	return nil
}

// Lane returns which symbol of a helper's block is its share for a target. It reports false if the
// share must be worked out from the whole block, as it must under the other codes.
func (c Code) Lane(helper, target int) (lane int, ok bool) {
	switch class := c.N - c.D; {
	case c.Kind != Lanes || target < 0 || target >= c.N || helper/class == target/class:
		return 0, false
	case target > helper:
		return target - class, true
	}
	return target, true
}

// SharesAreSymbols reports whether one helper's share can be a part of the target's block, as it is.
func (c Code) SharesAreSymbols() bool { return c.Kind == Lanes }

// MaxPatch returns how many of its d shares a rebuild can do without, if k helpers each give a patch
// share with a symbol for each. Unless that is zero, the code's coder is a [Patcher].
func (c Code) MaxPatch() int {
	if c.Kind != Lanes {
		return 0
	}
	return c.D - c.K
}

// PatchTarget returns the target for which [Repairer.Share] gives a patch share. That depends neither on the block to be
// made nor on which shares are missing. So patch shares are numbered after the blocks, and are asked and signed for like any share.
func (c Code) PatchTarget(missing int) int { return c.N - 1 + missing }

// ShareSymbols returns the number of symbols in a share for some target, or zero if there is no such target.
func (c Code) ShareSymbols(target int) int {
	if target < 0 || target > c.PatchTarget(c.MaxPatch()) {
		return 0
	}
	return max(1, target-c.PatchTarget(0))
}

// Patcher is a [Coder] that can rebuild a block from fewer than D shares.
type Patcher interface {
	// Patch is [Repairer.Regenerate] with the patch shares of any K other blocks, which must be long
	// enough to make up for the missing shares.
	Patch(dst []byte, shares, patchShares [][]byte, target int) error
}

// lanes is the coder of the lane code. It finds the program for the symbols at hand, and runs it.
// A program's blocks are the N that were passed, and then whatever else it reads or writes.
type lanes struct {
	code     Code
	codeword *laneCodeword
}

func (l lanes) run(j job, plan func() *program, size int, blocks [][]byte, more ...[]byte) error {
	j.code = l.code
	return programs.get(j, plan).run(slices.Concat(blocks, more), size)
}

// checkBlocks is [Code.checkParts], but returns the length of a symbol.
func (l lanes) checkBlocks(blocks [][]byte, need int) (symbol int, err error) {
	size, err := l.code.checkParts(blocks, need)
	if err == nil {
		err = l.code.checkShareSize(l.ShareSize(size), size)
	}
	return l.ShareSize(size), err
}

func (l lanes) Encode(blocks [][]byte, stripe []byte) error {
	size, err := l.code.checkStripe(stripe, blocks, l.code.N)
	if err != nil {
		return err
	}
	return l.run(job{purpose: encode}, l.encoding, l.ShareSize(size), blocks, stripe)
}

func (l lanes) Decode(stripe []byte, blocks [][]byte) error {
	size, err := l.code.checkStripe(stripe, blocks, l.code.K)
	if err != nil {
		return err
	}
	have := firstPresent(blocks, l.code.K)
	plan := func() *program { return l.solve(have.list(), l.kept(have.list()), l.data()) }
	return l.run(job{purpose: decode, have: have}, plan, l.ShareSize(size), blocks, stripe)
}

// IsCodeword makes all N blocks again from the last K.
func (l lanes) IsCodeword(blocks [][]byte) bool {
	symbol, err := l.checkBlocks(blocks, l.code.N)
	if err != nil {
		return false
	}
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	made := w.blocks(l.code.N, symbol*l.code.D)
	return l.run(job{purpose: reencode}, l.reencoding, symbol, blocks, made...) == nil && slices.EqualFunc(made, blocks, bytes.Equal)
}

func (l lanes) Restore(blocks [][]byte, index int) error {
	if err := l.code.checkIndex(index); err != nil {
		return err
	}
	symbol, err := l.checkBlocks(blocks, l.code.K)
	if err != nil || len(blocks[index]) > 0 {
		return err
	}
	have := firstPresent(blocks, l.code.K)
	blocks[index] = resize(blocks[index], symbol*l.code.D)
	plan := func() *program { return l.solve(have.list(), l.kept(have.list()), l.kept([]int{index})) }
	return l.run(job{purpose: extend, have: have, want: setOf(index)}, plan, symbol, blocks)
}

func (l lanes) ShareSize(blockLen int) int { return blockLen / l.code.D }

func (l lanes) Share(dst, block []byte, helper, target int) error {
	if err := l.code.checkShare(dst, block, helper, target); err != nil {
		return err
	} else if helper == target {
		return fmt.Errorf("code %v: block %d has no share for itself", l.code, helper)
	} else if lane, ok := l.code.Lane(helper, target); ok {
		copy(dst, block[lane*len(dst):])
		return nil
	}
	plan := func() *program { return l.fromBlock(l.shareWeights(helper, target)) }
	return l.run(job{purpose: share, have: setOf(helper), want: setOf(target)}, plan, l.ShareSize(len(block)), nil, dst, block)
}

func (l lanes) Regenerate(dst []byte, shares [][]byte, target int) error {
	others, err := l.code.checkRegenerate(dst, shares, target, l.code.D)
	if err != nil {
		return err
	}
	return l.regenerate(dst, others, nil, target)
}

func (l lanes) Patch(dst []byte, shares, patchShares [][]byte, target int) error {
	others, err := l.code.checkRegenerate(dst, shares, target, l.code.K)
	if err != nil {
		return err
	}
	size, err := l.code.checkParts(patchShares, l.code.K)
	if err != nil {
		return err
	} else if len(patchShares[target]) > 0 {
		return fmt.Errorf("code %v: block %d has no patch share for itself", l.code, target)
	}
	have := firstPresent(others, l.code.D)
	if missing := l.code.D - len(have.list()); size < missing*l.ShareSize(len(dst)) {
		return fmt.Errorf("%w: patch shares of %d bytes do not make up for %d shares", ErrTooFew, size, missing)
	}
	return l.regenerate(dst, others, patchShares, target)
}

func (l lanes) regenerate(dst []byte, shares, patchShares [][]byte, target int) error {
	j := job{purpose: regenerate, have: firstPresent(shares, l.code.D), want: setOf(target), patchers: firstPresent(patchShares, l.code.K)}
	shares[target] = dst
	plan := func() *program { return l.regeneration(j.have.list(), j.patchers.list(), target) }
	return l.run(j, plan, l.ShareSize(len(dst)), shares, patchShares...)
}
