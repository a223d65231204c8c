package load_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAKeeperThatWasLatelyOverloadedCountsItsHostsLessOften(t *testing.T) {
	simtest.RunAlone(t, func(t *testing.T) {
		k := keepertest.Empty(t)
		k.Base.Deadline = settings.Deadline(time.Hour) // so that two beats are long
		counted := k.Members.Look().Counted
		time.Sleep(time.Millisecond) // so that a second count has another date
		k.Load.SetOverloadedAt(k.Base.SteadyTime())
		if k.Members.Look().Counted != counted {
			t.Error("it counted again at once")
		}
		if k.Load.SetOverloadedAt(0); k.Members.Look().Counted == counted {
			t.Error("it does not count again when it is over that")
		}
	})
}
