// Package errs gives a client's errors their kinds. A kind tells the caller what to do next, so it depends
// on what was being done, and not only on what went wrong.
package errs

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var (
	// ErrNoAnswer is for keepers that had said nothing when the caller's time ran out.
	ErrNoAnswer = fmt.Errorf("%w in time", api.ErrNoKeeper)
	// ErrUnfinished is for a read that was still under way then.
	ErrUnfinished = rpc.Errorf(rpc.Unavailable, "the file had not arrived yet")
)

// CodeOf returns the kind of err, among those that the public package has, or "" if err is nil.
func CodeOf(err error) rpc.Code {
	switch code := rpc.CodeOf(err); code {
	case "", rpc.Usage, rpc.NotFound, rpc.Unavailable, rpc.Busy, rpc.Denied:
		return code
	default:
		return rpc.Failed
	}
}

// RetryAfter returns the wait that a peer asked for, or zero.
func RetryAfter(err error) time.Duration {
	if e, ok := errors.AsType[*rpc.Error](err); ok {
		return e.RetryAfter
	}
	return 0
}

// Because returns an error of the given kind, whatever the kind of its cause.
func Because(cause error, code rpc.Code, format string, args ...any) error {
	head := rpc.Errorf(code, format, args...)
	head.RetryAfter = RetryAfter(cause)
	return fmt.Errorf("%w: %w", head, cause)
}

// Answered reports whether a call's outcome came from the peer, even as a
// refusal, and not from the network.
func Answered(err error) bool {
	_, refused := errors.AsType[*rpc.Error](err)
	return err == nil || refused
}

// FromKeeper makes a failure to reach a keeper Unavailable.
func FromKeeper(keeper rpc.Peer, err error) error {
	if Answered(err) {
		return err
	}
	return Because(err, rpc.Unavailable, "keeper %s does not answer", keeper.Addr)
}

// Interrupted returns the reason why a call got no further, or, if its context
// has ended, an error that says so and wraps the context's. A timeout keeps the
// reason's code, since that is what the caller waited on in vain.
func Interrupted(ctx context.Context, reason error) error {
	switch err := ctx.Err(); {
	case err == nil:
		return reason
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("%w: %w", reworded{err, "timed out"}, reason)
	default:
		return reworded{err, "interrupted"}
	}
}

type reworded struct {
	error
	text string
}

func (e reworded) Error() string { return e.text }
func (e reworded) Unwrap() error { return e.error }
