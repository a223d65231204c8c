package admin

import (
	"path/filepath"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// observerFile holds a key that can list, and change nothing, so that the network's key can stay offline.
func observerFile(dir string) string { return filepath.Join(dir, "observer.pem") }

// OpenToList is [Open] for a caller that only lists. It does without the network's key if that is not there.
func OpenToList(dir string) (*Network, error) {
	if exists(config.KeyFile(dir)) || !Exists(dir) {
		return Open(dir)
	} else if !exists(observerFile(dir)) {
		return nil, usagef("%s has neither key.pem nor observer.pem. To make the second, run `holdfast keeper announce` once with the first", dir)
	}
	return open(dir, observerFile(dir), identity.Observer)
}

// writeObserver makes the observer's key, unless the folder has one.
func (n *Network) writeObserver() error {
	if exists(observerFile(n.dir)) {
		return nil
	}
	return config.WriteKeyFile(observerFile(n.dir), n.self.Issue(identity.Observer, identity.Grant{}))
}
