package config

import (
	"errors"
	"fmt"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

// grantFile is an operator's config, but for the private key, which the operator has made itself.
type grantFile struct {
	Certificate pemText              `toml:"certificate"`
	Succession  *identity.Succession `toml:"succession,omitempty"`
	Invitation
}

// SaveGrant writes what an operator needs to use a key of its own.
func SaveGrant(path string, certPEM []byte, invitation Invitation, succession *identity.Succession) error {
	return Save(path, "Admits one key to a Holdfast network. It holds no secret. See `holdfast operator accept`.", grantFile{pemText(certPEM), succession, invitation})
}

// AcceptGrant returns the config of the operator whose key a grant is for.
func AcceptGrant(path string, key *identity.Self) (Client, error) {
	var file grantFile
	if err := Load(path, &file); err != nil {
		return Client{}, err
	}
	client, err := file.accept(key)
	if err != nil {
		return Client{}, fmt.Errorf("%s: %w", path, err)
	}
	return client, nil
}

func (f grantFile) accept(key *identity.Self) (Client, error) {
	if err := f.validate(); err != nil {
		return Client{}, err
	} else if f.Network != key.Network() {
		return Client{}, fmt.Errorf("it is of network %s, and the key is for %s", f.Network.Short(), key.Network().Short())
	}
	self, err := key.WithCertPEM([]byte(f.Certificate))
	if err != nil {
		return Client{}, err
	} else if self.Role() != identity.Operator {
		return Client{}, errors.New("it admits no operator")
	} else if f.Succession != nil && !f.Succession.Allows(f.Network, self.ID()) {
		return Client{}, errors.New("the network has not passed those names to this key")
	}
	return Client{self, f.Invitation, f.Succession}, nil
}
