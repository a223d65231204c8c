package wire

import (
	"time"

	"github.com/ferrowood/holdfast/internal/codec"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/slot"
)

// What a keeper answers. One that cannot act says Unavailable: ask another.
var (
	// Hello tells a client the network's signed set and its working keepers.
	Hello = Call[None, Welcome]{Path: "/v1/hello", Class: Control}
	// Join enrols the calling host, or records its new address. The keeper
	// pings it there before it believes that.
	Join = Call[JoinRequest, Welcome]{Path: "/v1/join", Class: Control}

	// Clock tells the keeper's time, in nanoseconds. Hosts use how it advances
	// to measure the queues on their links; what it reads does not matter.
	Clock = Call[None, int64]{Path: "/v1/clock", Class: Control}

	// Offer begins a store. It goes to the keeper that ranks first for the
	// content ID, so that those who store one file at once meet there.
	Offer = Call[OfferRequest, OfferReply]{Path: "/v1/offer", From: identity.Operator, Class: Control, Limit: 512 << 10}
	// Renew keeps a ticket alive. A ticket that has lapsed is a Conflict.
	Renew = Call[TicketID, None]{Path: "/v1/renew", From: identity.Operator, Class: Control}
	// Replace swaps one host of a file that has a group of its own. It is
	// [ErrHostSound] unless the keeper too finds fault with it, or the client insists.
	Replace = Call[ReplaceRequest, Peer]{Path: "/v1/replace", From: identity.Operator, Class: Control}
	// Commit has all n slots proved and the entry committed.
	Commit = Call[TicketID, CommitReply]{Path: "/v1/commit", From: identity.Operator, Class: Control}
	// Abandon gives a ticket back.
	Abandon = Call[AbandonRequest, None]{Path: "/v1/abandon", From: identity.Operator, Class: Control}

	// Lookup finds up to MaxLookup files, and answers in the same order.
	Lookup = Call[LookupRequest, []Whereabouts]{Path: "/v1/lookup", Class: Control, Limit: 16 << 20}
	// Complain reports a host that served a reader or rebuilder badly.
	Complain = Call[Complaint, None]{Path: "/v1/complain", Class: Control}
	// Stat reports on one file. A keeper cannot tell which of several roots is
	// the file's, so it lists them, and reports on the one that is worst off.
	Stat = Call[slot.ContentID, FileReport]{Path: "/v1/stat", Class: Control}
	// StatRoot is Stat for a caller who knows which root to report on.
	StatRoot = Call[RootRequest, FileReport]{Path: "/v1/stat/root", Class: Control}
	// Status reports on the swarm.
	Status = Call[None, SwarmReport]{Path: "/v1/status", Class: Control, Limit: 64 << 20}
	// LastStatus is for when no keeper gives a [Status]. One without a session
	// answers too, with what it last knew and a warning that says so.
	LastStatus = Call[None, SwarmReport]{Path: "/v1/last-status", Class: Control, Limit: 64 << 20}

	// AnnounceSet gives a keeper a new set, and succeeds once hosts have saved it.
	// It is a Conflict if the keeper has a newer one.
	AnnounceSet = Call[identity.SignedSet, None]{Path: "/v1/set/announce", From: identity.Admin, Class: Control}
	// Revoke adds keys to those that nobody may trust.
	Revoke = Call[identity.Signed[identity.Revocations], None]{Path: "/v1/revoke", From: identity.Admin, Class: Control, Limit: identity.MaxRevoked}
	// EndWait has the keepers stop waiting for hosts that they have not heard since the
	// catalog went back in time, so that they say not_found again.
	EndWait = Call[None, WaitEnded]{Path: "/v1/end-wait", From: identity.Admin, Class: Control}
	// Revoked returns the lists so far.
	Revoked = Call[None, identity.Revoked]{Path: "/v1/revoked", Class: Control, Limit: withRevoked}
)

