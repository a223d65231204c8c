package catalog

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
)

// A spare is a shelf that a host has outside any seat: a stray, or one in its trash. Nothing proves it, but it may have
// the last copies of its slots. It is in the catalog so that every keeper can name it as a source, or seat it as a standby.

// MaxSpares is the most that one inventory records. A typical host has 600 shelves in all.
const MaxSpares = 1 << 14

// sparesRecord has the stored rows of one group's [shelves.Table]. The catalog need not know the group.
// It is emptied, and deleted only together with its group.
type sparesRecord struct {
	Group group.ID      `cbor:"-"` // from its key
	Rows  shelves.Table `cbor:"1,keyasint"`
	// Untrash is the [Untrash.Name] at the time. A stolen key could have written any standby, so the admin's next order voids them all.
	Untrash uint64 `cbor:"2,keyasint,omitempty"`
}

// Name returns the start of the order's signature, which no keeper can foresee, or zero if there has been no order.
func (u Untrash) Name() uint64 {
	if len(u.Signed.Sig) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(u.Signed.Sig)
}

// SparesIn returns the stored rows of a group's table, which the caller must not change. A
// shelf may have taken a seat since its host's last inventory.
func (c *Catalog) SparesIn(id group.ID) shelves.Table {
	return read(c, func(s *state) shelves.Table { return s.rowsOf(s.spares.of(id).value) })
}

func (s *state) rowsOf(r sparesRecord) shelves.Table {
	if r.Untrash != s.untrash.value.Name() {
		return r.Rows.AllDemoted()
	}
	return r.Rows
}

// SparesOn returns the stored rows of a host's shelves.
func (c *Catalog) SparesOn(host group.HostNum) map[group.ShelfID]shelves.State {
	return read(c, func(s *state) map[group.ShelfID]shelves.State {
		states := make(map[group.ShelfID]shelves.State, len(s.spares.ofHost[host]))
		for _, at := range s.spares.ofHost[host] {
			r := s.spares.records[at].value
			for _, row := range s.rowsOf(r) {
				if row.Host == host {
					states[group.ShelfID{Group: r.Group, Index: row.Index}] = row.State
				}
			}
		}
		return states
	})
}

// Standbys returns how many standbys there are in all.
func (c *Catalog) Standbys() int64 {
	return read(c, func(s *state) int64 { return s.spares.standbys[s.untrash.value.Name()] })
}

// StandbysOn returns how many standbys a host has.
func (c *Catalog) StandbysOn(host group.HostNum) (n int) {
	for _, state := range c.SparesOn(host) {
		if state == shelves.Standby {
			n++
		}
	}
	return n
}

// UpdateSpares applies change to the stored rows of a group's table, and does so again if it loses a race.
func (c *Catalog) UpdateSpares(ctx context.Context, id group.ID, change func(shelves.Table) shelves.Table) error {
	return c.transact(ctx, func(t *txn, _ uint64) error {
		t.about = id
		c.planSpares(t, id, change)
		return nil
	})
}

// planSpares adds a write to a transaction, unless change leaves the rows as they are.
// That write also forgets the hosts that have been gone for a day, most of which never come back.
func (c *Catalog) planSpares(t *txn, id group.ID, change func(shelves.Table) shelves.Table) {
	key := sparesKey(id)
	c.mu.RLock()
	old, untrash, damaged := c.state.spares.of(id), c.state.untrash.value.Name(), c.state.damaged[key]
	before := c.state.rowsOf(old.value)
	c.mu.RUnlock()
	rows := change(before)
	if slices.Equal(rows, before) {
		return
	}
	dayAgo := time.Now().Add(-c.opts.Deadline.Day()).UnixMilli()
	rows = read(c, func(s *state) shelves.Table {
		return rows.WithoutAway(func(num group.HostNum) bool { sinceMS, gone := s.goneMS[num]; return !gone || sinceMS > dayAgo })
	})
	t.require(stillAt(key, cmp.Or(damaged, old.revision)))
	t.do(put(key, sparesRecord{Rows: rows, Untrash: untrash}))
}

// spares is the groups' records, cross-referenced. A record is known by its position, so a host's row costs 4 bytes more.
type spares struct {
	records  []versioned[sparesRecord]
	position map[group.ID]uint32
	gaps     []uint32
	ofHost   map[group.HostNum][]uint32
	standbys map[uint64]int64 // by the Untrash of their records
}

func (x *spares) countStandbys(r sparesRecord, step int64) {
	for _, row := range r.Rows {
		if row.State == shelves.Standby {
			x.standbys[r.Untrash] += step
		}
	}
}

func newSpares() spares {
	return spares{position: map[group.ID]uint32{}, ofHost: map[group.HostNum][]uint32{}, standbys: map[uint64]int64{}}
}

func (x *spares) of(id group.ID) versioned[sparesRecord] {
	if at, ok := x.position[id]; ok {
		return x.records[at]
	}
	return versioned[sparesRecord]{}
}

// take reads a value that cannot be decoded as no rows. Its key must still be known, or no swap in its group could ever be written.
func (x *spares) take(id group.ID, ch change) error {
	v := versioned[sparesRecord]{revision: ch.revision}
	err := decode(ch, func(decoded versioned[sparesRecord]) { v = decoded })
	v.value.Group = id
	at, known := x.position[id]
	if !known {
		at = takePosition(&x.records, &x.gaps, versioned[sparesRecord]{})
		x.position[id] = at
	}
	x.replace(at, v)
	return err
}

func (x *spares) delete(id group.ID) {
	if at, known := x.position[id]; known {
		x.replace(at, versioned[sparesRecord]{})
		delete(x.position, id)
		x.gaps = append(x.gaps, at)
	}
}

func (x *spares) replace(at uint32, v versioned[sparesRecord]) {
	old, rows := x.records[at].value.Rows, v.value.Rows
	x.countStandbys(x.records[at].value, -1)
	x.countStandbys(v.value, 1)
	x.records[at] = v
	firstOf := func(t shelves.Table, host group.HostNum) int {
		return slices.IndexFunc(t, func(row shelves.Row) bool { return row.Host == host })
	}
	for _, row := range old {
		if firstOf(rows, row.Host) < 0 {
			x.ofHost[row.Host] = slices.DeleteFunc(x.ofHost[row.Host], func(other uint32) bool { return other == at })
		}
	}
	for i, row := range rows {
		if firstOf(old, row.Host) < 0 && firstOf(rows, row.Host) == i {
			x.ofHost[row.Host] = append(x.ofHost[row.Host], at)
		}
	}
}
