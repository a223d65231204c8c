// Package locate finds where files are. A [Search] gives a reader one location after another until one serves: from the keepers
// (lookup.go), and if they cannot say, from a sweep of all hosts (sweep.go). Callers that want every location go through
// the keepers' pages instead (pages.go). Any location may be false, so the reader must check what it reads.
package locate

import (
	"context"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/client/core"
)

// Finder is one client's look-ups, which its searches share. It is safe for concurrent use.
type Finder struct {
	core      *core.Core
	byKeepers *keeperLocator
	byHosts   *hostLocator
	locators  []locator    // in the order in which they are asked
	searches  atomic.Int64 // under way
}

// New returns a finder that has asked nobody yet.
func New(c *core.Core) *Finder {
	outage := newOutage()
	byHosts := newHostLocator(c, outage)
	byKeepers := &keeperLocator{core: c, outage: outage, hostsWereAsked: byHosts.hasAsked}
	return &Finder{core: c, byKeepers: byKeepers, byHosts: byHosts, locators: []locator{byKeepers, byHosts}}
}

// A locator is one way to find where files are. It gives the locations that it finds to a [pass], which tries them.
// Any of them may be false, since the reader checks every byte.
//
// Only [keeperLocator] may set a pass's miss, and so have a fetch end in [rpc.NotFound]. Nobody but the keepers
// knows of every file, so the silence of anyone else proves nothing.
type locator interface {
	// tryFirst begins a pass with whatever the locator can find cheaply.
	tryFirst(context.Context, *pass) (served bool)
	// tryAgain asks afresh, and adds what came of that to a round's result, which has that of the locators before it.
	tryAgain(context.Context, *pass, *roundResult) (served bool)
}

// roundResult is what came of asking every locator once, if the file was not read.
type roundResult struct {
	heard      bool // a keeper answered
	anyNew     bool // with a location that had not failed before
	incomplete bool // or said that more sources may come
	knowsAll   bool // enough keepers said that they know all that the hosts do
}
