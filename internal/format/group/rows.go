package group

import (
	"bytes"
	"errors"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

var errOtherList = errors.New("the packing list does not match its seal")

func (c Contents) rowSize() int { return PlaceSize + int(c.ExtraBytes) }

// ListSize returns the length of the encoded list, and so the shape of its tree.
func (c Contents) ListSize() int { return c.Files * c.rowSize() }

// Fits reports whether the list has a size that a shelf can hold.
func (c Contents) Fits() bool {
	return 0 <= c.Files && c.Files <= MaxFiles && c.ListSize() <= MaxListSize
}

// ReadList checks an encoded list against c. It returns the places of the rows that this
// version understands, and the number of the others. The caller must keep the encoded
// list as it is, and must assume that an unknown row may name any part of a shelf.
func (c Contents) ReadList(encoded []byte) (known List, unknown int, _ error) {
	if !c.Fits() || len(encoded) != c.ListSize() || merkle.Sum(encoded) != c.List {
		return nil, 0, errOtherList
	}
	known = slices.Grow(known, c.Files)
	for row := range slices.Chunk(encoded, c.rowSize()) {
		if place, ok := c.readRow(row); ok {
			known = append(known, place)
		}
	}
	if err := known.Validate(); err != nil {
		return nil, 0, err
	}
	unknown = c.Files - len(known)
	if sums := known.sums(); unknown == 0 && (sums.Bytes != c.Bytes || sums.Span != c.Span || sums.End != c.End) {
		return nil, 0, errOtherList
	}
	return known, unknown, nil
}

// readRow understands a row whose entry it can decode, and whose extra bytes are all
// zero: a later version must give zero the meaning that a row has without them.
func (c Contents) readRow(row []byte) (_ Place, ok bool) {
	if extra := row[PlaceSize:]; c.Version != 0 || bytes.Count(extra, []byte{0}) < len(extra) {
		return Place{}, false
	}
	place, err := DecodePlace(row[:PlaceSize])
	return place, err == nil
}
