package api

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// These calls let a reader find files with no keeper. The roster is the list of all hosts. Keepers cut it into
// overlapping pages, and give each host one. A reader begins with any host, and asks those that its page names,
// and those that their pages name. See journal/reads-without-keepers.md.
var (
	// ListSeeds asks a keeper for at most [MaxSeeds] hosts from which a reader could begin.
	ListSeeds = rpc.Call[rpc.None, []rpc.Peer]{Path: "/v1/roster/seeds", Class: rpc.Control}
	// SaveRoster gives a host its page.
	SaveRoster = rpc.Call[identity.Signed[RosterPage], rpc.None]{Path: "/v1/roster/save", From: identity.Keeper, Class: rpc.Control, Direct: true}
	// ShowRoster asks a host for a page that it has. Any other is NotFound.
	ShowRoster = rpc.Call[RosterRequest, RosterReply]{Path: "/v1/roster/show", Class: rpc.Read, Limit: rpc.SmallMessage + withRevoked, RequestLimit: 1 << 10}
	// Locate asks a host which of some files it has a slot of. Its answer is only a hint, either way.
	Locate = rpc.Call[LocateRequest, LocateReply]{Path: "/v1/locate", Class: rpc.Read}
)

const (
	// MaxSeeds hosts have a survivor for about 40 days, if a tenth of them leave each day.
	MaxSeeds = 200
	// MaxRosterPage is the most hosts on a page. With the longest addresses they take 57 KB.
	MaxRosterPage = 256
	// MaxLocate is the most files in a [LocateRequest], at 5 bytes each.
	MaxLocate = 8192
	// MaxLocated is the most slots in a [LocateReply], at under 130 bytes each.
	MaxLocated = 400
)

// RosterPage names some of a network's hosts.
type RosterPage struct {
	Hosts []rpc.Peer `cbor:"1,keyasint"`
}

// Purpose implements [identity.Statement].
func (RosterPage) Purpose() string { return "holdfast roster page v1" }

// Validate implements [identity.CheckedStatement].
func (p RosterPage) Validate() error {
	if len(p.Hosts) > MaxRosterPage {
		return fmt.Errorf("a page of the roster has %d hosts: the most is %d", len(p.Hosts), MaxRosterPage)
	}
	return nil
}

// PageDigest names the contents of a page, whichever keeper has signed it. Zero means no page.
type PageDigest uint64

// Digest returns the page's digest.
func (p RosterPage) Digest() PageDigest {
	sum := merkle.Sum(codec.MustMarshal(p))
	return PageDigest(binary.BigEndian.Uint64(sum[:]) | 1)
}

// MaxPagesKept is how many pages a host has: the latest, and for a while the one that another keeper gave it before.
const MaxPagesKept = 2

// RosterRequest asks for a page.
type RosterRequest struct {
	Page      PageDigest `cbor:"1,keyasint"`
	SetNumber uint64     `cbor:"2,keyasint"`           // of the caller's set
	Revoked   bool       `cbor:"3,keyasint,omitempty"` // asks for the lists of revoked keys instead
}

// RosterReply has a page, and the host's set if that is later than the caller's.
type RosterReply struct {
	Page    identity.Signed[RosterPage] `cbor:"1,keyasint"`
	Set     identity.SignedSet          `cbor:"2,keyasint,omitempty"`
	Revoked identity.Revoked            `cbor:"3,keyasint,omitempty"`
}

// LocateRequest names some files.
type LocateRequest struct {
	Files []slot.IDPrefix `cbor:"1,keyasint"`           // rising
	From  *LocateCursor   `cbor:"2,keyasint,omitempty"` // the Next of the reply before
}

// CheckBounds implements [rpc.Bounded].
func (r LocateRequest) CheckBounds() error {
	if len(r.Files) > MaxLocate || !slices.IsSorted(r.Files) {
		return fmt.Errorf("a question names at most %d files, in rising order", MaxLocate)
	}
	return nil
}

// LocateCursor is a position among a host's slots, which are in the order of their shelves and then of their offsets.
type LocateCursor struct {
	Shelf  group.ShelfID `cbor:"1,keyasint"`
	Offset int64         `cbor:"2,keyasint"`
}

// LocateReply is a host's word for what it has.
type LocateReply struct {
	Slots   []HeldSlot    `cbor:"1,keyasint,omitempty"`
	Next    *LocateCursor `cbor:"2,keyasint,omitempty"`  // where to go on, if the host has not looked at all its shelves
	Pages   []PageDigest  `cbor:"3,keyasint,omitempty"`  // that it can show
	Revoked uint64        `cbor:"10,keyasint,omitempty"` // its [identity.Revoked.Digest]
}

// HeldSlot is where a host has a slot: on any shelf, sealed or not, seated or not, or in its trash.
type HeldSlot struct {
	Shelf group.ShelfID `cbor:"1,keyasint"`
	Place group.Place   `cbor:"2,keyasint"`
}
