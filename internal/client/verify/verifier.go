// Package verify finds out the health of files that are stored. [Verifier.Verify] challenges their hosts itself. [Verifier.Stat]
// takes the keepers' word on the slots, but not on whether a root is the file's: for that it has [Roots], or reads the file.
package verify

import (
	"context"
	"iter"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/fetch"
	"github.com/ferrowood/holdfast/internal/client/locate"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// ErrUnverified is the verdict on a file that there was no time for.
var ErrUnverified error = &rpc.Error{Code: rpc.Unavailable, Cause: "unverified", Message: "the file had not been verified yet"}

// A Finder says where files are. See [locate.Finder].
type Finder interface {
	LocateAll(context.Context, []slot.ContentID) (pages []locate.Answer, misses []error)
	FirstPage(context.Context, slot.ContentID) locate.Answer
	TakeLocation(context.Context, slot.ContentID, *locate.Answer) (api.Location, bool)
	LocationsOf(context.Context, slot.ContentID) iter.Seq[api.Location]
	Terms(context.Context, []api.TemporaryFile) ([]api.TermReport, error)
	ReadInCrowd(read func() error) error
}

// A ListReader reads lists of parts. See [fetch.Fetcher].
type ListReader interface {
	ReadPartList(context.Context, api.Location) (*fetch.PartList, error)
	OpenPartList(context.Context, api.Location) (*fetch.PartList, error)
}

// Verifier is safe for concurrent use.
type Verifier struct {
	core   *core.Core
	finder Finder
	lists  ListReader
	roots  *Roots
}

// New returns a verifier that need not read the files whose roots it is given.
func New(c *core.Core, finder Finder, lists ListReader, roots *Roots) *Verifier {
	return &Verifier{core: c, finder: finder, lists: lists, roots: roots}
}
