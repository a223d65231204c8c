package slot

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// A reader may stall while its slot is freed and another is put inside that span. It then
// learns whether the bytes that the host checks for it are still as it chose them. If a checked
// stretch could begin or end inside a header's tag, it could guess the tag a byte at a time.
func TestNoCheckedStretchOfASlotCanSplitATag(t *testing.T) {
	const tagAt = headerSize - sumSize - tagSize
	for _, code := range []erasure.Code{rs(1, 2), rs(3, 7), rs(8, 24), msr(4, 9, 8), msr(8, 24, 23), laned(8, 24, 16)} {
		for _, size := range []int64{0, 1, 5001, erasure.StripeSize, 3*erasure.StripeSize + 17, 1<<32 + 1} {
			l := Entry{Size: size, Code: code}.Layout()
			// Within each part, hashes, cells and blocks are multiples of a hash's length.
			for _, edge := range []int64{rootsAt, l.treeAt(), l.treeOutboardAt(), l.bodyOutboardAt(), l.bodyAt(), l.bodyAt() + int64(code.Block()), l.bodyAt() + l.Body()} {
				if into := (edge - tagAt) % merkle.HashSize; into > 0 && into < tagSize {
					t.Fatalf("code %v, %d bytes: the edge at %d could lie %d bytes into a tag", code, size, edge, into)
				}
			}
		}
	}
}
