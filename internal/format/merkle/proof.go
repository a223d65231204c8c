package merkle

import (
	"bytes"
	"io"
	"math/bits"
	"sync"

	"lukechampine.com/blake3/guts"
)

// Tree is some data with its outboard. Its methods pass on what they read
// without checking it. Data that is cut short gives [io.ErrUnexpectedEOF].
type Tree struct {
	Size     int64
	Data     io.ReaderAt
	Outboard io.ReaderAt
}

// NewTree hashes data that is in memory.
func NewTree(data []byte) Tree {
	size := int64(len(data))
	outboard := make(memory, OutboardSize(size))
	NewHasher(size, outboard).Write(data) // Cannot fail: the size is right and the outboard fits.
	return Tree{Size: size, Data: bytes.NewReader(data), Outboard: bytes.NewReader(outboard)}
}

type memory []byte

func (m memory) WriteAt(p []byte, offset int64) (int, error) { return copy(m[offset:], p), nil }

// Cells returns the number of cells in size bytes.
func Cells(size int64) int64 { return (size + CellSize - 1) / CellSize }

// MaxProofSize returns the length of the longest proof of a cell of size bytes.
func MaxProofSize(size int64) int {
	if size <= CellSize {
		return int(size)
	}
	return CellSize + HashSize*bits.Len64(uint64(Cells(size)-1))
}

var leafBuffers = sync.Pool{New: func() any { return new([leafSize]byte) }}

// AppendProof appends a cell to dst, and then the siblings on its path to the
// root, lowest first.
func (t Tree) AppendProof(dst []byte, cell int64) ([]byte, error) {
	buf := leafBuffers.Get().(*[leafSize]byte)
	defer leafBuffers.Put(buf)

	s, leaf := shape(t.Size), cell*CellSize/leafSize
	offset, length := s.leaf(leaf)
	if err := ReadAt(t.Data, buf[:length], offset); err != nil {
		return nil, err
	}
	at := int(cell*CellSize - offset)
	dst = append(dst, buf[at:min(at+CellSize, length)]...)
	dst = appendSiblings(dst, at, CellSize, length, func(from, to int) [HashSize]byte {
		return Node(buf[from:to], offset+int64(from))
	})

	for level := range s.levels() {
		page, node := above(leaf, level)
		offset, length := s.page(level, page)
		if err := ReadAt(t.Outboard, buf[:length], offset); err != nil {
			return nil, err
		}
		dst = appendSiblings(dst, node*HashSize, HashSize, length, func(from, to int) [HashSize]byte {
			return unwords(merge(buf[from:to]))
		})
	}
	return dst, nil
}

// AppendProofReads appends the ranges that [Tree.AppendProof] reads, if size bytes of data and their
// outboard lie at the given places of one file.
func AppendProofReads(reads []Range, size, dataAt, outboardAt, cell int64) []Range {
	s, leaf := shape(size), cell*CellSize/leafSize
	offset, length := s.leaf(leaf)
	reads = append(reads, Range{dataAt + offset, dataAt + offset + int64(length)})
	for level := range s.levels() {
		page, _ := above(leaf, level)
		offset, length := s.page(level, page)
		reads = append(reads, Range{outboardAt + offset, outboardAt + offset + int64(length)})
	}
	return reads
}

// appendSiblings climbs through a leaf or page of the given length, from the
// cell or node of width bytes that starts at at.
func appendSiblings(dst []byte, at, width, length int, hash func(from, to int) [HashSize]byte) []byte {
	for ; width < length; width *= 2 {
		if from := (at/width ^ 1) * width; from < length {
			sibling := hash(from, min(from+width, length))
			dst = append(dst, sibling[:]...)
		}
	}
	return dst
}

// CheckProof reports whether proof begins with a proof of the given cell of the
// size bytes that hash to root, and returns what follows that.
func CheckProof(root [HashSize]byte, size, cell int64, proof []byte) (rest []byte, ok bool) {
	length := min(CellSize, size-cell*CellSize)
	if cell < 0 || length <= 0 || int64(len(proof)) < length {
		return nil, false
	}
	node, rest := overData(proof[:length], cell*CellSize), proof[length:]
	for i, last := cell, Cells(size)-1; last > 0; i, last = i/2, last/2 {
		if i^1 > last {
			continue // The last node of a level may have no sibling.
		}
		if len(rest) < HashSize {
			return nil, false
		}
		left, right := guts.ChainingValue(node), words(rest)
		if i%2 == 1 {
			left, right = right, left
		}
		node, rest = overPair(left, right), rest[HashSize:]
	}
	return rest, finish(node, true) == root
}

// ReadAt fills p from r. If r ends first, the error is [io.ErrUnexpectedEOF].
func ReadAt(r io.ReaderAt, p []byte, offset int64) error {
	n, err := r.ReadAt(p, offset)
	if n == len(p) {
		return nil
	}
	return unexpected(err)
}

func unexpected(err error) error {
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}
