package slot

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"testing"

	"github.com/zeebo/blake3"
)

// This file follows docs/format.md line by line, slowly, and shares no code
// with the product: not even BLAKE3's compression function.

var (
	le      = binary.LittleEndian
	plainIV = [8]uint32{0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19}
)

const chunkStart, chunkEnd, parent = 1, 2, 4

func plainCompress(cv [8]uint32, block []byte, counter int, flags uint32) [8]uint32 {
	var padded [64]byte
	var m, v [16]uint32
	copy(padded[:], block)
	for i := range m {
		m[i] = le.Uint32(padded[4*i:])
	}
	copy(v[:], cv[:])
	copy(v[8:], plainIV[:4])
	v[12], v[13], v[14], v[15] = uint32(counter), uint32(counter>>32), uint32(len(block)), flags
	for range 7 {
		for i := range 8 {
			slant := i / 4 // Four columns, then four diagonals.
			a, b, c, d := i%4, 4+(i+slant)%4, 8+(i+2*slant)%4, 12+(i+3*slant)%4
			for half, turns := range [2][2]int{{16, 12}, {8, 7}} {
				v[a] += v[b] + m[2*i+half]
				v[d] = bits.RotateLeft32(v[d]^v[a], -turns[0])
				v[c] += v[d]
				v[b] = bits.RotateLeft32(v[b]^v[c], -turns[1])
			}
		}
		m = [16]uint32{m[2], m[6], m[3], m[10], m[7], m[0], m[4], m[13], m[1], m[11], m[12], m[5], m[9], m[14], m[15], m[8]}
	}
	for i := range cv {
		cv[i] = v[i] ^ v[i+8]
	}
	return cv
}

func plainCell(cell []byte, number int) []byte {
	cv := plainIV
	for at := 0; at < len(cell); at += 64 {
		var flags uint32
		if at == 0 {
			flags |= chunkStart
		}
		if at+64 >= len(cell) {
			flags |= chunkEnd
		}
		cv = plainCompress(cv, cell[at:min(at+64, len(cell))], number, flags)
	}
	return must(binary.Append(nil, le, cv))
}

// plainTree has every node but the root, by height.
type plainTree struct {
	data    []byte
	heights [][][]byte
}

func plainParent(pair [][]byte) []byte {
	return must(binary.Append(nil, le, plainCompress(plainIV, slices.Concat(pair...), 0, parent)))
}

func newPlainTree(data []byte) plainTree { return newPlainTreeFrom(data, 0) }

func newPlainTreeFrom(data []byte, firstCell int) plainTree {
	var nodes [][]byte
	for cell := range slices.Chunk(data, 1024) {
		nodes = append(nodes, plainCell(cell, firstCell+len(nodes)))
	}
	t := plainTree{data: data}
	for len(nodes) > 1 {
		t.heights = append(t.heights, nodes)
		var above [][]byte
		for pair := range slices.Chunk(nodes, 2) {
			node := pair[0]
			if len(pair) == 2 {
				node = plainParent(pair)
			}
			above = append(above, node)
		}
		nodes = above
	}
	return t
}

func (t plainTree) height(h int) []byte {
	if h >= len(t.heights) {
		return nil
	}
	return slices.Concat(t.heights[h]...)
}

func (t plainTree) outboard() []byte { return slices.Concat(t.height(4), t.height(9), t.height(14)) }

func part(b []byte, number, size int) []byte { return b[number*size : min((number+1)*size, len(b))] }

func (t plainTree) proof(draw uint64) []byte {
	cell := int(draw % uint64((len(t.data)+1023)/1024))
	proof := slices.Clone(part(t.data, cell, 1024))
	for h, nodes := range t.heights {
		if sibling := cell>>h ^ 1; sibling < len(nodes) {
			proof = append(proof, nodes[sibling]...)
		}
	}
	return proof
}

func (t plainTree) stream(from, to int) (stream []byte) {
	sent := map[[2]int]bool{}
	for leaf := from / 16384; leaf*16384 < to; leaf++ {
		for _, h := range []int{14, 9, 4} {
			if page := leaf >> (h + 1); h < len(t.heights) && !sent[[2]int{h, page}] {
				sent[[2]int{h, page}] = true
				stream = append(stream, part(t.height(h), page, 1024)...)
			}
		}
		stream = append(stream, part(t.data, leaf, 16384)...)
	}
	return stream
}

