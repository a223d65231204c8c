package bulk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/ferrowood/holdfast/client"
)

var (
	errBeingWritten = errors.New("it is open for writing")
	errChanged      = errors.New("it has changed since: store it again")
)

// checkAtRest refuses a file that may not be finished.
func checkAtRest(path string, minAge time.Duration) error {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return err // Opening a pipe would hang. It is stored, and then not removed.
	}
	if minAge > 0 && time.Since(info.ModTime()) < minAge {
		return fmt.Errorf("left alone, since it has changed in the last %v: run this again later, or lower --min-age", minAge)
	}
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	if watchWriters(f)() {
		return fmt.Errorf("left alone, since %w", errBeingWritten)
	}
	return nil
}

// remove deletes the file at path if it still is what was acknowledged, and
// nobody is writing to it. Times can be coarse or set back, so it reads the file
// again to be sure.
func remove(ctx context.Context, path string, cid client.ContentID) error {
	before, err := os.Lstat(path)
	if err != nil {
		return err
	} else if !before.Mode().IsRegular() {
		return errors.New("it is not a regular file")
	}
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	written := watchWriters(f)
	_, same := holds(ctx, f, cid)
	after, err := os.Lstat(path)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case !same || err != nil || !os.SameFile(before, after) || after.Size() != before.Size() || !after.ModTime().Equal(before.ModTime()):
		return errChanged
	case written():
		return errBeingWritten
	}
	f.Close() // Windows removes no file that is open.
	return os.Remove(path)
}
