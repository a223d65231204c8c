// Package api lists the calls that hosts and keepers serve, and their messages. It
// also chooses the keeper to call.
package api

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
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
	// BeginCommit is for a sender of one file that may not be the only one, before it has any slot proved. It is a Conflict if
	// another has stored the file meanwhile. Hosts keep what they prove, so to find that out later would leave a second copy.
	BeginCommit = rpc.Call[TicketID, rpc.None]{Path: "/v1/begin-commit", From: identity.Operator, Class: rpc.Control}
	// Commit has all n slots proved, their encoding checked, and the entry committed.
	Commit = rpc.Call[TicketID, CommitReply]{Path: "/v1/commit", From: identity.Operator, Class: rpc.Control}
	// Witness succeeds if this keeper's catalog has those files at those places, on those hosts. Otherwise it
	// is Unavailable. See [AskWitness].
	Witness = rpc.Call[Copy, rpc.None]{Path: "/v1/witness", From: identity.Operator, Class: rpc.Control}
	// Abandon gives a ticket back.
	Abandon = rpc.Call[AbandonRequest, rpc.None]{Path: "/v1/abandon", From: identity.Operator, Class: rpc.Control}

	// Lookup finds up to MaxLookup files, and answers in the same order.
	Lookup = rpc.Call[LookupRequest, []Whereabouts]{Path: "/v1/lookup", Class: rpc.Control, Limit: 16 << 20, RequestLimit: rpc.SmallMessage}
	// Complain reports a host that served a reader or rebuilder badly.
	Complain = rpc.Call[Complaint, rpc.None]{Path: "/v1/complain", Class: rpc.Control}
	// Stat reports on one file. A keeper cannot tell which of several roots is
	// the file's, so it lists them, and reports on the one that is worst off.
	Stat = rpc.Call[slot.ContentID, FileReport]{Path: "/v1/stat", Class: rpc.Control}
	// StatRoot is Stat for a caller who knows which root to report on.
	StatRoot = rpc.Call[RootRequest, FileReport]{Path: "/v1/stat/root", Class: rpc.Control}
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
	// CheckRevocable is a Conflict while a lost catalog could need what some removed keeper has signed.
	CheckRevocable = rpc.Call[identity.ID, rpc.None]{Path: "/v1/revocable", From: identity.Admin, Class: rpc.Control}
	// Revoked returns the lists so far.
	Revoked = rpc.Call[rpc.None, identity.Revoked]{Path: "/v1/revoked", Class: rpc.Control, Limit: withRevoked, RequestLimit: rpc.SmallMessage}
)

// Welcome is a keeper's answer to Hello and Join.
type Welcome struct {
	Set      identity.SignedSet `cbor:"1,keyasint"`
	Settings settings.Network   `cbor:"2,keyasint"` // the keeper's own, for people to read; nodes go by Set
	Keepers  []rpc.Peer         `cbor:"3,keyasint"`
	Seen     string             `cbor:"4,keyasint,omitempty"` // the IP address that a Hello came from
	// Resting has the keepers that have given their work to those in Keepers. They still answer from the catalog.
	Resting []rpc.Peer `cbor:"5,keyasint,omitempty"`
	// NeedsIPv4 tells a host that has joined that it answered only over IPv6, and so can hold no seat.
	NeedsIPv4 bool `cbor:"9,keyasint,omitempty"`
}

// JoinRequest is a host's request to join. Its ID is the connection's.
type JoinRequest struct {
	Addr   string `cbor:"1,keyasint"`
	Alt    string `cbor:"9,keyasint,omitempty"` // an IPv6 address, if Addr is an IPv4 one
	Region string `cbor:"2,keyasint"`
	// Voucher is nil for a guest.
	Voucher identity.Voucher `cbor:"40,keyasint,omitempty"`
}

// OfferRequest describes 1 to [MaxBatch] files, already encoded with the network's code.
type OfferRequest struct {
	// Several small files may share a ticket, and with it every call, signature and sync.
	Files []slot.Entry `cbor:"1,keyasint"`
	// Avoid names hosts that have just failed this client. It only chooses among the
	// few shared groups that a keeper would open anyway, unless the client insists.
	Avoid []identity.ID `cbor:"2,keyasint"`
	// Insist has Avoid obeyed in any case. If that changes the hosts, the copy is this
	// operator's alone: another who stores the same file makes its own.
	Insist bool `cbor:"3,keyasint,omitempty"`
	// Following is the bytes of the same file that are to be offered after this part, if that is known. A part that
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
	// NoGuests insists on avoiding every guest, as well as the hosts in Avoid. A keeper grants it if the invited hosts can fill a group.
	NoGuests bool `cbor:"7,keyasint,omitempty"`
	// BatchFailed means that the file was in a batch of this client's that came to nothing, so it need not wait for that.
	BatchFailed bool `cbor:"70,keyasint,omitempty"`
	// Advance comes with a new version of a name. Without it a version is taken only as a further copy.
	Advance *Advance `cbor:"60,keyasint,omitempty"`
	// TriedEarlierCode means that the client has found no copy under the earlier code that it was told to try.
	TriedEarlierCode bool `cbor:"30,keyasint,omitempty"`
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
}

