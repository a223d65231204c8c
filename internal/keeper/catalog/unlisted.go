package catalog

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// Unlisted is what a host says that one of its shelves keeps beyond the group's
// packing list. It is in the catalog so that no keeper denies those files, and so
// that what k shelves show to different keepers adds up. A host's word is replaced
// only at its next inventory, so the files may have been listed since.
type Unlisted struct {
	Shelf  group.ShelfID `cbor:"1,keyasint"`
	Host   group.HostNum `cbor:"2,keyasint"`
	Places group.List    `cbor:"3,keyasint"`
	// Forgotten means that some of the slots are from a time whose writes the catalog has lost,
	// or in a group from which files were struck out, so that their files may have been acknowledged.
	Forgotten bool `cbor:"4,keyasint"`
}

// These bound the places that hosts can have recorded on their word.
const (
	// UnlistedAllowance is for any host, whatever the others have: a ticket's files.
	UnlistedAllowance = 64
	// maxUnlistedOfHost is two full groups, and 1.1 MB of the 1.5 that etcd takes in a write.
	maxUnlistedOfHost = 2 * group.MaxFiles
	// maxUnlisted is shared by those that need more than the allowance. It costs
	// each keeper about 40 MB.
	maxUnlisted = 1 << 17
)

// unlistedRecord is one host's word. It is emptied and never deleted, since the
// catalog's revision is that of its latest key.
type unlistedRecord struct {
	Host    group.HostNum `cbor:"1,keyasint"`
	Shelves []Unlisted    `cbor:"2,keyasint"`
	Cut     bool          `cbor:"3,keyasint"` // the host showed more than there was room for
}

func (r unlistedRecord) places() (n int) {
	for _, u := range r.Shelves {
		n += len(u.Places)
	}
	return n
}

// SetUnlisted replaces what is recorded of a host's shelves, and reports whether there
// was room for all of it. If there was not, the last of the places are left out.
func (c *Catalog) SetUnlisted(ctx context.Context, host group.HostNum, shelves []Unlisted) (all bool, err error) {
	key := string(binary.BigEndian.AppendUint32([]byte(kindUnlisted), uint32(host)))
	err = c.transact(ctx, func(t *txn, _ uint64) error {
		c.mu.RLock()
		old, total := c.state.unlisted.byHost[host], c.state.unlisted.places
		c.mu.RUnlock()
		r := cutTo(shelves, min(max(maxUnlisted-total+old.value.places(), UnlistedAllowance), maxUnlistedOfHost))
		r.Host, old.value.Host, all = host, host, !r.Cut
		if !bytes.Equal(codec.MustMarshal(r), codec.MustMarshal(old.value)) {
			t.require(stillAt(key, old.revision))
			t.do(put(key, r))
		}
		return nil
	})
	return all, err
}

func cutTo(shelves []Unlisted, room int) (r unlistedRecord) {
	for _, u := range shelves {
		if len(u.Places) > room {
			u.Places, r.Cut = u.Places[:room], true
		}
		if room -= len(u.Places); len(u.Places) > 0 {
			r.Shelves = append(r.Shelves, u)
		}
	}
	return r
}

// UnlistedIn returns what is recorded of one group's shelves. The caller must not change the places.
func (c *Catalog) UnlistedIn(id group.ID) []Unlisted {
	return read(c, func(s *state) []Unlisted { return slices.Clone(s.unlisted.byGroup[id]) })
}

// KeepsUnprotected reports whether a host's shelf is recorded to keep a file that may have been acknowledged, and that no group lists.
func (c *Catalog) KeepsUnprotected(host group.HostNum, shelf group.ShelfID) bool {
	return slices.ContainsFunc(c.UnlistedIn(shelf.Group), func(u Unlisted) bool {
		return u.Host == host && u.Shelf == shelf && u.Forgotten && slices.ContainsFunc(u.Places, c.IsListedNowhere)
	})
}

