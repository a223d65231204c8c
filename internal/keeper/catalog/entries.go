package catalog

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// Found is one place where a file lies.
type Found struct {
	Group group.ID
	Place group.Place
}

// Spot returns where f begins.
func (f Found) Spot() group.Spot { return group.Spot{Group: f.Group, Offset: f.Place.Offset} }

// OldestFirst sorts places, and drops those that are there twice.
func OldestFirst(found []Found) []Found {
	slices.SortFunc(found, func(a, b Found) int { return a.Spot().Compare(b.Spot()) })
	return slices.Compact(found)
}

// entries holds the files of the groups whose lists are not yet in the index.
type entries struct {
	lists  map[group.ID]group.List
	bytes  map[group.ID]int64
	spans  map[group.ID]int64
	byFile map[slot.ContentID][]group.Spot
}

func newEntries() entries {
	return entries{
		lists:  make(map[group.ID]group.List),
		bytes:  make(map[group.ID]int64),
		spans:  make(map[group.ID]int64),
		byFile: make(map[slot.ContentID][]group.Spot),
	}
}

func (e entries) add(id group.ID, places group.List) {
	for _, p := range places {
		if i, taken := search(e.lists[id], p.Offset); !taken {
			e.lists[id] = slices.Insert(e.lists[id], i, p)
			e.bytes[id] += p.Entry.Size
			e.spans[id] += p.Entry.Layout().Span()
			e.byFile[p.Entry.CID] = append(e.byFile[p.Entry.CID], group.Spot{Group: id, Offset: p.Offset})
		}
	}
}

func (e entries) drop(id group.ID) {
	for _, p := range e.lists[id] {
		cid := p.Entry.CID
		e.byFile[cid] = slices.DeleteFunc(e.byFile[cid], func(s group.Spot) bool { return s.Group == id })
		if len(e.byFile[cid]) == 0 {
			delete(e.byFile, cid)
		}
	}
	delete(e.lists, id)
	delete(e.bytes, id)
	delete(e.spans, id)
}

func (e entries) find(cid slot.ContentID) (found []Found) {
	for _, s := range e.byFile[cid] {
		place, _ := e.lists[s.Group].At(s.Offset)
		found = append(found, Found{s.Group, place})
	}
	return found
}

func search(list group.List, offset int64) (i int, taken bool) {
	return slices.BinarySearchFunc(list, group.Place{Offset: offset}, group.ByOffset)
}
