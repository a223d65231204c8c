package api

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// OfferRequest describes 1 to [MaxBatch] files, already encoded with the network's code.
type OfferRequest struct {
	// Several small files may share a ticket, and with it every call, signature and sync. They have one term.
	Files []slot.Entry `cbor:"1,keyasint"`
	// Avoid names hosts that have just failed this client. It only chooses among the
	// few shared groups that a keeper would open anyway, unless the client insists.
	Avoid []identity.ID `cbor:"2,keyasint"`
	// Insist has Avoid obeyed in any case. If that changes the hosts, the copy is this
	// operator's alone: another who stores the same file makes its own.
	Insist bool `cbor:"3,keyasint,omitempty"`
	// Following is the bytes of the same file, and of those that began before it, that are still to come, if that is known. A part that
	// must be sent is refused unless the quota has room for those too, as parts are never given back.
	Following int64 `cbor:"50,keyasint,omitempty"`
	// SkipProof spares the keeper from proving a duplicate, which the client is about
	// to do. A client whose challenge has failed leaves it unset.
	SkipProof bool `cbor:"4,keyasint,omitempty"`
	// Refer lets the keeper answer that the first file is another's to take. Only
	// clients that meet at one keeper learn that they are storing the same file.
	Refer bool `cbor:"5,keyasint,omitempty"`
	// Alone asks for a group of its own for one small file, whose stores hosts keep spoiling. A keeper need not grant it.
	Alone bool `cbor:"6,keyasint,omitempty"`
	// NoGuests insists on avoiding every guest, as well as the hosts in Avoid. If the invited hosts cannot fill a group, the earliest guests do.
	NoGuests bool `cbor:"7,keyasint,omitempty"`
	// Patient has the keeper wait for the proofs of a host that is silent, since the store has given up on such hosts before.
	Patient bool `cbor:"17,keyasint,omitempty"`
	// BatchFailed means that the file was in a batch of this client's that came to nothing, so it need not wait for that.
	BatchFailed bool `cbor:"70,keyasint,omitempty"`
	// Advance comes with a new version of a name. Without it a version is taken only as a further copy.
	Advance *Advance `cbor:"60,keyasint,omitempty"`
	// TriedEarlierCode means that the client has found no copy under the earlier code that it was told to try.
	TriedEarlierCode bool `cbor:"30,keyasint,omitempty"`
	// Relay asks for a ticket that has [Relays]. A keeper need not grant it.
	Relay bool `cbor:"80,keyasint,omitempty"`
}

// MaxBatch is the most files in an offer, and so on a ticket.
const MaxBatch = 64

// Outcome is a keeper's answer for one offered file.
type Outcome uint8

const (
	// OfferAgain means that another client is sending the file, or that it must be offered by itself.
	OfferAgain Outcome = iota
	// Stored means that the swarm has it, and unless SkipProof that all n slots have just been proved.
	Stored
	// Ticketed means that it is on the reply's ticket.
	Ticketed
	// Recode means that it must be offered under another code: the next of the reply's.
	Recode
)

// OfferReply answers for each file of an offer, or refers the offer to another keeper.
type OfferReply struct {
	Outcomes []Outcome `cbor:"1,keyasint,omitempty"` // in the order of the files
	// Copies says where those that are [Stored] lie, for the client's own challenge.
	Copies []Copy `cbor:"2,keyasint,omitempty"`
	// Keeper is whom to ask instead, if the offer allowed a referral.
	Keeper *rpc.Peer `cbor:"4,keyasint,omitempty"`
	// Codes has one for each file whose outcome is [Recode], and Set then shows that they are the network's.
	Codes []erasure.Code     `cbor:"30,keyasint,omitempty"`
	Set   identity.SignedSet `cbor:"31,keyasint,omitempty"`

	Ticket identity.Signed[Ticket] `cbor:"5,keyasint"`
	ID     TicketID                `cbor:"6,keyasint"`
	Hosts  []rpc.Peer              `cbor:"7,keyasint"` // by index
	Lease  time.Duration           `cbor:"8,keyasint"` // the ticket lapses unless it is renewed this often
	Alone  bool                    `cbor:"9,keyasint"` // the file has a group of its own, so Replace works
	// Contested means that another sender of the file has used up its turn, and is still at work.
	Contested bool `cbor:"115,keyasint,omitempty"`
	// Provisional means that no room is held for the ticket. Its sender has no slot proved until [BeginCommit] has succeeded.
	Provisional bool `cbor:"116,keyasint,omitempty"`
	// Queued means that the ticket had to wait for processors. Fewer tickets with more files on each would need less of those.
	Queued bool `cbor:"17,keyasint,omitempty"`
}

