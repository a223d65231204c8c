package bulk

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"time"
)

// Opening, reading or writing a pipe lasts as long as the program at its other end likes,
// and cannot be called off. So such a call is left behind once its context has ended.

// Await returns what call does, unless ctx ends first.
func Await[T any](ctx context.Context, call func() (T, error)) (T, error) {
	return await(ctx, 0, call)
}

// await gives call a grace after ctx has ended.
func await[T any](ctx context.Context, grace time.Duration, call func() (T, error)) (T, error) {
	var value, none T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return value, err
	case <-time.After(grace):
		return none, fmt.Errorf("still waiting for the other end of a pipe: %w", ctx.Err())
	}
}

// Output returns w, or if that is a pipe or a socket, a writer that does not outlast ctx
// by more than a grace of waiting in all. After one write has failed, all do.
func Output(ctx context.Context, grace time.Duration, w io.Writer) io.Writer {
	if f, ok := w.(*os.File); ok {
		if info, err := f.Stat(); err == nil && info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0 {
			return &output{ctx: ctx, grace: grace, pipe: f, info: info}
		}
	}
	return w
}

// promptWrite is how long a write may take and not count as waiting, so that a pipe that keeps up gets all of a long list.
const promptWrite = 10 * time.Millisecond

// mostGraces bounds the time in all writes, prompt or not, as a list may have millions of lines.
const mostGraces = 5

type output struct {
	ctx   context.Context
	grace time.Duration
	pipe  io.Writer
	info  fs.FileInfo

	mu     sync.Mutex
	spent  time.Duration // in the writes since ctx ended
	waited time.Duration // the part of that which counts as waiting
	buffer []byte        // A write that is left behind must not send what the caller next puts in its own.
	err    error
}

// Stat describes the pipe.
func (o *output) Stat() (fs.FileInfo, error) { return o.info, nil }

func (o *output) Write(p []byte) (n int, _ error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.err == nil {
		o.buffer = append(o.buffer[:0], p...)
		began, over := time.Now(), o.ctx.Err() != nil
		left := min(o.grace-o.waited+promptWrite, mostGraces*o.grace-o.spent)
		n, o.err = await(o.ctx, left, func() (int, error) { return o.pipe.Write(o.buffer) })
		if took := time.Since(began); over {
			o.spent, o.waited = o.spent+took, o.waited+max(took-promptWrite, 0)
		}
	}
	return n, o.err
}
