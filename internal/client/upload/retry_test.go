package upload

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Each ticket that one host spoils may leave a copy that the others must keep.
func TestAStoreThatHostsKeepSpoilingSlowsDown(t *testing.T) {
	ticketsWithin := func(timeout time.Duration, failure error) (tickets int) {
		r := retryPolicy{timing: core.TimingOf(settings.DefaultDeadline), bounded: true}
		for ; timeout > 0; tickets++ {
			next := r.failed(failure, 0)
			if next.giveUp {
				t.Fatal("a store with a deadline gave up before it")
			}
			timeout -= next.pause
		}
		return tickets
	}
	spoiled := rpc.Errorf(rpc.Busy, "a host did not prove its slot")
	if n := ticketsWithin(15*time.Minute, spoiled); n > 50 {
		t.Errorf("it took %d tickets in a quarter of an hour", n)
	}
	if n := ticketsWithin(15*time.Minute, errs.Because(errHostsBusy, rpc.Busy, "try later")); n < 300 {
		t.Errorf("it took only %d from hosts that were merely busy", n)
	}
}

func TestTriesThatLeftACopyDoNotUseUpThoseOfAStoreWithNoDeadline(t *testing.T) {
	r := retryPolicy{timing: core.TimingOf(settings.DefaultDeadline)}
	for r.spoiled = 1; r.spoiled <= 2*maxTickets; r.spoiled++ {
		if r.failed(rpc.Errorf(rpc.Busy, "a host did not prove its slot"), 0).giveUp {
			t.Fatalf("it gave up after %d spoiled tries", r.spoiled)
		}
	}
}
