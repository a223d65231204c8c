package api

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// RootRequest names one of the roots under a content ID.
type RootRequest struct {
	CID  slot.ContentID `cbor:"1,keyasint"`
	Root slot.Hash      `cbor:"2,keyasint"`
	// Term says which roots to report on if Root is zero: those with that term, or else the permanent ones, or else those with the longest.
	Term settings.Term `cbor:"75,keyasint,omitempty"`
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
	// Term is that of the entry under Root. Left is the least time for which the keepers will still keep a temporary copy.
	Term settings.Term `json:"term,omitempty" cbor:"75,keyasint,omitempty"`
	Left time.Duration `json:"-" cbor:"76,keyasint,omitempty"`
	// Ends is when Left is over, by the client's clock.
	Ends time.Time `json:"ends,omitzero" cbor:"77,keyasint,omitzero"`
	// NowMS is the keeper's Unix time, by which the proofs are dated.
	NowMS int64 `json:"-" cbor:"12,keyasint,omitempty"`
}

// UseOurClock corrects the dates in a report that has just come.
func (r *FileReport) UseOurClock(asked time.Time) {
	lag := ClockLag(r.NowMS, asked)
	for i := range r.Slots {
		for _, date := range []*time.Time{&r.Slots[i].LastProof, &r.Slots[i].ProvedAfter} {
			if date.Unix() > 0 {
				*date = date.Add(lag)
			}
		}
	}
	if r.NowMS, r.Ends = 0, (time.Time{}); r.Term.IsTemporary() {
		r.Ends = asked.Add(r.Left).UTC().Truncate(time.Second)
	}
}

// ClockLag returns the least by which a clock is behind ours, or ahead if negative, given its time in a reply that has just come.
// The true lag of a wrong clock can differ by as long as the call took.
func ClockLag(toldMS int64, asked time.Time) time.Duration {
	return time.Duration(min(max(toldMS, asked.UnixMilli()), time.Now().UnixMilli())-toldMS) * time.Millisecond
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
	Root  slot.Hash     `json:"root" cbor:"1,keyasint"`
	Size  int64         `json:"size" cbor:"2,keyasint"`
	State string        `json:"state" cbor:"3,keyasint"`
	Kind  slot.Kind     `json:"-" cbor:"50,keyasint,omitempty"`
	Term  settings.Term `json:"term,omitempty" cbor:"75,keyasint,omitempty"`
	// Genuine is whether it is an encoding of the content that the ID names. Only
	// a client that has read all of it can say.
	Genuine *bool `json:"genuine,omitempty" cbor:"4,keyasint"`
}

// SlotReport is the health of one slot.
type SlotReport struct {
	Index     int         `json:"index" cbor:"1,keyasint"`
	Host      identity.ID `json:"host" cbor:"2,keyasint"`
	State     string      `json:"state" cbor:"3,keyasint"`      // held, suspect or lost
	LastProof time.Time   `json:"last_proof" cbor:"4,keyasint"` // zero if no keeper that answers saw it
	// WrittenOff slots are lost, and will not be rebuilt: they were wrongly encoded.
	WrittenOff bool `json:"written_off,omitempty" cbor:"5,keyasint"`
	// ProvedAfter is the earliest that the last proof can have been, if LastProof is not known. It is zero if that is before the keepers started.
	ProvedAfter time.Time `json:"proved_after,omitzero" cbor:"6,keyasint,omitzero"`
	// FullRead is added by a client that has asked the host. It is nil if that is not known.
	FullRead *FullRead `json:"full_read" cbor:"22,keyasint,omitempty"`
	// Peer and At say whom to ask, and about what.
	Peer rpc.Peer    `json:"-" cbor:"20,keyasint,omitzero"`
	At   SlotOnShelf `json:"-" cbor:"21,keyasint,omitzero"`
}

// FullRead says when every byte of a slot last matched its root. A proof samples only a few cells.
type FullRead struct {
	Time time.Time `json:"time" cbor:"1,keyasint"` // by the client's clock
	// WordOf is "host": the time is that of the host's own scrub, and nobody has checked it.
	WordOf string `json:"word_of" cbor:"2,keyasint"`
}

// SlotOnShelf names one slot on a host.
type SlotOnShelf struct {
	Shelf  group.ShelfID `cbor:"1,keyasint"`
	Offset int64         `cbor:"2,keyasint"`
}

// SinceScrub asks a host how long ago its scrub last found a slot whole. It is NotFound if the host does not know.
var SinceScrub = rpc.Call[SlotOnShelf, time.Duration]{Path: "/v1/scrubbed", Class: rpc.Control}

// ProvedSince returns a time at or after which the slot has passed a proof, or zero.
func (r SlotReport) ProvedSince() time.Time {
	if r.LastProof.IsZero() {
		return r.ProvedAfter
	}
	return r.LastProof
}
