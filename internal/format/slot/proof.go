package slot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// A proof is
//
//	slot roots | hash of the file's tree | cells of the body | a cell of the tree
//
// with each cell followed by its path. The first two parts lead to the entry's
// root, which is all that a keeper knows, and the cells lead to them.

// ErrBadProof means that a proof does not answer its challenge.
var ErrBadProof = errors.New("proof does not match the root")

const (
	// bytesPerCell is how much more body adds another cell to a challenge. A big
	// slot is worth more, and a given amount of damage is a smaller share of it.
	bytesPerCell = 16 << 20
	// minCells find the loss of any half of a body. Each costs a hard disk a seek, and a
	// host at the target proves 30 slots a second, so there is no time for a third.
	minCells = 2
	// maxCells keeps a proof under 32 KiB.
	maxCells = 16
	// The draws of the body's first cell, and of the tree's cell, have these numbers.
	bodyDraw, treeDraw = 0, 255
)

// cells returns how many cells of the body a challenge asks for.
func (l Layout) cells() int {
	return int(min(max(1+l.Body()/bytesPerCell, minCells), maxCells, merkle.Cells(l.Body())))
}

// ProofSize returns the length of the longest proof for a valid entry.
func ProofSize(e Entry) int {
	l := e.Layout()
	return int(l.roots()) + merkle.HashSize + l.cells()*merkle.MaxProofSize(l.Body()) + merkle.MaxProofSize(l.tree())
}

// challenge is all that the choice of cells depends on. One seed thus serves a
// whole shelf, and asks each slot for different cells.
type challenge struct {
	root   Hash
	seed   Seed
	offset int64
	index  int
}

// cell returns the outcome of a numbered draw among the cells of size bytes.
func (c challenge) cell(draw int, size int64) int64 {
	var buf [len(c.seed) + 8 + 2]byte
	message := binary.LittleEndian.AppendUint64(append(buf[:0], c.seed[:]...), uint64(c.offset))
	return merkle.Draw(c.root, append(message, byte(c.index), byte(draw)), merkle.Cells(size))
}

// bodyCells yields the cells of the body that are asked for. They are evenly spaced from one
// drawn start, going round, so that of m cells one lies in every mth part of the body.
func (c challenge) bodyCells(l Layout) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		m, all := int64(l.cells()), merkle.Cells(l.Body())
		if m == 0 {
			return
		}
		start := c.cell(bodyDraw, l.Body())
		for j := range m {
			if !yield((start + j*all/m) % all) {
				return
			}
		}
	}
}

// Prove answers a challenge to the slot at the given offset in its group. It
// returns [ErrDamaged] rather than a proof that would fail, so that an honest
// host admits a loss instead of being caught at one.
func (s *Stored) Prove(seed Seed, offset int64) ([]byte, error) {
	proof, err := s.prove(challenge{s.Entry.Root, seed, offset, s.Index})
	if err != nil {
		return nil, damage(err)
	}
	if Check(s.Entry, s.Index, seed, offset, proof) != nil {
		return nil, fmt.Errorf("challenged cells: %w", ErrDamaged)
	}
	return proof, nil
}

func (s *Stored) prove(c challenge) (_ []byte, err error) {
	l, shelf := s.Entry.Layout(), prefetched{s}
	proof := make([]byte, l.roots(), ProofSize(s.Entry))
	if err := merkle.ReadAt(shelf, proof, s.at+rootsAt); err != nil {
		return nil, err
	}
	proof = append(proof, s.treeHash[:]...)
	body := s.bodyTree(shelf)
	for cell := range c.bodyCells(l) {
		if proof, err = body.AppendProof(proof, cell); err != nil {
			return nil, err
		}
	}
	if l.tree() == 0 {
		return proof, nil
	}
	return s.fileTree(shelf).AppendProof(proof, c.cell(treeDraw, l.tree()))
}

// Check returns [ErrBadProof] unless proof is the answer of slot number index,
// at the given offset in its group, to the challenge with that seed. It is the
// keeper's main work, and allocates nothing.
func Check(e Entry, index int, seed Seed, offset int64, proof []byte) error {
	if err := e.Validate(); err != nil {
		return err
	}
	if err := e.checkIndex(index); err != nil {
		return err
	}
	if !(challenge{e.Root, seed, offset, index}).answeredBy(e, proof) {
		return ErrBadProof
	}
	return nil
}

func (c challenge) answeredBy(e Entry, proof []byte) bool {
	l := e.Layout()
	if int64(len(proof)) < l.roots()+merkle.HashSize {
		return false
	}
	roots, tree, rest := proof[:l.roots()], Hash(proof[l.roots():]), proof[l.roots()+merkle.HashSize:]
	return e.rootOver(roots, tree) == e.Root && c.cellsLeadTo(l, Hash(roots[c.index*merkle.HashSize:]), tree, rest)
}

// cellsLeadTo checks the rest of a proof against its slot's root and its tree's hash.
func (c challenge) cellsLeadTo(l Layout, root, tree Hash, rest []byte) bool {
	ok, body := true, l.Body()
	for cell := range c.bodyCells(l) {
		if rest, ok = merkle.CheckProof(root, body, cell, rest); !ok {
			return false
		}
	}
	if l.tree() > 0 {
		rest, ok = merkle.CheckProof(tree, l.tree(), c.cell(treeDraw, l.tree()), rest)
	}
	return ok && len(rest) == 0
}
