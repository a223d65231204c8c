package fetch

import (
	"bytes"
	"context"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// slowPartsAhead has room for two parts, whose bytes come one a second. It draws the nearest.
func slowPartsAhead(parts ...string) (*partsAhead, *semaphore.Weighted) {
	room := semaphore.NewWeighted(2)
	return &partsAhead{
		draw: func(int) int { return 0 },
		reserve: func() func() {
			if !room.TryAcquire(1) {
				return nil
			}
			return func() { room.Release(1) }
		},
		fetch: func(ctx context.Context, w io.Writer, i int64) {
			for b := range slices.Chunk([]byte(parts[i]), 1) {
				if _, err := w.Write(b); err != nil || !pause.For(ctx, time.Second) {
					return
				}
			}
		},
	}, room
}

func TestAPartThatIsFetchedAheadIsHandedOverWhereverItStands(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		parts := []string{"ab", "cdefghij", "klmnopqrst", "uvwxyz", "0123456789"}
		ahead, room := slowPartsAhead(parts...)
		stop := ahead.start(t.Context(), 0, int64(len(parts)))
		time.Sleep(4 * time.Second)
		for i, wait := range []time.Duration{0, 5 * time.Second, 7 * time.Second} {
			var got bytes.Buffer
			began := time.Now()
			if n := ahead.take(&got, int64(i)); got.String() != parts[i] || int(n) != got.Len() || time.Since(began) > wait {
				t.Errorf("part %d gave %d bytes, %q, after %v", i, n, got.String(), time.Since(began))
			}
		}
		if stop(); !room.TryAcquire(2) {
			t.Error("the parts that nobody took still have their room")
		}
	})
}

func TestPartsThatAreDrawnFarAheadLeaveTheOthersToTheRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		parts := strings.Split(".....fg.ij", "")
		ahead, _ := slowPartsAhead(parts...)
		ahead.draw = func(n int) int { return n - 1 }
		defer ahead.start(t.Context(), 0, int64(len(parts)))()
		var got bytes.Buffer
		for i := range parts {
			time.Sleep(time.Second + time.Millisecond)
			if ahead.take(&got, int64(i)) == 0 {
				got.WriteString(".")
			}
		}
		if want := ".....fg.ij"; got.String() != want {
			t.Errorf("%q were fetched ahead, want %q", &got, want)
		}
	})
}

func TestNothingIsFetchedAheadWithoutATemporaryFolder(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	synctest.Test(t, func(t *testing.T) {
		ahead, room := slowPartsAhead("ab")
		defer ahead.start(t.Context(), 0, 1)()
		time.Sleep(time.Second)
		if n := ahead.take(io.Discard, 0); n != 0 || !room.TryAcquire(2) {
			t.Errorf("%d bytes were fetched, or their room is still taken", n)
		}
	})
}

func TestBytesThatChangeInATemporaryFileAreNotHandedOver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		ahead, _ := slowPartsAhead("abcdefgh")
		defer ahead.start(t.Context(), 0, 1)()
		time.Sleep(5 * time.Second)
		ahead.mu.Lock()
		_, err := ahead.begun[0].file.WriteAt([]byte{0}, 2)
		ahead.mu.Unlock()
		var got bytes.Buffer
		if n := ahead.take(&got, 0); err != nil || n != 2 || got.String() != "ab" {
			t.Errorf("got %d bytes, %q (%v); want only those before the damage", n, got.String(), err)
		}
	})
}