// WaitEnded is what the keepers have given up on. Its JSON is what `holdfast end-wait` prints.
type WaitEnded struct {
	Waiting      bool  `json:"was_waiting"`
	SeatsUnheard int64 `json:"seats_unheard"`
}

// Welcome is a keeper's greeting.
type Welcome struct {
	Set      identity.SignedSet
	Settings settings.Network // the keeper's own, for people to read; nodes go by Set
	Keepers  []Peer
	Seen     string `cbor:",omitempty"` // the IP address that a Hello came from
}

// JoinRequest is a host's application. Its ID is the connection's.
type JoinRequest struct {
	Addr   string
	Region string
}

// OfferRequest describes a file, already encoded with the network's code.
type OfferRequest struct {
	Entry slot.Entry
	// Avoid names hosts that have just failed this client. It only chooses among the
	// few shared groups that a keeper would open anyway, unless the client insists.
	Avoid []identity.ID
	// Insist has Avoid obeyed in any case. If that changes the hosts, the copy is this
	// operator's alone: another who stores the same file makes its own.
	Insist bool `cbor:",omitempty"`
	// SkipProof spares the keeper from proving a duplicate, which the client is about
	// to do. A client whose challenge has failed leaves it unset.
	SkipProof bool `cbor:",omitempty"`
	// Riders are other small files, at most [MaxRiders], that may share the ticket
	// and with it every call, signature and sync. They are stored together or
	// offered again.
	Riders []slot.Entry `cbor:",omitempty"`
	// Refer lets the keeper answer that the file is another's to take. Only
	// clients that meet at one keeper learn that they are storing the same file.
	Refer bool `cbor:",omitempty"`
}

// MaxRiders is the most files that share a ticket with the one offered.
const MaxRiders = 63

// OfferReply says that the swarm has the file, has the client wait, or gives it a ticket.
type OfferReply struct {
	Stored bool `cbor:",omitempty"` // the swarm has it, and unless SkipProof all n slots have just been proved
	// Copies says where the file and its Stored riders are, for the client's own challenge.
	Copies []Copy `cbor:",omitempty"`
	Wait   bool   `cbor:",omitempty"` // another client is sending it: offer it again at once
	// Keeper is whom to ask instead, if the offer allowed a referral.
	Keeper *Peer `cbor:",omitempty"`

	Ticket identity.Signed[Ticket]
	ID     TicketID
	Hosts  []Peer        // by index
	Lease  time.Duration // the ticket lapses unless it is renewed this often
	Alone  bool          // the file has a group of its own, so Replace works
	Riders []int         `cbor:",omitempty"` // which of those offered are on the ticket, or Stored too; rising
}

// TicketID names a ticket to the keeper that gave it.
type TicketID struct {
	_      struct{} `cbor:",toarray"`
	Group  group.ID
	Offset int64
}

// ReplaceRequest names the slot whose host failed.
type ReplaceRequest struct {
	Ticket TicketID
	Index  int
	Insist bool `cbor:",omitempty"` // as in an offer
}

// ErrHostSound matches the refusal to replace a host that passes the keeper's own test.
var ErrHostSound = &Error{Code: Conflict, Message: "that host takes slots from the keeper; send it the slot again", Cause: "host_sound"}

// CommitReply says that a store is committed, unless some first proofs failed. Then the
// ticket still stands, to be mended or abandoned.
type CommitReply struct {
	Stored bool
	Failed []int `cbor:",omitempty"` // indexes
}

// AbandonRequest gives a ticket back.
type AbandonRequest struct {
	Ticket TicketID
	Failed []int `cbor:",omitempty"` // the indexes of hosts for the keeper to test
}

// MaxLookup is the most files in a look-up.
const MaxLookup = 256

// LookupRequest names the files to find.
type LookupRequest struct {
	CIDs []slot.ContentID
	// Fresh has the keeper catch up first, if it can. It is for a reader whose
	// earlier locations let it down.
	Fresh bool `cbor:",omitempty"`
	// From skips the locations before it. It is the Next of an earlier answer.
	From *group.Spot `cbor:",omitempty"`
}

