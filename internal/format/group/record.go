package group

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// HostNum is the catalog's short name for a host.
type HostNum uint32

// Vacant is the host of a seat that nobody is known to hold.
const Vacant HostNum = 0

// Stage is how far a group is along its life.
type Stage uint8

const (
	// Open groups take files. Their entries are in etcd.
	Open Stage = iota
	// Sealed groups take no stores, and have a packing list that is not yet on every
	// shelf. A group comes back to this stage if its list grows.
	Sealed
	// Indexed groups have had their list proved by all n hosts, so their
	// entries have left etcd.
	Indexed
)

// Record is the catalog's account of a group. Records are shared between
// goroutines: change only a [Record.Clone].
type Record struct {
	ID        ID           `cbor:"1,keyasint"`
	Code      erasure.Code `cbor:"2,keyasint"`
	Version   uint32       `cbor:"3,keyasint"` // rises with every write
	Stage     Stage        `cbor:"4,keyasint"`
	Owner     uint64       `cbor:"5,keyasint,omitempty"` // while open, the session of the keeper that hands out places
	Contents  Contents     `cbor:"6,keyasint"`           // once sealed
	Seats     []Seat       `cbor:"7,keyasint"`           // Code.N of them; none if the group was sealed empty
	Faults    []Fault      `cbor:"8,keyasint,omitempty"`
	WriteOffs WriteOffs    `cbor:"9,keyasint,omitempty"`
	// Uncommitted is the bytes, on all shelves together, of slots that hosts were
	// found at sealing to keep for stores that were never committed, and that are
	// on too few shelves to be listed.
	Uncommitted int64 `cbor:"10,keyasint,omitempty"`
	// ChosenBy is the operator whose word alone ruled out some of the group's hosts,
	// if any. No other operator's store may count on a copy here. It is the zero ID, which is no
	// operator's, if a recovery has listed a file that k of the hosts may have added themselves.
	ChosenBy *identity.ID `cbor:"11,keyasint,omitempty"`
	// Partial has the offsets, rising, of files that joined the list without being on
	// every seat, other than in a recovery. Any k hosts of the group can add such a file, so
	// no store may count on it, and no host is blamed for failing to rebuild it.
	Partial []int64 `cbor:"12,keyasint,omitempty"`
	// RecoveredMS is when the seats were made anew from the shelves, in Unix time, if they were.
	// It dates the loss of a seat that has been vacant since, as no host's record can.
	RecoveredMS int64 `cbor:"13,keyasint,omitempty"`
	// Rescue means that the group was made for files that another's shelves keep, and that that one cannot repair in full.
	Rescue bool `cbor:"14,keyasint,omitempty"`
	// RescuedFrom has the hosts for whose shelves of this group such a group has been made. Each has one at most.
	RescuedFrom []HostNum `cbor:"15,keyasint,omitempty"`
	// Key 20 is read only by the catalog's migration.

	// Genuine has the offsets of files that a keeper has read in full, because their content
	// IDs have many entries, and has found to have the right root. It is only a hint to readers.
	Genuine []int64 `cbor:"23,keyasint,omitempty"`
	// Struck means that the admin has taken files out of the list. Older seals still name them, so from
	// then on only proofs can add a file.
	Struck bool `cbor:"21,keyasint,omitempty"`
	// Redraw has the seats that are to have new hosts, because the admin suspects a stolen key.
	Redraw Redraw `cbor:"22,keyasint,omitzero"`
	// SecondDraws has the seats that are to have new hosts, so that a leaving host can hand its shelf over.
	SecondDraws SecondDraws `cbor:"600,keyasint,omitzero"`
	// Checked means that every file of the group came by a commit that checked its encoding. That is not
	// so once the list has grown in another way, nor of a group that was recovered or that an earlier version opened.
	Checked bool `cbor:"30,keyasint,omitempty"`
	// ShareWaived means that some seat has been filled under a looser limit on regions than the ideal.
	ShareWaived bool `cbor:"60,keyasint,omitempty"`
	// Losses has at most one entry for a seat.
	Losses []Loss `cbor:"35,keyasint,omitempty"`
	// Unproved has the seats that a recovery gave on a label alone, and whose holders have passed no challenge since.
	Unproved Indexes `cbor:"73,keyasint,omitempty"`

	// Term is that of the files which an open group takes, and then the [List.Term] of its list.
	Term settings.Term `cbor:"75,keyasint,omitempty"`
	// Listed is when a temporary group's list last changed or was recovered, by the catalog's clock. Once it has ended, a shelf in the trash renews that.
	Listed Instant `cbor:"76,keyasint,omitempty"`
	// Ended is set once the term is over. It stays if permanent files turn up on the shelves, and are listed.
	Ended *Ending `cbor:"77,keyasint,omitempty"`
	// Tagging is nil unless the network has used sums. Clones share it, so it is replaced and never changed.
	Tagging *Tagging `cbor:"176,keyasint,omitempty"`
}

// Loss is the history of one seat's loss, where that must outlive a keeper or a change of holder.
type Loss struct {
	Index  int   `cbor:"1,keyasint"`
	UnixMS int64 `cbor:"2,keyasint"` // its date
	// Tried has the hosts that have failed to rebuild the shelf, or have been late with it.
	Tried []HostNum `cbor:"3,keyasint,omitempty"`
	// EndsMS is set once the seat has a new holder. The loss is over if that host stays up until then.
	EndsMS int64 `cbor:"4,keyasint,omitempty"`
}

