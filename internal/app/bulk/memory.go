package bulk

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/ferrowood/holdfast/internal/client/fetch"
)

const (
	// A fetch holds fetchOverhead for its connections, and twice its file, but mostPerFetch at most: two batches.
	fetchOverhead, mostPerFetch = 256 << 10, 5 << 20
	// restoreBudget is for all of a restore's fetches together. So restoreWidth of them never wait for it.
	restoreBudget = restoreWidth * mostPerFetch
)

var errNoMemory = errors.New("the restore has no memory for the file just now")

// memoryShare is one fetch's part of a restore's budget, which files get in the order in which they ask.
type memoryShare struct {
	budget *semaphore.Weighted

	mu   sync.Mutex
	held int64
}

func shareFor(size int64) int64 { return min(fetchOverhead+2*min(size, mostPerFetch), mostPerFetch) }

// find runs find within the share, and leaves that large enough to copy the file. Size is zero if the list does not give it.
// A search would blame its hosts for a wait, so one that finds no memory is ended, and run again after the wait.
func (s *memoryShare) find(ctx context.Context, size int64, find func(context.Context) (File, error)) (File, error) {
	for {
		if size > 0 {
			s.await(ctx, size)
		}
		finding, stop := context.WithCancelCause(ctx)
		file, err := find(fetch.WhenSized(finding, func(claimed int64) {
			s.mu.Lock()
			defer s.mu.Unlock()
			if !s.tryGrow(claimed) {
				size = claimed
				stop(errNoMemory)
			}
		}))
		if stop(nil); err == nil {
			s.await(ctx, file.Size())
			return file, nil
		} else if context.Cause(finding) != errNoMemory {
			return nil, err
		}
	}
}

func (s *memoryShare) tryGrow(size int64) bool {
	more := max(shareFor(size)-s.held, 0)
	if more > 0 && !s.budget.TryAcquire(more) {
		return false
	}
	s.held += more
	return true
}

// await holds nothing while it waits, so no two fetches wait for each other. If ctx ends, the fetch will fail by itself.
func (s *memoryShare) await(ctx context.Context, size int64) {
	if !s.tryGrow(size) {
		if s.release(); s.budget.Acquire(ctx, shareFor(size)) == nil {
			s.held = shareFor(size)
		}
	}
}

func (s *memoryShare) release() {
	s.budget.Release(s.held)
	s.held = 0
}
