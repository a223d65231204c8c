package merkle

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
)

// Excerpt is the leaves of a tree that some ranges overlap, each read and checked once.
// A leaf that is wrong or cannot be read spoils no other.
type Excerpt struct {
	tree   Tree
	root   [HashSize]byte
	leaves []int64 // their numbers, rising
	errs   []error // by leaf
	data   *[]byte // the leaves, end to end
	pages  map[pageID]readPage
}

type pageID struct {
	level  int
	number int64
}

type readPage struct {
	nodes []byte
	err   error
}

// excerptBuffers has a pool for each power of two of leaves, so that a short excerpt, which may be
// held while a slow caller reads it, does not get the buffer of a long one.
var excerptBuffers [bits.UintSize]sync.Pool

func (e *Excerpt) pool() *sync.Pool { return &excerptBuffers[bits.Len(uint(len(e.leaves)))] }

// Excerpt reads the leaves under some ranges, and checks them against root. Leaves that
// lie together take one read. The caller must release the excerpt.
func (t Tree) Excerpt(root [HashSize]byte, ranges []Range) *Excerpt {
	e := &Excerpt{tree: t, root: root, pages: map[pageID]readPage{}}
	e.load(ranges)
	return e
}

// Move makes it an excerpt of other ranges. The pages that it has checked are not read again.
func (e *Excerpt) Move(ranges []Range) {
	e.Release()
	e.load(ranges)
}

func (e *Excerpt) load(ranges []Range) {
	e.leaves = e.leaves[:0]
	for _, r := range ranges {
		for leaf := r.From / leafSize; leaf*leafSize < r.To; leaf++ {
			e.leaves = append(e.leaves, leaf)
		}
	}
	e.leaves = slices.Compact(e.leaves)
	if e.data, _ = e.pool().Get().(*[]byte); e.data == nil {
		e.data = new([]byte)
	}
	e.errs, *e.data = make([]error, len(e.leaves)), resize((*e.data)[:0], len(e.leaves)*leafSize)
	for from, to := 0, 1; from < len(e.leaves); to++ {
		if to == len(e.leaves) || e.leaves[to] != e.leaves[to-1]+1 {
			e.read(from, to)
			from = to
		}
	}
	for i, leaf := range e.leaves {
		if e.errs[i] == nil {
			e.errs[i] = e.check(leaf, 0, shape(e.tree.Size).hashLeaf(leaf, e.bytesOf(i, i+1)))
		}
	}
}

// Release gives the excerpt's memory back. What [Excerpt.Bytes] has returned is then invalid.
func (e *Excerpt) Release() { e.pool().Put(e.data) }

// bytesOf returns e.leaves[from:to], which are neighbours.
func (e *Excerpt) bytesOf(from, to int) []byte {
	_, last := shape(e.tree.Size).leaf(e.leaves[to-1])
	return (*e.data)[from*leafSize : (to-1)*leafSize+last]
}

// read reads e.leaves[from:to] together. If that fails it reads each alone, to find the bad sector.
func (e *Excerpt) read(from, to int) {
	e.errs[from] = ReadAt(e.tree.Data, e.bytesOf(from, to), e.leaves[from]*leafSize)
	if e.errs[from] != nil && to > from+1 {
		for i := from; i < to; i++ {
			e.read(i, i+1)
		}
	}
}

// check returns nil if hash is the node above a leaf at some level.
func (e *Excerpt) check(leaf int64, level int, hash [HashSize]byte) error {
	want := e.root
	if level < shape(e.tree.Size).levels() {
		page := e.page(leaf, level)
		if page.err != nil {
			return page.err
		}
		_, node := above(leaf, level)
		want = [HashSize]byte(page.nodes[node*HashSize:])
	}
	if hash != want {
		return ErrMismatch
	}
	return nil
}

// page returns the page above a leaf at some level, checked.
func (e *Excerpt) page(leaf int64, level int) readPage {
	s := shape(e.tree.Size)
	number, _ := above(leaf, level)
	page, ok := e.pages[pageID{level, number}]
	if !ok {
		offset, length := s.page(level, number)
		page.nodes = make([]byte, length)
		if page.err = ReadAt(e.tree.Outboard, page.nodes, offset); page.err == nil {
			page.err = e.check(leaf, level+1, s.hashPage(level, page.nodes))
		}
		e.pages[pageID{level, number}] = page
	}
	return page
}

// Bytes returns a part of one of the excerpt's ranges. The error is [ErrMismatch], or that of a read.
func (e *Excerpt) Bytes(r Range) ([]byte, error) {
	first, _ := slices.BinarySearch(e.leaves, r.From/leafSize)
	count := int((r.To-1)/leafSize - r.From/leafSize + 1)
	if err := cmp.Or(e.errs[first : first+count]...); err != nil {
		return nil, err
	}
	return e.bytesOf(first, first+count)[r.From%leafSize:][:r.Len()], nil
}

// AppendProof appends the proof of one or more ranges, each of which [Excerpt.Bytes] has given.
// It uses only the leaves and pages that were checked for those.
func (e *Excerpt) AppendProof(dst []byte, ranges []Range) []byte {
	walkProof(Range{0, e.tree.Size}, e.tree.Size, ranges, func(subtree Range, width int64) {
		node := e.node(subtree, width)
		dst = append(dst, node[:]...)
	}, func(r Range) {
		bytes, _ := e.Bytes(r)
		dst = append(dst, bytes...)
	})
	return dst
}

// node returns the node of a subtree whose sibling lies above a good leaf, or in one.
func (e *Excerpt) node(subtree Range, width int64) [HashSize]byte {
	if width < leafSize {
		bytes, _ := e.Bytes(subtree)
		return Node(bytes, subtree.From)
	}
	level := 0
	for width >= leafSize<<((level+1)*pageBits) {
		level++
	}
	_, first := above(subtree.From/leafSize, level)
	_, last := above((subtree.To-1)/leafSize, level)
	return unwords(merge(e.page(subtree.From/leafSize, level).nodes[first*HashSize : (last+1)*HashSize]))
}
