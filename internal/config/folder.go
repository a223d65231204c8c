package config

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// DataDir returns where the node of a folder saves all but its key and settings.
func DataDir(dir string) string { return filepath.Join(dir, "data") }

// KeyFile returns where a folder's key is.
func KeyFile(dir string) string { return filepath.Join(dir, "key.pem") }

// LoadKey reads a folder's key.
func LoadKey(dir string) (*identity.Self, error) {
	text, err := readFile(KeyFile(dir))
	if err != nil {
		return nil, err
	}
	self, err := identity.DecodePEM(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", KeyFile(dir), err)
	}
	return self, nil
}

// SaveKey writes a folder's key, and makes the folder if need be. It never replaces a file.
func SaveKey(dir string, self *identity.Self) error {
	if err := MakeDir(dir); err != nil {
		return err
	}
	return writeFile(KeyFile(dir), self.EncodePEM(), disk.RenameNew)
}

// LockFile returns the file that [Lock] keeps open. A folder has it once a node has run there.
func LockFile(dir string) string { return filepath.Join(dir, "lock") }

// lockTimeout lets a process that has just been killed finish dying.
const lockTimeout = 2 * time.Second

// Lock keeps other processes out of a folder until unlock is called or this
// process ends. The lock lies outside [DataDir], so it holds whatever becomes
// of that.
func Lock(dir string) (unlock func(), err error) {
	lock := flock.New(LockFile(dir))
	ctx, cancel := context.WithTimeout(context.Background(), lockTimeout)
	defer cancel()
	if locked, err := lock.TryLockContext(ctx, lockTimeout/100); err != nil && ctx.Err() == nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("another holdfast process is using %s: let it end or stop it, or choose another --dir", dir)
	}
	return func() { lock.Unlock() }, nil
}
