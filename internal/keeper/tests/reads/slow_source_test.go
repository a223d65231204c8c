package reads_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The file is down to k slots, so the reader and six rebuilders all need the slow host.
func TestAReadGetsHalfOfASlowHostsLinkWhileRepairsNeedItToo(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const link = 25_000
		s := rig.StoreIn(rig.StartSwarmOf(t, 8, 14, settings.DefaultDeadline, false))
		slow := s.Holders[s.Code.N-1]
		slow.Stop()
		slow.Link = link
		s.Start(slow)
		time.Sleep(s.Deadline.Grace())
		rig.Stop(s.Most...)

		began, alone := time.Now(), rig.OwnGroup*time.Second/time.Duration(s.Code.K*link)
		s.Must(s.Client.Get(t.Context(), s.F.Cid, io.Discard))
		var broken error
		if took := time.Since(began); took > 2*alone {
			broken = fmt.Errorf("the read took %v, and the link needs %v", took, alone)
		}
		knownbug.Shows(t, "B1426", broken)
	})
}
