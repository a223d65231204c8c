package client

import (
	"context"
)

// A locator is one way to find where files are. It gives the locations that it finds to a [pass], which tries them.
// Any of them may be false, since the reader checks every byte.
//
// Only [keeperLocator] may set a pass's miss, and so have a fetch end in [NotFound]. Nobody but the keepers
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