// ErrNoWitnesses refuses a store for want of hosts. It says nothing against the keeper.
var ErrNoWitnesses = &rpc.Error{Code: rpc.Unavailable, Cause: "no_witnesses",
	Message: "half or more of the hosts that witness the catalog do not answer, so stores wait for them. " +
		"If they are gone for good, the admin can run `holdfast end-wait --yes`"}

// ErrOverloaded refuses an offer that would have to wait long for processors. It says nothing against the offer's files.
var ErrOverloaded = &rpc.Error{Code: rpc.Busy, Cause: "overloaded", RetryAfter: 250 * time.Millisecond,
	Message: "the swarm's processors are busy with other stores; try again shortly"}

// Stored reports whether the swarm has every file that was offered.
func (r OfferReply) Stored() bool {
	return len(r.Outcomes) > 0 && !slices.ContainsFunc(r.Outcomes, func(o Outcome) bool { return o != Stored })
}

// SlotsSentAgain is how many of the ticket's slots it costs to give up on one host.
func (r OfferReply) SlotsSentAgain() int {
	if r.Alone {
		return 1
	}
	return len(r.Hosts)
}

// MustWait reports whether every file must be offered again.
func (r OfferReply) MustWait() bool {
	return !slices.Contains(r.Outcomes, Stored) && !slices.Contains(r.Outcomes, Ticketed)
}

// TicketID names a ticket to the keeper that gave it.
type TicketID struct {
	_      struct{} `cbor:",toarray"`
	Group  group.ID
	Offset int64
}

// Ticket lets one operator put the slots of some files in their places.
type Ticket struct {
	Group    group.ID    `cbor:"1,keyasint"`
	Places   group.List  `cbor:"2,keyasint"`
	Operator identity.ID `cbor:"3,keyasint"`
	Relays   *Relays     `cbor:"4,keyasint,omitempty"` // nil if each slot must come from the operator
}

// Purpose implements [identity.Statement].
func (Ticket) Purpose() string { return "holdfast ticket v1" }

// SlotUpload precedes a slot's bytes.
type SlotUpload struct {
	Ticket identity.Signed[Ticket] `cbor:"1,keyasint"`
	Index  int                     `cbor:"2,keyasint"`
}

// ReplaceRequest names the slot whose host failed.
type ReplaceRequest struct {
	Ticket TicketID `cbor:"1,keyasint"`
	Index  int      `cbor:"2,keyasint"`
	Insist bool     `cbor:"3,keyasint,omitempty"` // as in an offer
}

// ErrHostSound matches the refusal to replace a host that passes the keeper's own test.
var ErrHostSound = &rpc.Error{Code: rpc.Conflict, Message: "that host takes slots from the keeper; send it the slot again", Cause: "host_sound"}

// CommitReply says that a store is committed, unless some first proofs failed or the fingerprints
// disagree. Then the ticket still stands, and the client may replace hosts or abandon it.
//
// A commit vouches for the roots in its ticket, and never for their content IDs: no keeper or host has read the files.
type CommitReply struct {
	Stored   bool      `cbor:"1,keyasint"`
	Failed   []int     `cbor:"2,keyasint,omitempty"` // indexes
	Mismatch *Mismatch `cbor:"3,keyasint,omitempty"`
	// Contended tells the writer of a version that it has overtaken another. It should pause before its next, or the other may never catch up.
	Contended bool `cbor:"60,keyasint,omitempty"`
}

// Mismatch has fingerprints of a ticket's slots that are no codeword. Either a file was wrongly
// encoded or a host has lied, and only the client can tell which.
type Mismatch struct {
	Seed         slot.Seed `cbor:"1,keyasint"`
	Fingerprints [][]byte  `cbor:"2,keyasint"` // by index
}

// AbandonRequest gives a ticket back.
type AbandonRequest struct {
	Ticket TicketID `cbor:"1,keyasint"`
	Failed []int    `cbor:"2,keyasint,omitempty"` // the indexes of hosts for the keeper to test
}

// SealOrder carries a packing list to a shelf.
type SealOrder struct {
	Index int                         `cbor:"1,keyasint"`
	Seal  identity.Signed[group.Seal] `cbor:"2,keyasint"`
	List  []byte                      `cbor:"3,keyasint"` // encoded
}
