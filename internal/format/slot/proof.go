package slot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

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

// cellsAsked returns how many cells of a body a challenge asks for.
func cellsAsked(body int64) int64 {
	return min(max(1+body/bytesPerCell, minCells), maxCells, merkle.Cells(body))
}

// ProofSize returns the length of the longest proof for a valid entry.
func ProofSize(e Entry) int {
	l := e.Layout()
	return int(l.roots()) + merkle.HashSize + int(cellsAsked(l.Body()))*merkle.MaxProofSize(l.Body()) + merkle.MaxProofSize(l.tree())
}

// challenge is all that the choice of cells depends on. One seed thus serves a
// whole shelf, and asks each slot for different cells.
type challenge struct {
	root      Hash
	seed      Seed
	offset    int64
	index     int
	everyLane bool // see [Stored.ProveForHandover]
}

// cell returns the outcome of a numbered draw among the cells of size bytes.
func (c challenge) cell(draw int, size int64) int64 { return c.draw(draw, merkle.Cells(size)) }

// draw returns the outcome of a numbered draw among the numbers below n.
func (c challenge) draw(draw int, n int64) int64 {
	var buf [len(c.seed) + 8 + 2]byte
	message := binary.LittleEndian.AppendUint64(append(buf[:0], c.seed[:]...), uint64(c.offset))
	return merkle.Draw(c.root, append(message, byte(c.index), byte(draw)), n)
}

// appendBodyCells appends the cells of the body that are asked for.
func (c challenge) appendBodyCells(cells []int64, l Layout) []int64 {
	if c.everyLane && l.code.SharesAreSymbols() && l.size > 0 {
		return c.appendLaneCells(cells, l)
	}
	return c.appendSpacedCells(cells, l.Body())
}

// appendSpacedCells spaces the cells evenly from one drawn start, going round, so that of m
// cells one lies in every mth part of the body.
func (c challenge) appendSpacedCells(cells []int64, body int64) []int64 {
	if body == 0 {
		return cells
	}
	return appendCellsFrom(cells, c.cell(bodyDraw, body), body)
}

func appendCellsFrom(cells []int64, start, body int64) []int64 {
	m, all := cellsAsked(body), merkle.Cells(body)
	for j := range m {
		cells = append(cells, (start+j*all/m)%all)
	}
	return cells
}

// appendTreeCell appends the cell of the file's tree that is asked for, if it has a tree.
func (c challenge) appendTreeCell(cells []int64, l Layout) []int64 {
	if l.tree() == 0 {
		return cells
	}
	return append(cells, c.cell(treeDraw, l.tree()))
}

// appendLaneCells takes the cell of a random byte of each lane, unless that is the cell before.
func (c challenge) appendLaneCells(cells []int64, l Layout) []int64 {
	symbol := int64(l.code.Symbol)
	for lane := range l.code.Symbols() {
		at := c.draw(bodyDraw+lane, l.Body()/int64(l.code.Symbols()))
		cells = append(cells, (l.laneRange(lane, at/symbol, at/symbol+1).From+at%symbol)/merkle.CellSize)
	}
	return slices.Compact(cells)
}

// Prove answers a challenge to the slot at the given offset in its group. It
// returns [ErrDamaged] rather than a proof that would fail, so that an honest
// host admits a loss instead of being caught at one.
func (s *Stored) Prove(seed Seed, offset int64) ([]byte, error) {
	return s.proveChecked(challenge{root: s.Entry.Root, seed: seed, offset: offset, index: s.Index})
}

// ProveForHandover is [Stored.Prove], but under the lane code it proves a cell in every lane. Each lane
// also lies on one other host, so two cells would show only that two of those hosts have theirs.
func (s *Stored) ProveForHandover(seed Seed, offset int64) ([]byte, error) {
	return s.proveChecked(challenge{s.Entry.Root, seed, offset, s.Index, true})
}

func (s *Stored) proveChecked(c challenge) ([]byte, error) {
	proof, err := s.prove(c)
	if err != nil {
		return nil, damage(err)
	}
	if c.check(s.Entry, proof) != nil {
		return nil, fmt.Errorf("challenged cells: %w", ErrDamaged)
	}
	return proof, nil
}

func (s *Stored) prove(c challenge) ([]byte, error) {
	l := s.Entry.Layout()
	cells := c.appendBodyCells(nil, l)
	reads := append(make([]merkle.Range, 0, 16), merkle.Range{From: s.at + rootsAt, To: s.at + l.treeAt()})
	for _, cell := range cells {
		reads = merkle.AppendProofReads(reads, l.Body(), s.at+l.bodyAt(), s.at+l.bodyOutboardAt(), cell)
	}
	if l.tree() > 0 {
		reads = merkle.AppendProofReads(reads, l.tree(), s.at+l.treeAt(), s.at+l.treeOutboardAt(), c.cell(treeDraw, l.tree()))
	}
	shelf, err := s.readInOrder(reads)
	if err != nil {
		return nil, err
	}
	defer shelf.release()

	proof := make([]byte, l.roots(), ProofSize(s.Entry))
	if err := merkle.ReadAt(shelf, proof, s.at+rootsAt); err != nil {
		return nil, err
	}
	proof = append(proof, s.treeHash[:]...)
	body := s.bodyTree(shelf)
	for _, cell := range cells {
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
// at the given offset in its group, to the challenge with that seed. It allocates nothing.
func Check(e Entry, index int, seed Seed, offset int64, proof []byte) error {
	return challenge{root: e.Root, seed: seed, offset: offset, index: index}.check(e, proof)
}

// CheckForHandover is [Check] for what [Stored.ProveForHandover] returns.
func CheckForHandover(e Entry, index int, seed Seed, offset int64, proof []byte) error {
	return challenge{e.Root, seed, offset, index, true}.check(e, proof)
}

func (c challenge) check(e Entry, proof []byte) error {
	if err := e.Validate(); err != nil {
		return err
	}
	if err := e.checkIndex(c.index); err != nil {
		return err
	}
	if !c.answeredBy(e, proof) {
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
	return e.rootOver(roots, tree) == e.Root && c.cellsLeadTo(l, RootInProof(c.index, roots), tree, rest)
}

// cellsLeadTo checks the rest of a proof against its slot's root and its tree's hash.
func (c challenge) cellsLeadTo(l Layout, root, tree Hash, rest []byte) bool {
	ok, body := true, l.Body()
	var room [maxCells]int64
	for _, cell := range c.appendBodyCells(room[:0], l) {
		if rest, ok = merkle.CheckProof(root, body, cell, rest); !ok {
			return false
		}
	}
	if l.tree() > 0 {
		rest, ok = merkle.CheckProof(tree, l.tree(), c.cell(treeDraw, l.tree()), rest)
	}
	return ok && len(rest) == 0
}
