package slot

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// ErrMiscoded means that some blocks are not the encoding of their stripe.
var ErrMiscoded = errors.New("the blocks are not the encoding of the file")

// EncodedStripe is one stripe of a file and its blocks, in a borrowed buffer.
type EncodedStripe struct {
	erasure.Codeword
	Number int64

	data    []byte // the file's own bytes, with which the codeword begins
	buffer  *[]byte
	holders atomic.Int32
}

var stripeBuffers sync.Pool

// StripeMemory returns the bytes that an [EncodedStripe] holds.
func (l Layout) StripeMemory() int { return l.code.CodewordSize(erasure.StripeSize) }

// newStripe returns room for stripe i, held once.
func (l Layout) newStripe(i int64) *EncodedStripe {
	_, length, _, _ := l.Stripe(i)
	s := &EncodedStripe{Number: i, buffer: borrow(&stripeBuffers, l.StripeMemory())}
	s.data = (*s.buffer)[:length]
	s.Hold()
	return s
}

// Hold keeps the stripe's bytes from being reused until a matching Release. If none comes, they are merely garbage.
func (s *EncodedStripe) Hold() { s.holders.Add(1) }

// Release undoes one Hold.
func (s *EncodedStripe) Release() {
	if s.holders.Add(-1) == 0 {
		stripeBuffers.Put(s.buffer)
	}
}

// Check returns [ErrMiscoded] unless the blocks are the encoding of a stripe that has zeros for padding.
func (s *EncodedStripe) Check() error {
	if !s.IsSound() || !(Decoded{s.Stripe(), len(s.data)}).HasZeroPadding() {
		return fmt.Errorf("stripe %d: %w", s.Number, ErrMiscoded)
	}
	return nil
}

// A Visitor is given a stripe, which it must not change. To keep it, it must [EncodedStripe.Hold] it.
type Visitor func(*EncodedStripe) error

// AsBlocks returns a visitor for stripes that come one at a time. Unless emit is nil, it is given
// each stripe's n blocks, which it must not keep.
func AsBlocks(code erasure.Code, emit func(blocks [][]byte) error) Visitor {
	if emit == nil {
		return func(*EncodedStripe) error { return nil }
	}
	var blocks [erasure.MaxN][]byte
	return func(s *EncodedStripe) error {
		for i := range code.N {
			blocks[i] = s.AppendBlock(blocks[i][:0], i)
		}
		return emit(blocks[:code.N])
	}
}
