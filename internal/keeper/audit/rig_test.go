package audit

import (
	"testing"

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
	return New(s.Base, s.Load, s.Groups, s.Members, tagging.New(s.Base, s.Load, s.Groups))
}

func newRig(t *testing.T) rig {
	s := keepertest.OneGroup(t)
	return rig{serviceOn(s), s}
}

var check = nodetest.Check
