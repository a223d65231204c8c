package upload

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/client/errs"
)

// partsQueue has the files that a client is storing in parts, in the order in which they began. Each may use only
// the quota that those ahead of it will not need. Otherwise several could spend all of it on parts, and none be finished.
type partsQueue struct {
	mu    sync.Mutex
	files []*queuedFile
}

type queuedFile struct {
	unstored atomic.Int64 // bytes; zero once it has ended
	ended    chan struct{}
}

type filesAhead []*queuedFile

// join adds a file, until leave is called.
func (q *partsQueue) join(size int64) (f *queuedFile, ahead filesAhead, leave func()) {
	f = &queuedFile{ended: make(chan struct{})}
	f.unstored.Store(size)
	q.mu.Lock()
	defer q.mu.Unlock()
	ahead, q.files = slices.Clone(q.files), append(q.files, f)
	return f, ahead, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.files = slices.DeleteFunc(q.files, func(other *queuedFile) bool { return other == f })
		f.unstored.Store(0)
		close(f.ended)
	}
}

// unstored returns the most bytes that the files may still be charged for.
func (a filesAhead) unstored() (bytes int64) {
	for _, f := range a {
		bytes += max(f.unstored.Load(), 0)
	}
	return bytes
}

// await returns once the files have been stored or have failed, or ctx has ended.
func (a filesAhead) await(ctx context.Context) error {
	for _, f := range a {
		select {
		case <-f.ended:
		case <-ctx.Done():
			return errs.Interrupted(ctx, errQueued)
		}
	}
	return nil
}
