// Package streams has the readers, writers and temporary files that a client's stores and fetches share.
package streams

import (
	"context"
	"io"

	"github.com/ferrowood/holdfast/internal/client/errs"
)

// UntilDone ends a long read soon after its context.
func UntilDone(ctx context.Context, r io.Reader) io.Reader { return contextReader{ctx, r} }

type contextReader struct {
	ctx context.Context
	r   io.Reader
}

func (r contextReader) Read(p []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.r.Read(p)
}

// Appender is a [bytes.Buffer] that does not clear memory before it fills it.
type Appender []byte

func (a *Appender) Write(p []byte) (int, error) {
	*a = append(*a, p...)
	return len(p), nil
}

// Sink is the caller's writer. It keeps its error, which
// must not pass for the swarm's.
type Sink struct {
	ctx context.Context
	w   io.Writer
	err error
}

// NewSink returns w if that is a sink already.
func NewSink(ctx context.Context, w io.Writer) *Sink {
	if already, ok := w.(*Sink); ok {
		return already
	}
	return &Sink{ctx: ctx, w: w}
}

// Err returns why a write has failed, if one has.
func (s *Sink) Err() error { return s.err }

func (s *Sink) Write(p []byte) (written int, _ error) {
	if s.err == nil && s.ctx.Err() != nil { // A slow writer could take long over what has been read ahead.
		s.err = errs.Interrupted(s.ctx, errs.ErrUnfinished)
	} else if s.err == nil {
		written, s.err = s.w.Write(p)
	}
	return written, s.err
}
