package intake

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

func TestTicketsAreRelayedOnlyOnRequestAndNeverInAStormOrOverSlowLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node.Node{Deadline: settings.DefaultDeadline, Started: time.Now(), Origin: time.Duration(time.Now().UnixNano())}
		s, asking := &Service{Node: n, load: load.New(n)}, api.OfferRequest{Relay: true}
		code, _ := erasure.UsualCode(erasure.Lanes, 8, 24)
		v := &view.View{Link: 1_250_000}
		if s.mayRelay(&view.View{Link: 250_000}, asking, code) || !s.mayRelay(new(view.View), asking, code) {
			t.Error("it does not go by the hosts' links, where it knows them")
		}
		if !s.mayRelay(v, asking, code) || s.mayRelay(v, api.OfferRequest{}, code) {
			t.Error("in the calm it does not do as it is asked")
		}
		if s.load.NoteStorm(); s.mayRelay(v, asking, code) {
			t.Error("it lets hosts relay in a storm")
		}
		if time.Sleep(n.Deadline.Grace()); !s.mayRelay(v, asking, code) {
			t.Error("it lets no host relay after the storm")
		}
	})
}

func TestARelayedTicketCountsForItsStripesAndForTheHostsUploads(t *testing.T) {
	code, _ := erasure.UsualCode(erasure.Lanes, 8, 24)
	for up, want := range map[int64]float64{1000: 1 / 1.22, 100: 0.1 * 24 / 23} {
		v := &view.View{Pool: new(placement.Pool), Link: up, DownLink: 1000}
		if got := seatRate(v, code, true) / seatRate(v, code, false); math.Abs(got-want) > 0.01 {
			t.Errorf("with an upload of %d, it has %.3f of a direct ticket's rate, want %.3f", up, got, want)
		}
	}
}
