package config

import (
	"encoding/base64"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Invitation is all that it takes to read from a network or to host for it.
// It holds no secret.
type Invitation struct {
	Network identity.Network `toml:"network" cbor:"1,keyasint"`
	Keepers []rpc.Peer       `toml:"keepers" cbor:"2,keyasint"` // any one can name the rest
	// Set is the newest when the invitation was made. Nodes save the later ones.
	Set identity.SignedSet `toml:"set" cbor:"3,keyasint"`
}

const invitationPrefix = "holdfast1:"

// Encode returns the invitation as one word, with a checksum, fit to be pasted.
func (v Invitation) Encode() string {
	body := base64.RawURLEncoding.EncodeToString(codec.MustMarshal(v))
	return invitationPrefix + body + checksum(body)
}

func checksum(body string) string { return fmt.Sprintf(".%08x", crc32.ChecksumIEEE([]byte(body))) }

// LoadInvitation reads an encoded invitation, or the file that holds one.
func LoadInvitation(textOrPath string) (Invitation, error) {
	if strings.HasPrefix(textOrPath, invitationPrefix) {
		return decodeInvitation(textOrPath)
	}
	text, err := readFile(textOrPath)
	if err != nil {
		return Invitation{}, fmt.Errorf("an invitation begins with %q, or is a file: %w", invitationPrefix, err)
	}
	return decodeInvitation(string(text))
}

func decodeInvitation(text string) (v Invitation, err error) {
	text, ok := strings.CutPrefix(strings.TrimSpace(text), invitationPrefix)
	body, _, _ := strings.Cut(text, ".")
	encoded, err := base64.RawURLEncoding.DecodeString(body)
	if !ok {
		return Invitation{}, fmt.Errorf("that file is no invitation, which begins with %q: ask for the network's invitation.txt", invitationPrefix)
	} else if err != nil || text != body+checksum(body) {
		return Invitation{}, errors.New("the invitation is damaged or cut short: copy it again")
	} else if codec.Unmarshal(encoded, &v) != nil { // The checksum shows that it is as it was written.
		return Invitation{}, errors.New("the invitation is whole, but was made by a version of holdfast that this one cannot work with: ask the network's admin which version to run")
	}
	return v, v.validate()
}

func (v Invitation) validate() error {
	if v.Network == (identity.Network{}) || len(v.Keepers) == 0 {
		return errors.New("a network and at least one keeper must be named")
	}
	for _, keeper := range v.Keepers {
		if _, _, err := SplitAddr(keeper.Addr); err != nil {
			return err
		}
	}
	_, err := v.Set.Open(v.Network)
	return err
}
