package slot

import (
	"fmt"
	"math/bits"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// Kind says what an entry's bytes are, and so how they lead to its ID. Hosts store, prove and rebuild all kinds alike.
//
// Anyone who may store can claim any ID for any kind. So a reader must decide from its own request which
// kind it needs, and pass over the others: bytes that pass the check of a part are no file.
type Kind uint8

const (
	// File is a whole file. Its ID is the BLAKE3 of its bytes.
	File Kind = 0
	// Part is a stretch of a larger file. Its ID is the node above it in that file's BLAKE3 tree.
	Part Kind = 'P'
	// PartList has the IDs of a file's parts, end to end. They hash to its ID, which is that file's.
	PartList Kind = 'L'
	// Version is one version of a name. Its ID follows from the name and the number, and its head is signed.
	Version Kind = 'V'
)

const (
	// DefaultPartSize is the size of all but the last of a file's parts, unless the network has another.
	DefaultPartSize = 256 << 20
	// maxShortSize is the most bytes in an entry of any kind but [File], whose size has 32 bits.
	maxShortSize = 1 << 31
)

// PartAt returns the start of an entry for the part that begins at a multiple of the part size, below 1 PiB.
func PartAt(start int64) Entry { return Entry{Kind: Part, Param: uint64(start / erasure.StripeSize)} }

// ListOfParts returns the start of an entry for a list of parts of a size that passes [CheckPartSize].
func ListOfParts(partSize int64) Entry {
	return Entry{Kind: PartList, Param: uint64(partSize / erasure.StripeSize)}
}

// Start returns where a [Part] begins in its file, and zero for any other kind.
func (e Entry) Start() int64 { return e.paramOf(Part) * erasure.StripeSize }

// PartSize returns the size of the parts that a [PartList] names, and zero for any other kind.
func (e Entry) PartSize() int64 { return e.paramOf(PartList) * erasure.StripeSize }

func (e Entry) paramOf(kind Kind) int64 {
	if e.Kind != kind {
		return 0
	}
	return int64(e.Param)
}

// CheckPartSize reports whether parts of a size are whole subtrees of BLAKE3, and whole stripes.
func CheckPartSize(size int64) error {
	if size < erasure.StripeSize || size > maxShortSize || bits.OnesCount64(uint64(size)) != 1 {
		return fmt.Errorf("parts cannot have %d bytes: choose a power of two from 256KiB to 2GiB", size)
	}
	return nil
}

// validateKind checks the size and the parameter against the kind.
func (e Entry) validateKind() error {
	ok := e.Size > 0 && e.Size <= maxShortSize && e.Param <= MaxShortNumber
	switch e.Kind {
	case File:
		ok = e.Param == 0
	case Part:
		ok = ok && e.Start()%(1<<bits.Len64(uint64(e.Size-1))) == 0 // or it would be no subtree
	case PartList:
		ok = ok && e.Size >= 2*merkle.HashSize && e.Size%merkle.HashSize == 0 && CheckPartSize(e.PartSize()) == nil
	case Version:
		ok = e.Param > 0 && (ok || e.Size > 0 && e.Size < 1<<longSizeBits && e.Param <= MaxNumber)
	default:
		ok = false
	}
	if !ok {
		return fmt.Errorf("no entry of kind %d has %d bytes and the parameter %d", e.Kind, e.Size, e.Param)
	}
	return nil
}

// stripeNode returns what the tree has for stripe i.
func (e Entry) stripeNode(i int64, data []byte) Hash {
	if e.Kind == PartList { // A stripe has 8,192 IDs, so it too is a whole subtree of the file's.
		return merkle.NodeAbove(data)
	}
	return merkle.Node(data, e.Start()+i*erasure.StripeSize)
}

// idOfTree returns the ID that an entry's tree leads to. A version's leads to none: its signature vouches for it.
func (e Entry) idOfTree(tree []byte) ContentID {
	switch e.Kind {
	case Version:
		return e.CID
	case Part:
		return merkle.NodeAbove(tree)
	}
	return merkle.Root(tree)
}

// idOfBytes returns the ID of all the bytes of an entry that has no tree.
func (e Entry) idOfBytes(data []byte) ContentID {
	switch e.Kind {
	case Part:
		return merkle.Node(data, e.Start())
	case PartList:
		return merkle.Root(data)
	}
	return merkle.Sum(data)
}
