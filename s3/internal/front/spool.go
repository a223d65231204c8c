package front

import (
	"os"
	"sync"
)

const (
	// maxSpooled bytes of parts may wait on the disk for the search for secrets. A part that is next in its upload may use all of
	// that, and any other only maxSpooledEarly. The difference is two of the largest parts, which is what the search can need to move on.
	maxSpooled, maxSpooledEarly = 16 << 30, 6 << 30
	// leastSpooled is counted for a smaller part, which bounds the descriptors at 8,192.
	leastSpooled = 2 << 20
)

// signal wakes all who wait for something that a lock guards. Its methods need that lock.
type signal struct{ next chan struct{} }

func (s *signal) awaited() <-chan struct{} {
	if s.next == nil {
		s.next = make(chan struct{})
	}
	return s.next
}

func (s *signal) fire() {
	if s.next != nil {
		close(s.next)
		s.next = nil
	}
}

// spoolRoom counts the bytes of all spools.
type spoolRoom struct {
	mu    sync.Mutex
	used  int64
	freed signal
}

// take returns a function that gives the room back, or else a channel that is closed when it is worth asking again.
func (r *spoolRoom) take(size int64, isNext bool) (giveBack func(), freed <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	size = max(size, leastSpooled)
	if r.used+size > maxSpooled || !isNext && r.used+size > maxSpooledEarly {
		return nil, r.freed.awaited()
	}
	r.used += size
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.used -= size
		r.freed.fire()
	}, nil
}

// spool is a temporary file with one part.
type spool struct {
	*os.File
	discard func() // may be called at any time, and more than once
}

// newSpool calls giveBack when the file is gone, or could not be made.
func newSpool(giveBack func()) (*spool, error) {
	file, err := os.CreateTemp("", "holdfast-part-")
	if err != nil {
		giveBack()
		return nil, err
	}
	hasName := os.Remove(file.Name()) != nil // Without one, a crash leaves no key on the disk. Windows does not allow that.
	return &spool{file, sync.OnceFunc(func() {
		if file.Close(); hasName {
			os.Remove(file.Name())
		}
		giveBack()
	})}, nil
}
