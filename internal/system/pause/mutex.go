package pause

import "sync"

// Mutex is a lock that may be held across a network call or a sleep. A goroutine
// that waits for a [sync.Mutex] stops the fake clock of package synctest, so the
// holder would never wake. The zero value is unlocked.
type Mutex struct {
	once sync.Once
	held chan struct{}
}

// Lock waits until m is free, and takes it.
func (m *Mutex) Lock() {
	m.once.Do(func() { m.held = make(chan struct{}, 1) })
	m.held <- struct{}{}
}

// Unlock frees m, which must be locked.
func (m *Mutex) Unlock() { <-m.held }
