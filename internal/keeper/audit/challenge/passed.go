package challenge

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Passed puts a question once, and returns those of its places that the host proved, and
// those that it gave no answer for. It is for slots that nobody is held to yet, where one
// that fails must not hide the rest. It only asks what exists, so it asks a revoked host too.
func (c *Challenger) Passed(ctx context.Context, client *rpc.Client, q Question) (passed, unanswered group.List) {
	unanswered, q.toRevoked = q.Places, true
	for q.Places = range slices.Chunk(q.Places, api.MaxChallenge) {
		a, err := c.call(ctx, client, q, slot.Full)
		if err != nil {
			break
		}
		passed, unanswered = append(passed, a.passed...), unanswered[len(q.Places):]
	}
	return passed, unanswered
}
