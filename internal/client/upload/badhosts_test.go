package upload

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

func hostIDs(numbers ...int) (ids []identity.ID) {
	for _, n := range numbers {
		ids = append(ids, identity.ID{1, byte(n >> 8), byte(n)})
	}
	return ids
}

func TestWhatAnOfferAvoidsAndWhenItInsists(t *testing.T) {
	many := make([]int, maxAvoid+2)
	for i := range many {
		many[i] = 10 + i
	}
	for name, c := range map[string]struct {
		wasSilent, failed, silent []int // in that order
		forgiven, lasted          bool
		avoid                     []int
		insist, nextInsists       bool // this store, and the client's next
	}{
		"nothing is known":             {},
		"silent hosts come first":      {failed: []int{2, 1}, silent: []int{1, 3}, avoid: []int{3, 2, 1}},
		"a host fails twice":           {failed: []int{1, 2, 1}, avoid: []int{1, 2}, insist: true},
		"a silent one is named anyway": {wasSilent: []int{1}, failed: []int{1}, silent: []int{1}, avoid: []int{1}, insist: true},
		"and its silence has lasted":   {wasSilent: []int{1}, failed: []int{1}, silent: []int{1}, lasted: true, avoid: []int{1}, insist: true, nextInsists: true},
		"a long silence alone":         {silent: []int{1}, lasted: true, avoid: []int{1}},
		"one that answers again":       {wasSilent: []int{1}},
		"the store stops avoiding":     {failed: []int{1, 1}, forgiven: true, silent: []int{2}, avoid: []int{2}},
		"too many":                     {failed: many, silent: []int{1}, avoid: many[2:]},
	} {
		client := new(badHosts)
		bad, hasLasted := &badHosts{shared: client}, func(identity.ID) bool { return c.lasted }
		bad.forOffer(hostIDs(c.wasSilent...), hasLasted)
		for _, host := range hostIDs(c.failed...) {
			bad.avoid(host)
		}
		if c.forgiven {
			bad.stopAvoiding()
		}
		if avoid, insist := bad.forOffer(hostIDs(c.silent...), hasLasted); !slices.Equal(avoid, hostIDs(c.avoid...)) || insist != c.insist {
			t.Errorf("%s: it avoids %v, and insists: %v", name, avoid, insist)
		}
		if avoid, insist := (&badHosts{shared: client}).forOffer(hostIDs(c.silent...), hasLasted); !slices.Equal(avoid, hostIDs(c.silent...)) || insist != c.nextInsists {
			t.Errorf("%s: the next store avoids %v, and insists: %v", name, avoid, insist)
		}
	}
}

func TestSpoilersAreSharedUntilTheirRowsEndOrAreDisplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, most := new(badHosts), reasons[hostSpoiled].most
		first, next := &badHosts{shared: client}, &badHosts{shared: client}
		spoil := func(host int) { first.note(hostIDs(host)[0], hostSpoiled, time.Now().Add(time.Hour)) }
		for host := range most {
			spoil(host)
		}
		time.Sleep(time.Minute)
		spoil(0)
		spoil(most)
		if got := next.list(hostSpoiled); len(got) != most || !next.has(hostIDs(0)[0], hostSpoiled) || next.has(hostIDs(1)[0], hostSpoiled) {
			t.Errorf("there are %d rows, which begin with %v", len(got), got[:2])
		}
		time.Sleep(time.Hour - time.Minute)
		if got := next.list(hostSpoiled); !slices.Equal(got, hostIDs(0, most)) {
			t.Errorf("after an hour there are %d rows", len(got))
		}
	})
}