// IsListedNowhere reports whether no group lists the file of a place.
func (c *Catalog) IsListedNowhere(p group.Place) bool {
	return !slices.ContainsFunc(c.Find(p.Entry.CID), func(f Found) bool { return f.Place.Entry == p.Entry })
}

// UnlistedGroups returns the groups of which anything is recorded, and the number of
// hosts that showed more than there was room for.
func (c *Catalog) UnlistedGroups() (ids []group.ID, cut int) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for id := range c.state.unlisted.byGroup {
		ids = append(ids, id)
	}
	return ids, c.state.unlisted.cut
}

// UnlistedHosts returns the hosts of which anything is recorded, in order.
func (c *Catalog) UnlistedHosts() (nums []group.HostNum) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for num, r := range c.state.unlisted.byHost {
		if len(r.value.Shelves) > 0 {
			nums = append(nums, num)
		}
	}
	slices.Sort(nums)
	return nums
}

// IsCut reports whether a host showed more unlisted files than there was room for.
func (c *Catalog) IsCut(host group.HostNum) bool {
	return read(c, func(s *state) bool { return s.unlisted.byHost[host].value.Cut })
}

// FindUnlisted returns the places where at least so many hosts are recorded to keep
// a file, oldest first. A file leaves these records only after it has been listed, so
// a caller that must not miss it calls this before [Catalog.Find].
func (c *Catalog) FindUnlisted(cid slot.ContentID, hosts int) (found []Found) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for f, n := range c.state.unlisted.byFile[cid] {
		if n >= hosts && !(f.Place.IsTemporary() && c.state.hasEnded(c.state.group(f.Group).value)) {
			found = append(found, f)
		}
	}
	return OldestFirst(found)
}

// unlistedFiles is the hosts' records, cross-referenced.
type unlistedFiles struct {
	byHost      map[group.HostNum]versioned[unlistedRecord]
	byGroup     map[group.ID][]Unlisted
	byFile      map[slot.ContentID]map[Found]int // how many hosts keep it there
	places, cut int
}

func newUnlistedFiles() unlistedFiles {
	return unlistedFiles{
		byHost:  map[group.HostNum]versioned[unlistedRecord]{},
		byGroup: map[group.ID][]Unlisted{},
		byFile:  map[slot.ContentID]map[Found]int{},
	}
}

func (x *unlistedFiles) set(v versioned[unlistedRecord]) {
	host, old := v.value.Host, x.byHost[v.value.Host].value
	for _, u := range old.Shelves {
		id := u.Shelf.Group
		if x.byGroup[id] = slices.DeleteFunc(x.byGroup[id], func(u Unlisted) bool { return u.Host == host }); len(x.byGroup[id]) == 0 {
			delete(x.byGroup, id)
		}
	}
	for _, u := range v.value.Shelves {
		x.byGroup[u.Shelf.Group] = append(x.byGroup[u.Shelf.Group], u)
	}
	x.count(old, -1)
	x.count(v.value, +1)
	x.byHost[host] = v
}

// count adds a record's places, or with a negative sign takes them away.
func (x *unlistedFiles) count(r unlistedRecord, sign int) {
	if x.places += sign * r.places(); r.Cut {
		x.cut += sign
	}
	counted := map[Found]bool{} // a host counts once, however often it names a place
	for _, u := range r.Shelves {
		for _, p := range u.Places {
			cid, f := p.Entry.CID, Found{u.Shelf.Group, p}
			if counted[f] {
				continue
			}
			counted[f] = true
			if x.byFile[cid] == nil {
				x.byFile[cid] = map[Found]int{}
			}
			if x.byFile[cid][f] += sign; x.byFile[cid][f] == 0 {
				delete(x.byFile[cid], f)
			}
			if len(x.byFile[cid]) == 0 {
				delete(x.byFile, cid)
			}
		}
	}
}
