package slot

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// Stored is a slot on a shelf. Open one for each use: it remembers its first
// bytes, and proofs from those would hide later damage. It is safe for
// concurrent use.
type Stored struct {
	Entry Entry
	Index int

	shelf    io.ReaderAt
	at       int64
	treeHash Hash
	tag      [tagSize]byte
	front    []byte // what Open read
}

// frontSize is the span of a 64 KiB file's slot under the default code, so that
// the smallest slots, which are the most, are opened and proved in one read.
const frontSize = 3 * Align

// Open finds the slot that starts at at. It checks the header and no more. The
// error is [ErrAbsent] if there is none, and [ErrDamaged] if it is spoiled or
// was written for another position.
func Open(r io.ReaderAt, at int64) (*Stored, error) { return open(r, at, frontSize) }

// open is [Open] with a first read of so many bytes, at most frontSize.
func open(r io.ReaderAt, at int64, front int) (*Stored, error) {
	buf := borrow(&frontBuffers, frontSize)
	defer frontBuffers.Put(buf)
	n, err := r.ReadAt((*buf)[:front], at)
	if err != nil && err != io.EOF && n < rootsAt {
		return nil, err // A bad sector further on may be a neighbour's.
	}
	h, e, err := decodeHeader((*buf)[:n], at)
	if err != nil {
		return nil, err
	}
	if l := e.Layout(); l.Span() > frontSize {
		n = min(n, int(l.bodyAt())) // The start of its body is less than a leaf, and of no use.
	} else {
		n = min(n, int(l.Span())) // The rest is other slots, and would be most of a host's garbage.
	}
	return &Stored{Entry: e, Index: h.index, shelf: r, at: at, treeHash: h.tree, tag: h.tag, front: slices.Clone((*buf)[:n])}, nil
}

// Open is like the function [Open], but a slot is [ErrAbsent] unless k has tagged it.
func (k Key) Open(r io.ReaderAt, at int64) (*Stored, error) { return k.own(Open(r, at)) }

// OpenForShares is [Key.Open] for a caller that wants little of the body. It reads no more than a disk's block.
func (k Key) OpenForShares(r io.ReaderAt, at int64) (*Stored, error) {
	return k.own(open(r, at, Align))
}

// own passes on an opened slot, if k has tagged it.
func (k Key) own(s *Stored, err error) (*Stored, error) {
	if err != nil {
		return nil, err
	}
	if want := k.tag(header{index: s.Index, tree: s.treeHash}, s.at, s.Entry); subtle.ConstantTimeCompare(want[:], s.tag[:]) == 0 {
		return nil, ErrAbsent
	}
	return s, nil
}

var frontBuffers sync.Pool

// Head reads the slot's head and checks it against the entry.
func (s *Stored) Head() (Head, error) {
	h, err := ReadHead(io.NewSectionReader(s.shelf, s.at+headAt, s.Entry.Layout().Head()), s.Entry)
	return h, damage(err)
}

// Body returns the slot's body, unchecked.
func (s *Stored) Body() *io.SectionReader {
	return io.NewSectionReader(s.shelf, s.BodyAt(), s.Entry.Layout().Body())
}

// BodyAt returns where the body starts on the shelf.
func (s *Stored) BodyAt() int64 { return s.at + s.Entry.Layout().bodyAt() }

// Verify reads the whole slot, and returns [ErrDamaged] if any byte that a
// reader or a challenge could ask for is wrong.
func (s *Stored) Verify() error {
	if _, err := Open(s.shelf, s.at); err != nil {
		return err
	}
	h, err := s.Head()
	if err != nil {
		return err
	}
	if err := verifyTree(s.fileTree(s.shelf), s.treeHash); err != nil {
		return fmt.Errorf("file's tree: %w", damage(err))
	}
	if err := verifyTree(s.bodyTree(s.shelf), h.Roots[s.Index]); err != nil {
		return fmt.Errorf("body: %w", damage(err))
	}
	return nil
}

// verifyTree builds the outboard again, and compares it with the one on disk.
func verifyTree(t merkle.Tree, want Hash) error {
	hasher := merkle.NewHasher(t.Size, comparer{t.Outboard})
	if err := copyBody(hasher, io.NewSectionReader(t.Data, 0, t.Size), t.Size); err != nil {
		return err
	}
	if got, err := hasher.Sum(); err != nil || got != want {
		return ErrDamaged
	}
	return nil
}

// comparer accepts only writes that would change nothing.
type comparer struct{ io.ReaderAt }

func (c comparer) WriteAt(p []byte, offset int64) (int, error) {
	have := make([]byte, len(p))
	if err := merkle.ReadAt(c, have, offset); err != nil {
		return 0, err
	}
	if string(have) != string(p) {
		return 0, ErrDamaged
	}
	return len(p), nil
}

func (s *Stored) fileTree(shelf io.ReaderAt) merkle.Tree {
	l := s.Entry.Layout()
	return treeAt(shelf, l.tree(), s.at+l.treeAt(), s.at+l.treeOutboardAt())
}

func (s *Stored) bodyTree(shelf io.ReaderAt) merkle.Tree {
	l := s.Entry.Layout()
	return treeAt(shelf, l.Body(), s.at+l.bodyAt(), s.at+l.bodyOutboardAt())
}

func treeAt(shelf io.ReaderAt, size, dataAt, outboardAt int64) merkle.Tree {
	return merkle.Tree{
		Size:     size,
		Data:     io.NewSectionReader(shelf, dataAt, size),
		Outboard: io.NewSectionReader(shelf, outboardAt, merkle.OutboardSize(size)),
	}
}

// prefetched is a slot's shelf, less the reads that Open has made already.
type prefetched struct{ *Stored }

func (r prefetched) ReadAt(p []byte, offset int64) (int, error) {
	if from := offset - r.at; from >= 0 && from+int64(len(p)) <= int64(len(r.front)) {
		return copy(p, r.front[from:]), nil
	}
	return r.shelf.ReadAt(p, offset)
}

// damage counts a shelf that ends too soon as damaged.
func damage(err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("slot is cut short: %w", ErrDamaged)
	}
	return err
}
