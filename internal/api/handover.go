package api

import (
	"errors"
	"strconv"
	"strings"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// How a shelf leaves a host, and comes back.
var (
	// DropShelf has a host hand a shelf over, if it still has the label named. The
	// host challenges the successor for every kept slot, and only if that passes
	// moves the shelf to the trash.
	DropShelf = rpc.Call[identity.Signed[Drop], DropReply]{Path: "/v1/drop", From: identity.Keeper, Class: rpc.Control, Limit: 1 << 20}
	// CopySlots has a successor copy slots from the shelf that it is to succeed. It
	// returns once those that could be had are synced. Whole slots are not read again.
	CopySlots = rpc.Call[CopyOrder, rpc.None]{Path: "/v1/copy", From: identity.Keeper, Class: rpc.Control, Limit: 1 << 20}

	// ListSuccessor returns its kept slots, for a host that has bytes which it cannot name.
	ListSuccessor = rpc.Call[SuccessorRequest, group.List]{Path: "/v1/successor/slots", Class: rpc.Read, Limit: 1 << 20, RequestLimit: rpc.SmallMessage}
	// AskSuccessor returns the offsets of the places at which it has no such slot.
	AskSuccessor = rpc.Call[SuccessorRequest, []int64]{Path: "/v1/successor/lacks", Class: rpc.Read}
	// AskOtherShelves returns which of the places it keeps on its other shelves of the group.
	AskOtherShelves = rpc.Call[SuccessorRequest, []OtherSlots]{Path: "/v1/successor/others", Class: rpc.Read, Limit: 1 << 20, RequestLimit: rpc.SmallMessage}
	// ProveSuccessor challenges it for those places. It syncs before it answers.
	ProveSuccessor = rpc.Call[SuccessorRequest, Answer]{Path: "/v1/successor/prove", Class: rpc.Read, Limit: 16 << 20, RequestLimit: rpc.SmallMessage}
)

// Drop names the very shelf to drop by its whole label, so that a late or
// replayed drop cannot hit a shelf that was ordered since.
type Drop struct {
	Label group.Label `cbor:"1,keyasint"`
	// Successor holds the same index of the group. With none, only a shelf that has
	// no kept slot is dropped.
	Successor *rpc.Peer `cbor:"2,keyasint"`
	// Voucher is the successor's. A shelf of an invited seat is handed to no guest.
	Voucher identity.Voucher `cbor:"3,keyasint,omitempty"`
	// Holders are the hosts of the group's seats, by index. If the successor also keeps a file's slot of
	// another seat, that seat's holder must prove it too, or the drop would leave the file on one host fewer.
	Holders []rpc.Peer `cbor:"4,keyasint,omitempty"`
	// Expired says that the group's term has ended, so that slots with a term need no successor. The host
	// reads the terms from its own slots. Any other slot needs one as ever.
	Expired bool `cbor:"75,keyasint,omitempty"`
}

// WithHolders returns the drop with its [Drop.Holders]. They get half of a [SuccessorRequest], in equal shares. A host
// whose names are too long for its share is left out, which can happen only in groups of over 50.
func (d Drop) WithHolders(holders []rpc.Peer) Drop {
	const keyAndFraming = 48
	d.Holders = make([]rpc.Peer, len(holders))
	for i, peer := range holders {
		if keyAndFraming+len(peer.Addr)+len(peer.Alt) <= rpc.SmallMessage/2/len(holders) {
			d.Holders[i] = peer
		}
	}
	return d
}

// HolderOf returns the host that the drop names for a seat, or nil.
func (d Drop) HolderOf(index int) *rpc.Peer {
	if index == d.Label.Shelf.Index {
		return d.Successor
	} else if index < 0 || index >= len(d.Holders) || d.Holders[index].Addr == "" {
		return nil
	}
	return &d.Holders[index]
}

// Purpose implements [identity.Statement].
func (Drop) Purpose() string { return "holdfast drop v1" }

// DropReply says what keeps a shelf on its host. It is empty once the shelf is gone.
type DropReply struct {
	Lacking group.List `cbor:"1,keyasint,omitempty"` // kept slots that the successor lacks; the first [group.MaxFiles]
	// PurgeNonce is what a [Purge] of those slots must quote.
	PurgeNonce uint64 `cbor:"2,keyasint,omitempty"`
}

// CopyOrder names some slots of a shelf, and a host that has the same index.
type CopyOrder struct {
	Shelf  group.ShelfID `cbor:"1,keyasint"`
	Places group.List    `cbor:"2,keyasint"`
	From   rpc.Peer      `cbor:"3,keyasint"`
}

// SuccessorRequest is from a host that is handing a shelf over. Hosts have no
// certificate, so the keeper's order is its right to ask.
type SuccessorRequest struct {
	Drop   identity.Signed[Drop] `cbor:"1,keyasint"`
	Places group.List            `cbor:"2,keyasint"` // at most MaxChallenge
	Seed   slot.Seed             `cbor:"3,keyasint"` // for ProveSuccessor
	// OtherSeat, if set, puts the request to the holder of that seat, and not to the successor.
	OtherSeat *int `cbor:"4,keyasint,omitempty"`
}

// OtherSlots are the offsets of some slots on the shelf of an index.
type OtherSlots struct {
	Index   int     `cbor:"1,keyasint"`
	Offsets []int64 `cbor:"2,keyasint"`
}

// ErrHandingOver is a shelf's answer to every read, challenge and write while its
// host challenges a successor. That lasts at most one move, once in a period.
var ErrHandingOver = &rpc.Error{Code: rpc.Busy, Message: "the shelf is being handed over", Cause: "handing_over"}

// ErrSuccessorOutOfReach matches the refusal of a drop by a host whose calls to the successor have had no answer for half a deadline.
var ErrSuccessorOutOfReach = &rpc.Error{Code: rpc.Unavailable, Message: "the successor cannot be reached", Cause: "successor_out_of_reach"}

// HoldsOtherShelf is the refusal of a shelf by a host that has another of its group.
func HoldsOtherShelf(index int) error {
	e := rpc.Errorf(rpc.Conflict, "the host has shelf %d of that group, and may hold only one", index)
	e.Cause = otherShelfCause + strconv.Itoa(index)
	return e
}

// OtherShelf returns the index that was given to [HoldsOtherShelf], if err came from that.
func OtherShelf(err error) (index int, ok bool) {
	if e, refused := errors.AsType[*rpc.Error](err); refused {
		digits, ok := strings.CutPrefix(e.Cause, otherShelfCause)
		index, err := strconv.Atoi(digits)
		return index, ok && err == nil
	}
	return 0, false
}

const otherShelfCause = "holds_shelf_"

// SuccessorPlaces returns how many slots a successor is asked for at a time. Under the
// lane code a proof has a cell for each lane, and the answer must stay as short as any.
func SuccessorPlaces(code erasure.Code) int {
	if code.SharesAreSymbols() {
		return min(MaxChallenge, 2*MaxChallenge/code.Symbols())
	}
	return MaxChallenge
}

// SuccessorProofBytes is [ProofBytes] for the answers to [ProveSuccessor].
func SuccessorProofBytes(code erasure.Code, slots int) int64 {
	return ProofBytes(slots * MaxChallenge / SuccessorPlaces(code))
}
