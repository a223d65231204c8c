package locate

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A sweep keeps claimsPerFile claims for each of its files, and spareClaims more. That is room for two copies
// of every file, and 32 MiB for false entries.
const (
	claimsPerFile = 64
	spareClaims   = 1 << 18
)

// A host may claim many slots of one entry: one with a seat, a stray, some in its trash, and an empty place for each store that
// was given up. A reader first tries the likeliest firstSlotsOfHost, so that a liar delays it little, and then four times as many in each further try.
const firstSlotsOfHost, maxSlotsOfHost = 4, 1024

// claims is what hosts have said that they hold of some files. It is safe for concurrent use.
type claims struct {
	mu     sync.Mutex
	byFile map[slot.ContentID][]hostClaim // has a key for each file that is wanted
	counts map[*rpc.Peer]int
	room   int
}

type hostClaim struct {
	host *rpc.Peer
	api.HeldSlot
}

func newClaims(wanted []slot.ContentID) *claims {
	c := &claims{byFile: map[slot.ContentID][]hostClaim{}, counts: map[*rpc.Peer]int{}, room: spareClaims + claimsPerFile*len(wanted)}
	for _, cid := range wanted {
		c.byFile[cid] = nil
	}
	return c
}

// add takes in those of a host's slots that are wanted. Once there are too many, the host that has claimed
// most is no longer believed, and add reports false if that is this one.
func (c *claims) add(host *rpc.Peer, slots []api.HeldSlot) (believed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, held := range slots {
		cid := held.Place.Entry.CID
		if others, wanted := c.byFile[cid]; wanted && held.Place.Validate() == nil && held.Shelf.Index < held.Place.Entry.Code.N {
			c.byFile[cid] = append(others, hostClaim{host, held})
			c.counts[host]++
			c.room--
		}
	}
	for believed = true; c.room < 0; {
		heaviest := slices.MaxFunc(slices.Collect(maps.Keys(c.counts)), func(a, b *rpc.Peer) int {
			return cmp.Or(cmp.Compare(c.counts[a], c.counts[b]), bytes.Compare(a.ID[:], b.ID[:]))
		})
		c.drop(heaviest)
		believed = believed && heaviest != host
	}
	return believed
}

func (c *claims) drop(host *rpc.Peer) {
	for cid, all := range c.byFile {
		if kept := slices.DeleteFunc(all, func(one hostClaim) bool { return one.host == host }); len(kept) < len(all) {
			c.byFile[cid] = slices.Clone(kept) // which frees the room
		}
	}
	c.room += c.counts[host]
	delete(c.counts, host)
}

// locations returns one location for each entry of a file of which enough slots are claimed, with the most claimed first. After
// those come the same with more of each host's claims. It leaves out codes whose k is below leastK, under which one host could make up any number of entries.
func (c *claims) locations(cid slot.ContentID, leastK int) (found []api.Location) {
	byEntry := c.copiesOf(cid)
	for _, copies := range byEntry { // Of a group's places, the last is most often the one whose store succeeded.
		slices.SortStableFunc(copies, func(a, b api.Location) int {
			return cmp.Or(cmp.Compare(len(b.Sources), len(a.Sources)), cmp.Compare(b.Place.Offset, a.Place.Offset))
		})
	}
	for perHost := firstSlotsOfHost; perHost <= maxSlotsOfHost; perHost *= 4 {
		before, unfinished := len(found), byEntry[:0]
		for _, copies := range byEntry {
			loc, hasAll := poolFirst(copies, perHost)
			if k := loc.Place.Entry.Code.K; k >= leastK && distinctSlots(loc) >= k {
				found = append(found, loc)
			}
			if !hasAll {
				unfinished = append(unfinished, copies)
			}
		}
		slices.SortStableFunc(found[before:], func(a, b api.Location) int { return cmp.Compare(distinctHosts(b), distinctHosts(a)) })
		byEntry = unfinished
	}
	return found
}

// poolFirst makes one location of an entry's copies, with no more than the first perHost sources on any one host.
func poolFirst(copies []api.Location, perHost int) (pooled api.Location, hasAll bool) {
	taken, others, hasAll := map[identity.ID]int{}, []api.OtherCopies{}, true
	for i, loc := range copies {
		loc.Sources = slices.DeleteFunc(slices.Clone(loc.Sources), func(s api.Source) bool {
			taken[s.Peer.ID]++
			return taken[s.Peer.ID] > perHost
		})
		if hasAll = hasAll && len(loc.Sources) == len(copies[i].Sources); i == 0 {
			pooled = loc
		} else if len(loc.Sources) > 0 {
			others = append(others, asCopyOf(pooled, loc))
		}
	}
	pooled.Sources = api.Pool(pooled.Sources, others)
	return pooled, hasAll
}

// copiesOf returns, for each entry that is claimed for a file, a location for each of its places.
func (c *claims) copiesOf(cid slot.ContentID) (byEntry [][]api.Location) {
	type copyKey struct {
		group group.ID
		place group.Place
	}
	entries, copies := map[slot.Entry]int{}, map[copyKey]int{}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, one := range c.byFile[cid] {
		e, known := entries[one.Place.Entry]
		if !known {
			e, byEntry = len(byEntry), append(byEntry, nil)
			entries[one.Place.Entry] = e
		}
		key := copyKey{one.Shelf.Group, one.Place}
		if _, known := copies[key]; !known {
			copies[key], byEntry[e] = len(byEntry[e]), append(byEntry[e], api.Location{Group: key.group, Place: key.place})
		}
		loc := &byEntry[e][copies[key]]
		loc.Sources = append(loc.Sources, api.Source{Index: one.Shelf.Index, Peer: *one.host})
	}
	return byEntry
}

func distinctSlots(loc api.Location) int {
	return distinct(loc, func(s api.Source) int { return s.Index })
}

func distinctHosts(loc api.Location) int {
	return distinct(loc, func(s api.Source) identity.ID { return s.Peer.ID })
}

func distinct[K comparable](loc api.Location, key func(api.Source) K) int {
	seen := map[K]bool{}
	for _, source := range loc.Sources {
		seen[key(source)] = true
	}
	return len(seen)
}
