package slot

import (
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// Align is what slots on a shelf are aligned to: a disk's block, so that a torn
// write cannot harm a neighbour.
const Align = 4096

// Layout says where a file's bytes lie in its slots, and where the parts of a
// slot lie on a shelf. It is the same for all n slots. On a shelf a slot is
//
//	header | entry | slot roots | file's tree | two outboards | body | zeros
//
// of which the entry, roots and tree are its head. The outboards are the host's
// own: they let it prove a cell of the file's tree, and one of the body.
type Layout struct {
	code   erasure.Code
	size   int64
	signed bool // its tree ends with a signature block
}

// Layout returns the layout of a valid entry's slots.
func (e Entry) Layout() Layout { return Layout{code: e.Code, size: e.Size, signed: e.Kind == Version} }

// Stripes returns the number of stripes. An empty file has none.
func (l Layout) Stripes() int64 { return stripes(l.size) }

// Stripe returns where stripe i lies in the file, and where its block lies among
// a slot's blocks, end to end. [Layout.BlockRanges] says where it lies in the body.
func (l Layout) Stripe(i int64) (fileOff int64, fileLen int, bodyOff int64, blockLen int) {
	fileOff, fileLen = stripe(l.size, i)
	return fileOff, fileLen, i * int64(l.code.Block()), l.code.BlockFor(fileLen)
}

// Body returns the length of a slot's body: one block for each stripe.
func (l Layout) Body() int64 {
	full, rest := l.size/erasure.StripeSize, int(l.size%erasure.StripeSize)
	return full*int64(l.code.Block()) + int64(l.code.BlockFor(rest))
}

// BodyRange returns where the blocks of the stripes in [from, to) lie among a slot's blocks.
func (l Layout) BodyRange(from, to int64) (start, end int64) {
	block := int64(l.code.Block())
	return min(from*block, l.Body()), min(to*block, l.Body())
}

// Head returns the length of an encoded [Head].
func (l Layout) Head() int64 { return EntrySize + l.roots() + l.tree() }

// Span returns the bytes that a slot takes on a shelf, a multiple of [Align].
func (l Layout) Span() int64 { return (l.bodyAt() + l.Body() + Align - 1) / Align * Align }

// BodyAt returns where the body starts within that span.
func (l Layout) BodyAt() int64 { return l.bodyAt() }

func (l Layout) roots() int64 { return int64(l.code.N) * merkle.HashSize }

// HasTree reports whether it takes the head, and not just the entry, to check a stripe.
func (l Layout) HasTree() bool { return l.tree() > 0 }

// tree returns the length of a file's tree: a node for each stripe, unless there is only one, whose
// hash is the content ID itself. A version's ID is no hash of its bytes, so it has that node too.
func (l Layout) tree() int64 {
	switch {
	case l.signed:
		return l.Stripes()*merkle.HashSize + signatureBlockSize
	case l.size <= erasure.StripeSize:
		return 0
	}
	return l.Stripes() * merkle.HashSize
}

// Positions within a slot on a shelf.
const (
	headAt  = headerSize
	rootsAt = headAt + EntrySize
)

func (l Layout) treeAt() int64         { return rootsAt + l.roots() }
func (l Layout) treeOutboardAt() int64 { return l.treeAt() + l.tree() }
func (l Layout) bodyOutboardAt() int64 { return l.treeOutboardAt() + merkle.OutboardSize(l.tree()) }
func (l Layout) bodyAt() int64         { return l.bodyOutboardAt() + merkle.OutboardSize(l.Body()) }

func stripes(size int64) int64 { return (size + erasure.StripeSize - 1) / erasure.StripeSize }

func stripe(size, i int64) (offset int64, length int) {
	offset = i * erasure.StripeSize
	return offset, int(min(erasure.StripeSize, size-offset))
}
