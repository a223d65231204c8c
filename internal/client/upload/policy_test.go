package upload

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// race plays a store of slots of the given size to hosts with the given rates,
// in bytes a second, behind socket buffers of 4 MiB. It returns the hosts that
// were given up, and when the last slot ended.
func race(size int64, rates []int64, stalls int) (dropped []int, took time.Duration) {
	const tick, buffered = 100 * time.Millisecond, 4 << 20
	w := newStallWatch(len(rates), 10*time.Second, stalls)
	for running := true; running; took += tick {
		running = false
		now := make([]slotProgress, len(rates))
		for i, rate := range rates {
			if taken := int64(took.Seconds() * float64(rate)); taken < size && !slices.Contains(dropped, i) {
				now[i], running = slotProgress{sent: min(taken+buffered, size), pending: true}, true
			}
		}
		dropped = append(dropped, w.observe(tick, now, false)...)
	}
	return dropped, took
}

func TestStallWatch(t *testing.T) {
	const k, m = 1 << 10, 1 << 20
	for _, c := range []struct {
		name    string
		size    int64
		rates   []int64
		stalls  int
		dropped []int
		within  time.Duration
	}{
		{"a slow link at our end", 64 * m, []int64{70 * k, 70 * k, 70 * k, 70 * k}, 0, nil, 16 * time.Minute},
		{"a host five times slower", 512 * m, []int64{m, m, m, m / 5}, 0, nil, 43 * time.Minute},
		{"a paused host, small file", 32 * k, []int64{m, m, 0, m}, 0, []int{2}, 12 * time.Second},
		{"a paused host, large file", 512 * m, []int64{m, m, 0, m}, 0, []int{2}, 10 * time.Minute},
		{"a trickle", 512 * m, []int64{50 * m, k, 50 * m, 50 * m}, 0, []int{1}, 2 * time.Minute},
		{"a host fifty times slower", 8 * m, []int64{10 * m, 10 * m, 10 * m, m / 5}, 0, []int{3}, 20 * time.Second},
		{"the same, when no other was to be had", 8 * m, []int64{10 * m, 10 * m, 10 * m, m / 5}, 2, nil, 41 * time.Second},
		{"B2252: a hundred times slower, and no other", 16 * m, []int64{12 * m, 12 * m, 12 * m, 120 * k}, 2, nil, 137 * time.Second},
		{"a trickle, and no other", 512 * m, []int64{50 * m, k, 50 * m, 50 * m}, 2, []int{1}, 7 * time.Minute},
		{"we are cut off", 32 * k, []int64{0, 0, 0, 0}, 0, []int{0, 1, 2, 3}, 43 * time.Second},
	} {
		if dropped, took := race(c.size, c.rates, c.stalls); !slices.Equal(dropped, c.dropped) || took > c.within {
			t.Errorf("%s: gave up on %v and ended after %v, want %v within %v", c.name, dropped, took, c.dropped, c.within)
		}
	}
}

func TestSlowDiskBlamesNoHost(t *testing.T) {
	w := newStallWatch(4, time.Second, 0)
	for sent := range int64(10_000) {
		if dropped := w.observe(time.Second, []slotProgress{{sent, true}, {sent, false}, {sent, false}, {sent, false}}, true); dropped != nil {
			t.Fatalf("gave up on %v", dropped)
		}
	}
}

func TestResolve(t *testing.T) {
	const forever = time.Hour
	later := &rpc.Error{Code: rpc.Busy, RetryAfter: 2 * time.Second}
	for _, c := range []struct {
		name     string
		err      error
		bounded  bool
		from, to time.Duration // when it gives up
	}{
		{"overload", later, false, 30 * time.Second, 34 * time.Second},
		{"overload, with a deadline", later, true, forever, 2 * forever},
		{"too few hosts", rpc.Errorf(rpc.Busy, ""), false, 3 * time.Second, 6 * time.Second},
		{"too few hosts, with a deadline", rpc.Errorf(rpc.Busy, ""), true, forever, 2 * forever},
		{"no quorum", rpc.Errorf(rpc.Unavailable, ""), false, 30 * time.Second, 34 * time.Second},
		{"over quota", rpc.Errorf(rpc.Denied, ""), true, 0, 0},
	} {
		r := usualPolicy(c.bounded)
		var waited time.Duration
		for next := (step{}); !next.giveUp && waited < forever; waited += next.pause {
			if next = r.refused(c.err, 0, false); !next.giveUp && next.pause < errs.RetryAfter(c.err) {
				t.Errorf("%s: came back after only %v", c.name, next.pause)
			}
		}
		if waited < c.from || waited > c.to {
			t.Errorf("%s: gave up after %v, want %v to %v", c.name, waited, c.from, c.to)
		}
	}
}
