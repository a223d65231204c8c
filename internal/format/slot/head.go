package slot

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// Head is what all n slots of a file carry ahead of their bodies. With the head
// from any one of them, a reader can check everything else that it is sent.
type Head struct {
	Entry
	Roots []Hash // the BLAKE3 of each slot's body
	Tree  []byte // the node of the file's BLAKE3 tree above each stripe, if it has several; then a version's signature block
}

// Encode returns the [Layout.Head] bytes that [ReadHead] reads.
func (h Head) Encode() []byte {
	b := make([]byte, 0, h.Layout().Head())
	return append(h.appendRoots(h.Entry.Append(b)), h.Tree...)
}

func (h Head) appendRoots(dst []byte) []byte {
	dst = slices.Grow(dst, len(h.Roots)*merkle.HashSize)
	for _, root := range h.Roots {
		dst = append(dst, root[:]...)
	}
	return dst
}

// rootWithTree returns the root that h must have if its tree is the given one.
func (h Head) rootWithTree(tree []byte) Hash { return h.rootOver(h.appendRoots(nil), merkle.Sum(tree)) }

// ReadHead reads the head of the file that want describes, and no byte more.
// Any other head is [ErrDamaged].
func ReadHead(r io.Reader, want Entry) (Head, error) {
	if err := want.Validate(); err != nil {
		return Head{}, err
	}
	l := want.Layout()
	b := make([]byte, l.Head())
	if _, err := io.ReadFull(r, b); err != nil {
		return Head{}, fmt.Errorf("read head: %w", unexpected(err))
	}
	entry, roots, tree := b[:EntrySize], b[EntrySize:][:l.roots()], b[EntrySize+l.roots():]
	if !bytes.Equal(entry, want.Append(nil)) || want.rootOver(roots, merkle.Sum(tree)) != want.Root {
		return Head{}, fmt.Errorf("head: %w", ErrDamaged)
	}
	h := Head{Entry: want, Roots: make([]Hash, 0, want.Code.N), Tree: tree}
	for root := range slices.Chunk(roots, merkle.HashSize) {
		h.Roots = append(h.Roots, Hash(root))
	}
	return h, nil
}

// checkSlot reports whether h is well formed and has a slot of that index.
func (h Head) checkSlot(index int) error {
	if err := h.Validate(); err != nil {
		return err
	}
	if len(h.Roots) != h.Code.N || int64(len(h.Tree)) != h.Layout().tree() {
		return fmt.Errorf("head: %w", ErrDamaged)
	}
	return h.checkIndex(index)
}

// unexpected keeps a stream that was cut off from passing as one that ended.
func unexpected(err error) error {
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}
