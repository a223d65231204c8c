package recovery

import (
	"context"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/audit"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/handover"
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
	storing := intake.New(s.Base, intake.Deps{Load: s.Load, Trust: s.Trust, Groups: s.Groups, Audit: auditing})
	handing := handover.New(s.Base, s.Groups, auditing, storing, &s.Above)
	service := New(s.Base, Deps{Load: s.Load, Groups: s.Groups, Members: s.Members, Audit: auditing, Handover: handing})
	s.Above.Recovery = service
	return service
}

func newRig(t *testing.T) rig {
	s := keepertest.OneGroup(t)
	return rig{serviceOn(s), s}
}

var check = nodetest.Check

// claim is this service, and a stray shelf that it has yet to find.
type claim struct {
	*Service
	*keepertest.Claim
	t *testing.T
}

func newClaim(t *testing.T) claim { return claimOn(t, keepertest.NewClaim(t)) }
func newStray(t *testing.T) claim { return claimOn(t, keepertest.NewStray(t)) }

func claimOn(t *testing.T, c *keepertest.Claim) claim { return claim{serviceOn(c.Swarm), c, t} }

// settle does what an inventory does with one shelf.
func (s *Service) settle(ctx context.Context, h catalog.Host, held api.Holding) error {
	f, err := s.reconcileShelf(ctx, h, held)
	if err != nil {
		return err
	}
	return s.act(ctx, f)
}

// compareOne compares the only shelf of an inventory with its group's list.
func (s *Service) compareOne(ctx context.Context, h catalog.Host, held api.Holding) error {
	c := newComparison()
	s.compareWithLists(ctx, c, h, []api.Holding{held})
	return s.recordComparison(ctx, c, h)
}
