package api

import (
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// MaxLookup is the most files in a look-up.
const MaxLookup = 256

// LookupRequest names the files to find.
type LookupRequest struct {
	CIDs []slot.ContentID `cbor:"1,keyasint"`
	// Fresh has the keeper catch up first, if it can. It is for a reader whose
	// earlier locations let it down.
	Fresh bool `cbor:"2,keyasint,omitempty"`
	// From skips the locations before it. It is the Next of an earlier answer.
	From *group.Spot `cbor:"3,keyasint,omitempty"`
	// Root leaves out the locations under any other root, and so all that are false.
	Root *slot.Hash `cbor:"4,keyasint,omitempty"`
	// Current has a keeper that cannot catch up refuse as Unavailable, so that another is asked.
	Current bool `cbor:"5,keyasint,omitempty"`
}

// Whereabouts is where one content ID may be had. Any operator can add false
// locations, so they come a page at a time, and the oldest page first.
type Whereabouts struct {
	Locations  []Location  `cbor:"1,keyasint"`           // healthiest first; any of them may be false
	Never      bool        `cbor:"2,keyasint,omitempty"` // there are none, and the swarm is sure that there never were
	Next       *group.Spot `cbor:"3,keyasint,omitempty"` // where the next page begins, if there is one
	Incomplete bool        `cbor:"4,keyasint,omitempty"` // hosts have yet to show their shelves, so more sources may come
	Genuine    []slot.Hash `cbor:"5,keyasint,omitempty"` // roots to try first, one for each code: a keeper has read a copy under each
	// Loss takes the place of Never once the catalog has been lost, and says how it was. See [UnknownAfterLoss].
	Loss string `cbor:"6,keyasint,omitempty"`
	// KnowsAll means that the keeper has just caught up with a catalog that waits for no host, so asking the hosts would add nothing.
	// It is set only in answer to a Fresh look-up.
	KnowsAll bool `cbor:"70,keyasint,omitempty"`
}

// Location is one stored copy of a file.
type Location struct {
	Group   group.ID    `cbor:"1,keyasint"`
	Place   group.Place `cbor:"2,keyasint"`
	Sources Sources     `cbor:"3,keyasint"` // an index may have none, or several
}
