// Package logpipe keeps a node running whatever becomes of the program that reads its log.
package logpipe

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

const (
	// maxWait is how long a line may hold its caller up, where none is queued.
	maxWait = 100 * time.Millisecond
	// maxQueued is in bytes. Lines beyond it are dropped.
	maxQueued = 1 << 20
)

var errDropped = errors.New("the log is not being read")

// Writer waits for each line to be written, so that a crash loses none. While its reader is behind, it queues them instead.
type Writer struct {
	out io.Writer

	mu     sync.Mutex
	queue  []line // the first is being written
	queued int    // bytes
	behind bool   // a line has waited for maxWait, and the queue has not been empty since
}

type line struct {
	text    []byte
	written chan struct{}
}

// New returns a writer to out. From then on, a write to a closed pipe no longer ends the process.
func New(out io.Writer) *Writer {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // Child processes would inherit signal.Ignore.
	return &Writer{out: out}
}

func (w *Writer) Write(p []byte) (int, error) {
	l := line{bytes.Clone(p), make(chan struct{})}
	if wait, err := w.enqueue(l); err != nil {
		return 0, err
	} else if wait {
		select {
		case <-l.written:
		case <-time.After(maxWait):
			w.mu.Lock()
			defer w.mu.Unlock()
			w.behind = len(w.queue) > 0
		}
	}
	return len(p), nil
}

func (w *Writer) enqueue(l line) (wait bool, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.queued > maxQueued {
		return false, errDropped
	}
	if w.queue, w.queued = append(w.queue, l), w.queued+len(l.text); len(w.queue) == 1 {
		go w.drain()
	}
	return !w.behind, nil
}

func (w *Writer) drain() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.queue) > 0 {
		l := w.queue[0]
		w.mu.Unlock()
		_, _ = w.out.Write(l.text) // There is nowhere to report a failure.
		w.mu.Lock()
		w.queue, w.queued = w.queue[1:], w.queued-len(l.text)
		close(l.written)
	}
	w.queue, w.behind = nil, false
}
