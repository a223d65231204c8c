package slot

import (
	"cmp"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// stretches is a slot's shelf, with some more of it in memory.
type stretches struct {
	prefetched
	held []stretch
	buf  *[]byte
}

type stretch struct {
	at    int64
	bytes []byte
}

var stretchBuffers sync.Pool

// readInOrder reads some ranges of the shelf in the order of the disk, which spares a hard disk a
// quarter of a proof's seeks. The caller must release the result.
func (s *Stored) readInOrder(ranges []merkle.Range) (*stretches, error) {
	slices.SortFunc(ranges, func(a, b merkle.Range) int { return cmp.Compare(a.From, b.From) })
	var total int64
	for _, r := range ranges {
		total += r.Len()
	}
	shelf := &stretches{prefetched{s}, make([]stretch, 0, len(ranges)), borrow(&stretchBuffers, int(total))}
	room := *shelf.buf
	for _, r := range slices.Compact(ranges) {
		next := stretch{r.From, room[:r.Len()]}
		if err := merkle.ReadAt(shelf.prefetched, next.bytes, next.at); err != nil {
			shelf.release()
			return nil, err
		}
		shelf.held, room = append(shelf.held, next), room[r.Len():]
	}
	return shelf, nil
}

func (r *stretches) ReadAt(p []byte, at int64) (int, error) {
	for _, s := range r.held {
		if s.at == at && len(s.bytes) == len(p) {
			return copy(p, s.bytes), nil
		}
	}
	return r.prefetched.ReadAt(p, at)
}

func (r *stretches) release() { stretchBuffers.Put(r.buf) }
