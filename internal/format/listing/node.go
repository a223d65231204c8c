package listing

import (
	"slices"
	"sort"

	"github.com/ferrowood/holdfast/internal/format/slot"
)

// maxHeight bounds a reader's work on a hostile tree. A trillion keys need half of it.
const maxHeight = 24

// Node is one stored file of a listing's tree. It is never changed in place.
type Node struct {
	Height   int     `cbor:"1,keyasint,omitempty"` // zero for a leaf, and else one more than its children's
	Children []Child `cbor:"2,keyasint,omitempty"` // an inner node has at least one
	// Rows are sorted. A leaf has at least one, and no tombstones. Those of an inner node replace its children's.
	Rows []Row `cbor:"3,keyasint,omitempty"`
}

// Child is a node that has the keys from its First up to the next child's.
type Child struct {
	First Key            `cbor:"1,keyasint,omitzero"` // empty in the first child, which begins where its parent does
	Node  slot.ContentID `cbor:"2,keyasint"`
}

// Source gives the nodes of a tree, as [DecodeNode] returns them.
type Source func(slot.ContentID) (*Node, error)

// DecodeNode reads a node, and checks all that does not depend on its parent.
func DecodeNode(b []byte) (*Node, error) {
	if len(b) > MaxSize {
		return nil, invalid("a node of over %d bytes", MaxSize)
	}
	n := new(Node)
	if err := unmarshal(b, n); err != nil {
		return nil, err
	} else if err := validateRows(n.Rows); err != nil {
		return nil, err
	}
	switch leaf := n.Height == 0; {
	case n.Height < 0 || n.Height > maxHeight || leaf != (len(n.Children) == 0):
		return nil, invalid("a node of height %d has %d children", n.Height, len(n.Children))
	case leaf && (len(n.Rows) == 0 || slices.ContainsFunc(n.Rows, isTombstone)):
		return nil, invalid("a leaf is empty, or has a tombstone")
	}
	for i, c := range n.Children {
		if i == 0 && c.First != "" || i > 0 && c.First <= n.Children[i-1].First || len(c.First) > MaxKey {
			return nil, invalid("a node's children are out of order")
		}
	}
	return n, nil
}

func isTombstone(r Row) bool { return r.Deleted }

// childFor returns the index of the child whose range has a key.
func (n *Node) childFor(key Key) int {
	return sort.Search(len(n.Children), func(i int) bool { return n.Children[i].First > key }) - 1
}

// rowsFor returns the bounds of those among some sorted rows that lie in the range of child i.
func (n *Node) rowsFor(i int, rows []Row) (from, to int) {
	from, _ = search(rows, n.Children[i].First)
	if to = len(rows); i+1 < len(n.Children) {
		to, _ = search(rows, n.Children[i+1].First)
	}
	return from, to
}

// position is a node's ID, and what its parent requires of it. No leaf is empty and no ranges overlap,
// so a hostile tree cannot have one node read twice, or show a key to a listing that a look-up would miss.
type position struct {
	Range
	id     slot.ContentID
	height int // or anyHeight
}

const anyHeight = -1

func (r Record) top() position { return position{id: r.Tree, height: anyHeight} }

func (r Record) hasTree() bool { return r.Tree != slot.ContentID{} }

// child returns the position of child i of n, which is the node at p.
func (p position) child(n *Node, i int) position {
	c := position{id: n.Children[i].Node, height: n.Height - 1, Range: Range{max(p.First, n.Children[i].First), p.End}}
	if i+1 < len(n.Children) {
		c.End = n.Children[i+1].First
	}
	return c
}

// read returns the node at p, or else its [Gap].
func (p position) read(src Source) (*Node, error) {
	n, err := src(p.id)
	switch {
	case err != nil:
		return nil, p.gap(err)
	case p.height != anyHeight && n.Height != p.height:
		return nil, p.gap(invalid("the node has height %d, and not %d", n.Height, p.height))
	case len(n.Rows) > 0 && !p.covers(n.Rows[0].Key, n.Rows[len(n.Rows)-1].Key),
		len(n.Children) > 1 && !p.covers(n.Children[1].First, n.Children[len(n.Children)-1].First):
		return nil, p.gap(invalid("the node has keys outside its range"))
	}
	return n, nil
}
