package catalog

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// A spare is a shelf that a host has outside any seat: a stray, or one in its trash. Nothing proves
// it, but it may have the last copies of its slots. It is in the catalog so that every keeper can name it as a source.

// Spare is one of a group's spares.
type Spare struct {
	Index int
	Host  group.HostNum
}

// MaxSpares is the most that are recorded of one host, and 400 KB. A typical host has 600 shelves in all.
const MaxSpares = 1 << 14

// sparesRecord is one host's spares, in order. It is emptied and never deleted, as an [unlistedRecord] is.
type sparesRecord struct {
	Host    group.HostNum   `cbor:"1,keyasint"`
	Shelves []group.ShelfID `cbor:"2,keyasint"`
}

// SetSpares replaces what is recorded of a host's spares. The last inventory to end has the last word.
func (c *Catalog) SetSpares(ctx context.Context, host group.HostNum, shelves []group.ShelfID) error {
	shelves = slices.SortedFunc(slices.Values(shelves), group.ShelfID.Compare)
	if slices.Equal(shelves, c.SparesOn(host)) {
		return nil
	}
	return c.changeSpares(ctx, host, func([]group.ShelfID) []group.ShelfID { return shelves })
}

// AddSpare adds one shelf to a host's spares, if there is room.
func (c *Catalog) AddSpare(ctx context.Context, host group.HostNum, shelf group.ShelfID) error {
	return c.changeSpares(ctx, host, func(old []group.ShelfID) []group.ShelfID {
		at, recorded := slices.BinarySearchFunc(old, shelf, group.ShelfID.Compare)
		if recorded || len(old) >= MaxSpares {
			return old
		}
		return slices.Insert(slices.Clone(old), at, shelf)
	})
}

func (c *Catalog) changeSpares(ctx context.Context, host group.HostNum, change func(old []group.ShelfID) []group.ShelfID) error {
	key := string(binary.BigEndian.AppendUint32([]byte(kindSpares), uint32(host)))
	return c.transact(ctx, func(t *txn, _ uint64) error {
		old := read(c, func(s *state) versioned[sparesRecord] { return s.spares.byHost[host] })
		t.require(stillAt(key, old.revision))
		t.do(put(key, sparesRecord{host, change(old.value.Shelves)}))
		return nil
	})
}

// SparesOn returns a host's spares, in order. The caller must not change them.
func (c *Catalog) SparesOn(host group.HostNum) []group.ShelfID {
	return read(c, func(s *state) []group.ShelfID { return s.spares.byHost[host].value.Shelves })
}

// SparesIn returns a group's spares. One may have taken a seat since its host's last inventory.
func (c *Catalog) SparesIn(id group.ID) []Spare {
	return read(c, func(s *state) []Spare { return slices.Clone(s.spares.byGroup[id]) })
}

// spares is the hosts' records, cross-referenced.
type spares struct {
	byHost  map[group.HostNum]versioned[sparesRecord]
	byGroup map[group.ID][]Spare
}

func newSpares() spares {
	return spares{byHost: map[group.HostNum]versioned[sparesRecord]{}, byGroup: map[group.ID][]Spare{}}
}

func (x *spares) set(v versioned[sparesRecord]) {
	host := v.value.Host
	for _, shelf := range x.byHost[host].value.Shelves {
		id := shelf.Group
		if x.byGroup[id] = slices.DeleteFunc(x.byGroup[id], func(s Spare) bool { return s.Host == host }); len(x.byGroup[id]) == 0 {
			delete(x.byGroup, id)
		}
	}
	for _, shelf := range v.value.Shelves {
		x.byGroup[shelf.Group] = append(x.byGroup[shelf.Group], Spare{shelf.Index, host})
	}
	x.byHost[host] = v
}
