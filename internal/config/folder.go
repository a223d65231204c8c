package config

import (
	"fmt"
	"path/filepath"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// DataDir returns where the node of a folder saves all but its key and settings.
func DataDir(dir string) string { return disk.LatestFolder(filepath.Join(dir, "data")) }

// GoRoundCorruption gives a keeper whose [DataDir], or etcd's folder there, is corrupt an empty one. It takes what is corrupt out of etcd's folder.
// Hosts do without this, as a check of the file system may bring their shelves back.
func GoRoundCorruption(dir, etcd string) error {
	if err := disk.Renew(filepath.Join(dir, "data"), etcd); err != nil {
		return err
	}
	return disk.Weed(filepath.Join(DataDir(dir), etcd))
}

// KeyFile returns where a folder's key is.
func KeyFile(dir string) string { return filepath.Join(dir, "key.pem") }

// LoadKey reads a folder's key.
func LoadKey(dir string) (*identity.Self, error) { return LoadKeyFile(KeyFile(dir)) }

// LoadKeyFile reads a key.
func LoadKeyFile(path string) (*identity.Self, error) {
	text, err := readFile(path)
	if err != nil {
		return nil, err
	}
	self, err := identity.DecodePEM(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return self, nil
}

// SaveKey is [WriteKey], but makes the folder if need be.
func SaveKey(dir string, self *identity.Self) error {
	if err := MakeDir(dir); err != nil {
		return err
	}
	return WriteKey(dir, self)
}

// WriteKey writes a folder's key. It never replaces a file.
func WriteKey(dir string, self *identity.Self) error { return WriteKeyFile(KeyFile(dir), self) }

// WriteKeyFile writes a key. It never replaces a file.
func WriteKeyFile(path string, self *identity.Self) error {
	return writeFile(path, self.EncodePEM(), disk.RenameNew)
}
