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

// tempRoom is the account of the parts in TMPDIR. Held parts have a share of their own, so they never keep a search waiting.
type tempRoom struct {
	mostHeld int64
	free     func() (int64, error)

	mu            sync.Mutex
	held, spooled int64
	freed         signal
}

// hold returns a function that gives the room back, or nil if a part of the upload cannot be held. It leaves as
// much free as is held, since some of that has yet to be written, and a Complete may need a copy of it.
func (r *tempRoom) hold(u *upload, size int64) (giveBack func()) {
	free, err := r.free()
	r.mu.Lock()
	defer r.mu.Unlock()
	all := r.held + max(size, leastSpooled)
	if u.isSplit = u.isSplit || err != nil || all > r.mostHeld || u.held+size > maxWhole || all+spareTemp > free; u.isSplit {
		return nil
	}
	return r.count(func(sign int64) { r.held, u.held = r.held+sign*max(size, leastSpooled), u.held+sign*size })
}

// forEarly returns the most bytes of spools beside which a part may come early. On a small disk that is half of what is free, or such parts
// would leave no room for the next. Spools are not added back to that, as their bytes may not have been written yet.
func (r *tempRoom) forEarly() int64 {
	free, err := r.free()
	if err != nil {
		return maxSpooledEarly // If TMPDIR is unusable, the spool's error says so.
	}
	return min(maxSpooledEarly, free/2)
}

// spool returns a function that gives the room back, or else a channel that is closed when it is worth asking again.
func (r *tempRoom) spool(size int64, isNext bool) (giveBack func(), freed <-chan struct{}) {
	most := int64(maxSpooled)
	if size = max(size, leastSpooled); !isNext {
		most = r.forEarly()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.spooled+size > most {
		return nil, r.freed.awaited()
	}
	return r.count(func(sign int64) { r.spooled += sign * size }), nil
}

// count calls add with 1, and returns a function that calls it with -1. The caller holds the lock.
func (r *tempRoom) count(add func(sign int64)) (undo func()) {
	add(1)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		add(-1)
		r.freed.fire()
	}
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
