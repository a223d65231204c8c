package slot

import (
	"encoding/binary"
)

// IDPrefix is the first four bytes of a content ID. It stands for the ID where a false match costs little:
// a host with 36,000 files has one for a given ID once in 120,000 times.
type IDPrefix uint32

// PrefixOf returns the prefix of an ID.
func PrefixOf(cid ContentID) IDPrefix { return IDPrefix(binary.BigEndian.Uint32(cid[:])) }
