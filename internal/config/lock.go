package config

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/gofrs/flock"

	"github.com/ferrowood/holdfast/internal/system/disk"
)

// Release 0f04413 locks a file named "lock" before it runs a node or signs a set. Here that is a folder,
// with the locked file inside, so that 0f04413 fails to start where this program has been. It would drop all that it
// does not know from what it writes again: it would sign a closed network open, and seal groups without their parts.
func lockFolder(dir string) string { return disk.SoundPath(filepath.Join(dir, "lock")) }

// LockFile returns the file that [Lock] keeps open. A folder has it once a node has run there.
func LockFile(dir string) string {
	if info, err := os.Stat(lockFolder(dir)); err == nil && info.IsDir() {
		return filepath.Join(lockFolder(dir), "held")
	}
	return lockFolder(dir)
}

// MakeLockFolder keeps release 0f04413 out of a folder. It does nothing if that release is running there, or
// if the disk is full, on which a node must still start. [Lock] then takes the old file, and tries again next time.
func MakeLockFolder(dir string) {
	path := lockFolder(dir)
	if info, err := os.Lstat(path); err != nil {
		_ = os.Mkdir(path, 0o755)
		return
	} else if !info.Mode().IsRegular() || info.Size() > 0 { // A file with something in it is no lock of ours.
		return
	}
	old, staged := flock.New(path), filepath.Join(dir, ".lock-new")
	if locked, _ := old.TryLock(); !locked {
		return
	}
	defer old.Unlock()
	defer os.RemoveAll(staged)
	if os.MkdirAll(staged, 0o755) != nil || os.WriteFile(filepath.Join(staged, "held"), nil, 0o600) != nil {
		return
	}
	if runtime.GOOS == "windows" {
		old.Unlock() // It removes no file that is open.
	}
	if os.Remove(path) == nil {
		_ = os.Rename(staged, path) // If another process has made the file again, that is the lock.
	}
}

// lockTimeout lets a process that has just been killed finish dying.
const lockTimeout = 2 * time.Second

// Lock keeps other processes out of a folder until unlock is called or this
// process ends. The lock lies outside [DataDir], so it holds whatever becomes
// of that.
func Lock(dir string) (unlock func(), err error) {
	MakeLockFolder(dir)
	lock := flock.New(LockFile(dir))
	ctx, cancel := context.WithTimeout(context.Background(), lockTimeout)
	defer cancel()
	if locked, err := lock.TryLockContext(ctx, lockTimeout/100); err != nil && ctx.Err() == nil {
		return nil, err
	} else if !locked || lock.Path() != LockFile(dir) {
		lock.Unlock()
		return nil, fmt.Errorf("another holdfast process is using %s: let it end or stop it, or choose another --dir", dir)
	}
	return func() { lock.Unlock() }, nil
}
