package api

import (
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// What a keeper answers. One that cannot act says Unavailable: ask another.
var (
	// Hello tells a client the network's signed set and its working keepers.
	Hello = rpc.Call[rpc.None, Welcome]{Path: "/v1/hello", Class: rpc.Control, Prompt: true}
	// Join enrols the calling host, or records its new address. The keeper
	// pings it there before it believes that. A revoked host is refused, but may be read from there.
	Join = rpc.Call[JoinRequest, Welcome]{Path: "/v1/join", Class: rpc.Control, FromRevoked: true}

	// Clock tells the keeper's time, in nanoseconds. Hosts use how it advances
	// to measure the queues on their links; what it reads does not matter.
	Clock = rpc.Call[rpc.None, int64]{Path: "/v1/clock", Class: rpc.Control}

	// Offer begins a store. It goes to the keeper that ranks first for the
	// content ID, so that those who store one file at once meet there.
	Offer = rpc.Call[OfferRequest, OfferReply]{Path: "/v1/offer", From: identity.Operator, Class: rpc.Control, Limit: 512 << 10}
	// Renew keeps a ticket alive. A ticket that has lapsed is a Conflict.
	Renew = rpc.Call[TicketID, rpc.None]{Path: "/v1/renew", From: identity.Operator, Class: rpc.Control}
	// Replace swaps one host of a file that has a group of its own. It is
	// [ErrHostSound] unless the keeper too finds fault with it, or the client insists.
	Replace = rpc.Call[ReplaceRequest, rpc.Peer]{Path: "/v1/replace", From: identity.Operator, Class: rpc.Control}
	// BeginCommit is for a sender that has taken long, or may not be the only one, before it has any slot proved. It is a Conflict if
	// another has stored the file meanwhile. Hosts keep what they prove, so to find that out later would leave a second copy.
	BeginCommit = rpc.Call[TicketID, rpc.None]{Path: "/v1/begin-commit", From: identity.Operator, Class: rpc.Control}
	// Commit has all n slots proved, their encoding checked, and the entry committed.
	Commit = rpc.Call[TicketID, CommitReply]{Path: "/v1/commit", From: identity.Operator, Class: rpc.Control}
	// ConfirmCopy succeeds if this keeper's catalog has those files at those places, on those hosts. Otherwise it
	// is Unavailable. See [AskSecondKeeper].
	ConfirmCopy = rpc.Call[Copy, rpc.None]{Path: "/v1/witness", From: identity.Operator, Class: rpc.Control}
	// Abandon gives a ticket back.
	Abandon = rpc.Call[AbandonRequest, rpc.None]{Path: "/v1/abandon", From: identity.Operator, Class: rpc.Control}

	// Lookup finds up to MaxLookup files, and answers in the same order.
	Lookup = rpc.Call[LookupRequest, []Whereabouts]{Path: "/v1/lookup", Class: rpc.Control, Limit: 16 << 20, RequestLimit: rpc.SmallMessage}
	// Complain reports a host that served a reader or rebuilder badly.
	Complain = rpc.Call[Complaint, rpc.None]{Path: "/v1/complain", Class: rpc.Control}
	// Stat reports on one file. A keeper cannot tell which of several roots is
	// the file's, so it lists them, and reports on the one that is worst off.
	Stat = rpc.Call[slot.ContentID, FileReport]{Path: "/v1/stat", Class: rpc.Control, Limit: 1 << 20, RequestLimit: rpc.SmallMessage}
	// StatRoot is Stat for a caller who knows which root to report on.
	StatRoot = rpc.Call[RootRequest, FileReport]{Path: "/v1/stat/root", Class: rpc.Control, Limit: 1 << 20, RequestLimit: rpc.SmallMessage}
	// Status reports on the swarm.
	Status = rpc.Call[rpc.None, SwarmReport]{Path: "/v1/status", Class: rpc.Control, Limit: 64 << 20, RequestLimit: rpc.SmallMessage}
	// LastStatus is for when no keeper gives a [Status]. One without a session
	// answers too, with what it last knew and a warning that says so.
	LastStatus = rpc.Call[rpc.None, SwarmReport]{Path: "/v1/last-status", Class: rpc.Control, Limit: 64 << 20, RequestLimit: rpc.SmallMessage}

	// AnnounceSet gives a keeper a new set, and succeeds once hosts have saved it.
	// It is a Conflict if the keeper has a newer one.
	AnnounceSet = rpc.Call[identity.SignedSet, rpc.None]{Path: "/v1/set/announce", From: identity.Admin, Class: rpc.Control}
	// Revoke adds keys to those that nobody may trust.
	Revoke = rpc.Call[identity.Signed[identity.Revocations], rpc.None]{Path: "/v1/revoke", From: identity.Admin, Class: rpc.Control, Limit: identity.MaxRevoked}
	// PreviewSet returns what would keep the swarm from taking a file under a set that has yet to be signed, or "" if nothing would.
	PreviewSet = rpc.Call[identity.Set, Limit]{Path: "/v1/set/preview", From: identity.Admin, Class: rpc.Control}
	// CheckRevocable is a Conflict while a lost catalog could need what some removed keeper has signed.
	CheckRevocable = rpc.Call[identity.ID, rpc.None]{Path: "/v1/revocable", From: identity.Admin, Class: rpc.Control}
	// Revoked returns the lists so far.
	Revoked = rpc.Call[rpc.None, identity.Revoked]{Path: "/v1/revoked", Class: rpc.Control, Limit: withRevoked, RequestLimit: rpc.SmallMessage}
)

// Welcome is a keeper's answer to Hello and Join.
type Welcome struct {
	Set       identity.SignedSet   `cbor:"1,keyasint"`
	Settings  settings.Network     `cbor:"2,keyasint"` // the keeper's own, for people to read; nodes go by Set
	Keepers   []rpc.Peer           `cbor:"3,keyasint"`
	Seen      string               `cbor:"4,keyasint,omitempty"`  // the IP address that a Hello came from
	Overruled []identity.SignedSet `cbor:"98,keyasint,omitempty"` // see [identity.Trust.Overruled]
	// Resting has the keepers that have given their work to those in Keepers. They still answer from the catalog.
	Resting []rpc.Peer `cbor:"5,keyasint,omitempty"`
	// NeedsIPv4 tells a host that has joined that it answered only over IPv6, and so can only stand in.
	NeedsIPv4 bool `cbor:"9,keyasint,omitempty"`
	// NeedsPublicAddr is likewise for a host that answered at a private address, in a public network.
	NeedsPublicAddr bool `cbor:"16,keyasint,omitempty"`
}

// JoinRequest is a host's request to join. Its ID is the connection's.
type JoinRequest struct {
	Addr   string `cbor:"1,keyasint"`
	Alt    string `cbor:"9,keyasint,omitempty"` // an IPv6 address, if Addr is an IPv4 one
	Region string `cbor:"2,keyasint"`
	// Voucher is nil for a guest.
	Voucher identity.Voucher `cbor:"40,keyasint,omitempty"`
}
