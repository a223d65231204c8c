package listing

import (
	"cmp"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// Shape is where a writer cuts a tree. It is no part of the format: readers take any shape.
type Shape struct {
	RecordBytes int // of changes in a record, before they go into the tree
	BufferBytes int // of rows in an inner node, before some go down to its children
	LeafBytes   int
	Children    int // the most of one node; at least 3
}

// DefaultShape gives a million keys three heights, so a cold look-up reads about 250 KiB at most. A version with a
// full record has slots of two pages under the default code, and most have one. journal/names.md has the shapes that were tried.
var DefaultShape = Shape{RecordBytes: 20 << 10, BufferBytes: 80 << 10, LeafBytes: 84 << 10, Children: 48}

// maxHeldBytes of rows may wait in one record or node for gaps below it. With a buffer and one more row that is within [MaxSize].
const maxHeldBytes = 1 << 20

// With returns the listing with some rows added to its changes. They must be valid, and sorted with no key twice.
func (r Record) With(rows []Row) Record {
	r.Changes = overlay(r.Changes, rows)
	return r
}

// IsSettled reports whether a record has no more changes than a shape allows.
func (r Record) IsSettled(shape Shape) bool { return weightOf(r.Changes) <= shape.RecordBytes }

// Settle moves a record's changes into its tree, if they are more than the shape allows. It returns the same listing, and the
// new nodes, which must be stored before any version that has it. Every extent must name its file or version.
// Rows that would go into a gap stay above it. If they are too many for that, the gap is full, and the excess stays in the record.
// That keeps it from being settled, so every later write finds the gap. If one of a write's own rows lies in it, the error is the [Gap].
func (r Record) Settle(src Source, shape Shape, own ...Row) (_ Record, nodes [][]byte, err error) {
	if r.IsSettled(shape) {
		return r, nil, nil
	}
	w, top := &writer{src: src, shape: shape}, new(Node)
	if r.hasTree() {
		if top, err = r.top().read(src); isGap(err) && weightOf(r.Changes) <= maxHeldBytes {
			return r, nil, nil
		} else if err != nil {
			return Record{}, nil, err
		}
	}
	level, err := w.rewrite(r.top(), top, r.Changes)
	if err != nil || len(level) == 0 {
		return Record{}, nil, err
	}
	rest := slices.Clone(r.Changes)
	for _, gap := range w.full {
		inGap := func(row Row) bool { return gap.Has(row.Key) }
		if rest = slices.DeleteFunc(rest, inGap); slices.ContainsFunc(own, inGap) || weightOf(w.excess) > maxHeldBytes {
			return Record{}, nil, gap
		}
	}
	if weightOf(rest) <= shape.RecordBytes && len(w.full) > 0 { // or every write would store the full node again
		return r, nil, nil
	}
	for height := top.Height + 1; len(level) > 1; height++ {
		level = w.writeInner(height, level, nil)
	}
	return Record{Tree: level[0].Node, Changes: w.excess}, w.nodes, nil
}

type writer struct {
	src   Source
	shape Shape
	nodes [][]byte

	full   []*Gap
	excess []Row // that had no room above those
}

// rewrite returns the nodes that replace n once it has some newer rows: none, one or several, all of n's height.
func (w *writer) rewrite(at position, n *Node, newer []Row) ([]Child, error) {
	rows := overlay(n.Rows, newer)
	if n.Height == 0 {
		return w.writeLeaves(slices.DeleteFunc(rows, isTombstone)), nil
	}
	var children []Child
	var kept []Row
	held := weightOf(n.Rows)
	for i, flush := range w.chooseFlushes(n, rows) {
		from, to := n.rowsFor(i, rows)
		var child *Node
		if flush {
			var err error
			if child, err = at.child(n, i).read(w.src); err != nil && !isGap(err) {
				return nil, err
			}
			if first, end := n.rowsFor(i, newer); err != nil && held+weightOf(newer[first:end]) > maxHeldBytes {
				w.full, w.excess = append(w.full, err.(*Gap)), append(w.excess, newer[first:end]...)
				from, to = n.rowsFor(i, n.Rows)
				children, kept = append(children, n.Children[i]), append(kept, n.Rows[from:to]...)
				continue
			} else if err != nil {
				held += weightOf(newer[first:end])
			}
		}
		if child == nil {
			children, kept = append(children, n.Children[i]), append(kept, rows[from:to]...)
			continue
		}
		replacements, err := w.rewrite(at.child(n, i), child, rows[from:to])
		if err != nil {
			return nil, err
		} else if len(replacements) > 0 {
			replacements[0].First = n.Children[i].First
		}
		children = append(children, replacements...)
	}
	return w.writeInner(n.Height, children, kept), nil
}

// chooseFlushes says which of n's children get their share of some rows now: those with the largest shares, until the rest fit n.
func (w *writer) chooseFlushes(n *Node, rows []Row) []bool {
	shares, order := make([]int, len(n.Children)), make([]int, len(n.Children))
	for i := range n.Children {
		from, to := n.rowsFor(i, rows)
		shares[i], order[i] = weightOf(rows[from:to]), i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(shares[b], shares[a]) })
	flush := make([]bool, len(n.Children))
	for left := weightOf(rows); left > w.shape.BufferBytes; order = order[1:] {
		flush[order[0]], left = true, left-shares[order[0]]
	}
	return flush
}

// writeLeaves cuts rows into the fewest leaves of about equal size.
func (w *writer) writeLeaves(rows []Row) (leaves []Child) {
	for left := weightOf(rows); len(rows) > 0; {
		count, weight := 0, 0
		for share := evenShare(left, w.shape.LeafBytes); weight < share; count++ {
			weight += rows[count].Weight()
		}
		leaves = append(leaves, w.write(rows[0].Key, Node{Rows: rows[:count]}))
		rows, left = rows[count:], left-weight
	}
	return leaves
}

// writeInner puts the fewest nodes above some children, and shares rows among them.
func (w *writer) writeInner(height int, children []Child, rows []Row) (parents []Child) {
	for len(children) > 0 {
		count, end := evenShare(len(children), w.shape.Children), len(rows)
		if count < len(children) {
			end, _ = search(rows, children[count].First)
		}
		n := Node{Height: height, Children: slices.Clone(children[:count]), Rows: rows[:end]}
		n.Children[0].First = ""
		parents = append(parents, w.write(children[0].First, n))
		children, rows = children[count:], rows[end:]
	}
	return parents
}

// evenShare returns the size of the first of the fewest equal pieces of total that are within a limit.
func evenShare(total, limit int) int {
	pieces := (total + limit - 1) / limit
	return (total + pieces - 1) / pieces
}

func (w *writer) write(first Key, n Node) Child {
	b := codec.MustMarshal(n)
	w.nodes = append(w.nodes, b)
	return Child{First: first, Node: merkle.Sum(b)}
}
