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

// The releases that check no stamp must fail to start where this program has been. They would drop all that they do not know from
// what they write again: 0f04413 would sign a closed network open, and seal groups without their parts. Each locks a file
// before it runs a node or signs a set, so here that is a folder: "lock" for 0f04413, and "lock/held" for the next two.
const (
	releasedLock = "held"
	ownLock      = "taken"
	lockNote     = "upgrade-holdfast" // an empty file, for whoever follows their error to that folder
)

func lockFolder(dir string) string { return disk.SoundPath(filepath.Join(dir, "lock")) }

// LockFile returns the file that [Lock] keeps open. A folder has it once a node has run there.
// It is that of an earlier release for as long as that could lock it.
func LockFile(dir string) string {
	folder := lockFolder(dir)
	if !isFolder(folder) {
		return folder
	} else if held := filepath.Join(folder, releasedLock); !isFolder(held) {
		return held
	}
	return filepath.Join(folder, ownLock)
}

func isFolder(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// MakeLockFolder keeps the releases up to ba470c3f out of a folder. It does nothing if one of them is running there, or
// if the disk is full, on which a node must still start. [Lock] then takes the old file, and tries again next time.
func MakeLockFolder(dir string) {
	folder := lockFolder(dir)
	replaceLock(folder, releasedLock)
	if touch(filepath.Join(folder, ownLock)) == nil {
		replaceLock(filepath.Join(folder, releasedLock), lockNote)
	}
}

func touch(path string) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDONLY, 0o600)
	if err != nil {
		return err
	}
	return file.Close()
}

// replaceLock puts a folder with one empty file in place of a lock that is missing, or that nobody holds.
func replaceLock(path, inside string) {
	if info, err := os.Lstat(path); err != nil {
		if os.Mkdir(path, 0o755) == nil {
			_ = touch(filepath.Join(path, inside))
		}
		return
	} else if !info.Mode().IsRegular() || info.Size() > 0 { // A file with something in it is no lock of ours.
		return
	}
	old, staged := flock.New(path), filepath.Join(filepath.Dir(path), ".lock-new")
	if locked, _ := old.TryLock(); !locked {
		return
	}
	defer old.Unlock()
	defer os.RemoveAll(staged)
	if os.MkdirAll(staged, 0o755) != nil || touch(filepath.Join(staged, inside)) != nil {
		return
	}
	if runtime.GOOS == "windows" {
		old.Unlock() // It removes no file that is open.
	}
	if os.Remove(path) == nil && os.Rename(staged, path) == nil { // If another process has made the file again, that is the lock.
		_ = disk.SyncDir(filepath.Dir(path))
	}
}

// lockTimeout lets a process that has just been killed finish dying.
const lockTimeout = 2 * time.Second

// Lock keeps other processes out of a folder until unlock is called or this
// process ends. The lock lies outside [DataDir], so it holds whatever becomes
// of that. Lock refuses a folder of a later [Format], and stamps any other if it can.
func Lock(dir string) (unlock func(), err error) {
	if err := CheckFormat(dir); err != nil {
		return nil, err
	}
	MakeLockFolder(dir)
	lock := flock.New(LockFile(dir))
	ctx, cancel := context.WithTimeout(context.Background(), lockTimeout)
	defer cancel()
	if locked, err := lock.TryLockContext(ctx, lockTimeout/100); err != nil && ctx.Err() == nil {
		return nil, err
	} else if !locked || lock.Path() != LockFile(dir) {
		lock.Unlock()
		return nil, fmt.Errorf("another holdfast process is using %s: let it end or stop it, or choose another --dir", dir)
	} else if err := CheckFormat(dir); err != nil { // A later program may just have had the lock.
		lock.Unlock()
		return nil, err
	}
	_ = Stamp(disk.Existing(dir)) // A folder that takes no empty file takes no newer data either. A node tries again.
	return func() { lock.Unlock() }, nil
}
