package fitness

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAMemberInReserveHelpsWhileTheOthersStayBehind(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := keepertest.Empty(t)
		k := New(s.Base, s.Load, s.Members, nil)
		k.Deadline = settings.Deadline(time.Second) // The rig runs for two minutes.
		grace, day := k.Deadline.Grace(), k.Deadline.Day()
		for i, step := range []struct {
			after, lag time.Duration
			helps      bool
		}{
			{0, day, false}, {grace / 2, 0, false}, {grace, day, false}, // Spells that are short do not add up.
			{grace, day, true}, {day / 2, 0, true}, {day / 2, 0, false},
		} {
			time.Sleep(step.after)
			v := *s.Members.Look()
			v.Session, v.ProofLag, v.Reserve = 1, step.lag, []identity.ID{v.Self}
			k.help(&v)
			time.Sleep(grace / 4)
			if synctest.Wait(); s.Base.Catalog.Keepers()[0].Helping != step.helps {
				t.Fatalf("after step %d, helping is not %v", i, step.helps)
			}
		}
	})
}
