package rogue

import (
	"bytes"
	"crypto/rand"
	"io"
	"slices"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
)

// Encoded is a file cut into slots, truly or not. Its slots always match its root.
type Encoded struct {
	slot.Head
	Miscoded bool // its slots are the encoding of no file, so no keeper may say that it is stored
	bodies   [][]byte
}

// Pack encodes a file as an honest client would.
func Pack(code erasure.Code, file load.File) (Encoded, error) {
	return PackFrom(code, file.Reader(), file.Size)
}

// PackFrom is [Pack] for any bytes.
func PackFrom(code erasure.Code, r io.Reader, size int64) (Encoded, error) {
	return PackAs(slot.Entry{Code: code, Size: size}, r)
}

// PackAs is [PackFrom] for an entry of any kind.
func PackAs(entry slot.Entry, r io.Reader) (Encoded, error) {
	bodies := make([][]byte, entry.Code.N)
	head, err := slot.EncodeAs(entry, r, func(blocks [][]byte) error {
		for i, block := range blocks {
			bodies[i] = append(bodies[i], block...)
		}
		return nil
	})
	return Encoded{Head: head, bodies: bodies}, err
}

// Falsify returns an encoded file with the same content ID, and noise in the slots
// from first on. Their padding stays zeros, or hosts would not take them.
func (p Encoded) Falsify(first int) Encoded {
	p.bodies, p.Roots = slices.Clone(p.bodies), slices.Clone(p.Roots)
	for i := first; i < len(p.bodies); i++ {
		p.bodies[i] = make([]byte, len(p.bodies[i]))
		rand.Read(p.bodies[i])
		for stripe := int64(0); i < p.Code.K && stripe < p.Layout().Stripes(); stripe++ {
			_, length, at, _ := p.Layout().Stripe(stripe)
			from, to := p.Code.PaddingIn(i, length)
			clear(p.bodies[i][at:][from:to])
		}
		p.Roots[i], _ = p.Layout().SlotRoot(p.bodies[i]) // The length is right.
		p.Miscoded = p.Size > 0
	}
	p.Root = p.root()
	return p
}

// Mispad returns a file with a byte that is not zero at the end of its last stripe's padding, which it must have. Its slots are a codeword.
func Mispad(code erasure.Code, data []byte) (Encoded, error) {
	p, err := PackFrom(code, bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return p, err
	}
	at, length, bodyAt, blockLen := p.Layout().Stripe(p.Layout().Stripes() - 1)
	stripe, blocks := make([]byte, code.Padded(length)), make([][]byte, code.N)
	copy(stripe, data[at:])
	stripe[len(stripe)-1] = 1
	for i := range blocks {
		blocks[i] = p.bodies[i][bodyAt:][:blockLen]
	}
	coder, _ := erasure.For(code) // The code has served once already.
	err = coder.Encode(blocks, stripe)
	for i := range blocks {
		p.Roots[i], _ = p.Layout().SlotRoot(p.bodies[i])
	}
	p.Root, p.Miscoded = p.root(), true
	return p, err
}

// Counterfeit returns rightly encoded noise under p's content ID. Only a reader can tell.
func (p Encoded) Counterfeit() Encoded {
	noise, err := PackAs(p.Entry, rand.Reader)
	if err != nil {
		panic(err) // The code and the size have served once already.
	}
	return noise.Impersonate(p.Head)
}

// Impersonate returns p under the content ID and tree of another file of its
// size. Every stripe that the two files share passes a reader's check.
func (p Encoded) Impersonate(other slot.Head) Encoded {
	p.CID, p.Tree = other.CID, other.Tree
	p.Root = p.root()
	return p
}

// Nest returns p with the start of another file's slot inside the body of one of
// its own, just as a host would write it there if p lay at outer. The body no longer
// matches its root, which a host finds only at its end.
func (p Encoded) Nest(inner Encoded, outer group.Place, index int) (_ Encoded, nested group.Place, _ error) {
	bodyAt := outer.Offset + p.Layout().BodyAt()
	nested = group.Place{Offset: (bodyAt/slot.Align + 1) * slot.Align, Entry: inner.Entry}
	p.bodies = slices.Clone(p.bodies)
	p.bodies[index] = slices.Clone(p.bodies[index])
	body := window{at: shelf.SlotsAt + bodyAt, bytes: p.bodies[index]}
	return p, nested, slot.Write(body, shelf.SlotsAt+nested.Offset, inner.Head, index, bytes.NewReader(inner.bodies[index]))
}

// window is a part of a shelf's file. It drops what is written past its end.
type window struct {
	at    int64
	bytes []byte
}

func (w window) WriteAt(b []byte, at int64) (int, error) {
	copy(w.bytes[min(at-w.at, int64(len(w.bytes))):], b)
	return len(b), nil
}

// upload returns what a client sends for one slot.
func (p Encoded) upload(index int) []byte { return slices.Concat(p.Head.Encode(), p.bodies[index]) }

// root follows docs/format.md, as the product offers no way to make a false one.
func (p Encoded) root() slot.Hash {
	var roots []byte
	for _, root := range p.Roots {
		roots = append(roots, root[:]...)
	}
	claim := p.Entry.Append(nil)[:slot.EntrySize-merkle.HashSize]
	rootsHash, treeHash := merkle.Sum(roots), merkle.Sum(p.Tree)
	return merkle.Sum(slices.Concat([]byte("holdfast root v1"), claim, rootsHash[:], treeHash[:]))
}
