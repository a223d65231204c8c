package keeper

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestStatusWarnsOfAChargeThatAStormKeepsFromAVerdict(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const deadline = time.Minute
		k := newUnindexed(t)
		k.deadline = settings.Deadline(deadline)
		check(t, k.catalog.AddList(k.rec.ID, oneFile))
		k.withhold(func() {})
		k.view.Load().Session, _ = k.catalog.Session()
		k.roster.hosts[k.host.Num].pulse.Standing = wire.Slow
		k.recount()

		// pass tries the host's charges again and again, as its keeper's watch does.
		pass := func(d time.Duration, storm bool) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(k.deadline.Beat()) {
				if storm {
					k.mover.stormed.Store(int64(k.steady()))
				}
				k.roster.tick(k.steady(), true)
				h, _ := k.catalog.Host(k.host.Num)
				k.startTrials(h)
			}
		}
		expect := func(when string, charges int, warning bool) {
			t.Helper()
			k.recount()
			h, _ := k.catalog.Host(k.host.Num)
			r := k.reportOn(k.view.Load())
			warned := slices.ContainsFunc(r.Warnings, func(w string) bool { return strings.Contains(w, "without a verdict") })
			if len(h.Charges) != charges || warned != warning {
				t.Errorf("%s: %d charges stand, and the warnings are %q", when, len(h.Charges), r.Warnings)
			}
		}

		_, err := k.complain(t.Context(), wire.Caller{}, wire.Complaint{Host: k.host.Peer.ID, Group: k.rec.ID})
		check(t, err)
		pass(deadline*2/5, true)
		expect("in the time that a trial may take", 1, false)
		pass(deadline/5, true)
		expect("after several void trials", 1, true)
		pass(deadline*2/3, false)
		expect("after the storm and a verdict", 0, false)
	})
}
