package slot

import (
	"fmt"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
)

// ContentID is the BLAKE3 of a file's bytes. As text it is a CIDv1.
type ContentID [32]byte

// UnmarshalCBOR refuses bytes of another length.
func (id *ContentID) UnmarshalCBOR(item []byte) error { return codec.UnmarshalFixed(item, id[:]) }

// maxContentIDText is far more than any base needs. Some bases take quadratic
// time to decode.
const maxContentIDText = 512

// ParseContentID reads a CIDv1 with the raw codec and a 32-byte BLAKE3 hash.
func ParseContentID(s string) (ContentID, error) {
	if len(s) > maxContentIDText {
		return ContentID{}, fmt.Errorf("%d characters are too many for a content ID", len(s))
	}
	c, err := cid.Decode(s)
	if err != nil {
		return ContentID{}, fmt.Errorf("%q is not a content ID (they begin with bafkr4i, and have 59 characters)", s)
	}
	h, err := multihash.Decode(c.Hash())
	if err != nil || c.Type() != cid.Raw || h.Code != multihash.BLAKE3 || h.Length != len(ContentID{}) {
		return ContentID{}, fmt.Errorf("%q is a CID, but not of raw bytes under BLAKE3 (those begin with bafkr4i)", s)
	}
	return ContentID(h.Digest), nil
}

// String returns the CIDv1 in base32.
func (id ContentID) String() string {
	hash := append(multihash.Multihash{multihash.BLAKE3, byte(len(id))}, id[:]...)
	return cid.NewCidV1(cid.Raw, hash).String()
}

// MarshalText implements [encoding.TextMarshaler].
func (id ContentID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (id *ContentID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseContentID(string(text))
	return err
}
