package erasure

import "github.com/klauspost/reedsolomon"

// reedSolomon is the systematic Cauchy code: block i, for i >= K, is the sum
// over j < K of block j divided by (i xor j), in GF(2^8).
type reedSolomon struct {
	code    Code
	parity  *kernel
	decoder reedsolomon.Encoder
}

func newReedSolomon(c Code) *reedSolomon {
	m := newMatrix(c.N-c.K, c.K)
	for i, row := range m {
		for j := range row {
			row[j] = reedsolomon.Inv(byte((c.K + i) ^ j))
		}
	}
	return &reedSolomon{code: c, parity: newKernel(m), decoder: newLibrary(m)}
}

func (rs *reedSolomon) makeParity(blocks [][]byte) error {
	if _, err := rs.code.checkParts(blocks, rs.code.N); err != nil {
		return err
	}
	return rs.parity.apply(blocks[rs.code.K:], blocks[:rs.code.K], false)
}

func (rs *reedSolomon) fillData(blocks [][]byte) error {
	if _, err := rs.code.checkParts(blocks, rs.code.K); err != nil {
		return err
	}
	return rs.decoder.ReconstructData(blocks)
}

func (rs *reedSolomon) Restore(blocks [][]byte, index int) error {
	if err := rs.code.checkIndex(index); err != nil {
		return err
	}
	if _, err := rs.code.checkParts(blocks, rs.code.K); err != nil {
		return err
	}
	wanted := make([]bool, rs.code.N)
	wanted[index] = true
	return rs.decoder.ReconstructSome(blocks, wanted)
}

func (rs *reedSolomon) ShareSize(blockLen int) int { return blockLen }

func (rs *reedSolomon) Share(dst, block []byte, helper, target int) error {
	if err := rs.code.checkShare(dst, block, helper, target); err != nil {
		return err
	}
	copy(dst, block)
	return nil
}

func (rs *reedSolomon) Regenerate(dst []byte, shares [][]byte, target int) error {
	blocks, err := rs.code.checkRegenerate(dst, shares, target, rs.code.D)
	if err != nil {
		return err
	}
	blocks[target] = dst[:0]
	return rs.Restore(blocks, target)
}
