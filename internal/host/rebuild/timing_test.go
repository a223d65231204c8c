package rebuild

import (
	"slices"
	"testing"
	"time"
)

func TestARebuildsStepsAreTimed(t *testing.T) {
	r := newRig(t, sizes...)
	r.want("", r.Start(r.order(0, 1)))
	if got := r.Timings(); len(got) != 1 || got[0].Ordered.IsZero() || !got[0].Written.IsZero() {
		t.Errorf("while its helpers are silent: %+v", got)
	}
	r.open()
	r.wantWhole(r.await(0))
	r.End(shelfOf(0))
	got := r.Timings()[0]
	if steps := []time.Time{got.Ordered, got.Fetched, got.Written, got.Ended}; !slices.IsSortedFunc(steps, time.Time.Compare) || got.Made == 0 {
		t.Errorf("once ended: %+v", got)
	}
	if got.OnDisk > got.Written.Sub(got.Ordered).Seconds() {
		t.Errorf("it waited for its disk for longer than it ran: %+v", got)
	}
}

func TestOnlyTheLatestTimingsAreKept(t *testing.T) {
	r := newRig(t, 1000)
	for n := range maxTimings + 1 {
		r.want("", r.Start(r.order(n, 1)))
		r.End(shelfOf(n))
	}
	if got := r.Timings(); len(got) != maxTimings || slices.ContainsFunc(got, func(t Timing) bool { return t.Group == shelfOf(0).Group }) {
		t.Errorf("got %d timings: %+v", len(got), got)
	}
}
