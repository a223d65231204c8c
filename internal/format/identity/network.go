package identity

import (
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// Network is a network's first record, which every node has and which never changes.
// Its hash is the network's ID. So a later record can name a successor to Key, and
// the network keeps its ID, its invitations and the signatures on its shelves.
type Network struct {
	_ struct{} `cbor:",toarray"`
	// Key signs certificates, sets and the admin's orders.
	Key ID
	// Recovery is kept offline. It is reserved for naming a successor to a lost or stolen Key.
	Recovery ID
}

// NetworkID names a network in every signed statement. It is no node's key.
type NetworkID [merkle.HashSize]byte

// UnmarshalCBOR refuses bytes of another length.
func (id *NetworkID) UnmarshalCBOR(item []byte) error { return codec.UnmarshalFixed(item, id[:]) }

const networkPurpose = "holdfast network v1"

// ID returns the hash of the record.
func (n Network) ID() NetworkID { return merkle.Sum(append([]byte(networkPurpose), n.bytes()...)) }

// Short returns enough of the network's ID to tell it from another in a message.
func (n Network) Short() string { return ID(n.ID()).Short() }

func (n Network) bytes() []byte { return slices.Concat(n.Key[:], n.Recovery[:]) }

// networkOf is the inverse of [Network.bytes].
func networkOf(b []byte) (_ Network, ok bool) {
	if len(b) != 2*len(ID{}) {
		return Network{}, false
	}
	return Network{Key: ID(b), Recovery: ID(b[len(ID{}):])}, true
}

// MarshalText gives both keys, end to end, in hexadecimal.
func (n Network) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, n.bytes()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (n *Network) UnmarshalText(text []byte) error {
	b, err := hex.AppendDecode(nil, text)
	parsed, ok := networkOf(b)
	if err != nil || !ok {
		return fmt.Errorf("%.80q does not name a network: want 128 hexadecimal digits", text)
	}
	*n = parsed
	return nil
}

// String returns the ID in hexadecimal.
func (id NetworkID) String() string { return hex.EncodeToString(id[:]) }
