package group

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/erasure"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/slot"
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
	// RolledUp groups have had their list proved by all n hosts, so their
	// entries have left etcd.
	RolledUp
)

// Record is the catalog's account of a group. Records are shared between
// goroutines: change only a [Record.Clone].
type Record struct {
	_         struct{} `cbor:",toarray"`
	ID        ID
	Code      erasure.Code
	Version   uint32 // rises with every write
	Stage     Stage
	Owner     uint64   // while open, the session of the keeper that hands out places
	Contents  Contents // once sealed
	Seats     []Seat   // Code.N of them; none if the group was sealed empty
	Troubles  []Trouble
	WriteOffs WriteOffs
	// Uncommitted is the bytes, on all shelves together, of slots that hosts were
	// found at sealing to keep for stores that were never committed, and that are
	// on too few shelves to be listed.
	Uncommitted int64
	// ChosenBy is the operator whose word alone ruled out some of the group's hosts,
	// if any. No other operator's store may count on a copy here.
	ChosenBy *identity.ID
	// Partial has the offsets, rising, of files that joined the list without being on
	// every seat, other than in a recovery. Any k hosts of the group can add such a file, so
	// no store may count on it, and no host is blamed for failing to rebuild it.
	Partial []int64
}

// Seat says who holds one of a group's shelves.
type Seat struct {
	_    struct{} `cbor:",toarray"`
	Host HostNum
	// Since fences old orders: a shelf whose label's Order is lower can never
	// take this seat, and so is safe to drop.
	Since uint32
}

// TroubleKind is what is wrong with a shelf.
type TroubleKind uint8

const (
	// Stalled means that a challenge is late. Nothing is lost yet.
	Stalled TroubleKind = iota + 1
	// Lost means that the shelf failed, and must move.
	Lost
	// Holed means that the shelf is good but for some slots that it never got.
	Holed
)

// Trouble is written down for one seat so that it outlives the keeper that saw
// it. The seats of a host that is gone need none: its standing says it all.
type Trouble struct {
	_      struct{} `cbor:",toarray"`
	Index  int
	Kind   TroubleKind
	UnixMS int64     // when the loss is taken to have happened; orders repairs, judges nobody
	Seed   slot.Seed // of a challenge that is still owed, or zero
	Holes  []int64   // offsets of the slots that the holder is known to lack
	Former []HostNum // earlier holders, whose shelves may have what the holes lack
}

// Clone returns a copy that shares nothing with r.
func (r *Record) Clone() *Record {
	c := *r
	c.Seats = slices.Clone(r.Seats)
	c.Troubles = slices.Clone(r.Troubles)
	for i := range c.Troubles {
		t := &c.Troubles[i]
		t.Holes, t.Former = slices.Clone(t.Holes), slices.Clone(t.Former)
	}
	c.WriteOffs, c.Partial = slices.Clone(r.WriteOffs), slices.Clone(r.Partial)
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
