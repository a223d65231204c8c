package upload_test

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"
	"time"

	"lukechampine.com/blake3"

	"github.com/ferrowood/holdfast/client"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// calling is an empty stream that calls a function when it is read.
type calling func()

func (f calling) Read([]byte) (int, error) { f(); return 0, io.EOF }

func TestAStreamIsBegunEarlyOnlyWhileItIsFastAndAsLongAsExpected(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c, data := s.Client(Patient), RandomFile(upload.MinEarly+1000)
		holdsMemory := wiring.Of(c).Uploader.HoldsMemory
		s.MustPut(c, data[:1]) // so that the client has met the keeper
		for _, stream := range []struct {
			what     string
			expected int
			pause    time.Duration
		}{{"fast", len(data), time.Millisecond}, {"slow", len(data), time.Second}, {"longer", len(data) - 1, time.Millisecond}, {"shorter", len(data) + 1, time.Millisecond}} {
			var begun bool
			halfway := calling(func() { time.Sleep(stream.pause); begun = holdsMemory() })
			r := io.MultiReader(bytes.NewReader(data[:upload.MinEarly/2]), halfway, bytes.NewReader(data[upload.MinEarly/2:]))
			cid, size, err := c.PutStream(t.Context(), r, client.WithExpectedSize(int64(stream.expected)))
			if err != nil || size != int64(len(data)) || cid != blake3.Sum256(data) || begun != (stream.what != "slow") {
				t.Fatalf("a %s stream gave %v and %d bytes, and held memory halfway: %v (%v)", stream.what, cid, size, begun, err)
			}
		}
		broken := io.MultiReader(bytes.NewReader(data[1:]), iotest.ErrReader(io.ErrClosedPipe))
		if _, _, err := c.PutStream(t.Context(), broken, client.WithExpectedSize(int64(len(data)-1))); err == nil || holdsMemory() {
			t.Fatalf("a stream that broke at its expected end gave %v", err)
		}
	})
}
