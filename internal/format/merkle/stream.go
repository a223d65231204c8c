package merkle

import (
	"errors"
	"io"
	"sync"
)

// A stream carries the leaves that overlap a range of the data, in order. Ahead
// of each leaf go the pages above it that have not been sent yet, highest
// first, so all that arrives can be checked at once against what came before.

// ErrMismatch means that some bytes are not those that the hash stands for.
var ErrMismatch = errors.New("bytes do not match their hash")

// burstLeaves is how many leaves are read and sent at a time. It divides
// pageNodes, so no page falls due in the middle of a burst.
const burstLeaves = 8

var burstBuffers = sync.Pool{New: func() any { return new([]byte) }}

// pageDue reports whether a level's page is sent ahead of leaf, in a stream
// that starts with the leaf first.
func pageDue(first, leaf int64, level int) bool {
	return leaf == first || leaf%(pageNodes<<(level*pageBits)) == 0
}

// WriteRange writes the stream for the bytes in [from, to).
func (t Tree) WriteRange(w io.Writer, from, to int64) error {
	if from >= to {
		return nil
	}
	buf := burstBuffers.Get().(*[]byte)
	defer burstBuffers.Put(buf)
	first, end := from/leafSize, shape(to).nodes(0)
	for leaf := first; leaf < end; {
		next := min(end, (leaf/burstLeaves+1)*burstLeaves)
		burst, err := t.appendBurst((*buf)[:0], first, leaf, next)
		if err != nil {
			return err
		}
		if _, err := w.Write(burst); err != nil {
			return err
		}
		*buf, leaf = burst, next
	}
	return nil
}

// appendBurst appends the leaves in [leaf, next), after any pages that are due.
func (t Tree) appendBurst(dst []byte, first, leaf, next int64) (_ []byte, err error) {
	s := shape(t.Size)
	for level := s.levels() - 1; level >= 0; level-- {
		if pageDue(first, leaf, level) {
			page, _ := above(leaf, level)
			offset, length := s.page(level, page)
			if dst, err = appendAt(dst, t.Outboard, offset, length); err != nil {
				return nil, err
			}
		}
	}
	return appendAt(dst, t.Data, leaf*leafSize, int(min(t.Size, next*leafSize)-leaf*leafSize))
}

func appendAt(dst []byte, r io.ReaderAt, offset int64, length int) ([]byte, error) {
	dst = resize(dst, len(dst)+length)
	return dst, ReadAt(r, dst[len(dst)-length:], offset)
}

// resize keeps the bytes of b, and does not spend time on clearing new ones.
func resize(b []byte, length int) []byte {
	if cap(b) < length {
		return append(make([]byte, 0, length), b...)[:length]
	}
	return b[:length]
}

// RangeReader checks a stream from [Tree.WriteRange], or a tree where it lies.
type RangeReader struct {
	from  Tree
	root  [HashSize]byte
	shape shape
	first int64 // the stream's first leaf
	at    int64 // the next byte to hand out
	pages []checked
	held  checked // a leaf that was wanted only in part
	left  []byte  // what remains of it, from at on
}

// checked is a page or a leaf, and whether it was tied to the root.
type checked struct {
	bytes []byte
	good  bool
}

// NewRangeReader reads a stream that starts at from, in the size bytes that
// hash to root.
func NewRangeReader(r io.Reader, root [HashSize]byte, size, from int64) *RangeReader {
	return Tree{Size: size, Data: inOrder{r}, Outboard: inOrder{r}}.ReadRange(root, from)
}

// inOrder stands in for a tree, given a stream that has its parts in the order
// that they are asked for.
type inOrder struct{ r io.Reader }

func (o inOrder) ReadAt(p []byte, _ int64) (int, error) { return io.ReadFull(o.r, p) }

// ReadRange reads the tree's own data, starting at from, and checks it against root.
func (t Tree) ReadRange(root [HashSize]byte, from int64) *RangeReader {
	s := shape(t.Size)
	return &RangeReader{from: t, root: root, shape: s, first: from / leafSize, at: from, pages: make([]checked, s.levels())}
}

// Fill reads the next len(p) bytes, which mean nothing if it fails. After
// [ErrMismatch] the reader has moved past them, and later ones may be good.
func (r *RangeReader) Fill(p []byte) error {
	if r.at+int64(len(p)) > int64(r.shape) {
		return ErrLength
	}
	var verdict error
	for len(p) > 0 {
		n, good, err := r.fillSome(p)
		if err != nil {
			return unexpected(err)
		}
		if !good {
			verdict = ErrMismatch
		}
		p, r.at = p[n:], r.at+int64(n)
	}
	return verdict
}

// fillSome fills the start of p from one leaf.
func (r *RangeReader) fillSome(p []byte) (n int, good bool, err error) {
	if len(r.left) == 0 {
		leaf := r.at / leafSize
		offset, length := r.shape.leaf(leaf)
		if offset == r.at && length <= len(p) {
			good, err = r.readLeaf(p[:length], leaf)
			return length, good, err
		}
		r.held.bytes = resize(r.held.bytes, length)
		if r.held.good, err = r.readLeaf(r.held.bytes, leaf); err != nil {
			return 0, false, err
		}
		r.left = r.held.bytes[r.at-offset:]
	}
	n = copy(p, r.left)
	r.left = r.left[n:]
	return n, r.held.good, nil
}

func (r *RangeReader) readLeaf(p []byte, leaf int64) (good bool, err error) {
	for level := len(r.pages) - 1; level >= 0; level-- {
		if pageDue(r.first, leaf, level) {
			if err := r.readPage(leaf, level); err != nil {
				return false, err
			}
		}
	}
	if err := ReadAt(r.from.Data, p, leaf*leafSize); err != nil {
		return false, err
	}
	return r.expects(leaf, 0, r.shape.hashLeaf(leaf, p)), nil
}

func (r *RangeReader) readPage(leaf int64, level int) error {
	number, _ := above(leaf, level)
	offset, length := r.shape.page(level, number)
	page := &r.pages[level]
	page.bytes = resize(page.bytes, length)
	if err := ReadAt(r.from.Outboard, page.bytes, offset); err != nil {
		return err
	}
	page.good = r.expects(leaf, level+1, r.shape.hashPage(level, page.bytes))
	return nil
}

// expects reports whether hash is the node above leaf at the given level.
func (r *RangeReader) expects(leaf int64, level int, hash [HashSize]byte) bool {
	if level == len(r.pages) {
		return hash == r.root
	}
	_, node := above(leaf, level)
	page := r.pages[level]
	return page.good && hash == [HashSize]byte(page.bytes[node*HashSize:])
}
