// Package merkle opens up the tree inside BLAKE3, so that a part of some data
// can be checked against the plain BLAKE3 of the whole: one cell or some ranges by
// a proof, or a long range by a stream.
//
// The data's size is never taken from a proof. Callers must know it from the
// same source as the hash.
package merkle

import (
	"encoding/binary"
	"math/bits"

	"lukechampine.com/blake3/guts"
)

const (
	// HashSize is the length of a hash, and of every node of the tree.
	HashSize = 32
	// CellSize is the length of the least that can be proved: a BLAKE3 chunk.
	CellSize = guts.ChunkSize
	// leafSize is the length of the data under the lowest nodes that are kept.
	// Its 16 cells are hashed side by side in one vector, ten times as fast as
	// one by one, so hashing them again costs less than storing their nodes.
	leafSize = 16 * CellSize
)

// Sum returns the BLAKE3 of data. Unlike the library's own function, it starts
// no goroutines.
func Sum(data []byte) [HashSize]byte { return finish(overData(data, 0), true) }

// KeyedSum returns the keyed BLAKE3 of data. It starts no goroutines.
func KeyedSum(key [HashSize]byte, data []byte) [HashSize]byte {
	keyWords := words(key[:])
	return finish(overKeyed(data, 0, &keyWords, guts.FlagKeyedHash), true)
}

// Node returns the node above part, which lies at offset in some longer data.
// The part must be a whole subtree: a power of two of cells that starts at a
// multiple of its length, or what there is of one at the end of the data.
func Node(part []byte, offset int64) [HashSize]byte { return finish(overData(part, offset), false) }

// Root returns the BLAKE3 of some data from one whole level of its tree, which
// has two nodes or more.
func Root(nodes []byte) [HashSize]byte { return finish(overNodes(nodes), true) }

// NodeAbove returns the node above one or more neighbours, which must make a whole subtree of some longer data.
func NodeAbove(nodes []byte) [HashSize]byte { return unwords(merge(nodes)) }

// Draw returns a number below n that nobody can foresee without knowing all of
// message, which has at most 64 bytes. It is the first eight bytes of the keyed
// BLAKE3, modulo n.
func Draw(key [HashSize]byte, message []byte, n int64) int64 {
	out := guts.ChainingValue(guts.Node{
		CV:       words(key[:]),
		Block:    guts.PadBlock(message),
		BlockLen: uint32(len(message)),
		Flags:    guts.FlagKeyedHash | guts.FlagChunkStart | guts.FlagChunkEnd | guts.FlagRoot,
	})
	return int64((uint64(out[0]) | uint64(out[1])<<32) % uint64(n))
}

// A guts.Node is a node that still lacks its last compression, which differs
// for the root. The next functions make one, and finish completes it.

func overData(data []byte, offset int64) guts.Node { return overKeyed(data, offset, &guts.IV, 0) }

func overKeyed(data []byte, offset int64, key *[8]uint32, flags uint32) guts.Node {
	if len(data) <= leafSize {
		return guts.CompressSlice(data, key, uint64(offset/CellSize), flags)
	}
	half := leftShare(len(data))
	left, right := overKeyed(data[:half], offset, key, flags), overKeyed(data[half:], offset+int64(half), key, flags)
	return guts.ParentNode(guts.ChainingValue(left), guts.ChainingValue(right), key, flags)
}

func overNodes(nodes []byte) guts.Node {
	half := leftShare(len(nodes))
	return overPair(merge(nodes[:half]), merge(nodes[half:]))
}

func overPair(left, right [8]uint32) guts.Node { return guts.ParentNode(left, right, &guts.IV, 0) }

func finish(n guts.Node, root bool) [HashSize]byte {
	if root {
		n.Flags |= guts.FlagRoot
	}
	return unwords(guts.ChainingValue(n))
}

// merge returns the node above some neighbours. A lone node stands for itself.
func merge(nodes []byte) [8]uint32 {
	if len(nodes) == HashSize {
		return words(nodes)
	}
	return guts.ChainingValue(overNodes(nodes))
}

// leftShare is BLAKE3's rule for splitting: the largest power of two below n.
func leftShare(n int) int { return 1 << (bits.Len(uint(n-1)) - 1) }

func words(b []byte) (w [8]uint32) {
	for i := range w {
		w[i] = binary.LittleEndian.Uint32(b[4*i:])
	}
	return w
}

func unwords(w [8]uint32) (b [HashSize]byte) {
	for i := range w {
		binary.LittleEndian.PutUint32(b[4*i:], w[i])
	}
	return b
}
