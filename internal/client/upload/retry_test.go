package upload

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Each ticket that one host spoils may leave a copy that the others must keep.
func TestAStoreThatHostsKeepSpoilingSlowsDown(t *testing.T) {
	ticketsWithin := func(timeout time.Duration, failure error) (tickets int) {
		r := usualPolicy(true)
		for ; timeout > 0; tickets++ {
			next := r.failed(failure, 0, 0)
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
	r := usualPolicy(false)
	for spoiled := 1; spoiled <= 2*maxTickets; spoiled++ {
		if r.failed(rpc.Errorf(rpc.Busy, "a host did not prove its slot"), 0, spoiled).giveUp {
			t.Fatalf("it gave up after %d spoiled tries", spoiled)
		}
	}
}

// usualPolicy is that of the default deadline and code.
func usualPolicy(bounded bool) retryPolicy {
	return newRetryPolicy(core.TimingOf(settings.DefaultDeadline), erasure.Code{K: 8, N: 24}, bounded)
}

func TestTheStepThatFollowsEachTry(t *testing.T) {
	type tries struct {
		count int
		try   tryResult
		err   error
	}
	const s = time.Second
	busy, later := rpc.Errorf(rpc.Busy, "too few hosts"), &rpc.Error{Code: rpc.Busy, RetryAfter: 2 * s}
	down, hostsBusy := rpc.Errorf(rpc.Unavailable, "no keeper"), errs.Because(errHostsBusy, rpc.Busy, "try later")
	refused, waited, failed := tryResult{ended: offerRefused}, tryResult{ended: otherWasSending}, tryResult{ended: ticketFailed}
	nearly := tryResult{ended: offerRefused, took: 30*s - s/2}
	slowly := func(try tryResult) tryResult { try.took = 30 * s; return try }
	// Each pause is a second, unless a peer asks for more. The policy waits 3 s where that is pointless, and 30 s for a busy swarm.
	for name, c := range map[string]struct {
		deadline bool
		tries    []tries
		want     step // after the last
	}{
		"over quota":                  {true, []tries{{1, refused, rpc.Errorf(rpc.Denied, "")}}, step{giveUp: true}},
		"another code":                {true, []tries{{1, refused, errRecode}}, step{giveUp: true}},
		"a keeper asks for a pause":   {false, []tries{{15, refused, later}}, step{pause: 2 * s}},
		"it has done so for too long": {false, []tries{{16, refused, later}}, step{giveUp: true}},
		"a pause ends at the limit":   {false, []tries{{1, nearly, down}}, step{pause: s / 2}},
		"too soon for another offer":  {false, []tries{{1, nearly, later}}, step{giveUp: true, pause: s / 2}},
		"too few hosts":               {false, []tries{{3, refused, busy}}, step{pause: s}},
		"there are still too few":     {false, []tries{{4, refused, busy}}, step{giveUp: true}},
		"the same, with a deadline":   {true, []tries{{100, refused, busy}}, step{pause: s}},
		"our avoiding may be why":     {false, []tries{{3, tryResult{ended: offerRefused, avoiding: true}, busy}}, step{stopAvoiding: true, pause: s}},
		"no keeper for long":          {false, []tries{{1, slowly(refused), down}}, step{giveUp: true, outOfReach: true}},
		"no keeper, and a deadline":   {true, []tries{{1, slowly(refused), down}}, step{outOfReach: true, pause: s}},
		"another client is sending":   {false, []tries{{1, waited, busy}}, step{pause: 50 * time.Millisecond}},
		"that is progress":            {false, []tries{{15, refused, later}, {1, waited, busy}, {15, refused, later}}, step{pause: 2 * s}},
		"a ticket is no progress":     {false, []tries{{14, refused, later}, {1, failed, hostsBusy}, {2, refused, later}}, step{giveUp: true}},
		"seven tickets fail":          {false, []tries{{7, failed, busy}}, step{pause: s}},
		"eight do":                    {false, []tries{{8, failed, busy}}, step{giveUp: true, outOfReach: true}},
		"ten do, with a deadline":     {true, []tries{{10, failed, busy}}, step{outOfReach: true, pause: 4 * s}},
		"silent hosts cost no ticket": {false, []tries{{20, failed, errs.Because(errHostSilent, rpc.Busy, "")}}, step{}},
		"busy hosts have one chance":  {false, []tries{{1, slowly(failed), hostsBusy}}, step{pause: s}},
		"and no second":               {false, []tries{{2, slowly(failed), hostsBusy}}, step{giveUp: true}},
		"the file has changed":        {true, []tries{{1, failed, ErrChanged}}, step{giveUp: true}},
		"17 tries have left a copy":   {true, []tries{{1, tryResult{ended: ticketFailed, copiesLeft: 17}, busy}}, step{pause: s}},
		"18 have":                     {true, []tries{{1, tryResult{ended: ticketFailed, copiesLeft: 18}, busy}}, step{spoiled: true, pause: s}},
	} {
		policy, got := usualPolicy(c.deadline), step{}
		policy.backoff = func(_ int, asked time.Duration) time.Duration { return max(s, asked) }
		for _, some := range c.tries {
			for range some.count {
				if got.giveUp {
					t.Errorf("%s: it gave up before the last try", name)
				}
				_, first := policy.after(some.try, some.err)
				if policy, got = policy.after(some.try, some.err); got != first {
					t.Errorf("%s: one try gave %+v, and then %+v", name, first, got)
				}
			}
		}
		if got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
