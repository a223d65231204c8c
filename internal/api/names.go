package api

import (
	"fmt"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var (
	// ReadName reads a name's head with a quorum. It is NotFound if the name surely has no version.
	ReadName = rpc.Call[NameRequest, NameState]{Path: "/v1/name", Class: rpc.Control}
	// ListNames returns an owner's names, in the order of their labels.
	ListNames = rpc.Call[identity.ID, []NameState]{Path: "/v1/names", From: identity.Operator, Class: rpc.Control, Limit: 4 << 20, RequestLimit: rpc.SmallMessage}
	// ListHeads returns the latest version of each name that some keys own or were the last to write to, where the keepers are sure of it.
	ListHeads = rpc.Call[[]identity.ID, []identity.Checkpoint]{Path: "/v1/names/heads", From: identity.Admin, Class: rpc.Control, Limit: identity.MaxRevoked}
)

// MaxNames is the most names that one operator may have. Each is a key in etcd.
const MaxNames = 1000

// NameRequest asks about one name.
type NameRequest struct {
	Name slot.Name `cbor:"1,keyasint"`
	// ToWrite has a name with no version answered with a zero head. The commit is conditional, so that need not be sure.
	ToWrite bool `cbor:"2,keyasint,omitempty"`
	// Skipped asks for [NameState.Skipped], for which the keeper may have to read from hosts.
	Skipped bool `cbor:"3,keyasint,omitempty"`
	// EvenIfUnsure asks for the catalog's head in place of [ErrNamesUnsure]. That version was committed, but may not be the latest.
	EvenIfUnsure bool `cbor:"4,keyasint,omitempty"`
	// ToResume asks for [NameState.Loss] beside a head, which the owner has found to be lost.
	ToResume bool `cbor:"10,keyasint,omitempty"`
	// Fence has every version refused that was decided before this call, as if the caller had overtaken it. It
	// waits its turn as a version does. A caller that is not the name's owner shows its Succession.
	Fence *Fence `cbor:"11,keyasint,omitempty"`
}

// Fence is for [NameRequest].
type Fence struct {
	Writer     uint64   `cbor:"1,keyasint"`
	Succession [64]byte `cbor:"2,keyasint,omitzero"`
}

// NameState is what the keepers know of a name. It has either a head or a loss, unless both were asked for.
type NameState struct {
	Label string          `cbor:"1,keyasint"`
	Head  slot.VersionRef `cbor:"2,keyasint,omitzero"` // the latest version
	Loss  *NameLoss       `cbor:"3,keyasint,omitempty"`
	// NeverLost means that no version above the head has ever been acknowledged.
	NeverLost bool `cbor:"5,keyasint,omitempty"`
	// Skipped has the versions that are stored, but that a resume did not go on from.
	Skipped []VersionRange `cbor:"4,keyasint,omitempty"`
	// PartialList is set on each name of a list that may lack others: see [ErrPartialList].
	PartialList bool `cbor:"10,keyasint,omitempty"`
	// Fences counts those since the head was committed: see [NameRequest.Fence].
	Fences uint64 `cbor:"11,keyasint,omitempty"`
}

// NameLoss says that the catalog may have forgotten a name's latest version.
type NameLoss struct {
	// Found has the highest signed version in each [slot.ResumeStep] numbers that have any, highest first.
	Found []uint64 `cbor:"1,keyasint,omitempty"`
	// ResumeAt is the number that a version must have to resume the name. It is zero while the keepers wait for hosts.
	ResumeAt uint64 `cbor:"2,keyasint,omitempty"`
}

// Highest returns the highest version that was found, or zero.
func (l NameLoss) Highest() uint64 {
	if len(l.Found) == 0 {
		return 0
	}
	return l.Found[0]
}

// VersionRange is the versions from First through Last.
type VersionRange struct {
	First uint64 `json:"first" cbor:"1,keyasint"`
	Last  uint64 `json:"last" cbor:"2,keyasint"`
}

// String returns the range for people to read.
func (r VersionRange) String() string {
	if r.First == r.Last {
		return fmt.Sprintf("version %d", r.First)
	}
	return fmt.Sprintf("versions %d to %d", r.First, r.Last)
}

// Advance asks that an offered version become its name's head when it is committed.
type Advance struct {
	Head   []byte `cbor:"1,keyasint"` // the version's [slot.Head], encoded, which has its signed statement
	Writer uint64 `cbor:"2,keyasint"` // random, and the same for all of one writer's versions; see [CommitReply.Contended]
	// Abandons is the head that this version passes over because it is lost, if any.
	Abandons slot.VersionRef `cbor:"10,keyasint,omitzero"`
	// Fences, unless it is nil, must still be [NameState.Fences].
	Fences *uint64 `cbor:"11,keyasint,omitempty"`
	// Removes has the version charged to the small allowance that an operator has for removals beyond its quota.
	Removes bool `cbor:"12,keyasint,omitempty"`
}

var (
	// ErrOvertaken refuses a version that does not follow its name's head.
	ErrOvertaken = &rpc.Error{Code: rpc.Failed, Cause: "overtaken", Message: "the name has changed since this version was made"}
	// ErrPartialList comes with, or in place of, a list of names that was made during a recovery.
	ErrPartialList = &rpc.Error{Code: rpc.Unavailable, Cause: "partial_list",
		Message: "there may be other names: the keepers' catalog was lost, and hosts are still away. Try again once they are back, or the admin has run `holdfast end-wait`"}
	// ErrNamesUnsure matches the refusal of a keeper that has a quorum, but cannot tell yet whether its catalog is old.
	ErrNamesUnsure = &rpc.Error{Code: rpc.Unavailable, Cause: "names_unsure",
		Message: "the keepers cannot be sure of any name's latest version yet; try again later. `holdfast status` says whether they wait for hosts, or for the admin's `holdfast end-wait`"}
)
