// Package identity says who a node is and what it may sign.
//
// Every node is an Ed25519 key. The network's key certifies keepers and
// operators; hosts and readers certify themselves. Nothing here expires, since
// no two clocks are trusted to agree.
package identity

import (
	"encoding/hex"
	"fmt"

	"github.com/ferrowood/holdfast/internal/format/codec"
)

// ID is a node's Ed25519 public key.
type ID [32]byte

// UnmarshalCBOR refuses bytes of another length.
func (id *ID) UnmarshalCBOR(item []byte) error { return codec.UnmarshalFixed(item, id[:]) }

// String returns the ID in hexadecimal.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Short returns enough of the ID to follow a node through a log.
func (id ID) Short() string { return hex.EncodeToString(id[:4]) }

// ParseID is the inverse of [ID.String].
func ParseID(s string) (ID, error) {
	b, err := hex.DecodeString(s)
	if err != nil || len(b) != len(ID{}) {
		return ID{}, fmt.Errorf("%.80q is not an ID: want 64 hexadecimal digits", s)
	}
	return ID(b), nil
}

// MarshalText implements [encoding.TextMarshaler].
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

// Role is what the network's key has certified a node to be.
type Role uint8

const (
	// Anyone is a key that nobody vouches for: a host or a reader.
	Anyone Role = iota
	// Operator may store files.
	Operator
	// Keeper may give orders to hosts.
	Keeper
	// Admin is the holder of the network's key itself.
	Admin
	// Observer may read the admin's lists, and change nothing.
	Observer
)

// Includes reports whether r may do all that another role may.
func (r Role) Includes(other Role) bool {
	return other == Anyone || r == other || r == Admin && other == Observer
}

var roleNames = [...]string{Anyone: "anyone", Operator: "operator", Keeper: "keeper", Admin: "admin", Observer: "observer"}

// String returns the role's name, as certificates have it.
func (r Role) String() string {
	if int(r) >= len(roleNames) {
		return fmt.Sprintf("role %d", r)
	}
	return roleNames[r]
}

// Grant is what a certificate says besides the role.
type Grant struct {
	Name  string // for people; nothing depends on it
	Quota int64  // bytes that an operator may store, with padding, before redundancy; zero for no limit
	// FirstSet is the number of the [Set] that added a keeper.
	FirstSet uint64
}

// Holder is the owner of a checked certificate.
type Holder struct {
	ID    ID
	Role  Role
	Grant Grant
}
