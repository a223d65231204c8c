package api

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// AccountOf tells the calling host what the keepers make of it. A host that
// has never joined is NotFound. It need not be running, or in good standing.
var AccountOf = rpc.Call[AccountRequest, Account]{Path: "/v1/account", Class: rpc.Control, Limit: 4 << 20}

// AccountRequest is empty, unless the host means to leave.
type AccountRequest struct {
	Shelves []group.ShelfID `cbor:"1,keyasint,omitempty"` // all that are on its disk
	Trashed []group.ShelfID `cbor:"2,keyasint,omitempty"` // and those in its trash
}

// Account is the keepers' account of one host.
type Account struct {
	Standing Standing `json:"standing" cbor:"1,keyasint"`
	Conduct  `cbor:"2,keyasint"`
	Seats    int `json:"seats" cbor:"3,keyasint"` // shelves that the swarm counts on it for
	// Standbys lost their seats while the host was away, and get them back when their new holders fail.
	Standbys int `json:"standbys" cbor:"22,keyasint,omitempty"`
	// Needed counts the shelves named whose seat is still the host's, or has
	// passed to a host that lacks some of their slots.
	Needed int `json:"shelves_needed" cbor:"4,keyasint"`
	// Complete means that the catalog knows of every file, and was up to date for this call.
	Complete bool `json:"complete" cbor:"5,keyasint"`
	// NoSuccessors means that too few other hosts are answering to take its shelves.
	NoSuccessors bool `json:"no_successors,omitempty" cbor:"6,keyasint"`
	// Stranded counts the shelves named that must stay, since too many of their groups' hosts are gone.
	Stranded int `json:"shelves_stranded,omitempty" cbor:"20,keyasint"`
	// Superseded counts the shelves named that no successor can take, as their groups are lost,
	// and whose files, if any, all have whole copies in other groups.
	Superseded int           `json:"shelves_superseded,omitempty" cbor:"21,keyasint,omitempty"`
	Grace      time.Duration `json:"-" cbor:"7,keyasint"`
	// NeedsPublicAddr is as in [Welcome].
	NeedsPublicAddr bool `json:"needs_public_address,omitempty" cbor:"16,keyasint,omitempty"`
}

// Conduct is what is held against a host now. Time wipes both counts.
type Conduct struct {
	Lies        int `json:"lies" cbor:"1,keyasint"`         // times it was caught giving wrong bytes
	BanAt       int `json:"ban_at" cbor:"2,keyasint"`       // lies
	FailedReads int `json:"failed_reads" cbor:"3,keyasint"` // times a keeper confirmed that it failed its readers
	DismissAt   int `json:"dismiss_at" cbor:"4,keyasint"`   // failed reads, at which all its shelves move
	// ShutOutFor is the length of the suspension or dismissal that it is under for failing its readers, or zero.
	ShutOutFor time.Duration `json:"-" cbor:"70,keyasint,omitempty"`
}

// ErrNoCallBack matches the refusal of a host that a keeper could not ping.
var ErrNoCallBack = &rpc.Error{Code: rpc.Unavailable, Message: "no keeper's call comes through to this host", Cause: "no_call_back"}

// NoCallBack returns that refusal. Another keeper might do better. It gives no
// reason, which would tell a stranger what there is at any address that it names.
func NoCallBack(addr string) error {
	e := rpc.Errorf(rpc.Unavailable, "a keeper could not call this host back at %s", addr)
	e.Cause = ErrNoCallBack.Cause
	return e
}
