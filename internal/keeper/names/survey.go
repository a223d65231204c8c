package names

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// survey is what the packing lists say of names. Asking for one number after another would stop at the first
// version whose hosts are away, so it reads every list, once. It stays empty until it is needed.
type survey struct {
	reading pause.Mutex
	read    map[group.ID]slot.Hash // the sealed lists that have been

	mu     sync.Mutex
	claims map[slot.Hash]map[stretch]claim // by the name's ID
}

// stretch is one name's versions in one group, within one [slot.ResumeStep] of numbers.
type stretch struct {
	group  group.ID
	step   uint64
	listed bool // or else only some hosts keep them
}

// claim is the highest version of a stretch. A list that came from hosts may be false, so it counts only once its signature has been read.
type claim struct {
	number uint64
	id     slot.ContentID
	listed bool
}

func (c claim) step() uint64 { return c.number / slot.ResumeStep }

// claimTo returns the claim that a name has a version with a number.
func claimTo(name slot.Name, number uint64) claim {
	return claim{number: number, id: name.Version(number).ID()}
}

func highestFirst(a, b claim) int { return cmp.Compare(b.number, a.number) }

// refresh reads the lists that have changed.
func (s *survey) refresh(c *catalog.Catalog) {
	s.reading.Lock()
	defer s.reading.Unlock()
	if s.read == nil {
		s.read = map[group.ID]slot.Hash{}
	}
	unlisted, _ := c.UnlistedGroups() // first, as files move from there into the lists
	for _, id := range unlisted {
		for _, shelf := range c.UnlistedIn(id) {
			s.note(id, shelf.Places, false)
		}
	}
	for rec := range c.Groups() {
		if rec.Stage != group.Open && s.read[rec.ID] == rec.Contents.List {
			continue
		} else if list, ok := c.Places(rec.ID); ok {
			s.note(rec.ID, list, true)
			s.read[rec.ID] = rec.Contents.List
		}
	}
}

func (s *survey) note(id group.ID, places group.List, listed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.claims == nil {
		s.claims = map[slot.Hash]map[stretch]claim{}
	}
	for _, p := range places {
		if p.Entry.Kind != slot.Version {
			continue
		}
		name, c := p.Entry.NameID(), claim{p.Entry.Param, p.Entry.CID, listed}
		if s.claims[name] == nil {
			s.claims[name] = map[stretch]claim{}
		}
		if in := (stretch{id, c.step(), listed}); c.number > s.claims[name][in].number {
			s.claims[name][in] = c
		}
	}
}

// claimsOf returns a name's claims, the highest first.
func (s *survey) claimsOf(name slot.Hash) []claim {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.SortedFunc(maps.Values(s.claims[name]), highestFirst)
}

// names returns the IDs of the names that have claims, in order.
func (s *survey) names() []slot.Hash {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.SortedFunc(maps.Keys(s.claims), func(a, b slot.Hash) int { return bytes.Compare(a[:], b[:]) })
}
