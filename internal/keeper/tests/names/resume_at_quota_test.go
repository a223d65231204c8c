package names_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5564
func TestANameIsResumedBeyondTheQuota(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"a": "1"})
		s.LoseCatalogWithout()
		cutQuota(s)
		s.Resume(1)
		wantContents(s, "n", rig.Contents{"a": "1"})
	})
}
