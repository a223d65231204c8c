package fitness

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAKeeperWithNoSessionSaysThatItIsShortOfProcessor(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := keepertest.Empty(t)
		k := New(s.Base, s.Load, s.Members, nil)
		beat, now := k.Deadline.Beat(), k.SteadyTime()
		for _, gap := range []time.Duration{0, beat, 4 * beat} {
			now += gap
			k.Health.Observe(now, 3*beat, "")
			if why := k.WhyNoSession(); strings.Contains(why, node.ShortOfProcessor) != (gap > 3*beat) {
				t.Errorf("after a tick of %v it says %q", gap, why)
			}
		}
	})
}
