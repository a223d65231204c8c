package api

import (
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// SwarmReport is the health of the swarm. Its JSON is what `holdfast status` prints.
type SwarmReport struct {
	Files             int64        `json:"files" cbor:"1,keyasint"`
	Bytes             int64        `json:"bytes" cbor:"2,keyasint"`
	Groups            int64        `json:"groups" cbor:"3,keyasint"`
	SlotsLost         int64        `json:"slots_lost" cbor:"4,keyasint"`
	Holes             int64        `json:"holes" cbor:"5,keyasint"`                                 // lost slots that a rebuild could not make
	FilesPastTerm     int64        `json:"files_past_term,omitempty" cbor:"750,keyasint,omitempty"` // that cannot be read and are no loss: their terms are over, and a recovery has listed them again
	TemporaryBytes    int64        `json:"temporary_bytes,omitempty" cbor:"751,keyasint,omitempty"` // of Bytes, in groups that have a term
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

	Open bool `json:"open" cbor:"198,keyasint,omitempty"` // guests may take any seat
	// Sides is how many keep one invitation from taking a file. With none, whoever has an invitation could.
	Sides int `json:"sides" cbor:"276,keyasint,omitempty"`
	// GroupsExposed counts the groups whose files one invitation could take though there are sides, or sides are awaited.
	GroupsExposed int `json:"groups_exposed" cbor:"277,keyasint,omitempty"`

	Full bool `json:"full" cbor:"120,keyasint"` // stores are refused, and only because the swarm could not hold more or heal it in time
	// FullIn is the seconds until then, at the mean rate of the last day. It is nil if the swarm has not grown, or would last 50 years.
	FullIn *float64 `json:"full_in_seconds,omitempty" cbor:"161,keyasint,omitempty"`

	// BytesOffered is what hosts give the swarm: BytesUsed by seated shelves, a day's trash, and BytesFree. All count redundancy.
	BytesOffered int64 `json:"bytes_offered" cbor:"480,keyasint,omitempty"`
	BytesUsed    int64 `json:"bytes_used" cbor:"481,keyasint,omitempty"`
	BytesFree    int64 `json:"bytes_free" cbor:"482,keyasint,omitempty"`
	// BytesAdmissible is about how many more bytes of files like those stored would be taken, before redundancy.
	BytesAdmissible int64 `json:"bytes_admissible" cbor:"483,keyasint,omitempty"`
	// LimitedBy is what would stop stores then. It is empty while they are refused for another reason.
	LimitedBy Limit `json:"limited_by,omitempty" cbor:"484,keyasint,omitempty"`

	AwaitsHosts  bool `json:"awaits_hosts" cbor:"68,keyasint"`  // the catalog may be old, and too few hosts have shown their shelves
	AwaitsAdmin  bool `json:"awaits_admin" cbor:"69,keyasint"`  // the wait lasts until hosts come back, or the admin runs end-wait
	CatalogLost  bool `json:"catalog_lost" cbor:"90,keyasint"`  // at some time, so an unknown file is unavailable for good
	HostsUnheard int  `json:"hosts_unheard" cbor:"70,keyasint"` // known hosts that may have files that the catalog has forgotten

	SeatsAwaited     int64 `json:"seats_awaited" cbor:"23,keyasint"`             // that hosts must show, nearly all, before the catalog is complete
	SeatsHeard       int64 `json:"seats_heard" cbor:"24,keyasint"`               // those of them that have been shown
	SeatsUnproved    int64 `json:"seats_unproved" cbor:"731,keyasint,omitempty"` // that came back on their labels, and have yet to pass a challenge
	FilesUnprotected int64 `json:"files_unprotected" cbor:"25,keyasint"`         // that may have been acknowledged, and are in no packing list

	Strays           int64 `json:"shelves_leftover" cbor:"26,keyasint"`          // that have no seat, and have not been handed over
	StuckStrays      int64 `json:"shelves_leftover_stuck" cbor:"27,keyasint"`    // those of them that only a purge can free
	SlotsUnlisted    int64 `json:"slots_unlisted" cbor:"28,keyasint"`            // that hosts keep, though no packing list on their shelves names them
	AwaitingHandover int64 `json:"shelves_awaiting_handover" cbor:"29,keyasint"` // lost ones, for which no host is free until it has handed another over
	Trashed          int64 `json:"shelves_trashed" cbor:"30,keyasint"`           // within a day, as the hosts that answer say
	DropSurge        bool  `json:"drop_surge" cbor:"31,keyasint"`                // some of those had their seats, so a key may be stolen

	// Standbys lost their seats while their hosts were away, and may get them back. Each is also a stray, or in the trash, and counts as no slot.
	Standbys int64 `json:"shelves_standby" cbor:"600,keyasint,omitempty"`

	// NamesAtRisk says which loss of hosts would stop names and S3, though not files. It is no fault, and so no warning.
	NamesAtRisk string `json:"names_at_risk,omitempty" cbor:"390,keyasint,omitempty"`

	NamesSkipping int `json:"names_with_skipped_versions" cbor:"160,keyasint,omitempty"` // see [NameState.Skipped]

	KeeperVersions []KeeperVersion `json:"keeper_versions" cbor:"110,keyasint"` // of those that have a session

	// DismissalsPaused means that so many hosts have been sent away for failing their readers that further ones are only suspended.
	DismissalsPaused bool `json:"dismissals_paused" cbor:"285,keyasint,omitempty"`

	KeepersResting int  `json:"keepers_resting" cbor:"284,keyasint,omitempty"` // that cannot do their work, and have asked the others to
	KeepersAbsent  int  `json:"keepers_absent" cbor:"32,keyasint"`             // that have had no session, or as members no vote, for a grace
	KeepersFailing bool `json:"keepers_failing" cbor:"33,keyasint"`            // some work has no keeper that can do it. The first warnings say why

	OldestUnproved float64 `json:"oldest_unproved_seconds" cbor:"34,keyasint"` // since the oldest proof that is still owed fell due
	HostsOverdue   int     `json:"hosts_overdue" cbor:"35,keyasint"`           // on which that is past its limit
	OldestLoss     float64 `json:"oldest_loss_seconds" cbor:"36,keyasint"`     // since the oldest slot that is lost, or on a silent host, was last known to be held

	// ShelvesUntimed already lacked slots when the keepers started, so their loss may be older than OldestLoss.
	ShelvesUntimed int `json:"shelves_lost_untimed" cbor:"485,keyasint,omitempty"`

	// TaggedShare is nil under Merkle proofs. Under sums it is the share of the files whose groups need no more reading in this epoch.
	TaggedShare   *float64 `json:"tagged_share,omitempty" cbor:"760,keyasint,omitempty"`
	ProofsSummed  int64    `json:"proofs_summed,omitempty" cbor:"761,keyasint,omitempty"`       // those of ProofsChecked that passed in a sum
	WrongSums     int64    `json:"wrong_sums,omitempty" cbor:"762,keyasint,omitempty"`          // likewise a running total; an honest host sends none
	FalseFiles    int      `json:"false_files,omitempty" cbor:"763,keyasint,omitempty"`         // whose bytes were found not to have their IDs when they were read for tags
	KeepersNeeded int      `json:"more_keepers_needed,omitempty" cbor:"764,keyasint,omitempty"` // under sums, to catch up with the proofs
	// FilesToTag leaves out the files of open groups, which keep TaggedShare under 1 while stores go on. It is nil until they have been counted.
	FilesToTag *int64 `json:"files_to_tag,omitempty" cbor:"765,keyasint,omitempty"`

	SlotsWrittenOff int64 `json:"slots_written_off" cbor:"37,keyasint"` // wrongly encoded, and so not rebuilt
	CopiesRetired   int64 `json:"copies_retired" cbor:"38,keyasint"`    // lost copies of files that are whole elsewhere now; no other count has them
}

// Limit is what keeps a swarm from holding more.
type Limit string

// The limits.
const (
	LimitRoom  Limit = "room"  // what is left is kept for repairs, or lies on too few hosts
	LimitLinks Limit = "links" // a storm would not heal in time over the hosts' links
	LimitDisks Limit = "disks" // or from their disks
	LimitIndex Limit = "index" // the keepers could list no more files
)

// Owner says whose limit it is, as in "the hosts' links".
func (l Limit) Owner() string {
	if l == LimitIndex {
		return "keepers'"
	}
	return "hosts'"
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
	// Dismissed means that it is gone for failing its readers, and may not come back for a day.
	Dismissed bool `json:"dismissed,omitempty" cbor:"70,keyasint,omitempty"`

	// Invitation and InvitationID say which invitation the host is invited by. A guest has neither.
	Invitation   string                `json:"invitation,omitempty" cbor:"40,keyasint,omitempty"`
	InvitationID identity.InvitationID `json:"invitation_id,omitempty" cbor:"41,keyasint,omitempty"`

	// Room is how many more shelves of the mean size it could take. It is nil if the keeper cannot tell.
	Room *int64 `json:"-" cbor:"42,keyasint,omitempty"`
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
