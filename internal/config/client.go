package config

import (
	"fmt"

	"github.com/ferrowood/holdfast/internal/identity"
)

// Client is a client's config. It is one file, so that it is easy to hand over.
type Client struct {
	Self *identity.Self // an operator's key, or a fresh one for a reader
	Invitation
}

type clientFile struct {
	Key pemText `toml:"key,omitempty"`
	Invitation
}

// pemText keeps its lines in a TOML file.
type pemText string

func (p pemText) MarshalTOML() ([]byte, error) { return []byte("'''\n" + p + "'''"), nil }

// LoadClient reads a client's config.
func LoadClient(path string) (Client, error) {
	var file clientFile
	if err := Load(path, &file); err != nil {
		return Client{}, err
	}
	client, err := file.client()
	if err != nil {
		return Client{}, fmt.Errorf("%s: %w", path, err)
	}
	return client, nil
}

func (f clientFile) client() (Client, error) {
	if err := f.validate(); err != nil {
		return Client{}, err
	}
	if f.Key == "" {
		return Client{identity.NewAnyone(f.Network), f.Invitation}, nil
	}
	self, err := identity.DecodePEM([]byte(f.Key))
	if err != nil {
		return Client{}, err
	}
	if network := self.Trust().Network(); network != f.Network {
		return Client{}, fmt.Errorf("the key is for another network, %s", network.Short())
	}
	return Client{self, f.Invitation}, nil
}

// Save writes the config. Without a key it is a reader's.
func (c Client) Save(path string) error {
	if c.Self == nil {
		return Save(path, "Lets anyone fetch from a Holdfast network. It holds no secret.", clientFile{Invitation: c.Invitation})
	}
	return Save(path, "An operator of a Holdfast network. Keep it secret: whoever has it can store files.",
		clientFile{pemText(c.Self.EncodePEM()), c.Invitation})
}
