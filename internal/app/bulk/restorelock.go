package bulk

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// Two restores of one name into one folder would each replace the other's files. So each locks a file there, from before its search for
// left-over files until its end. It does not lock the folder itself, since a script may run it under `flock FOLDER`.

func (n *NameRestore) lockFile() string { return fmt.Sprintf("%s-%x.lock", recordFile, n.markOf("")) }

func errOtherRestore(dir string) error {
	return rpc.Errorf(rpc.Busy, "another restore of this name into %s is under way", dir)
}

// lock waits for any other restore into a folder. If it cannot write there, it locks the folders within that it may write to.
func (n *NameRestore) lock(ctx context.Context, folder string) error {
	dir := within(n.Into, folder)
	if _, tried := n.locks[dir]; tried {
		return nil
	} else if err := os.MkdirAll(dir, 0o777); err != nil {
		return fmt.Errorf("%w; %s", err, intoAdvice)
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return fmt.Errorf("%w; %s", err, intoAdvice)
	}
	defer root.Close()
	for waited := false; ; waited = true {
		f, err := root.OpenFile(n.lockFile(), os.O_RDWR|os.O_CREATE, 0o666)
		if err != nil {
			n.locks[dir] = nil
			return n.eachWrittenIn(ctx, folder, func(below string) error { return n.lock(ctx, below) })
		} else if disk.TryLock(f) {
			locked, _ := f.Stat()
			if named, err := root.Stat(n.lockFile()); err == nil && os.SameFile(locked, named) { // Its last holder may have removed it meanwhile.
				if n.locks[dir] = f; waited {
					return n.checkNotOvertaken(folder)
				}
				return nil
			}
		}
		if f.Close(); !pause.For(ctx, time.Second) {
			return errs.Interrupted(ctx, errOtherRestore(dir))
		}
	}
}

// checkNotOvertaken keeps restores that have waited together from taking a folder back to an older version.
func (n *NameRestore) checkNotOvertaken(folder string) error {
	record, err := readRecord(within(n.Into, folder))
	for _, r := range record {
		var number uint64
		now := n.restoring(folder)
		_, _ = fmt.Sscanf(r.Version, now.name()+"@%d", &number) // It stays zero for another name.
		if number > n.Version.Version() && (strings.HasPrefix(r.scope(), now.scope()) || strings.HasPrefix(now.scope(), r.scope())) {
			return rpc.Errorf(rpc.Failed, "version %d has been restored into %s while this restore of version %d waited, so nothing is written", number, n.Into, n.Version.Version())
		}
	}
	return err
}

func (n *NameRestore) unlock() {
	for dir, f := range n.locks {
		if path := within(dir, n.lockFile()); f != nil {
			err := os.Remove(path)
			if f.Close(); err != nil { // Windows removes no open file.
				_ = os.Remove(path) // The next restore takes up one that stays.
			}
		}
	}
}

// checkUnlocked refuses a restore while another goes into a folder above or below its own. To wait could deadlock the two.
func (n *NameRestore) checkUnlocked(dir string) error {
	path := within(dir, n.lockFile())
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() || n.holds(info) {
		return nil
	} else if f, err := os.Open(path); err == nil {
		defer f.Close()
		if !disk.TryLock(f) {
			return errOtherRestore(dir)
		}
	}
	return nil
}

// holds goes by the file, since a link may lead to a folder that this restore has locked by another path.
func (n *NameRestore) holds(lock os.FileInfo) bool {
	for _, f := range n.locks {
		if own, err := f.Stat(); err == nil && os.SameFile(own, lock) {
			return true
		}
	}
	return false
}
