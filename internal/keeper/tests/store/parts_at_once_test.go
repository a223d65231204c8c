package store_test

import (
	"bytes"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// watchedFile notes which part was read last.
type watchedFile struct {
	io.ReaderAt
	part atomic.Int64
}

func (f *watchedFile) ReadAt(p []byte, at int64) (int, error) {
	f.part.Store(at / rig.TestPart)
	return f.ReaderAt.ReadAt(p, at)
}

func TestPartsAreStoredSeveralAtOnceOnlyOverAFastLink(t *testing.T) {
	t.Run("fast", func(t *testing.T) { testPartsAtOnce(t, time.Second, 4) })
	t.Run("usual", func(t *testing.T) { testPartsAtOnce(t, 25*time.Second, 2) })
	t.Run("slow", func(t *testing.T) { testPartsAtOnce(t, time.Minute, 1) })
}

func testPartsAtOnce(t *testing.T, partTakes time.Duration, wantAtOnce int64) {
	const parts = 7
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), rig.LargeFile(parts*rig.TestPart-5)
		s.Put(1)
		c := s.ClientWith(s.Operator, nil, client.WithRate(int64(rig.TestPart*s.Code.DiskCost()/partTakes.Seconds())))
		var mu sync.Mutex
		var acked, most int64
		var progress []int64
		var root client.Root
		r := &watchedFile{ReaderAt: bytes.NewReader(f.Data)}
		cid, err := c.Put(t.Context(), r, int64(len(f.Data)), client.WithRoot(&root),
			client.WithProgress(func(done, _ int64) { progress = append(progress, done) }),
			client.WithPartCopies(func(int64, client.Copy) {
				mu.Lock()
				defer mu.Unlock()
				acked, most = acked+1, max(most, r.part.Load()+1-acked)
			}))
		if err != nil || cid != f.Cid || acked != parts || most != wantAtOnce {
			t.Fatalf("at %v a part, %d were acknowledged, and %d under way at once: %v", partTakes, acked, most, err)
		} else if !slices.IsSorted(progress) || progress[len(progress)-1] != int64(len(f.Data)) {
			t.Errorf("the progress was %v", progress)
		}
		wantSound(s, f, root, parts)
	})
}
