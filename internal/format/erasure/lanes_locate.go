package erasure

import (
	"bytes"
	"slices"
)

// suspects returns a list of the blocks that seem wrong for each block that does not.
//
// The top coefficients of the rows are words of a Reed-Solomon code, so their syndromes locate most errors.
// An error that leaves them alone has a degree below k, and so changes all but k-2 of the symbols that its
// row shares with the others. Two right rows always agree on theirs. So each block also accuses those that it differs from.
func (l lanes) suspects(blocks [][]byte, have []int) (opinions [][]int) {
	size, err := l.checkBlocks(blocks, l.code.K+1)
	if err != nil {
		return nil
	}
	var samples []sample
	rows := make([]matrix, len(have)) // rows[i][j] is what block have[i] makes of M(have[i], have[j])
	for i, a := range have {
		symbols, count := slices.Collect(slices.Chunk(blocks[a], size)), l.code.D-l.code.K+1
		top := make([]byte, count*size)
		newKernel(l.topCoefficients(a, count)).applyByTerms(slices.Collect(slices.Chunk(top, size)), symbols, false)
		samples, rows[i] = append(samples, sample{a, byte(a), 1, top}), l.rowAt(a, symbols, have)
	}
	located, ok := locate(samples, l.code.K)
	if !ok {
		located = nil
	}
	for i, a := range have {
		if slices.Contains(located, a) {
			continue
		}
		var wrong []int
		for j, b := range have {
			if slices.Contains(located, b) || !bytes.Equal(rows[i][j], rows[j][i]) {
				wrong = append(wrong, b)
			}
		}
		opinions = append(opinions, wrong)
	}
	return opinions
}

// rowAt returns the values of row a in some columns, given the symbols of its block. That in its own column is nil.
func (l lanes) rowAt(a int, symbols [][]byte, columns []int) matrix {
	row := make(matrix, len(columns))
	for j, b := range columns {
		if lane, kept := l.code.Lane(a, b); kept {
			row[j] = symbols[lane]
		} else if b != a {
			row[j] = make([]byte, len(symbols[0]))
			newKernel(rowWeights(a, l.partners(a), []int{b}, l.code.D)).applyByTerms(row[j:j+1], symbols, false)
		}
	}
	return row
}
