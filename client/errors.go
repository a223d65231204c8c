package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Code is the kind of an error. It tells the caller what to do next.
type Code = rpc.Code

// The codes, which are also those of the command line.
const (
	Failed      = rpc.Failed      // anything not below
	Usage       = rpc.Usage       // bad arguments, config or content ID
	NotFound    = rpc.NotFound    // the swarm is sure that it never acknowledged this ID
	Unavailable = rpc.Unavailable // too few good slots, or no keeper, could be reached
	Busy        = rpc.Busy        // a store was refused: overload, or too few hosts with room
	Denied      = rpc.Denied      // no permission, or over quota
)

var (
	// ErrNoKeeper matches a failure to get any keeper's answer, which other files would meet too.
	ErrNoKeeper error = api.ErrNoKeeper
	// ErrCatalogLost matches the [Unavailable] that takes the place of [NotFound] once the keepers' catalog has been lost. The file
	// may have been acknowledged, but no host that the keepers have heard has it. Trying again helps only if other hosts come back.
	ErrCatalogLost error = api.ErrCatalogLost
	// ErrTooLarge is the error for a file of more than [MaxFileSize] bytes.
	ErrTooLarge error = rpc.Errorf(Usage, "the file is larger than 262,144 parts, which is 64 TiB unless this is a test network: split it")
	// ErrSpoiled matches the error of a store that gave up because its tries kept leaving copies. Another would leave as many.
	ErrSpoiled = errors.New("no more tries are made, as each may leave a copy")
	// ErrUnverified matches the verdict on a file that [Client.Verify] had no time for. It says nothing of the file.
	ErrUnverified error = &rpc.Error{Code: Unavailable, Cause: "unverified", Message: "the file had not been verified yet"}
	// ErrChanged is the error for a file that was written to during its store.
	ErrChanged error = rpc.Errorf(Failed, "the file changed while it was being stored, so it is not acknowledged: store it again once it is at rest")
)

// CodeOf returns the kind of err, or "" if err is nil.
func CodeOf(err error) Code {
	switch code := rpc.CodeOf(err); code {
	case "", Usage, NotFound, Unavailable, Busy, Denied:
		return code
	default:
		return Failed
	}
}

// RetryAfter returns how long the swarm asked the caller to wait before it
// tries again, or zero if it did not say.
func RetryAfter(err error) time.Duration {
	if e, ok := errors.AsType[*rpc.Error](err); ok {
		return e.RetryAfter
	}
	return 0
}

// because returns an error of the given kind, whatever the kind of its cause.
func because(cause error, code Code, format string, args ...any) error {
	head := rpc.Errorf(code, format, args...)
	head.RetryAfter = RetryAfter(cause)
	return fmt.Errorf("%w: %w", head, cause)
}

// answered reports whether a call's outcome came from the peer, even as a
// refusal, and not from the network.
func answered(err error) bool {
	_, refused := errors.AsType[*rpc.Error](err)
	return err == nil || refused
}

// fromKeeper makes a failure to reach a keeper Unavailable.
func fromKeeper(keeper rpc.Peer, err error) error {
	if answered(err) {
		return err
	}
	return because(err, Unavailable, "keeper %s does not answer", keeper.Addr)
}

// interrupted returns the reason why a call got no further, or, if its context
// has ended, an error that says so and wraps the context's. A timeout keeps the
// reason's code, since that is what the caller waited on in vain.
func interrupted(ctx context.Context, reason error) error {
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
