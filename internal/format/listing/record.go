package listing

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// The bytes of a version are:
//
//	small files, end to end | a [Record] | the record's length, in four bytes
const lengthSize = 4

// MaxSize is the most bytes in a version or a node. Readers refuse larger ones unread.
const MaxSize = 4 << 20

// Record is a whole listing. The zero value is the empty one. It is never changed in place.
type Record struct {
	Tree    slot.ContentID `cbor:"1,keyasint,omitzero"`  // the top node, if there is one
	Changes []Row          `cbor:"2,keyasint,omitempty"` // all since that was written, sorted
	// DeletedS is the latest date that any deleted key had, in Unix time. A tombstone cannot keep that, as the tree drops it.
	DeletedS int64 `cbor:"3,keyasint,omitempty"`
	// WrittenS is when the version was made, by its writer's clock, in Unix time. Those of earlier releases lack it.
	WrittenS int64 `cbor:"4,keyasint,omitempty"`
	// EarlierS is the latest WrittenS of the versions that this one follows from. It is left out unless that is later than its own.
	EarlierS int64 `cbor:"5,keyasint,omitempty"`
}

// DatedAt returns the record of a version that is made at some Unix time. It must have its parent's dates.
func (r Record) DatedAt(unixS int64) Record {
	if r.WrittenS, r.EarlierS = unixS, max(r.WrittenS, r.EarlierS); r.EarlierS <= unixS {
		r.EarlierS = 0
	}
	return r
}

// EncodeVersion returns the bytes of a version. In the record's changes,
// an extent that names no file and no version lies in packed.
func EncodeVersion(r Record, packed []byte) []byte {
	record := codec.MustMarshal(r)
	return binary.LittleEndian.AppendUint32(slices.Concat(packed, record), uint32(len(record)))
}

// DecodeVersion reads the version that has a number and a root. It gives both to the extents that lie in b itself.
func DecodeVersion(b []byte, number uint64, root slot.Hash) (Record, error) {
	if len(b) < lengthSize || len(b) > MaxSize {
		return Record{}, invalid("a version of %d bytes", len(b))
	}
	end := int64(len(b) - lengthSize)
	packed := end - int64(binary.LittleEndian.Uint32(b[end:]))
	if packed < 0 {
		return Record{}, invalid("the record is longer than its version")
	}
	var r Record
	if err := unmarshal(b[packed:end], &r); err != nil {
		return Record{}, err
	}
	for _, row := range r.Changes {
		for i, e := range row.Extents {
			if e.isLocal() && e.isValid() && e.Offset+e.Length <= packed {
				row.Extents[i].Version, row.Extents[i].Root = number, root
			}
		}
	}
	if err := validateRows(r.Changes); err != nil {
		return Record{}, err
	}
	return r, nil
}

func unmarshal(b []byte, v any) error {
	err := codec.Unmarshal(b, v)
	if err != nil && !errors.Is(err, codec.ErrRequiredField) {
		return invalid("%w", err)
	}
	return err
}
