package erasure

import "fmt"

// regenerating is the coder of a [productMatrix] code. It finds the program for
// the blocks at hand, and runs it.
type regenerating struct {
	code    Code
	algebra productMatrix
}

func (r regenerating) program(p purpose, have, want blockSet) *program {
	return programs.get(job{code: r.code, purpose: p, have: have, want: want}, func() *program {
		switch p {
		case share:
			return r.algebra.sharing(want.list()[0])
		case regenerate:
			return r.algebra.regeneration(have.list(), want.list()[0])
		}
		return r.algebra.extension(have.list(), want.list())
	})
}

func (r regenerating) makeParity(blocks [][]byte) error {
	size, err := r.code.checkParts(blocks, r.code.N)
	if err != nil {
		return err
	}
	var parity blockSet
	for i := r.code.K; i < r.code.N; i++ {
		parity.add(i)
	}
	return r.extend(blocks, size, parity)
}

func (r regenerating) fillData(blocks [][]byte) error { return r.fill(blocks, 0, r.code.K) }

func (r regenerating) Restore(blocks [][]byte, index int) error {
	if err := r.code.checkIndex(index); err != nil {
		return err
	}
	return r.fill(blocks, index, index+1)
}

// fill makes the blocks in [from, to) that are missing.
func (r regenerating) fill(blocks [][]byte, from, to int) error {
	size, err := r.code.checkParts(blocks, r.code.K)
	if err != nil {
		return err
	}
	var missing blockSet
	for i := from; i < to; i++ {
		if len(blocks[i]) == 0 {
			missing.add(i)
		}
	}
	if missing == (blockSet{}) {
		return nil
	}
	return r.extend(blocks, size, missing)
}

// extend makes the wanted blocks from the first K that are present.
func (r regenerating) extend(blocks [][]byte, size int, want blockSet) error {
	if size%r.code.Symbols() != 0 {
		return fmt.Errorf("code %v has no blocks of %d bytes", r.code, size)
	}
	p := r.program(extend, firstPresent(blocks, r.code.K), want)
	for i := range blocks {
		if want.has(i) {
			blocks[i] = resize(blocks[i], size)
		}
	}
	return p.run(blocks, r.ShareSize(size))
}

func (r regenerating) ShareSize(blockLen int) int { return blockLen / r.code.Symbols() }

func (r regenerating) Share(dst, block []byte, helper, target int) error {
	if err := r.code.checkShare(dst, block, helper, target); err != nil {
		return err
	}
	return r.program(share, blockSet{}, setOf(target)).run([][]byte{dst, block}, len(dst))
}

func (r regenerating) Regenerate(dst []byte, shares [][]byte, target int) error {
	parts, err := r.code.checkRegenerate(dst, shares, target, r.code.D)
	if err != nil {
		return err
	}
	p := r.program(regenerate, firstPresent(parts, r.code.D), setOf(target))
	parts[target] = dst
	return p.run(parts, r.ShareSize(len(dst)))
}

// blockSet is a set of indexes that can be part of a map's key.
type blockSet [MaxN / 64]uint64

func setOf(index int) (s blockSet) {
	s.add(index)
	return s
}

func firstPresent(blocks [][]byte, count int) (s blockSet) {
	for i, block := range blocks {
		if len(block) > 0 && count > 0 {
			s.add(i)
			count--
		}
	}
	return s
}

func (s *blockSet) add(index int)      { s[index/64] |= 1 << (index % 64) }
func (s *blockSet) has(index int) bool { return s[index/64]&(1<<(index%64)) != 0 }

func (s *blockSet) list() (indexes []int) {
	for i := range MaxN {
		if s.has(i) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}
