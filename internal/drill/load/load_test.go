package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestContentIDOfNothing(t *testing.T) {
	// BLAKE3's published hash of no bytes, af1349b9..., as a CID.
	const want = "bafkr4ifpcne3t5pzugtkaqcn5i3nzskjtpfslsnnyejlpte2spfoihzsmi"
	if got := NewFile(1, 0).CID; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestCheck(t *testing.T) {
	f := NewFile(7, 3*chunk+5)
	data, _ := io.ReadAll(f.Reader())
	flipped := slices.Clone(data)
	flipped[len(data)-1] ^= 1
	broken := errors.New("broken")
	breakAfter := func(b []byte) io.Reader { return io.MultiReader(bytes.NewReader(b), iotest.ErrReader(broken)) }
	for name, c := range map[string]struct {
		r    io.Reader
		want error
	}{
		"right":              {iotest.HalfReader(bytes.NewReader(data)), nil},
		"another seed":       {NewFile(8, f.Size).Reader(), ErrWrongBytes},
		"last bit":           {bytes.NewReader(flipped), ErrWrongBytes},
		"short":              {bytes.NewReader(data[:len(data)-1]), ErrWrongBytes},
		"long":               {NewFile(7, f.Size+1).Reader(), ErrWrongBytes},
		"right, then broken": {breakAfter(data[:99]), broken},
		"wrong, then broken": {breakAfter(flipped), ErrWrongBytes},
	} {
		if err := f.Check(c.r); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
	if err := f.CheckRange(bytes.NewReader(data[21:1003]), 21, 1003); err != nil {
		t.Errorf("unaligned range: %v", err)
	}
}

func TestMixHasItsMean(t *testing.T) {
	for _, mean := range []int64{64 << 10, 100 << 10, 2 << 20} {
		const draws = 100_000
		mix, rng, total := MixWithMean(64<<10, mean), NewRand(1, 0), int64(0)
		for range draws {
			size := mix.Draw(rng)
			if size < mix.Min || size > mix.Max {
				t.Fatalf("%v drew %d", mix, size)
			}
			total += size
		}
		if ratio := float64(total) / draws / float64(mean); math.Abs(ratio-1) > 0.02 {
			t.Errorf("%v has %.3f times the mean %d", mix, ratio, mean)
		}
	}
}

func TestZipf(t *testing.T) {
	rng := NewRand(1, 0)
	var counts [100]float64
	for range 1_000_000 {
		counts[Zipf(rng, len(counts))]++
	}
	for _, rank := range []int{1, 9, 99} {
		if ratio := counts[rank] * float64(rank+1) / counts[0]; ratio < 0.85 || ratio > 1.15 {
			t.Errorf("rank %d comes up %.2f times as often as it should", rank, ratio)
		}
	}
}

func TestPercentile(t *testing.T) {
	var l Latencies
	for i := range 200 {
		l.Add(time.Duration(200 - i))
	}
	for p, want := range map[float64]time.Duration{0: 1, 50: 100, 99: 198, 100: 200} {
		if got := l.Percentile(p); got != want {
			t.Errorf("p%v is %d, want %d", p, got, want)
		}
	}
}

func TestSlowJobsDoNotThinArrivals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Second)
		defer cancel()
		var done atomic.Int64
		Arrive(ctx, NewRand(1, 0), 10, func() func() {
			return func() { time.Sleep(time.Hour); done.Add(1) }
		})
		if n := done.Load(); n < 900 || n > 1100 {
			t.Errorf("%d jobs ran, want about 1000", n)
		}
	})
}

func TestGatewayIsNotBelieved(t *testing.T) {
	f, other, refused := NewFile(1, 1000), NewFile(2, 1000), NewFile(3, 10)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.ContentLength == refused.Size:
			http.Error(w, "busy", http.StatusServiceUnavailable)
		case r.Method == http.MethodPost:
			fmt.Fprintf(w, `{"cid":%q,"size":%d}`, f.CID, f.Size)
		default:
			io.Copy(w, f.Reader())
		}
	}))
	defer server.Close()
	g, ctx := NewGateway(server.URL), t.Context()
	if err := errors.Join(g.Store(ctx, f), g.Fetch(ctx, f)); err != nil {
		t.Errorf("the right file: %v", err)
	}
	for _, err := range []error{g.Store(ctx, other), g.Fetch(ctx, other), g.Store(ctx, File{CID: f.CID, Size: 999})} {
		if !errors.Is(err, ErrWrongBytes) {
			t.Errorf("another file: %v", err)
		}
	}
	if err := g.Store(ctx, refused); rpc.CodeOf(err) != rpc.Busy {
		t.Errorf("a refusal: %v", err)
	}
}
