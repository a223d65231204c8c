package group

import (
	"encoding/binary"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Tagging says that a keeper has read a group and given its hosts tags: see package sums. It only spares keepers
// a second reading, and tells a new holder's keeper which tags to fetch. No sum passes or fails by it.
type Tagging struct {
	Epoch  identity.EpochID `cbor:"1,keyasint"`
	List   ListPrefix       `cbor:"2,keyasint"`
	Files  int              `cbor:"3,keyasint,omitempty"` // that have tags; zero if too few could
	Digest TagsDigest       `cbor:"4,keyasint,omitzero"`
	// False has the offsets of the first few files whose bytes proved not to have their content IDs. It is only reported.
	False []int64 `cbor:"5,keyasint,omitempty"`
}

// ListPrefix begins the hash of a packing list.
type ListPrefix uint64

// Prefix tells a group's list from those that it had before.
func (c Contents) Prefix() ListPrefix { return ListPrefix(binary.LittleEndian.Uint64(c.List[:])) }

// TagsDigest begins the hash of a tag file's manifest.
type TagsDigest [16]byte

// UnmarshalCBOR refuses bytes of another length.
func (d *TagsDigest) UnmarshalCBOR(item []byte) error { return codec.UnmarshalFixed(item, d[:]) }

// IsTagged reports whether the group's present list has been read in an epoch.
func (r *Record) IsTagged(epoch identity.EpochID) bool {
	return r.Tagging != nil && r.Tagging.Epoch == epoch && r.Tagging.List == r.Contents.Prefix()
}
