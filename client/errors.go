package client

import (
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/client/verify"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Code is the kind of an error. It tells the caller what to do next.
type Code = rpc.Code

// The codes, which are also those of the command line.
const (
	Failed      = rpc.Failed      // anything not below
	Usage       = rpc.Usage       // bad arguments, config or content ID
	NotFound    = rpc.NotFound    // the swarm is sure that it never acknowledged this ID for good, and that no term is running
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
	ErrTooLarge error = upload.ErrTooLarge
	// ErrSpoiled matches the error of a store that gave up because its tries kept leaving copies. Another would leave as many.
	ErrSpoiled = upload.ErrSpoiled
	// ErrUnverified matches the verdict on a file that [Client.Verify] had no time for. It says nothing of the file.
	ErrUnverified error = verify.ErrUnverified
	// ErrChanged is the error for a file that was written to during its store.
	ErrChanged error = upload.ErrChanged
)

// CodeOf returns the kind of err, or "" if err is nil.
func CodeOf(err error) Code { return errs.CodeOf(err) }

// RetryAfter returns how long the swarm asked the caller to wait before it
// tries again, or zero if it did not say.
func RetryAfter(err error) time.Duration { return errs.RetryAfter(err) }
