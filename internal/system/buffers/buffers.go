// Package buffers reuses large buffers, by powers of two. Left to the garbage collector, a run of
// small files or stripes takes several times the memory that it holds.
package buffers

import (
	"math/bits"
	"sync"
)

var pools [bits.UintSize]sync.Pool

func classOf(size int) int { return bits.Len(uint(max(size-1, 0))) }

// Size returns the length of the buffer that [Borrow] gives for a size.
func Size(size int) int { return 1 << classOf(size) }

// Borrow returns a buffer of at least size bytes, which are not zeroed.
func Borrow(size int) *[]byte {
	if buffer, ok := pools[classOf(size)].Get().(*[]byte); ok {
		return buffer
	}
	return new(make([]byte, Size(size)))
}

// GiveBack lets a borrowed buffer be reused.
func GiveBack(buffer *[]byte) { pools[classOf(len(*buffer))].Put(buffer) }
