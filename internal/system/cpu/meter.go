package cpu

import (
	"runtime"
	"sync"
	"time"
)

const (
	// sampleAfter keeps a sample apart from the burst of work that asked for it.
	sampleAfter = 30 * time.Millisecond
	// shortAt is the usual wait at which processors count as short. An idle machine's timers are late by about a millisecond.
	shortAt = 4 * time.Millisecond
	// No sample counts for over longestWait, so one pause of the whole process is no shortage.
	longestWait = 3 * shortAt
	// samples is about how many of the latest count, and sampleLife for how long.
	samples, sampleLife = 4, 2 * time.Second
)

// A Meter tells whether a process has to wait for a processor, be that for its own work or for that of other processes,
// which [Overloaded] cannot see. It times how late its timers run, so a slow link or disk does not move it.
// It takes samples only while it is asked. The zero value is ready, and is safe for concurrent use.
type Meter struct {
	mu       sync.Mutex
	wait     time.Duration
	latest   time.Time
	sampling bool
}

// Short reports whether the process has lately waited long for a processor.
func (m *Meter) Short() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.latest) > sampleLife {
		m.wait = 0
	}
	if due := time.Now().Add(sampleAfter); !m.sampling {
		m.sampling = true
		time.AfterFunc(sampleAfter, func() {
			runtime.Gosched() // A timer jumps Go's own queue.
			m.note(time.Since(due))
		})
	}
	return m.wait > shortAt
}

func (m *Meter) note(wait time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.wait += (min(wait, longestWait) - m.wait) / samples
	m.latest, m.sampling = time.Now(), false
}