// AwaitsDraw reports whether any seat is to have a new host, whatever the state of its holder.
func (r *Record) AwaitsDraw() bool { return r.Redraw.Due.Count() > 0 || r.SecondDraws.Due.Count() > 0 }

// SecondDraws has the seats whose holders a leaving host could not call as its successors.
type SecondDraws struct {
	Due  Indexes `cbor:"1,keyasint,omitempty"` // that have yet to move
	Done Indexes `cbor:"2,keyasint,omitempty"` // whose holders come from such a draw
}

// Redraw is what one order to untrash has asked of a group's seats.
type Redraw struct {
	Order uint64  `cbor:"1,keyasint"` // the start of the order's signature, which no keeper can foresee
	Asked Indexes `cbor:"2,keyasint"` // under that order, which moves no seat twice
	Due   Indexes `cbor:"3,keyasint"` // that have yet to move
}

// Seat says who holds one of a group's shelves.
type Seat struct {
	_    struct{} `cbor:",toarray"`
	Host HostNum
	// Since fences old orders: a shelf whose label's Order is lower can never
	// take this seat, and so is safe to drop.
	Since uint32
}

// FaultKind is what is wrong with a shelf.
type FaultKind uint8

const (
	// Late means that a challenge is still unanswered. Nothing is lost yet.
	Late FaultKind = iota + 1
	// Lost means that the shelf failed, and must move.
	Lost
	// Holed means that the shelf is good but for some slots that it never got.
	Holed
)

// Overdue is what follows from the time for which a seat's holder has left a challenge
// unanswered. It blames nobody, and an answer ends it.
type Overdue uint8

const (
	// Rebuild means that another host is to make the shelf, and may not take the seat yet.
	Rebuild Overdue = iota + 1
	// Replace means that it takes the seat as soon as it has.
	Replace
)

// Fault is written down for one seat so that it outlives the keeper that saw
// it. The seats of a host that is gone need none: its standing says it all.
type Fault struct {
	Index        int       `cbor:"1,keyasint"`
	Kind         FaultKind `cbor:"2,keyasint"`
	UnixMS       int64     `cbor:"3,keyasint"`           // when the loss is taken to have happened; orders repairs, judges nobody
	Seed         slot.Seed `cbor:"4,keyasint"`           // of a challenge that is still owed, or zero
	Holes        []int64   `cbor:"5,keyasint,omitempty"` // offsets of the slots that the holder is known to lack
	ExtraSources []HostNum `cbor:"6,keyasint,omitempty"` // earlier holders, whose shelves may have what the holes lack
	// Unanswered is for how long keepers have waited for the answer to Seed.
	Unanswered time.Duration `cbor:"7,keyasint,omitempty"`
	Overdue    Overdue       `cbor:"8,keyasint,omitempty"`
	// Stalled means that a lost shelf has only left a challenge unanswered, and may be sound.
	Stalled bool `cbor:"9,keyasint,omitempty"`
}

// Clone returns a copy that shares nothing with r.
func (r *Record) Clone() *Record {
	c := *r
	c.Seats = slices.Clone(r.Seats)
	c.Faults = slices.Clone(r.Faults)
	for i := range c.Faults {
		t := &c.Faults[i]
		t.Holes, t.ExtraSources = slices.Clone(t.Holes), slices.Clone(t.ExtraSources)
	}
	c.WriteOffs, c.Partial, c.RescuedFrom = slices.Clone(r.WriteOffs), slices.Clone(r.Partial), slices.Clone(r.RescuedFrom)
	c.Genuine, c.Losses, c.Unproved = slices.Clone(r.Genuine), slices.Clone(r.Losses), slices.Clone(r.Unproved)
	for i := range c.Losses {
		c.Losses[i].Tried = slices.Clone(c.Losses[i].Tried)
	}
	c.Redraw.Asked, c.Redraw.Due = slices.Clone(r.Redraw.Asked), slices.Clone(r.Redraw.Due)
	c.SecondDraws = SecondDraws{slices.Clone(r.SecondDraws.Due), slices.Clone(r.SecondDraws.Done)}
	for i := range c.WriteOffs {
		c.WriteOffs[i].Slots = slices.Clone(c.WriteOffs[i].Slots)
	}
	return &c
}

// IsPartial reports whether the file at an offset is among r.Partial.
func (r *Record) IsPartial(offset int64) bool {
	_, found := slices.BinarySearch(r.Partial, offset)
	return found
}

// IndexOf returns the index of the seat that host holds, or -1.
func (r *Record) IndexOf(host HostNum) int {
	return slices.IndexFunc(r.Seats, func(s Seat) bool { return s.Host == host })
}

// StopSharing makes every operator's store draw a copy of its own, and count on none in this group.
func (r *Record) StopSharing() { r.ChosenBy = new(identity.ID) }

// Chooser returns [Record.ChosenBy] as labels and seals have it, where zero means that the group is shared.
func (r *Record) Chooser() identity.ID {
	if r.ChosenBy == nil {
		return identity.ID{}
	}
	nobody := identity.ID{1}
	return cmp.Or(*r.ChosenBy, nobody)
}
