package slot

import (
	"io"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// MaxParts bounds what a false list can cost its reader at 8 MiB, and so a file at 64 TiB.
const MaxParts = 1 << 18

// PartSizeOf returns the size of a network's parts. It never changes, so a file has just one true list there.
func PartSizeOf(set identity.Set) int64 {
	if CheckPartSize(set.PartSize) != nil {
		return DefaultPartSize
	}
	return set.PartSize
}

// FitsPartSize reports whether e is a part, or a list of parts, that a network with that size of parts could have.
func (e Entry) FitsPartSize(size int64) bool {
	switch e.Kind {
	case Part:
		return e.Size <= size && e.Start()%size == 0 && e.Start()/size < MaxParts
	case PartList:
		return e.PartSize() == size && e.Parts() <= MaxParts
	}
	return false
}

// Parts returns how many parts a [PartList] names.
func (e Entry) Parts() int64 { return e.Size / merkle.HashSize }

// HasPart reports whether an entry has the kind, the start and the size of part i of the list e.
//
// That a list hashes to a file's ID does not make it the file's: so does any other level of the same tree. It
// is the file's once the last stripe of its last part has passed, from an entry for which HasPart holds. BLAKE3
// numbers its cells, so that stripe proves the file's size, and with it the number of parts.
func (e Entry) HasPart(i int64, part Entry) bool {
	size := e.PartSize()
	return part.Kind == Part && part.Start() == i*size && (part.Size == size || part.Size < size && i == e.Parts()-1)
}

// PartID returns the ID of the part that has the next size bytes of r, and starts at some offset in its file.
func PartID(r io.Reader, start, size int64) (ContentID, error) {
	part, stripe := PartAt(start), make([]byte, min(size, erasure.StripeSize))
	var tree []byte
	for i := int64(0); i*erasure.StripeSize < size; i++ {
		stripe = stripe[:min(size-i*erasure.StripeSize, erasure.StripeSize)]
		if _, err := io.ReadFull(r, stripe); err != nil {
			return ContentID{}, err
		}
		node := part.stripeNode(i, stripe)
		tree = append(tree, node[:]...)
	}
	return part.idOfTree(tree), nil
}
