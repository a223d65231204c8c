// Package names reads and writes the versions of names. It finds the head, or the version that won a number, and makes the next
// version out of the writes that wait together. It deals in rows and pieces: what a caller's change means for its key is
// decided in the public package.
package names

import (
	"context"
	"errors"
	"io"
	"iter"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/client/fetch"
	"github.com/ferrowood/holdfast/internal/client/locate"
	"github.com/ferrowood/holdfast/internal/client/streams"
	"github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A Finder says where files and versions are. See [locate.Finder].
type Finder interface {
	NewSearch(slot.ContentID, slot.Hash) *locate.Search
	NewGuess(slot.ContentID) *locate.Search
	Expect([]slot.ContentID) (done func())
	LocationsOf(context.Context, slot.ContentID) iter.Seq[api.Location]
	Terms(context.Context, []api.TemporaryFile) ([]api.TermReport, error)
}

// A Fetcher reads files. See [fetch.Fetcher].
type Fetcher interface {
	GetRange(_ context.Context, _ slot.ContentID, _ io.Writer, from, to int64) error
	CopyTo(_ context.Context, _ slot.ContentID, _ slot.Hash, _ *streams.Sink, from, to int64) error
	CopyInOrder(_ context.Context, _ io.Writer, count int, copierOf func(i int) fetch.Copier) error
	OpenPartList(context.Context, api.Location) (*fetch.PartList, error)
}

// An Uploader stores files and versions. See [upload.Uploader].
type Uploader interface {
	MayStore(size int64) error
	Put(_ context.Context, _ io.ReaderAt, size int64, _ upload.Options) (slot.ContentID, error)
	PutVersion(_ context.Context, _ *upload.Version, encoded []byte) error
}

// A Reporter gives the health of one root of a file.
type Reporter interface {
	StatRoot(context.Context, api.RootRequest) (api.FileReport, error)
}

// Names has what all the names that a client opens share. It is safe for concurrent use.
type Names struct {
	// Succession says whose names the client writes to. For its own key's there is no signature.
	Succession identity.Succession

	core     *core.Core
	finder   Finder
	fetcher  Fetcher
	uploader Uploader
	reporter Reporter
	cache    caches
}

// New returns the names of the client's own key.
func New(c *core.Core, finder Finder, fetcher Fetcher, uploader Uploader, reporter Reporter) *Names {
	return &Names{Succession: identity.Succession{Owner: c.RPC.Self().ID()}, core: c, finder: finder, fetcher: fetcher, uploader: uploader, reporter: reporter}
}

// States returns those of the operator's names. With an error they may be only some.
func (ns *Names) States(ctx context.Context) ([]api.NameState, error) {
	return askOfNames(ctx, ns, api.ListNames, ns.Succession.Owner)
}

// Usage returns what the client's key has been charged, and its quota.
func (ns *Names) Usage(ctx context.Context) (api.OwnUsage, error) {
	return askOfNames(ctx, ns, api.ShowUsage, rpc.None{})
}

// askOfNames is [core.Ask], until ctx's deadline if it has one.
func askOfNames[Req, Reply any](ctx context.Context, ns *Names, call rpc.Call[Req, Reply], req Req) (Reply, error) {
	for retry := core.UnlessHurried(ctx, ns.core.Timing().UntilDeadline(ctx)); ; {
		reply, err := core.Ask(ctx, ns.core, call, req)
		if refusal, ok := errors.AsType[api.KeeperRefusal](err); ok && errors.Is(refusal, api.ErrNamesUnsure) {
			err = refusal.Unwrap() // A keeper did answer.
		} else if errors.Is(err, api.ErrPartialList) {
			return reply, api.ErrPartialList
		}
		if err == nil {
			return reply, nil
		} else if errs.CodeOf(err) != rpc.Unavailable || !retry(ctx) {
			return reply, errs.Interrupted(ctx, err)
		}
	}
}
