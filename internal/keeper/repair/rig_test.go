package repair

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/audit"
	"github.com/ferrowood/holdfast/internal/keeper/fitness"
	"github.com/ferrowood/holdfast/internal/keeper/intake"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/tagging"
)

// rig is this service, on a swarm whose hosts answer as a test has them do.
type rig struct {
	*Service
	*keepertest.Swarm
}

func serviceOn(s *keepertest.Swarm) *Service {
	auditing := audit.New(s.Base, s.Load, s.Groups, s.Members, tagging.New(s.Base, s.Load, s.Groups))
	return New(s.Base, Deps{Load: s.Load, Groups: s.Groups, Members: s.Members, Audit: auditing, Fitness: fitness.New(s.Base, s.Load, s.Members, nil),
		Intake: intake.New(s.Base, intake.Deps{Load: s.Load, Trust: s.Trust, Groups: s.Groups, Audit: auditing}),
	})
}

func newRig(t *testing.T) rig {
	s := keepertest.OneGroup(t)
	return rig{serviceOn(s), s}
}

var check = nodetest.Check
