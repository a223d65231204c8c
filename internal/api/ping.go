package api

import (
	"errors"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// PingRequest is usually empty.
type PingRequest struct {
	AskMark bool   `cbor:"1,keyasint,omitempty"` // and for the tally, the set and the revocations
	News    *News  `cbor:"2,keyasint,omitempty"`
	Padding []byte `cbor:"3,keyasint,omitempty"` // to be sent back
	// SetNumber is that of the caller's set. If it is given, a host that has a later set returns it.
	SetNumber uint64 `cbor:"4,keyasint,omitempty"`
	// Generation is that of the caller's catalog. If it is given, a host whose mark is of a later one returns the mark.
	Generation uint64 `cbor:"5,keyasint,omitempty"`
	// Keep is the bytes that uploads must leave empty for repairs. Only the host's own keeper gives it.
	Keep *int64 `cbor:"6,keyasint,omitempty"`
	// KeptOnDisk comes with Keep. It is what the other hosts on the same disk keep.
	KeptOnDisk int64 `cbor:"35,keyasint,omitempty"`
	// KeepExtra does too. It is how much more old trash must give up, since other hosts lack their room for repairs.
	KeepExtra int64 `cbor:"36,keyasint,omitempty"`
	// SaveMark makes the ping fail unless the host has that mark, or a later one, on its disk.
	SaveMark *identity.Signed[group.Mark]  `cbor:"20,keyasint,omitempty"`
	Charges  []identity.Signed[ChargePage] `cbor:"21,keyasint,omitempty"` // to be saved with it
}

// PaddedPing fills a packet each way. A path that drops only large packets
// carries other pings, and no proof.
func PaddedPing() PingRequest { return PingRequest{Padding: make([]byte, 1500)} }

// linkTestSize is more than gets through a firewall that stops each connection after 16 KiB.
const linkTestSize = 24 << 10

// LinkTestPing takes many packets each way, as a proof does. A path that stops
// connections after a few carries a [PaddedPing], and few proofs.
func LinkTestPing() PingRequest { return PingRequest{Padding: make([]byte, linkTestSize)} }

// News is what a keeper tells its hosts now and then.
type News struct {
	Mark     identity.Signed[group.Mark] `cbor:"1,keyasint"`
	Tally    *SignedTally                `cbor:"2,keyasint,omitempty"` // if the host does not have this one yet
	Keepers  []rpc.Peer                  `cbor:"3,keyasint"`
	Set      identity.SignedSet          `cbor:"4,keyasint"`
	Standing Standing                    `cbor:"5,keyasint"`
	Conduct  Conduct                     `cbor:"6,keyasint"`
	Revoked  identity.Revoked            `cbor:"7,keyasint,omitempty"`
	// Voucher is the one in the host's record. A host that has another joins again.
	Voucher identity.Voucher `cbor:"40,keyasint,omitempty"`
}

// maxPingReply is the limit of the usual answer to a ping, which has about 20 bytes for
// each shelf that is damaged or being built, and may have a signed set of up to 18 KB.
const maxPingReply = 24 << 10

// PingReply is a host's own account of itself. None of it is proof of anything.
type PingReply struct {
	Boot     uint64          `cbor:"1,keyasint"` // random, and new with each start
	Free     int64           `cbor:"2,keyasint"` // bytes that it could still take
	Up       int64           `cbor:"3,keyasint"`
	Down     int64           `cbor:"4,keyasint"`           // its link, in bytes a second; zero if unknown
	Disk     int64           `cbor:"5,keyasint,omitempty"` // bytes a second that it reads; zero if unknown
	Spare    int             `cbor:"6,keyasint"`           // more rebuilds that it would take now
	Crowded  bool            `cbor:"7,keyasint,omitempty"` // it has no link to spare for new stores
	Leaving  bool            `cbor:"8,keyasint,omitempty"`
	Shed     group.Cut       `cbor:"9,keyasint,omitempty"`  // the shelves that it has no room for any more
	Building []group.ShelfID `cbor:"10,keyasint,omitempty"` // rebuilds not yet ended by a keeper
	Damaged  []group.ShelfID `cbor:"11,keyasint,omitempty"` // some shelves that it knows to be damaged

	Trashed   int    `cbor:"12,keyasint,omitempty"` // shelves that it has dropped within a day
	Untrashed uint64 `cbor:"13,keyasint,omitempty"` // the number of the last RestoreTrash that it obeyed
	// TrashWithheld is the bytes of trash that is past its day and that the keepers have not released, if the host is short of room.
	// TrashUnanswered means that too few of them answered when it last asked.
	TrashWithheld   int64 `cbor:"37,keyasint,omitempty"`
	TrashUnanswered bool  `cbor:"38,keyasint,omitempty"`

	Version Version    `cbor:"50,keyasint,omitzero"`
	Roster  PageDigest `cbor:"70,keyasint,omitempty"` // of its latest page
	NoTally bool       `cbor:"22,keyasint,omitempty"` // it is new, or has lost the file that had its mark
	// Unwritable means that it can make no file, though its disk is not full.
	Unwritable bool `cbor:"64,keyasint,omitempty"`
	// ReadersWait means that its upload is full, and that readers are queued for a turn.
	ReadersWait bool `cbor:"120,keyasint,omitempty"`
	// DiskID is the same for the hosts of one machine that lie on one disk, and FreeOnDisk is what they could take together.
	DiskID     uint32 `cbor:"35,keyasint,omitempty"`
	FreeOnDisk int64  `cbor:"36,keyasint,omitempty"`
	// NoNews means that it has had no [News] for a grace. Every keeper that has a session sends some far more often.
	NoNews bool `cbor:"80,keyasint,omitempty"`

	Padding []byte `cbor:"14,keyasint,omitempty"` // the request's

	// On request: the highest mark on any label, seal or news that it has seen, and the last tally.
	Mark    *SignedMark        `cbor:"15,keyasint,omitempty"`
	Tally   *SignedTally       `cbor:"16,keyasint,omitempty"`
	Set     identity.SignedSet `cbor:"17,keyasint,omitempty"`
	Revoked identity.Revoked   `cbor:"18,keyasint,omitempty"`

	Overruled []identity.SignedSet          `cbor:"98,keyasint,omitempty"` // see [identity.Trust.Overruled]
	Charges   []identity.Signed[ChargePage] `cbor:"21,keyasint,omitempty"`
}

// SignedTally is a tally, as hosts are sent it and keep it.
type SignedTally identity.Signed[group.Tally]

// Open returns the tally, if there is one and its signer is still a keeper.
func (t *SignedTally) Open(trust *identity.Trust) (group.Tally, bool) {
	if t == nil {
		return group.Tally{}, false
	}
	if tally, err := identity.Signed[group.Tally](*t).Open(trust); err == nil {
		return tally, true
	}
	return group.Tally{}, false
}

// SignedMark is a mark, on whichever statement brought it.
type SignedMark struct {
	Mark  *identity.Signed[group.Mark]  `cbor:"1,keyasint,omitempty"`
	Label *identity.Signed[group.Label] `cbor:"2,keyasint,omitempty"`
	Seal  *identity.Signed[group.Seal]  `cbor:"3,keyasint,omitempty"`
}

// OpenPast is [identity.Signed.OpenPast] for the statement that has the mark.
func (m SignedMark) OpenPast(trust *identity.Trust) (_ group.Mark, removed bool, _ error) {
	switch {
	case m.Mark != nil:
		return m.Mark.OpenPast(trust)
	case m.Label != nil:
		label, removed, err := m.Label.OpenPast(trust)
		return label.Mark, removed, err
	case m.Seal != nil:
		seal, removed, err := m.Seal.OpenPast(trust)
		return seal.Mark, removed, err
	}
	return group.Mark{}, false, errors.New("no mark")
}

// Void is [identity.Signed.Void] for the statement that has the mark.
func (m SignedMark) Void(trust *identity.Trust) bool {
	return m.Mark != nil && m.Mark.Void(trust) || m.Label != nil && m.Label.Void(trust) || m.Seal != nil && m.Seal.Void(trust)
}

// PingProbeRequest names at most [MaxPingProbe] hosts.
type PingProbeRequest struct {
	Hosts  []rpc.Peer    `cbor:"1,keyasint"`
	Within time.Duration `cbor:"2,keyasint"`
}

// MaxPingProbe is the most hosts in a probe.
const MaxPingProbe = 64
