package slot

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// header makes a slot on a shelf recognisable. Its checksum also covers the
// entry that follows it, and the slot's position: a file may itself contain a
// shelf, and a scan must not take the slots in there for the shelf's own.
type header struct {
	index int
	tree  Hash // of the file's tree, which a proof can then show without reading it all
	tag   [tagSize]byte
}

const (
	headerMagic = "holdfast slot v1"
	tagSize     = 16 // No edge of a hash in another slot may fall inside it; a test says why.
	sumSize     = 16
	headerSize  = 16 + 1 + merkle.HashSize + tagSize + sumSize // magic, index, tree, tag, checksum
)

// Key is a secret with which a host tags the headers that it writes. Anybody can make
// a checksum, so an upload may hold what looks like a slot. Nobody else can make the tag.
type Key [32]byte

func (k Key) tag(h header, at int64, e Entry) [tagSize]byte {
	b := append(make([]byte, 0, len(k)+headerSize+EntrySize), k[:]...)
	sum := hashAt(h.appendFields(b), at, e)
	return [tagSize]byte(sum[:])
}

func (h header) appendFields(b []byte) []byte {
	return append(append(append(b, headerMagic...), byte(h.index)), h.tree[:]...)
}

func hashAt(b []byte, at int64, e Entry) Hash {
	return merkle.Sum(e.Append(binary.LittleEndian.AppendUint64(b, uint64(at))))
}

func (h header) encode(at int64, e Entry) []byte {
	b := append(h.appendFields(make([]byte, 0, headerSize+EntrySize)), h.tag[:]...)
	checksum := hashAt(b, at, e)
	return append(b, checksum[:sumSize]...)
}

// decodeHeader reads the header and entry that b, found at at, starts with.
func decodeHeader(b []byte, at int64) (header, Entry, error) {
	rest, ok := bytes.CutPrefix(b, []byte(headerMagic))
	if !ok {
		return header{}, Entry{}, ErrAbsent
	}
	if len(b) >= rootsAt {
		h := header{index: int(rest[0]), tree: Hash(rest[1:]), tag: [tagSize]byte(rest[1+merkle.HashSize:])}
		e, err := DecodeEntry(b[headAt:rootsAt])
		if err == nil && h.index < e.Code.N && bytes.HasPrefix(b, h.encode(at, e)) {
			return h, e, nil
		}
	}
	return header{}, Entry{}, fmt.Errorf("header: %w", ErrDamaged)
}
