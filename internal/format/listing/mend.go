package listing

import (
	"errors"
	"slices"
)

var errNoSuchGap = errors.New("the gap is of another listing")

// Patch is what takes the place of a gap's node. With no rows and no gaps, it deletes the keys of that node.
type Patch struct {
	Gap  *Gap
	Rows []Row  // sorted, and in the gap's range. Only those in Gaps may be tombstones
	Gaps []*Gap // the parts of that range that are still unknown, in order. None may be of a top node
}

// Narrow returns the part of a gap's range that its node has in r, and whether r has that node at all. keys is the range as far as it is known.
// A node takes over the range of a neighbor whose keys have all been deleted, so an earlier listing may show that it can have none of those.
func (r Record) Narrow(src Source, gap *Gap, keys Range) (_ Range, has bool, err error) {
	if !r.hasTree() {
		return keys, false, nil
	}
	for todo := []position{r.top()}; len(todo) > 0; todo = todo[1:] {
		at := todo[0]
		if at.id == gap.Node {
			return at.within(keys), true, nil
		} else if at.within(keys).isEmpty() || at.height != anyHeight && at.height <= max(gap.height, 0) {
			continue
		}
		n, failure := at.read(src)
		if failure != nil {
			err = failure // The node may lie below another.
			continue
		}
		for i := range n.Children {
			todo = append(todo, at.child(n, i))
		}
	}
	return keys, false, err
}

// PatchFrom returns what another listing has in a range within a gap's. The result is false if one of that listing's
// own gaps has the whole range, or reaches out of it: if that node returned, it could bring back keys of the ranges beside.
func PatchFrom(other Record, src Source, gap *Gap, keys Range) (_ Patch, ok bool, _ error) {
	p := Patch{Gap: gap}
	for row, err := range other.Rows(src, keys) {
		if theirs, isGap := err.(*Gap); isGap && (theirs.Range == keys || theirs.within(keys) != theirs.Range) {
			return Patch{}, false, nil
		} else if isGap {
			p.Gaps = append(p.Gaps, theirs)
		} else if err != nil {
			return Patch{}, false, err
		} else {
			p.Rows = append(p.Rows, row)
		}
	}
	for _, theirs := range p.Gaps { // A key that was deleted above that node must not come back with it.
		above, err := other.Above(src, theirs)
		if err != nil {
			return Patch{}, false, err
		}
		p.Rows = overlay(p.Rows, above)
	}
	return p, true, nil
}

// Above returns the sorted rows, tombstones too, that lie above the node of one of r's gaps and in its range.
func (r Record) Above(src Source, gap *Gap) ([]Row, error) {
	rows := r.Changes
	for at := r.top(); !at.isAt(gap); {
		n, err := at.read(src)
		if err != nil {
			return nil, err
		} else if n.Height == 0 {
			return nil, errNoSuchGap
		}
		rows, at = overlay(n.Rows, rows), at.child(n, n.childFor(gap.First))
	}
	return slices.DeleteFunc(slices.Clone(rows), func(row Row) bool { return !gap.Has(row.Key) }), nil
}

// Mend returns the listing with some of its gaps patched, and the new nodes, which must be stored before any version that has it.
// What has been written or deleted above a gap's node stays on top of its patch. The record has yet to be settled.
func (r Record) Mend(src Source, shape Shape, patches []Patch) (_ Record, nodes [][]byte, _ error) {
	if len(patches) == 0 {
		return r, nil, nil
	}
	m := &mender{writer: writer{src: src, shape: shape}, patches: patches}
	lifted, err := m.open(r.top())
	if err != nil {
		return Record{}, nil, err
	}
	mended := Record{Changes: overlay(lifted, r.Changes), DeletedS: r.DeletedS}
	for height := 0; len(m.subtrees) > 1; height++ {
		m.joinAt(height)
	}
	if len(m.subtrees) > 0 {
		mended.Tree = m.subtrees[0].Node
	}
	return mended, m.nodes, nil
}

// mender takes a tree apart along the paths to its patched gaps, and builds it again from the subtrees that are left.
type mender struct {
	writer
	patches  []Patch
	subtrees []subtree // in the order of their keys
}

type subtree struct {
	Child
	height int
}

// open adds the subtrees that stand for a node. It returns the rows that must lie above them.
func (m *mender) open(at position) (lifted []Row, _ error) {
	i := slices.IndexFunc(m.patches, func(p Patch) bool { return at.Has(p.Gap.First) })
	if i < 0 {
		m.subtrees = append(m.subtrees, subtree{Child{at.First, at.id}, at.height})
		return nil, nil
	} else if at.isAt(m.patches[i].Gap) {
		return m.add(m.patches[i]), nil
	}
	n, err := at.read(m.src)
	if err != nil {
		return nil, err
	} else if n.Height == 0 {
		return nil, errNoSuchGap
	}
	for i := range n.Children {
		rows, err := m.open(at.child(n, i))
		if err != nil {
			return nil, err
		}
		lifted = append(lifted, rows...)
	}
	return overlay(lifted, n.Rows), nil
}

// add makes leaves of a patch's rows, around the nodes of its gaps. It returns the rows that lie above those.
func (m *mender) add(p Patch) (lifted []Row) {
	rows, first := p.Rows, p.Gap.First
	addLeaves := func(count int) {
		for i, leaf := range m.writeLeaves(rows[:count]) {
			if i == 0 {
				leaf.First = first
			}
			m.subtrees = append(m.subtrees, subtree{Child: leaf})
		}
		rows = rows[count:]
	}
	for _, gap := range p.Gaps {
		before, _ := search(rows, gap.First)
		addLeaves(before)
		m.subtrees, first = append(m.subtrees, subtree{Child{gap.First, gap.Node}, gap.height}), gap.End
		for len(rows) > 0 && gap.Has(rows[0].Key) {
			lifted, rows = append(lifted, rows[0]), rows[1:]
		}
	}
	addLeaves(len(rows))
	return lifted
}

// joinAt puts parents above each run of subtrees of one height. None is lower.
func (m *mender) joinAt(height int) {
	var joined []subtree
	for rest := m.subtrees; len(rest) > 0; {
		var run []Child
		for ; len(rest) > 0 && rest[0].height == height; rest = rest[1:] {
			run = append(run, rest[0].Child)
		}
		for _, parent := range m.writeInner(height+1, run, nil) {
			joined = append(joined, subtree{parent, height + 1})
		}
		if len(rest) > 0 {
			joined, rest = append(joined, rest[0]), rest[1:]
		}
	}
	m.subtrees = joined
}
