package names

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// B2198
func TestAWriterWithASlowClockDoesNotKeepTheFrontOfTheQueue(t *testing.T) {
	var q queues
	waiting := api.QueueRequest{Writer: 1, SinceMS: 60_000, Seen: 7}
	q.update(identity.ID{}, waiting)
	q.update(identity.ID{}, api.QueueRequest{Writer: 2, SinceMS: 1, Seen: 8})
	if !q.mayWrite(identity.ID{}, waiting.Name, waiting.Writer) {
		t.Error("one that came a version later went first")
	}
}
