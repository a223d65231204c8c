package verify

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
)

// These are for the tests that need a swarm, which must be outside the package.
const (
	VerifyBatch = verifyBatch
	WrongProof  = wrongProof
	HeldTwice   = heldTwice
	NoHolder    = noHolder
	NoAnswer    = noAnswer
)

// Challenge asks the hosts of a copy for proofs, and returns what came of each slot.
func (vf *Verifier) Challenge(ctx context.Context, loc api.Location) []UnprovedSlot {
	stored := newStoredCopy(0, loc)
	vf.challengeAll(ctx, []*storedCopy{stored}, ProofsOnly)
	return stored.slots
}