// Stored reports whether the swarm has every file that was offered.
func (r OfferReply) Stored() bool {
	return len(r.Outcomes) > 0 && !slices.ContainsFunc(r.Outcomes, func(o Outcome) bool { return o != Stored })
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

// Sources are most of a look-up's answer, and were two fifths of its cost until
// they were encoded by hand.
type Sources []Source

// MarshalCBOR gives the bytes of a []Source.
func (sources Sources) MarshalCBOR() ([]byte, error) {
	const usualSize = 64
	b := codec.AppendArray(make([]byte, 0, usualSize*len(sources)), len(sources))
	for _, s := range sources {
		b = s.appendCBOR(b)
	}
	return b, nil
}

func (s Source) appendCBOR(b []byte) []byte {
	fields := 2
	if s.Doubtful {
		fields++
	}
	if s.Silent {
		fields++
	}
	b = codec.AppendMap(b, fields)
	b = codec.AppendInt(codec.AppendInt(b, 1), s.Index)
	b = appendPeer(codec.AppendInt(b, 2), s.Peer)
	if s.Doubtful {
		b = codec.AppendBool(codec.AppendInt(b, 3), true)
	}
	if s.Silent {
		b = codec.AppendBool(codec.AppendInt(b, 4), true)
	}
	return b
}

func appendPeer(b []byte, p rpc.Peer) []byte {
	fields := 2
	if p.Alt != "" {
		fields++
	}
	if p.MinScope != rpc.NoScope {
		fields++
	}
	b = codec.AppendMap(b, fields)
	b = codec.AppendBytes(codec.AppendInt(b, 1), p.ID[:])
	b = codec.AppendString(codec.AppendInt(b, 2), p.Addr)
	if p.Alt != "" {
		b = codec.AppendString(codec.AppendInt(b, 3), p.Alt)
	}
	if p.MinScope != rpc.NoScope {
		b = codec.AppendInt(codec.AppendInt(b, 4), int(p.MinScope))
	}
	return b
}

// Complaint is a reader's word against a host. It only makes a keeper read for itself.
type Complaint struct {
	Host    identity.ID `cbor:"1,keyasint"`
	Group   group.ID    `cbor:"2,keyasint"`
	Offset  int64       `cbor:"3,keyasint"`
	Stripe  int64       `cbor:"4,keyasint"`
	Finding Finding     `cbor:"5,keyasint"`
	// Evidence, if a rebuilder has it, is the host's own word for the wrong share.
	Evidence *Evidence `cbor:"6,keyasint,omitempty"`
	// By is set by a keeper that passes on the complaint of an operator, or of a
	// host with seats. From anyone else it is ignored.
	By *identity.ID `cbor:"7,keyasint,omitempty"`
}

// Standing is what the keepers make of a host.
type Standing string

// The standings.
const (
	Good    Standing = "good"
	Slow    Standing = "slow"    // answers late, so it gets fewer new stores
	Silent  Standing = "silent"  // not heard from, but inside the grace
	Gone    Standing = "gone"    // silent past the grace: its shelves move
	Leaving Standing = "leaving" // asked for its shelves to move
	Banned  Standing = "banned"  // caught lying, more than once
)

// RootRequest names one of the roots under a content ID.
type RootRequest struct {
	CID  slot.ContentID `cbor:"1,keyasint"`
	Root slot.Hash      `cbor:"2,keyasint"`
}

// FileReport is the health of a file, by the healthiest copy of one root. Its
// JSON is what `holdfast stat` prints.
type FileReport struct {
	CID   slot.ContentID `json:"cid" cbor:"1,keyasint"`
	Size  int64          `json:"size" cbor:"2,keyasint"`
	K     int            `json:"k" cbor:"3,keyasint"`
	N     int            `json:"n" cbor:"4,keyasint"`
	State string         `json:"state" cbor:"5,keyasint"`
	Slots []SlotReport   `json:"slots" cbor:"6,keyasint"`
	Root  slot.Hash      `json:"root" cbor:"7,keyasint"`
	// Genuine is whether Root is an encoding of the content that the ID names. It is nil unless
	// the client has read all of the copy. State is then only that of the slots under Root.
	Genuine *bool `json:"genuine" cbor:"8,keyasint"`
	// Roots lists those under the content ID, if there are several: the one that
	// is reported on, and then the oldest, up to [MaxRoots] in all.
	Roots     []RootReport `json:"roots,omitempty" cbor:"9,keyasint"`
	MoreRoots int          `json:"more_roots,omitempty" cbor:"10,keyasint"`
	// MayLackRoots means that hosts may hold a root that is in no packing list. Roots
	// is then given even if there is only one.
	MayLackRoots bool `json:"may_lack_roots,omitempty" cbor:"11,keyasint"`
	// Kind is that of the entry under Root. A keeper reports on a list of parts as on any small file.
	Kind slot.Kind `json:"-" cbor:"50,keyasint,omitempty"`
	// Parts is added by a client that has read that list. State and Slots are then those of the worst part, and Size and Root the file's.
	Parts []PartReport `json:"parts,omitempty" cbor:"51,keyasint,omitempty"`
}

// PartReport is the health of one part of a large file.
type PartReport struct {
	CID    slot.ContentID `json:"cid" cbor:"1,keyasint"` // the part's ID, which its bytes alone do not hash to
	Offset int64          `json:"offset" cbor:"2,keyasint"`
	Size   int64          `json:"size" cbor:"3,keyasint"` // zero for a last part that cannot be read
	State  string         `json:"state" cbor:"4,keyasint"`
}

// The states of a file.
const (
	FileWhole       = "whole"       // all n slots are held, on recent evidence
	FileRepairing   = "repairing"   // k or more are
	FileUnavailable = "unavailable" // fewer are, but enough of the rest are only suspect
	FileLost        = "lost"        // over n−k are lost
)

// MaxRoots is the most roots in a report.
const MaxRoots = 128

// RootReport is the health of one of several roots under a content ID.
type RootReport struct {
	Root  slot.Hash `json:"root" cbor:"1,keyasint"`
	Size  int64     `json:"size" cbor:"2,keyasint"`
	State string    `json:"state" cbor:"3,keyasint"`
	Kind  slot.Kind `json:"-" cbor:"50,keyasint,omitempty"`
	// Genuine is whether it is an encoding of the content that the ID names. Only
	// a client that has read all of it can say.
	Genuine *bool `json:"genuine,omitempty" cbor:"4,keyasint"`
}

// SlotReport is the health of one slot.
type SlotReport struct {
	Index     int         `json:"index" cbor:"1,keyasint"`
	Host      identity.ID `json:"host" cbor:"2,keyasint"`
	State     string      `json:"state" cbor:"3,keyasint"`      // held, suspect or lost
	LastProof time.Time   `json:"last_proof" cbor:"4,keyasint"` // or the earliest that it can have been, if no running keeper saw it
	// WrittenOff slots are lost, and will not be rebuilt: they were wrongly encoded.
	WrittenOff bool `json:"written_off,omitempty" cbor:"5,keyasint"`
}

// SwarmReport is the health of the swarm. Its JSON is what `holdfast status` prints.
type SwarmReport struct {
	Files             int64        `json:"files" cbor:"1,keyasint"`
	Bytes             int64        `json:"bytes" cbor:"2,keyasint"`
	Groups            int64        `json:"groups" cbor:"3,keyasint"`
	SlotsLost         int64        `json:"slots_lost" cbor:"4,keyasint"`
	Holes             int64        `json:"holes" cbor:"5,keyasint"` // lost slots that a rebuild could not make
	Moving            int64        `json:"shelves_moving" cbor:"6,keyasint"`
	ProofsChecked     int64        `json:"proofs_checked" cbor:"7,keyasint"`
	ProofLag          float64      `json:"proof_lag_seconds" cbor:"8,keyasint"` // how far the slowest keeper is behind with its challenges
	Deadline          float64      `json:"deadline_seconds" cbor:"9,keyasint"`
	StormHeal         float64      `json:"storm_heal_seconds" cbor:"10,keyasint"` // if 5% of the hosts left now, all at once
	Keepers           int          `json:"keepers" cbor:"11,keyasint"`
	Storing           bool         `json:"storing" cbor:"12,keyasint"`            // a store would be taken now
	Complete          bool         `json:"sure" cbor:"13,keyasint"`               // the keepers have stopped waiting for hosts
	BannedShare       float64      `json:"banned_share" cbor:"14,keyasint"`       // of all bytes, held by the hosts that were banned within a day
	BansWaiting       int          `json:"bans_waiting" cbor:"15,keyasint"`       // for the admin, since that share was too large
	GoneShare         float64      `json:"gone_share" cbor:"16,keyasint"`         // likewise, by those that were declared gone within a deadline
	GoneSurge         bool         `json:"gone_surge" cbor:"17,keyasint"`         // which is far more than churn explains
	VerdictsWithheld  int          `json:"verdicts_withheld" cbor:"18,keyasint"`  // hosts with seats that are silent well past the grace, and not gone
	HostsDisputed     int          `json:"hosts_disputed" cbor:"19,keyasint"`     // fail other hosts' reads, though not their keeper's
	ComplaintsOverdue int          `json:"complaints_overdue" cbor:"20,keyasint"` // that a host fails its readers, with no verdict in half a deadline
	Warnings          []string     `json:"warnings,omitempty" cbor:"21,keyasint"`
	Hosts             []HostReport `json:"hosts" cbor:"22,keyasint"`

	Full bool `json:"full" cbor:"120,keyasint"` // stores are refused, and only because the swarm could not hold more or heal it in time
	// FullIn is the seconds until then, at the mean rate of the last day. It is nil if the swarm has not grown, or would last 50 years.
	FullIn *float64 `json:"full_in_seconds,omitempty" cbor:"161,keyasint,omitempty"`

	AwaitsHosts  bool `json:"awaits_hosts" cbor:"68,keyasint"`  // the catalog may be old, and too few hosts have shown their shelves
	AwaitsAdmin  bool `json:"awaits_admin" cbor:"69,keyasint"`  // the wait lasts until hosts come back, or the admin runs end-wait
	CatalogLost  bool `json:"catalog_lost" cbor:"90,keyasint"`  // at some time, so an unknown file is unavailable for good
	HostsUnheard int  `json:"hosts_unheard" cbor:"70,keyasint"` // known hosts that may have files that the catalog has forgotten

	SeatsAwaited     int64 `json:"seats_awaited" cbor:"23,keyasint"`     // that hosts must show, nearly all, before the catalog is complete
	SeatsHeard       int64 `json:"seats_heard" cbor:"24,keyasint"`       // those of them that have been shown
	FilesUnprotected int64 `json:"files_unprotected" cbor:"25,keyasint"` // that may have been acknowledged, and are in no packing list

	Strays           int64 `json:"shelves_leftover" cbor:"26,keyasint"`          // that have no seat, and have not been handed over
	StuckStrays      int64 `json:"shelves_leftover_stuck" cbor:"27,keyasint"`    // those of them that only a purge can free
	SlotsUnlisted    int64 `json:"slots_unlisted" cbor:"28,keyasint"`            // that hosts keep, though no packing list on their shelves names them
	AwaitingHandover int64 `json:"shelves_awaiting_handover" cbor:"29,keyasint"` // lost ones, for which no host is free until it has handed another over
	Trashed          int64 `json:"shelves_trashed" cbor:"30,keyasint"`           // within a day, as the hosts that answer say
	DropSurge        bool  `json:"drop_surge" cbor:"31,keyasint"`                // that is more than churn explains

	NamesSkipping int `json:"names_with_skipped_versions" cbor:"160,keyasint,omitempty"` // see [NameState.Skipped]

	KeeperVersions []KeeperVersion `json:"keeper_versions" cbor:"110,keyasint"` // of those that have a session

	KeepersAbsent  int  `json:"keepers_absent" cbor:"32,keyasint"`  // that have had no session, or as members no vote, for a grace
	KeepersFailing bool `json:"keepers_failing" cbor:"33,keyasint"` // some work has no keeper that can do it. The first warnings say why

	OldestUnproved float64 `json:"oldest_unproved_seconds" cbor:"34,keyasint"` // since the oldest proof that is still owed fell due
	HostsOverdue   int     `json:"hosts_overdue" cbor:"35,keyasint"`           // on which that is past its limit
	OldestLoss     float64 `json:"oldest_loss_seconds" cbor:"36,keyasint"`     // since the oldest slot that is lost, or on a silent host, was last known to be held

	SlotsWrittenOff int64 `json:"slots_written_off" cbor:"37,keyasint"` // wrongly encoded, and so not rebuilt
	CopiesRetired   int64 `json:"copies_retired" cbor:"38,keyasint"`    // lost copies of files that are whole elsewhere now; no other count has them
}

// HostReport is one host in a [SwarmReport].
type HostReport struct {
	ID       identity.ID `json:"id" cbor:"1,keyasint"`
	Addr     string      `json:"addr" cbor:"2,keyasint"`
	Region   string      `json:"region" cbor:"3,keyasint"`
	Standing Standing    `json:"standing" cbor:"4,keyasint"`
	Shelves  int         `json:"shelves" cbor:"5,keyasint"`
	Version  Version     `json:"version,omitzero" cbor:"50,keyasint,omitzero"`
	BanWaits bool        `json:"ban_waits,omitempty" cbor:"6,keyasint"` // for the admin

	// Invitation and InvitationID say which invitation the host is invited by. A guest has neither.
	Invitation   string                `json:"invitation,omitempty" cbor:"40,keyasint,omitempty"`
	InvitationID identity.InvitationID `json:"invitation_id,omitempty" cbor:"41,keyasint,omitempty"`
}
