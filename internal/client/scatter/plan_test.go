package scatter

import (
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