// Whereabouts is where one content ID may be had. Any operator can add false
// locations, so they come a page at a time, and the oldest page first.
type Whereabouts struct {
	_         struct{}    `cbor:",toarray"`
	Locations []Location  // healthiest first; any of them may be false
	Never     bool        // there are none, and the swarm is sure that there never were
	Next      *group.Spot // where the next page begins, if there is one
	Surveying bool        // hosts are still showing their shelves, so more sources may come
}

// Location is one stored copy of a file.
type Location struct {
	_       struct{} `cbor:",toarray"`
	Group   group.ID
	Place   group.Place
	Sources Sources // an index may have none, or several
}

// Sources are most of a look-up's answer, and were two fifths of its cost until
// they were encoded by hand.
type Sources []Source

// MarshalCBOR gives the bytes of a []Source.
func (sources Sources) MarshalCBOR() ([]byte, error) {
	const usualSize = 64
	b := codec.AppendArray(make([]byte, 0, usualSize*len(sources)), len(sources))
	for _, s := range sources {
		b = codec.AppendInt(codec.AppendArray(b, 4), s.Index)
		b = codec.AppendString(codec.AppendBytes(codec.AppendArray(b, 2), s.Peer.ID[:]), s.Peer.Addr)
		b = codec.AppendBool(codec.AppendBool(b, s.Doubtful), s.Silent)
	}
	return b, nil
}

// Complaint is a reader's word against a host. It only ever starts a trial.
type Complaint struct {
	Host    identity.ID
	Group   group.ID
	Offset  int64
	Stripe  int64
	Finding Finding
	// Evidence, if a rebuilder has it, is the host's own word for the wrong share.
	Evidence *Evidence `cbor:",omitempty"`
	// By is set by a keeper that passes on the complaint of an operator, or of a
	// host with seats. From anyone else it is ignored.
	By *identity.ID `cbor:",omitempty"`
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
	CID  slot.ContentID
	Root slot.Hash
}

// FileReport is the health of a file, by the healthiest copy of one root. Its
// JSON is what `holdfast stat` prints.
type FileReport struct {
	CID   slot.ContentID `json:"cid"`
	Size  int64          `json:"size"`
	K     int            `json:"k"`
	N     int            `json:"n"`
	State string         `json:"state"`
	Slots []SlotReport   `json:"slots"`
	Root  slot.Hash      `json:"root"`
	// Roots lists those under the content ID, if there are several: the one that
	// is reported on, and then the oldest, up to [MaxRoots] in all.
	Roots     []RootReport `json:"roots,omitempty"`
	MoreRoots int          `json:"more_roots,omitempty"`
	// MayLackRoots means that hosts may hold a root that is in no packing list. Roots
	// is then given even if there is only one.
	MayLackRoots bool `json:"may_lack_roots,omitempty"`
}

// The states of a file.
const (
	FileWhole     = "whole"
	FileRepairing = "repairing"
	FileLost      = "lost"
)

// MaxRoots is the most roots in a report.
const MaxRoots = 128

// RootReport is the health of one of several roots under a content ID.
type RootReport struct {
	Root  slot.Hash `json:"root"`
	Size  int64     `json:"size"`
	State string    `json:"state"`
	// Genuine is whether it is an encoding of the content that the ID names. Only
	// a client that has read all of it can say.
	Genuine *bool `json:"genuine,omitempty"`
}

// SlotReport is the health of one slot.
type SlotReport struct {
	Index     int         `json:"index"`
	Host      identity.ID `json:"host"`
	State     string      `json:"state"`      // held, suspect or lost
	LastProof time.Time   `json:"last_proof"` // or the earliest that it can have been, if no running keeper saw it
	// WrittenOff slots are lost, and will not be rebuilt: they were wrongly encoded,
	// or belong to a copy that was retired.
	WrittenOff bool `json:"written_off,omitempty"`
}

