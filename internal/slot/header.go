package slot

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/ferrowood/holdfast/internal/merkle"
)

// header makes a slot on a shelf recognisable. Its checksum also covers the
// entry that follows it, and the slot's position: a file may itself contain a
// shelf, and a scan must not take the slots in there for the shelf's own.
type header struct {
	index int
	tree  Hash // of the file's tree, which a proof can then show without reading it all
}

const (
	headerMagic = "holdfast slot v1"
	headerSize  = 16 + 1 + 2*merkle.HashSize // magic, index, tree, checksum
)

func (h header) encode(at int64, e Entry) []byte {
	b := make([]byte, 0, headerSize+EntrySize)
	b = append(append(append(b, headerMagic...), byte(h.index)), h.tree[:]...)
	checksum := merkle.Sum(e.Append(binary.LittleEndian.AppendUint64(b, uint64(at))))
	return append(b, checksum[:]...)
}

// decodeHeader reads the header and entry that b, found at at, starts with.
func decodeHeader(b []byte, at int64) (header, Entry, error) {
	rest, ok := bytes.CutPrefix(b, []byte(headerMagic))
	if !ok {
		return header{}, Entry{}, ErrAbsent
	}
	if len(b) >= rootsAt {
		h := header{index: int(rest[0]), tree: Hash(rest[1:])}
		e, err := DecodeEntry(b[headAt:rootsAt])
		if err == nil && h.index < e.Code.N && bytes.HasPrefix(b, h.encode(at, e)) {
			return h, e, nil
		}
	}
	return header{}, Entry{}, fmt.Errorf("header: %w", ErrDamaged)
}
