package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

// tollRoad is a swarm that takes time over each page, and counts them.
type tollRoad struct {
	shelf
	finds, bytes atomic.Int64
}

func (s *tollRoad) Find(ctx context.Context, cid client.ContentID) (File, error) {
	s.finds.Add(1)
	f, err := s.shelf.Find(ctx, cid)
	time.Sleep(time.Millisecond)
	return tolled{f, s}, err
}

type tolled struct {
	File
	road *tollRoad
}

func (f tolled) CopyRange(ctx context.Context, w io.Writer, from, to int64) error {
	for ; from < to; from += pageSize / 2 {
		time.Sleep(time.Millisecond)
		end := min(to, from+pageSize/2)
		f.road.bytes.Add(end - from)
		if err := f.File.CopyRange(ctx, w, from, end); err != nil {
			return err
		}
	}
	return nil
}

func noise(size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func readThrough(ctx context.Context, s Swarm, cid client.ContentID, w io.Writer, from, to int64) error {
	f, err := s.Find(ctx, cid)
	if err != nil {
		return err
	}
	return f.CopyRange(ctx, w, from, to)
}

func wantRead(t *testing.T, s Swarm, cid client.ContentID, data []byte, from, to int64) {
	var got bytes.Buffer
	if err := readThrough(t.Context(), s, cid, &got, from, to); err != nil || !bytes.Equal(got.Bytes(), data[from:to]) {
		t.Errorf("bytes %d to %d: got %d of them, or wrong ones: %v", from, to, got.Len(), err)
	}
}

func TestManyReadersShareOneFetchOfAFileLargerThanTheCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		road, data := new(tollRoad), noise(20*pageSize+5)
		cid, cached := road.add(data), Cached(road, 5*pageSize)
		var readers sync.WaitGroup
		for range 10 {
			readers.Go(func() { wantRead(t, cached, cid, data, 0, int64(len(data))) })
		}
		readers.Wait()
		if road.finds.Load() != 1 || road.bytes.Load() != int64(len(data)) {
			t.Errorf("%d finds and %d bytes for a file of %d", road.finds.Load(), road.bytes.Load(), len(data))
		}
	})
}

func TestWhoeverReadsFirstUsesWhatAnotherFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		road, data := new(tollRoad), noise(1000)
		cid, cached := road.add(data), Cached(road, DefaultCache)
		go cached.Find(t.Context(), cid)
		synctest.Wait()
		wantRead(t, cached, cid, data, 0, int64(len(data)))
		if finds := road.finds.Load(); finds != 1 {
			t.Errorf("%d finds, each of which reads all of so small a file", finds)
		}
	})
}

// stuck takes nothing until its context ends.
type stuck struct{ context.Context }

func (s stuck) Write([]byte) (int, error) { <-s.Done(); return 0, s.Err() }

func TestAReaderThatStallsOrLeavesHoldsUpNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // which also fails if a flight is left behind
		road, data := new(tollRoad), noise(20*pageSize)
		cid, cached := road.add(data), Cached(road, 8*pageSize)
		ctx, leave := context.WithCancel(t.Context())
		defer leave()
		go readThrough(ctx, cached, cid, stuck{ctx}, 0, int64(len(data)))
		time.Sleep(time.Minute)
		if read := road.bytes.Load(); read > (lead+2)*pageSize {
			t.Errorf("%d bytes were read for a reader that takes none", read)
		}
		wantRead(t, cached, cid, data, 0, int64(len(data)))
	})
}

func TestTheCacheIsRightAndBoundedUnderAnyReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, limit := range []int64{1, 3 * pageSize, 64 * pageSize} {
			road := new(tollRoad)
			cached := Cached(road, limit)
			var readers sync.WaitGroup
			for i := range 12 {
				data := noise([]int{0, 1000, 9*pageSize + 77}[i%3])
				cid, rng := road.add(data), rand.New(rand.NewPCG(uint64(i), 0))
				readers.Go(func() {
					for range 20 {
						from := rng.Int64N(int64(len(data)) + 1)
						ctx, cancel := context.WithTimeout(t.Context(), time.Duration(rng.IntN(8000))*time.Microsecond)
						readThrough(ctx, cached, cid, io.Discard, from, int64(len(data)))
						cancel()
						wantRead(t, cached, cid, data, from, from+rng.Int64N(int64(len(data))-from+1))
					}
				})
			}
			readers.Wait()
			time.Sleep(time.Second)
			var held int64
			for _, p := range cached.(*cache).pages {
				held += p.cost()
			}
			if held > limit {
				t.Errorf("a cache of %d bytes holds %d", limit, held)
			}
		}
	})
}

func TestFailuresAreNotKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		road, data := new(tollRoad), noise(4*pageSize)
		cid, cached := new(shelf).add(data), Cached(road, DefaultCache)
		go cached.Find(t.Context(), cid)
		synctest.Wait() // That one has missed, and does not know it yet.

		road.reach = 2*pageSize + 1
		road.add(data)
		var got bytes.Buffer
		err := readThrough(t.Context(), cached, cid, &got, 0, int64(len(data)))
		if client.CodeOf(err) != client.Unavailable || !bytes.Equal(got.Bytes(), data[:2*pageSize]) {
			t.Errorf("a read that breaks off gave %d bytes, and %v", got.Len(), err)
		}
		road.reach = 0
		wantRead(t, cached, cid, data, 0, int64(len(data)))
	})
}

// slippery is a swarm that panics once, as at a slip in work on a host's reply.
type slippery struct {
	shelf
	next string // the method that will panic
}

func (s *slippery) slipIn(method string) {
	if s.next == method {
		s.next = ""
		panic("a slip")
	}
}

func (s *slippery) Find(ctx context.Context, cid client.ContentID) (File, error) {
	s.slipIn("Find")
	f, err := s.shelf.Find(ctx, cid)
	return slipping{f, s}, err
}

type slipping struct {
	File
	swarm *slippery
}

func (f slipping) CopyRange(ctx context.Context, w io.Writer, from, to int64) error {
	f.swarm.slipIn("CopyRange")
	return f.File.CopyRange(ctx, w, from, to)
}

func TestAPanicFailsOnlyTheReadThatMetIt(t *testing.T) {
	t.Cleanup(guard.Contain())
	guard.SetLog(slog.New(slog.DiscardHandler))
	defer guard.SetLog(nil)
	synctest.Test(t, func(t *testing.T) { // which fails if the second read waits for ever
		for _, method := range []string{"Find", "CopyRange"} {
			swarm, data := &slippery{next: method}, noise(3*pageSize)
			cid, cached := swarm.add(data), Cached(swarm, DefaultCache)
			handler := func() error { return readThrough(t.Context(), cached, cid, io.Discard, 0, pageSize) }
			if err := guard.Do(handler); !errors.Is(err, guard.ErrPanic) {
				t.Errorf("after a panic in %s, the read ended in %v", method, err)
			}
			wantRead(t, cached, cid, data, 0, int64(len(data)))
		}
	})
}
