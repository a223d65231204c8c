package index

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// A row is a group's ID and a place. A header is a group's ID, its list's hash and
// its number of files. Each ends in a checksum.
const (
	idSize     = len(group.ID{})
	sumSize    = 4
	rowSize    = idSize + group.PlaceSize + sumSize
	headerSize = idSize + len(slot.Hash{}) + 4 + sumSize
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum takes a seed that says where the bytes belong, so that they are no
// good anywhere else.
func checksum(seed uint32, b []byte) uint32 { return crc32.Update(seed, castagnoli, b) }

// appendSum ends a record of size bytes, the rest of which b ends in.
func appendSum(b []byte, size int, seed uint32) []byte {
	return binary.LittleEndian.AppendUint32(b, checksum(seed, b[len(b)-(size-sumSize):]))
}

func intact(record []byte, seed uint32) bool {
	body := len(record) - sumSize
	return checksum(seed, record[:body]) == binary.LittleEndian.Uint32(record[body:])
}

// rows is the file of rows, which are known by their numbers.
type rows struct{ disk.File }

func rowAt(number uint32) int64 { return int64(number) * int64(rowSize) }

func (r rows) write(first uint32, id group.ID, list []byte) error {
	b, number := make([]byte, 0, len(list)/group.PlaceSize*rowSize), first
	for place := range slices.Chunk(list, group.PlaceSize) {
		b = appendSum(append(append(b, id[:]...), place...), rowSize, number)
		number++
	}
	_, err := r.WriteAt(b, rowAt(first))
	return err
}

func (r rows) read(number uint32) (group.ID, group.Place, error) {
	row := make([]byte, rowSize)
	if err := merkle.ReadAt(r, row, rowAt(number)); err != nil {
		return group.ID{}, group.Place{}, err
	} else if !intact(row, number) {
		return group.ID{}, group.Place{}, errDamaged
	}
	place, err := group.DecodePlace(row[idSize:][:group.PlaceSize])
	return group.ID(row), place, err
}

// list goes by the list's own hash, since hosts are judged by what it returns.
func (r rows) list(held heldList) (group.List, error) {
	b := make([]byte, int(held.files)*rowSize)
	if err := merkle.ReadAt(r, b, rowAt(held.first)); err != nil {
		return nil, err
	}
	encoded := b[:0]
	for row := range slices.Chunk(b, rowSize) {
		encoded = append(encoded, row[idSize:][:group.PlaceSize]...)
	}
	if merkle.Sum(encoded) != held.hash {
		return nil, errDamaged
	}
	return group.DecodeList(encoded)
}

// position is a moment in the index's history: after so many rows, and with a
// checksum of all the headers that led there.
type position struct{ rows, sum uint32 }

// listHeader says that the next rows are a group's list.
type listHeader struct {
	group group.ID
	hash  slot.Hash
	files uint32
}

func (c listHeader) append(b []byte, before position) []byte {
	b = binary.LittleEndian.AppendUint32(append(append(b, c.group[:]...), c.hash[:]...), c.files)
	return appendSum(b, headerSize, before.sum)
}

func (c listHeader) after(before position) position {
	b := c.append(make([]byte, 0, headerSize), before)
	return position{before.rows + c.files, binary.LittleEndian.Uint32(b[headerSize-sumSize:])}
}

func decodeHeader(b []byte, before position) (listHeader, bool) {
	c := listHeader{group.ID(b), slot.Hash(b[idSize:]), binary.LittleEndian.Uint32(b[idSize+len(slot.Hash{}):])}
	return c, intact(b, before.sum) && c.files <= group.MaxFiles
}
