package slot

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// ErrMiscoded means that this machine has made blocks that do not give their stripe back.
var ErrMiscoded = errors.New("the blocks are not the encoding of the file")

// CheckBlocks returns [ErrMiscoded] unless the n blocks of stripe i have zeros for padding, and each run of k
// parity blocks decodes to the data blocks. Any k blocks fix all the others, so all are then right.
// Decoding uses other coefficients and other memory than encoding, so it does not repeat a fault in those.
func (l Layout) CheckBlocks(i int64, blocks [][]byte) error {
	coder, err := erasure.For(l.code)
	if err != nil {
		return err
	}
	k, n := l.code.K, l.code.N
	_, length, _, size := l.Stripe(i)
	room := borrow(&checkBuffers, k*l.code.Block())
	defer checkBuffers.Put(room)
	some := make([][]byte, n)
	for from := k; from < n; from += k {
		clear(some)
		for j := range k {
			some[j] = (*room)[j*size : j*size : (j+1)*size]
		}
		first := min(from, n-k)
		copy(some[first:first+k], blocks[first:])
		if err := coder.Decode(some); err != nil {
			return err
		}
		if !slices.EqualFunc(some[:k], blocks[:k], bytes.Equal) {
			return fmt.Errorf("stripe %d: %w", i, ErrMiscoded)
		}
	}
	for j, block := range blocks[:k] {
		if padding := block[min(max(length-j*size, 0), size):]; bytes.Count(padding, []byte{0}) != len(padding) {
			return fmt.Errorf("padding of stripe %d: %w", i, ErrMiscoded)
		}
	}
	return nil
}
