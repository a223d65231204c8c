package bulk

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/client"
)

// A client waits for a file until its caller's deadline. A few files that cannot be had
// would so hold every worker to the end. So a job with a deadline first goes through its
// files as if it had none, and spends the time that is left on those that failed.

// noDeadline ends with its context, but does not say when.
type noDeadline struct{ context.Context }

func (noDeadline) Deadline() (time.Time, bool) { return time.Time{}, false }

// MayPassLater reports whether an error is one that waiting may cure.
func MayPassLater(err error) bool {
	code := client.CodeOf(err)
	return code == client.Busy || code == client.Unavailable && !errors.Is(err, client.ErrCatalogLost)
}

// mayStoreAgain reports whether a store that failed is worth another try.
func mayStoreAgain(err error) bool {
	return MayPassLater(err) && !errors.Is(err, client.ErrSpoiled) && !isUnderRepair(err)
}

func isUnderRepair(err error) bool { return errors.Is(err, ErrUnderRepair) }

// round is [each] for jobs that may be put off. It returns those for which do reported false.
func round[Job any](jobs []Job, width int, do func(Job) (done bool)) (later []Job) {
	var mu sync.Mutex
	each(jobs, width, func(job Job) {
		if !do(job) {
			mu.Lock()
			defer mu.Unlock()
			later = append(later, job)
		}
	})
	return later
}
