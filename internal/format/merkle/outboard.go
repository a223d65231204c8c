package merkle

import (
	"errors"
	"fmt"
	"io"

	"lukechampine.com/blake3/guts"
)

// An outboard is the part of a tree that is kept beside the data. It has the
// nodes above the leaves, then every fifth level above those, lowest first. A
// level is read in pages of 32 nodes, and each page hashes to one node of the
// next, so the path from a cell of 512 MiB to the root takes three reads of
// 1 KiB. Data of one leaf has no outboard.
const (
	pageBits  = 5
	pageNodes = 1 << pageBits
	pageSize  = pageNodes * HashSize
)

// shape is the size of some data, from which the form of its tree follows.
type shape int64

// nodes returns how many nodes a level of the outboard has.
func (s shape) nodes(level int) int64 {
	under := int64(leafSize) << (level * pageBits)
	return (int64(s) + under - 1) / under
}

// levels returns how many levels the outboard has. The highest is one page.
func (s shape) levels() int {
	level := 0
	for s.nodes(level) > 1 {
		level++
	}
	return level
}

// start returns where a level begins in the outboard.
func (s shape) start(level int) (offset int64) {
	for l := range level {
		offset += s.nodes(l) * HashSize
	}
	return offset
}

// page returns where a page lies in the outboard.
func (s shape) page(level int, page int64) (offset int64, length int) {
	return s.start(level) + page*pageSize, int(min(pageSize, s.nodes(level)*HashSize-page*pageSize))
}

// leaf returns where a leaf lies in the data.
func (s shape) leaf(leaf int64) (offset int64, length int) {
	return leaf * leafSize, int(min(leafSize, int64(s)-leaf*leafSize))
}

// hashLeaf returns the node above a leaf, or the root if it is the only one.
func (s shape) hashLeaf(leaf int64, data []byte) [HashSize]byte {
	return finish(overData(data, leaf*leafSize), s <= leafSize)
}

// hashPage returns the node above a page, or the root if it is the highest.
func (s shape) hashPage(level int, nodes []byte) [HashSize]byte {
	highest := s.nodes(level) <= pageNodes
	switch {
	case len(nodes) == pageSize: // The library merges the pairs of a full page side by side.
		var all [pageNodes][8]uint32
		for i := range all {
			all[i] = words(nodes[i*HashSize:])
		}
		return finish(guts.MergeEigentree(all[:], &guts.IV, 0), highest)
	case highest:
		return Root(nodes)
	}
	return unwords(merge(nodes))
}

// above returns which page of a level lies above a leaf, and which of that
// page's nodes.
func above(leaf int64, level int) (page int64, node int) {
	n := leaf >> (level * pageBits)
	return n / pageNodes, int(n % pageNodes)
}

// OutboardSize returns the length of the outboard of size bytes: about 0.2%.
func OutboardSize(size int64) int64 { return shape(size).start(shape(size).levels()) }

// Hasher computes the BLAKE3 of data whose size is known beforehand, and writes
// its outboard on the way. It holds at most a leaf, and a page for each level.
type Hasher struct {
	shape    shape
	outboard io.WriterAt
	written  int64
	leaves   int64    // that have been hashed
	partial  []byte   // the start of the next leaf
	pages    [][]byte // the unfinished page of each level
	root     [HashSize]byte
}

// NewHasher returns a hasher for size bytes. The outboard may be nil.
func NewHasher(size int64, outboard io.WriterAt) *Hasher {
	h := &Hasher{shape: shape(size), outboard: outboard, pages: make([][]byte, shape(size).levels())}
	if size == 0 {
		h.root = Sum(nil)
	}
	return h
}

// ErrLength means that a hasher was given more or less than it was promised.
var ErrLength = errors.New("wrong length")

// Write hashes p. Whole leaves are hashed where they lie, without a copy.
func (h *Hasher) Write(p []byte) (int, error) {
	if h.written+int64(len(p)) > int64(h.shape) {
		return 0, fmt.Errorf("%w: more than %d bytes", ErrLength, h.shape)
	}
	for rest := p; len(rest) > 0; {
		_, length := h.shape.leaf(h.leaves)
		n := min(len(rest), length-len(h.partial))
		leaf := rest[:n]
		rest = rest[n:]
		if n < length {
			h.partial = append(h.partial, leaf...)
			leaf = h.partial
		}
		if len(leaf) == length {
			if err := h.addNode(h.shape.hashLeaf(h.leaves, leaf)); err != nil {
				return 0, err
			}
			h.partial = h.partial[:0]
		}
	}
	h.written += int64(len(p))
	return len(p), nil
}

// addNode carries the next leaf's node upwards through the pages that it completes.
func (h *Hasher) addNode(node [HashSize]byte) error {
	leaf := h.leaves
	h.leaves++
	for level := range h.pages {
		page, _ := above(leaf, level)
		offset, length := h.shape.page(level, page)
		if h.pages[level] == nil {
			h.pages[level] = make([]byte, 0, length)
		}
		nodes := append(h.pages[level], node[:]...)
		if len(nodes) < length {
			h.pages[level] = nodes
			return nil
		}
		if h.outboard != nil {
			if _, err := h.outboard.WriteAt(nodes, offset); err != nil {
				return err
			}
		}
		node, h.pages[level] = h.shape.hashPage(level, nodes), nodes[:0]
	}
	h.root = node
	return nil
}

// Sum returns the hash, once all the data has been written.
func (h *Hasher) Sum() ([HashSize]byte, error) {
	if h.written != int64(h.shape) {
		return [HashSize]byte{}, fmt.Errorf("%w: %d bytes of %d", ErrLength, h.written, h.shape)
	}
	return h.root, nil
}
