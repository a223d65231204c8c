package scatter

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// openPlan returns the plan of a large file whose hosts have all opened.
func openPlan(now time.Time) *plan {
	code, _ := erasure.NewCode(erasure.ReedSolomon, 4, 12)
	stripes, _ := api.StripesOf(api.Ticket{
		Places: group.List{{Entry: slot.Entry{Size: 64 << 20, Code: code}}}, Relays: &api.Relays{Hosts: make([]rpc.Peer, code.N)},
	})
	p := newPlan(stripes, 0)
	for i := range p.hosts {
		p.heard(now, i, api.Assembly{})
		p.hosts[i].tickets = 1
	}
	return p
}

func TestAHostThatTakesOtherTicketsRelaysLast(t *testing.T) {
	now := time.Now()
	p := openPlan(now)
	code := p.stripes.Code
	p.hosts[0].tickets = 3
	for begun := range code.N * api.MaxRelaying {
		try := p.begin(now, func() bool { return true })
		if othersAreFull := begun >= (code.N-1)*api.MaxRelaying; try == nil || (try.relay == 0) != othersAreFull {
			t.Fatalf("after %d stripes the next is %+v", begun, try)
		}
	}
}

// B3491.
func TestALateStripeThatArrivesJustAfterItsSecondTryBeganSaysNothingOfTheUplink(t *testing.T) {
	now := time.Now()
	p := openPlan(now)
	r := &run{Sender: &Sender{uplink: newUplink(nil)}, plan: p, stripes: p.stripes, relaying: map[*try]*relayCall{}}
	r.choice.trip.set(60 * time.Millisecond)
	p.begin(now.Add(-time.Hour), func() bool { return true })
	p.settle(now, pace{})
	second := p.begin(now, func() bool { return true })
	r.relaying[second] = &relayCall{turn: r.uplink.ask()}
	for i := range p.hosts {
		r.heard(i, api.Assembly{Next: 1})
	}
	if second.number != 2 || r.uplink.size() > firstUploads {
		t.Errorf("after try %d the uplink takes %d stripes, at a pace of %v", second.number, r.uplink.size(), r.uplink.pace().usual)
	}
}

// B3492. Stripes arrive after 300 ms, but never through two thirds of the relays.
func TestRelaysThatNeverAnswerAreNotTakenForASlowUplink(t *testing.T) {
	const way, silent = 300 * time.Millisecond, 8
	for first := range 12 {
		now := time.Now()
		p, seen := openPlan(now), pace{}
		p.turn = first
		deliver := func(index, stripe int) {
			at := p.hosts[index].at
			for at.Add(stripe); at.Has(int(at.Next)); {
				at.Advance()
			}
			p.heard(now, index, at)
		}
		for giveUp := now.Add(time.Minute); int(p.hosts[0].at.Next) < p.stripes.Count(); now = now.Add(tick) {
			for _, try := range p.tries {
				if try.relay >= silent && now.Sub(try.began) >= way {
					for _, i := range slices.Clone(try.targets) {
						deliver(i, try.stripe)
					}
					p.returned(now, try, false)
					seen = pace{usual: way, latest: try.began}
				}
			}
			_, late, _ := p.settle(now, seen)
			for _, try := range late {
				if p.returned(now, try, false); try.number > 1 || !seen.latest.After(try.began) {
					t.Fatalf("from relay %d on: try %d of stripe %d was late, and was a second one or was not overtaken", first, try.number, try.stripe)
				}
			}
			for p.begin(now, func() bool { return len(p.tries) < firstUploads }) != nil {
			}
			if now.After(giveUp) {
				t.Fatalf("from relay %d on: it is stuck at stripe %d", first, p.hosts[0].at.Next)
			}
		}
	}
}
