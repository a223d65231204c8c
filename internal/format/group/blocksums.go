package group

import (
	"hash/crc32"
	"iter"
)

// BlockSums shows how far the rebuild of a shelf has come. It has one byte for each of [List.Blocks]:
// the block's [BlockSum], or zero if the block has not been made. It is never stored.
//
// A slot's root proves nothing until the slot is whole. But a host cannot know a block's sum without making the
// block, so a keeper that makes one of them itself, chosen afterwards, tests them all by that sample.
type BlockSums []byte

// BlockSum returns a checksum from 1 to 255. That is enough, since a lucky guess gains a host only a few minutes.
func BlockSum(block []byte) byte { return byte(1 + crc32.ChecksumIEEE(block)%255) }

// Block is the part of a slot that one stripe of its file gives.
type Block struct {
	Place  Place
	Stripe int64
	Bytes  int
}

// Blocks yields the blocks of one shelf in order, and numbers them from zero.
func (l List) Blocks() iter.Seq2[int, Block] {
	return func(yield func(int, Block) bool) {
		number := 0
		for _, place := range l {
			layout := place.Entry.Layout()
			for stripe := range layout.Stripes() {
				_, _, _, bytes := layout.Stripe(stripe)
				if !yield(number, Block{place, stripe, bytes}) {
					return
				}
				number++
			}
		}
	}
}
