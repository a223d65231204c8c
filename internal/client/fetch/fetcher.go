// Package fetch reads files, whole or in parts, and gives out only bytes that it has checked against the content ID. It decides
// which files and parts are read at once. Package locate finds them, and package gather reads the slots at one location.
package fetch

import (
	"golang.org/x/sync/semaphore"

	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/locate"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// A Finder says where files are. See [locate.Finder].
type Finder interface {
	NewSearch(slot.ContentID, slot.Hash) *locate.Search
	Expect([]slot.ContentID) (done func())
}

// Fetcher has the limits that all of a client's fetches share. It is safe for concurrent use.
type Fetcher struct {
	core        *core.Core
	finder      Finder
	extraParts  *semaphore.Weighted // see maxExtraParts
	spareSpools *semaphore.Weighted // temporary files; nil unless parts are fetched ahead
}

// New returns a fetcher. It fetches parts ahead into as many temporary files as spareSpools allows, unless that is nil.
func New(c *core.Core, finder Finder, spareSpools *semaphore.Weighted) *Fetcher {
	return &Fetcher{core: c, finder: finder, extraParts: semaphore.NewWeighted(maxExtraParts), spareSpools: spareSpools}
}

// search is a [locate.Search] that knows which entries may serve.
type search struct {
	locate.Search
	fetcher *Fetcher
	cid     slot.ContentID
	isPart  func(slot.Entry) bool // nil unless it is for one part of a file
	parts   *PartList             // of a file in parts, once that is proved
}

func (r *Fetcher) newSearch(cid slot.ContentID, root slot.Hash) *search {
	return &search{Search: *r.finder.NewSearch(cid, root), fetcher: r, cid: cid}
}
