package slot

import (
	"errors"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// Encode reads a file of size bytes from r, once, and returns its head. If emit
// is not nil it is given each stripe's n blocks in turn, which it must neither
// change nor keep. The head is computed from those very bytes, so it describes
// what was emitted even if the file changes meanwhile.
func Encode(code erasure.Code, r io.Reader, size int64, emit func(blocks [][]byte) error) (Head, error) {
	return EncodeAs(Entry{Size: size, Code: code}, r, emit)
}

// EncodeAs is [Encode] for a file, a part or a list of parts. It takes all but the ID and the root from entry.
func EncodeAs(entry Entry, r io.Reader, emit func(blocks [][]byte) error) (Head, error) {
	return EncodeWide(entry, r, 1, AsBlocks(entry.Code, emit))
}

// EncodeWide is [EncodeAs] on up to width stripes at once, each of which holds [Layout.StripeMemory].
// It calls visit from as many goroutines, in any order.
func EncodeWide(entry Entry, r io.Reader, width int, visit Visitor) (Head, error) {
	if entry.Kind == Version {
		return Head{}, errors.New("only its signer can encode a version of a name")
	}
	return encodeEntry(entry, r, width, visit)
}

func encodeEntry(entry Entry, r io.Reader, width int, visit Visitor) (Head, error) {
	e, err := newEncoder(entry)
	if err != nil {
		return Head{}, err
	}
	each := func(s *EncodedStripe) error {
		e.hashData(s)
		return visit(s)
	}
	if err := (pipeline{entry, each, e.hashBlocks}).run(r, width); err != nil {
		return Head{}, err
	}
	return e.finish()
}

// Replay emits again what [Encode] emitted for the file with that entry and tree, in order, and works on up to
// width stripes at once. It hashes only the file's own bytes, a quarter of the work, since the blocks
// follow from them. A stripe that has changed is [ErrNotContent], and is not emitted.
func Replay(entry Entry, tree []byte, r io.Reader, width int, emit Visitor) error {
	verifier, err := NewVerifier(entry, tree)
	if err != nil {
		return err
	}
	check := func(s *EncodedStripe) error { return verifier.Check(s.Number, s.data) }
	return pipeline{entry, check, func(run []*EncodedStripe) error {
		for _, s := range run {
			if err := emit(s); err != nil {
				return err
			}
		}
		return nil
	}}.run(r, width)
}

// borrow returns a buffer of at least size bytes, to be put back in pool.
func borrow(pool *sync.Pool, size int) *[]byte {
	if buf, ok := pool.Get().(*[]byte); ok && len(*buf) >= size {
		return buf
	}
	return new(make([]byte, size))
}

// encoder works out a file's head.
type encoder struct {
	head   Head
	bodies []BodyHasher
}

func newEncoder(entry Entry) (*encoder, error) {
	if err := entry.Validate(); err != nil {
		return nil, err
	}
	l, n := entry.Layout(), entry.Code.N
	e := &encoder{
		head:   Head{Entry: entry, Roots: make([]Hash, n), Tree: make([]byte, l.tree())},
		bodies: make([]BodyHasher, n),
	}
	for i := range e.bodies {
		e.bodies[i] = l.NewBodyHasher()
	}
	return e, nil
}

// hashData may be called for several stripes at once.
func (e *encoder) hashData(s *EncodedStripe) {
	if !e.head.Layout().HasTree() {
		e.head.CID = e.head.idOfBytes(s.data)
		return
	}
	node := e.head.stripeNode(s.Number, s.data)
	copy(e.head.Tree[s.Number*merkle.HashSize:], node[:])
}

// hashBlocks takes the next stripes. A slot is hashed in order, so it is the slots that are shared out, among
// a goroutine for each stripe.
func (e *encoder) hashBlocks(run []*EncodedStripe) error {
	hashShare := func(first int) error {
		for j := first; j < len(e.bodies); j += len(run) {
			for _, s := range run {
				if err := e.hashBlock(s, j); err != nil {
					return err
				}
			}
		}
		return nil
	}
	var others errgroup.Group
	for first := 1; first < len(run); first++ {
		others.Go(func() error { return hashShare(first) })
	}
	return errors.Join(hashShare(0), others.Wait())
}

func (e *encoder) hashBlock(s *EncodedStripe, index int) error {
	if code := e.head.Code; code.Kind == erasure.Lanes && !e.head.Layout().tiled() {
		// Given pieces, each slot's hasher would gather them in new memory.
		buf := borrow(&blockBuffers, code.Block())
		defer blockBuffers.Put(buf)
		_, err := e.bodies[index].Write(s.AppendBlock((*buf)[:0], index))
		return err
	}
	for piece := range s.Block(index) {
		if _, err := e.bodies[index].Write(piece); err != nil {
			return err
		}
	}
	return nil
}

func (e *encoder) finish() (_ Head, err error) {
	h := e.head
	switch {
	case h.Size == 0:
		h.CID = merkle.Sum(nil)
	case len(h.Tree) > 0:
		h.CID = h.idOfTree(h.Tree)
	}
	for i, body := range e.bodies {
		if h.Roots[i], err = body.Sum(); err != nil {
			return Head{}, err
		}
	}
	h.Root = h.rootWithTree(h.Tree)
	return h, nil
}
