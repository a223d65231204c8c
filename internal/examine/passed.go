package examine

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Passed puts a question once, and returns those of its places that the host proved.
// It is for slots that nobody is held to, where one that fails must not hide the rest.
func (e *Examiner) Passed(ctx context.Context, client *wire.Client, q Question) (passed group.List) {
	for q.Places = range slices.Chunk(q.Places, wire.MaxChallenge) {
		a, err := e.hear(ctx, client, q, false)
		if err != nil {
			break
		}
		passed = append(passed, a.passed...)
	}
	return passed
}
