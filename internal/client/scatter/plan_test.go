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

func TestAHostThatTakesOtherTicketsRelaysLast(t *testing.T) {
	code, _ := erasure.NewCode(erasure.ReedSolomon, 4, 12)
	stripes, _ := api.StripesOf(api.Ticket{
		Places: group.List{{Entry: slot.Entry{Size: 64 << 20, Code: code}}}, Relays: &api.Relays{Hosts: make([]rpc.Peer, code.N)},
	})
	p, now := newPlan(stripes, 0), time.Now()
	for i := range p.hosts {
		p.heard(now, i, api.Assembly{})
		p.hosts[i].tickets = 1
	}
	p.hosts[0].tickets = 3
	for begun := range code.N * api.MaxRelaying {
		try := p.begin(now, func() bool { return true })
		if othersAreFull := begun >= (code.N-1)*api.MaxRelaying; try == nil || (try.relay == 0) != othersAreFull {
			t.Fatalf("after %d stripes the next is %+v", begun, try)
		}
	}
}
