package examine

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Passed puts a question once, and returns those of its places that the host proved, and
// those that it gave no answer for. It is for slots that nobody is held to yet, where one
// that fails must not hide the rest.
func (e *Examiner) Passed(ctx context.Context, client *wire.Client, q Question) (passed, unanswered group.List) {
	unanswered = q.Places
	for q.Places = range slices.Chunk(q.Places, wire.MaxChallenge) {
		a, err := e.hear(ctx, client, q, false)
		if err != nil {
			break
		}
		passed, unanswered = append(passed, a.passed...), unanswered[len(q.Places):]
	}
	return passed, unanswered
}
