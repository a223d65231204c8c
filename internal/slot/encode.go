package slot

import (
	"fmt"
	"io"
	"sync"

	"github.com/ferrowood/holdfast/internal/erasure"
	"github.com/ferrowood/holdfast/internal/merkle"
)

// Encode reads a file of size bytes from r, once, and returns its head. If emit
// is not nil it is given each stripe's n blocks in turn, which it must neither
// change nor keep. The head is computed from those very bytes, so it describes
// what was emitted even if the file changes meanwhile.
func Encode(code erasure.Code, r io.Reader, size int64, emit func(blocks [][]byte) error) (Head, error) {
	e, err := newEncoder(Entry{Size: size, Code: code})
	if err != nil {
		return Head{}, err
	}
	buf := borrow(&stripeBuffers, code.N*code.Block())
	defer stripeBuffers.Put(buf)
	for i := range stripes(size) {
		if err := e.encodeStripe(r, i, *buf); err != nil {
			return Head{}, err
		}
		if emit != nil {
			if err := emit(e.blocks); err != nil {
				return Head{}, err
			}
		}
	}
	return e.finish()
}

var stripeBuffers sync.Pool

// borrow returns a buffer of at least size bytes, to be put back in pool.
func borrow(pool *sync.Pool, size int) *[]byte {
	if buf, ok := pool.Get().(*[]byte); ok && len(*buf) >= size {
		return buf
	}
	return new(make([]byte, size))
}

type encoder struct {
	head   Head
	coder  erasure.Coder
	bodies []*merkle.Hasher
	blocks [][]byte // of the latest stripe
}

func newEncoder(entry Entry) (*encoder, error) {
	if err := entry.Validate(); err != nil {
		return nil, err
	}
	coder, err := erasure.For(entry.Code)
	if err != nil {
		return nil, err
	}
	l, n := entry.Layout(), entry.Code.N
	e := &encoder{
		head:   Head{Entry: entry, Roots: make([]Hash, n), Tree: make([]byte, 0, l.tree())},
		coder:  coder,
		bodies: make([]*merkle.Hasher, n),
		blocks: make([][]byte, n),
	}
	for i := range e.bodies {
		e.bodies[i] = merkle.NewHasher(l.Body(), nil)
	}
	return e, nil
}

// encodeStripe reads stripe i into the start of buf, where it is already the
// first k blocks, and puts the others after it.
func (e *encoder) encodeStripe(r io.Reader, i int64, buf []byte) error {
	fileOff, fileLen, _, blockLen := e.head.Layout().Stripe(i)
	if n, err := io.ReadFull(r, buf[:fileLen]); err != nil {
		return fmt.Errorf("read byte %d of %d: %w", fileOff+int64(n), e.head.Size, unexpected(err))
	}
	e.hashStripe(buf[:fileLen], fileOff)
	clear(buf[fileLen : e.head.Code.K*blockLen])
	for j := range e.blocks {
		e.blocks[j] = buf[j*blockLen : (j+1)*blockLen]
	}
	if err := e.coder.Encode(e.blocks); err != nil {
		return err
	}
	for j, block := range e.blocks {
		if _, err := e.bodies[j].Write(block); err != nil {
			return err
		}
	}
	return nil
}

func (e *encoder) hashStripe(data []byte, offset int64) {
	if stripes(e.head.Size) == 1 {
		e.head.CID = merkle.Sum(data)
		return
	}
	node := merkle.Node(data, offset)
	e.head.Tree = append(e.head.Tree, node[:]...)
}

func (e *encoder) finish() (_ Head, err error) {
	h := e.head
	switch {
	case h.Size == 0:
		h.CID = merkle.Sum(nil)
	case len(h.Tree) > 0:
		h.CID = merkle.Root(h.Tree)
	}
	for i, body := range e.bodies {
		if h.Roots[i], err = body.Sum(); err != nil {
			return Head{}, err
		}
	}
	h.Root = h.rootOver(h.appendRoots(nil), merkle.Sum(h.Tree))
	return h, nil
}
