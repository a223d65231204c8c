package identity

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"slices"
)

// Succession is the network key's word that an operator's key may write to the names of an earlier one.
// It takes nothing from the earlier key: only revoking that does.
type Succession struct {
	Owner     ID // whose key the names have in them
	Signature [ed25519.SignatureSize]byte
}

type successionStatement struct {
	Owner     ID `cbor:"1,keyasint"`
	Successor ID `cbor:"2,keyasint"`
}

func (successionStatement) Purpose() string { return "holdfast succession v1" }

// PassNames returns the succession from an owner to another key. Only the [Admin]'s holds.
func PassNames(admin *Self, owner, successor ID) Succession {
	return Succession{owner, [ed25519.SignatureSize]byte(Signature(admin, successionStatement{owner, successor}))}
}

// Allows reports whether the network's key has signed s for a successor.
func (s Succession) Allows(network Network, successor ID) bool {
	return IsSignature(s.Signature[:], network, network.Key, successionStatement{s.Owner, successor})
}

// MarshalText implements [encoding.TextMarshaler].
func (s Succession) MarshalText() ([]byte, error) {
	return base64.RawURLEncoding.AppendEncode(nil, slices.Concat(s.Owner[:], s.Signature[:])), nil
}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *Succession) UnmarshalText(text []byte) error {
	b, err := base64.RawURLEncoding.AppendDecode(nil, text)
	if err != nil || len(b) != len(s.Owner)+len(s.Signature) {
		return errors.New("the succession is damaged or cut short")
	}
	copy(s.Signature[:], b[copy(s.Owner[:], b):])
	return nil
}
