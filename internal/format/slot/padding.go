package slot

import (
	"fmt"
	"slices"
)

// ErrPadding means that a stripe is padded with other bytes than zeros. No content ID covers those, so such a copy
// gives the file and yet has another root. It is also [ErrMiscoded].
var ErrPadding = fmt.Errorf("its padding is not zeros: %w", ErrMiscoded)

// PaddingChecker is written one slot's blocks, end to end. It is for new slots only: those that earlier releases took must still be rebuilt.
type PaddingChecker struct {
	layout Layout
	index  int
	at     int64 // in the blocks
	err    error
}

// NewPaddingChecker returns a checker for slot number index.
func (l Layout) NewPaddingChecker(index int) *PaddingChecker {
	return &PaddingChecker{layout: l, index: index}
}

// Write never fails, so that bytes which do not match their root are reported as that.
func (c *PaddingChecker) Write(p []byte) (int, error) {
	l, end := c.layout, c.at+int64(len(p))
	if c.index >= l.code.K { // Its padding is mixed with data. Fingerprints show that it follows from the first K.
		return len(p), nil
	}
	for stripe := c.at / int64(l.code.Block()); stripe < l.Stripes() && c.err == nil; stripe++ {
		_, length, start, _ := l.Stripe(stripe)
		if start >= end {
			break
		}
		from, to := l.code.PaddingIn(c.index, length)
		lo, hi := max(start+int64(from), c.at), min(start+int64(to), end)
		if lo < hi && slices.Max(p[lo-c.at:hi-c.at]) != 0 {
			c.err = fmt.Errorf("stripe %d: %w", stripe, ErrPadding)
		}
	}
	c.at = end
	return len(p), nil
}

// Err returns [ErrPadding] if any padding so far was not zeros.
func (c *PaddingChecker) Err() error { return c.err }
