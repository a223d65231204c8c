package lookup

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/intake"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/repair"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// rig is this service, on a swarm whose hosts answer as a test has them do.
type rig struct {
	*Service
	*keepertest.Swarm
}

func serviceOn(s *keepertest.Swarm) *Service {
	return New(s.Base, Deps{
		Groups: s.Groups, Members: s.Members,
		Intake: intake.New(s.Base, intake.Deps{Groups: s.Groups}), Repair: repair.New(s.Base, repair.Deps{}), // only asked when they last saw a proof
	})
}

func newRig(t *testing.T) rig {
	s := keepertest.OneGroup(t)
	s.EditView(func(v *view.View) { v.Session, _ = s.Base.Catalog.Session() })
	k := rig{serviceOn(s), s}
	k.LearnAges(node.Ages{node.WatchBegan: 24 * time.Hour}) // Its holders answer no challenge, which a keeper that has just started would send.
	return k
}

var check = nodetest.Check
