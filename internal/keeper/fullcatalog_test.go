package keeper_test

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestALostCatalogThatIsFullStillSaysWhereAFileIs(t *testing.T) {
	t.Parallel()
	for name, full := range map[string]bool{"with room": false, "full": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStored(t)
			stop(s.holders...)
			stop(s.keeper)
			s.erase(s.keeper)
			s.start(s.keeper)
			time.Sleep(s.deadline.Grace())
			s.standIn.SetFull(full)
			for _, h := range s.holders {
				s.start(h)
			}
			time.Sleep(2 * time.Duration(s.deadline))

			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(s.deadline))
			defer cancel()
			s.must(s.client.Get(ctx, s.f.cid, io.Discard))
		})
	}
}
