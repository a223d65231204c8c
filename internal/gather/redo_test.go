package gather

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// A slot fails its root, and reaches the shelf by another way before its second try:
// its operator sends it again, or a handover copies it.
func TestASpoiledSlotThatArrivesBeforeItsSecondTryIsKept(t *testing.T) {
	simulate(t, nil, func(t *testing.T, s *swarm) {
		s.store(kib, func(_ *slot.Head, bodies [][]byte) { bodies[20][5]++ })
		shelf := &memShelf{index: 20}
		job := s.job(shelf)
		job.Spoiled = func(int64) { shelf.WriteAt(s.hosts[20].shelf.bytes, 0) }
		if gaps, err := s.Rebuild(t.Context(), job); err != nil || gaps.Holes != nil {
			t.Errorf("gaps %v, error %v", gaps, err)
		}
	})
}

// failsOnce is a shelf whose first read fails.
type failsOnce struct {
	*memShelf
	failed atomic.Bool
}

func (f *failsOnce) Slot(offset int64) (*slot.Stored, error) {
	if !f.failed.Swap(true) {
		return nil, syscall.EIO
	}
	return f.memShelf.Slot(offset)
}

// A host repairs an honest file in place, its disk fails one read, and a helper sends one
// wrong share. A spot check may find that share before the second try, hence the ten rounds.
func TestARepairOutlastsAFailedReadAndAWrongShare(t *testing.T) {
	simulate(t, []int{2 * mib}, func(t *testing.T, s *swarm) {
		for _, h := range s.hosts[s.code.D:] {
			h.Doubtful = true // so that the liar is asked
		}
		s.hosts[0].lie = func(req api.ReadRequest, _, stripe int64, piece []byte) []byte {
			if req.Form == api.Shares && stripe == 0 {
				piece[0]++
			}
			return piece
		}
		for range 10 {
			s.forget()
			shelf := &memShelf{index: 20}
			shelf.WriteAt(s.hosts[20].shelf.bytes, 0)
			s.rot(shelf, 0, 5)
			job := s.job(shelf)
			job.Shelf = &failsOnce{memShelf: shelf}
			if gaps, err := s.Rebuild(t.Context(), job); err != nil || gaps.Holes != nil {
				t.Fatalf("gaps %v, error %v", gaps, err)
			}
		}
	})
}
