package slot

import (
	"errors"
	"fmt"
	"io"
	"sync"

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
	if entry.Kind == Version {
		return Head{}, errors.New("only its signer can encode a version of a name")
	}
	return encodeEntry(entry, r, emit)
}

func encodeEntry(entry Entry, r io.Reader, emit func(blocks [][]byte) error) (Head, error) {
	e, err := newEncoder(entry)
	if err != nil {
		return Head{}, err
	}
	err = encodeStripes(e.head.Entry, r, func(i int64, data []byte, blocks [][]byte) error {
		if err := e.hash(i, data, blocks); err != nil || emit == nil {
			return err
		}
		return emit(blocks)
	})
	if err != nil {
		return Head{}, err
	}
	return e.finish()
}

// Replay emits again what [Encode] emitted for the file with that entry and tree.
// It hashes only the file's own bytes, a quarter of the work, since the blocks
// follow from them. A stripe that has changed is [ErrNotContent], and is not emitted.
func Replay(entry Entry, tree []byte, r io.Reader, emit func(blocks [][]byte) error) error {
	verifier, err := NewVerifier(entry, tree)
	if err != nil {
		return err
	}
	return encodeStripes(entry, r, func(i int64, data []byte, blocks [][]byte) error {
		if err := verifier.Check(i, data); err != nil {
			return err
		}
		return emit(blocks)
	})
}

// encodeStripes reads each stripe, and hands it to use with its blocks.
func encodeStripes(e Entry, r io.Reader, use func(i int64, data []byte, blocks [][]byte) error) error {
	coder, err := erasure.For(e.Code)
	if err != nil {
		return err
	}
	borrowed := borrow(&stripeBuffers, e.Code.Padded(erasure.StripeSize)+e.Code.N*e.Code.Block())
	defer stripeBuffers.Put(borrowed)
	buf, blocks := *borrowed, make([][]byte, e.Code.N)
	for i := range stripes(e.Size) {
		fileOff, fileLen, _, blockLen := e.Layout().Stripe(i)
		if n, err := io.ReadFull(r, buf[:fileLen]); err != nil {
			return fmt.Errorf("read byte %d of %d: %w", fileOff+int64(n), e.Size, unexpected(err))
		}
		padded := e.Code.Padded(fileLen)
		clear(buf[fileLen:padded])
		for j := range blocks {
			blocks[j] = buf[padded+j*blockLen:][:blockLen]
		}
		if err := coder.Encode(blocks, buf[:padded]); err != nil {
			return err
		}
		if err := use(i, buf[:fileLen], blocks); err != nil {
			return err
		}
	}
	return nil
}

var stripeBuffers, checkBuffers sync.Pool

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
		head:   Head{Entry: entry, Roots: make([]Hash, n), Tree: make([]byte, 0, l.tree())},
		bodies: make([]BodyHasher, n),
	}
	for i := range e.bodies {
		e.bodies[i] = l.NewBodyHasher()
	}
	return e, nil
}

func (e *encoder) hash(stripe int64, data []byte, blocks [][]byte) error {
	if !e.head.Layout().HasTree() {
		e.head.CID = e.head.idOfBytes(data)
	} else {
		node := e.head.stripeNode(stripe, data)
		e.head.Tree = append(e.head.Tree, node[:]...)
	}
	for j, block := range blocks {
		if _, err := e.bodies[j].Write(block); err != nil {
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
	case h.Kind == Version:
		h.Tree = append(h.Tree, zeros[:signatureBlockSize]...)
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