func plainHash(parts ...[]byte) []byte {
	sum := blake3.Sum256(slices.Concat(parts...))
	return sum[:]
}

// plainSlot is one slot of a file. The erasure package checks the bodies.
type plainSlot struct {
	index              byte
	entry, roots, root []byte
	tree, body         plainTree
	stripes            []byte // of each byte of a tiled body
}

func newPlainSlot(f file, index int) plainSlot {
	s := plainSlot{index: byte(index), tree: newPlainTree(newPlainTree(f.data).height(8))}
	for i := range f.bodies {
		body, stripes := f.plainBody(i)
		if s.roots = append(s.roots, plainHash(body)...); i == index {
			s.body, s.stripes = newPlainTree(body), stripes
		}
	}
	c := f.Code
	claim := slices.Concat([]byte{1, byte(c.Kind), byte(c.K), byte(c.N), byte(c.D)},
		le.AppendUint32(nil, uint32(c.Symbol)), le.AppendUint64(nil, uint64(len(f.data))), plainHash(f.data))
	s.root = plainHash([]byte("holdfast root v1"), claim, plainHash(s.roots), plainHash(s.tree.data))
	s.entry = slices.Concat(claim, s.root)
	return s
}

func (s plainSlot) onShelf(position uint64) []byte {
	header := slices.Concat([]byte("holdfast slot v1"), []byte{s.index}, plainHash(s.tree.data))
	key := make([]byte, 32)
	header = append(header, plainHash(key, header, le.AppendUint64(nil, position), s.entry)[:16]...)
	checksum := plainHash(header, le.AppendUint64(nil, position), s.entry)[:16]
	b := slices.Concat(header, checksum, s.entry, s.roots, s.tree.data, s.tree.outboard(), s.body.outboard(), s.body.data)
	return append(b, make([]byte, -len(b)&4095)...)
}

func (s plainSlot) proof(seed Seed, offset uint64) []byte {
	draw := func(number int) uint64 {
		h := must(blake3.NewKeyed(s.root))
		h.Write(slices.Concat(seed[:], le.AppendUint64(nil, offset), []byte{s.index, byte(number)}))
		return le.Uint64(h.Sum(nil))
	}
	proof := slices.Concat(s.roots, plainHash(s.tree.data))
	cells := uint64(len(s.body.data)+1023) / 1024
	m := min(16, cells, uint64(max(2, 1+len(s.body.data)>>24)))
	for j := range m {
		proof = append(proof, s.body.proof(draw(0)%cells+j*cells/m)...)
	}
	if len(s.tree.data) > 0 {
		proof = append(proof, s.tree.proof(draw(255))...)
	}
	return proof
}

func (s plainSlot) provedBlocks(f file, from int64) (stream []byte) {
	if f.Code.Kind != 3 || f.Size <= 256<<10 {
		return s.body.stream(int(from)*f.Code.Block(), len(s.body.data))
	}
	for stripe := from; stripe < f.Layout().Stripes(); stripe++ {
		stream = append(append(stream, f.block(int(s.index), stripe)...), s.body.rangesProof(len(s.body.heights), 0, s.stripes, byte(stripe))...)
	}
	return stream
}

func matchesThePlainSlot(t *testing.T, f file) {
	const index, offset = 1, 5 * Align
	d, plain := f.shelve(t, index), newPlainSlot(f, index)
	if !bytes.Equal(d.bytes[shelfStart:], plain.onShelf(shelfStart)) {
		t.Fatal("the slot on the shelf differs")
	}
	s := must(Open(d, shelfStart))
	for seed := range byte(10) {
		if !bytes.Equal(must(s.Prove(Seed{seed}, offset)), plain.proof(Seed{seed}, offset)) {
			t.Errorf("the proof for seed %d differs", seed)
		}
	}
	from := f.Layout().Stripes() / 2
	var stream bytes.Buffer
	if err := s.WriteProved(&stream, from, f.Layout().Stripes()); err != nil || !bytes.Equal(stream.Bytes(), plain.provedBlocks(f, from)) {
		t.Errorf("the proved blocks differ: %v", err)
	}
}

func TestBytesAreThoseOfTheSpecification(t *testing.T) {
	everyShape(t, matchesThePlainSlot)
	t.Run("three levels and two cells", func(t *testing.T) {
		matchesThePlainSlot(t, encode(rs(1, 2), randomBytes(16<<20+300<<10)))
	})
}
