package host

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/traffic"
)

func TestAHostOverItsBudgetOffersNoRoomAndGoesOnServing(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.stock(300_000)
	r.cfg.Traffic = 100_000_000
	r.restart()
	if free := r.reply().Free; free <= 0 || free > r.cfg.Traffic/5 || !r.host.Status().FreeByBudget {
		t.Errorf("it offers %d bytes", free)
	}

	r.host.monthMeter.mu.Lock()
	r.host.monthMeter.month = traffic.Month{}.Plus(time.Now(), 0, 0, r.cfg.Traffic)
	r.host.monthMeter.mu.Unlock()
	r.restart()
	if reply := r.reply(); reply.Free != 0 || reply.Shed != 0 || reply.Leaving {
		t.Errorf("after a restart, with its budget spent, it says %+v", reply)
	}
	r.wantProofs(s, "++")
}

func TestABudgetAllowsForShelvesOfAnEarlierCode(t *testing.T) {
	r := newRig(t, time.Hour)
	r.cfg.Traffic = 10_000_000
	r.restart()
	set := r.cfg.Self.Trust().Set()
	set.Number, set.EarlierCodes = 2, []erasure.Code{must(erasure.NewCode(erasure.ReedSolomon, 16, 24))}
	must(order(r, api.AdoptSet, identity.SignSet(r.network.Admin, set)))
	if free := r.reply().Free; free <= 0 || free > r.cfg.Traffic/(3*16) { // Each byte is rebuilt three times a month, from 16.
		t.Errorf("it offers %d bytes", free)
	}
}
