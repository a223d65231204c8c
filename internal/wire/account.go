package wire

import (
	"time"

	"github.com/ferrowood/holdfast/internal/group"
)

// AccountOf tells the calling host what the keepers make of it. A host that
// has never joined is NotFound. It need not be running, or in good standing.
var AccountOf = Call[AccountRequest, Account]{Path: "/v1/account", Class: Control, Limit: 4 << 20}

// AccountRequest is empty, unless the host means to leave.
type AccountRequest struct {
	Shelves []group.ShelfID `cbor:",omitempty"` // all that are on its disk
}

// Account is the keepers' account of one host.
type Account struct {
	Standing Standing `json:"standing"`
	Conduct
	Seats int `json:"seats"` // shelves that the swarm counts on it for
	// Needed counts the shelves named whose seat is still the host's, or has
	// passed to a host that lacks some of their slots.
	Needed int `json:"shelves_needed"`
	// Sure means that the catalog is complete, and was up to date for this call.
	Sure bool `json:"sure"`
	// NoHeirs means that too few other hosts are answering to take its shelves.
	NoHeirs bool          `json:"no_heirs,omitempty"`
	Grace   time.Duration `json:"-" cbor:"grace"`
}

// Conduct is what is held against a host now. Time wipes both counts.
type Conduct struct {
	Strikes     int `json:"strikes"`     // times it was caught giving wrong bytes
	BanAt       int `json:"ban_at"`      // strikes
	Convictions int `json:"convictions"` // times a keeper confirmed that it failed its readers
	DismissAt   int `json:"dismiss_at"`  // convictions, at which all its shelves move
}

// ErrNoCallBack matches the refusal of a host that a keeper could not ping.
var ErrNoCallBack = &Error{Code: Unavailable, Message: "no keeper's call comes through to this host", Cause: "no_call_back"}

// NoCallBack returns that refusal. Another keeper might do better. It gives no
// reason, which would tell a stranger what there is at any address that it names.
func NoCallBack(addr string) error {
	e := Errorf(Unavailable, "a keeper could not call this host back at %s", addr)
	e.Cause = ErrNoCallBack.Cause
	return e
}