// SwarmReport is the health of the swarm. Its JSON is what `holdfast status` prints.
type SwarmReport struct {
	Files            int64        `json:"files"`
	Bytes            int64        `json:"bytes"`
	Groups           int64        `json:"groups"`
	SlotsLost        int64        `json:"slots_lost"`
	Holes            int64        `json:"holes"` // lost slots that a rebuild could not make
	Moving           int64        `json:"shelves_moving"`
	ProofsChecked    int64        `json:"proofs_checked"`
	ProofLag         float64      `json:"proof_lag_seconds"` // how far the slowest keeper is behind with its challenges
	Deadline         float64      `json:"deadline_seconds"`
	StormHeal        float64      `json:"storm_heal_seconds"` // if 5% of the hosts left now, over a third of the deadline
	Keepers          int          `json:"keepers"`
	Storing          bool         `json:"storing"`           // a store would be taken now
	Sure             bool         `json:"sure"`              // the catalog is known to be complete
	BannedShare      float64      `json:"banned_share"`      // of all bytes, held by the hosts that were banned within a day
	BansWaiting      int          `json:"bans_waiting"`      // for the admin, since that share was too large
	GoneShare        float64      `json:"gone_share"`        // likewise, by those that were declared gone within a deadline
	GoneSurge        bool         `json:"gone_surge"`        // which is far more than churn explains
	VerdictsWithheld int          `json:"verdicts_withheld"` // hosts with seats that are silent well past the grace, and not gone
	HostsDisputed    int          `json:"hosts_disputed"`    // fail other hosts' reads, though not their keeper's
	ChargesOverdue   int          `json:"charges_overdue"`   // that a host fails its readers, with no verdict in half a deadline
	Warnings         []string     `json:"warnings,omitempty"`
	Hosts            []HostReport `json:"hosts"`

	SeatsAwaited     int64 `json:"seats_awaited"`     // that hosts must show, nearly all, before the catalog is sure
	SeatsHeard       int64 `json:"seats_heard"`       // those of them that have been shown
	FilesUnprotected int64 `json:"files_unprotected"` // that may have been acknowledged, and are in no packing list

	Leftovers        int64 `json:"shelves_leftover"`          // that have no seat, and have not been handed over
	StuckLeftovers   int64 `json:"shelves_leftover_stuck"`    // those of them that only a purge can free
	SlotsUnlisted    int64 `json:"slots_unlisted"`            // that hosts keep, though no packing list on their shelves names them
	AwaitingHandover int64 `json:"shelves_awaiting_handover"` // lost ones, for which no host is free until it has handed another over
	Trashed          int64 `json:"shelves_trashed"`           // within a day, as the hosts that answer say
	DropSurge        bool  `json:"drop_surge"`                // that is more than churn explains

	KeepersAbsent  int  `json:"keepers_absent"`  // that have had no session for a grace
	KeepersFailing bool `json:"keepers_failing"` // some work has no keeper that can do it. The first warnings say why

	OldestUnproved float64 `json:"oldest_unproved_seconds"` // since the oldest proof that is still owed fell due
	HostsOverdue   int     `json:"hosts_overdue"`           // on which that is past its limit
	OldestLoss     float64 `json:"oldest_loss_seconds"`     // since the oldest slot that is lost, or on a silent host, was last known to be held

	SlotsWrittenOff int64 `json:"slots_written_off"` // wrongly encoded, and so not rebuilt
	CopiesRetired   int64 `json:"copies_retired"`    // lost copies of files that are whole elsewhere
}

// HostReport is one host in a [SwarmReport].
type HostReport struct {
	ID       identity.ID `json:"id"`
	Addr     string      `json:"addr"`
	Region   string      `json:"region"`
	Standing Standing    `json:"standing"`
	Shelves  int         `json:"shelves"`
	BanWaits bool        `json:"ban_waits,omitempty"` // for the admin
}
