package rebuild

import (
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// blockSums collects the [group.BlockSums] of one job. It is safe for concurrent use.
type blockSums struct {
	first map[int64]int64 // by a slot's offset, the number of its first block

	mu   sync.Mutex
	sums group.BlockSums
}

func newBlockSums(places group.List) *blockSums {
	b := &blockSums{first: map[int64]int64{}}
	for number, block := range places.Blocks() {
		if b.sums = append(b.sums, 0); block.Stripe == 0 {
			b.first[block.Place.Offset] = int64(number)
		}
	}
	return b
}

func (b *blockSums) add(offset, stripe int64, block []byte) {
	sum := group.BlockSum(block)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sums[b.first[offset]+stripe] = sum
}

// BlockSums returns the sums of the blocks that a rebuild has made so far.
func (r *Rebuilder) BlockSums(id group.ShelfID) (group.BlockSums, error) {
	j := r.job(id)
	if j == nil {
		return nil, errUnknown
	}
	j.made.mu.Lock()
	defer j.made.mu.Unlock()
	return slices.Clone(j.made.sums), nil
}
