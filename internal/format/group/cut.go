package group

import "encoding/binary"

// Cut names all the groups whose IDs sort before some point. It lets a host say
// in four bytes which shelves it wants rid of, however many they are. The zero
// Cut takes none.
type Cut uint32

// CutAfter returns the least cut that takes id.
func CutAfter(id ID) Cut { return Cut(binary.BigEndian.Uint32(id[:])>>1 + 1) }

// Takes reports whether id is before the cut.
func (c Cut) Takes(id ID) bool { return CutAfter(id) <= c }
