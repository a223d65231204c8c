package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

var (
	errBeingWritten = errors.New("it is open for writing")
	errChanged      = errors.New("it has changed since: store it again")
)

// checkAtRest refuses a file that may not be finished.
func (s *Store) checkAtRest(path string) error {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return err // Opening a pipe would hang. It is stored, and then not removed.
	}
	if s.MinAge > 0 && time.Since(info.ModTime()) < s.MinAge {
		return fmt.Errorf("left alone, since it has changed in the last %v: run this again later, or lower --min-age", s.MinAge)
	}
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	if written, sure := watchWriters(f); written() {
		return fmt.Errorf("left alone, since %w", errBeingWritten)
	} else if s.MustSeeWriters && !sure {
		return errors.New("left alone, since a program may have it open unseen: give a --min-age that is longer than any writer pauses")
	}
	return nil
}

// remove deletes a file if it still is what was acknowledged, and
// nobody is writing to it. Times can be coarse or set back, so it reads the file
// again to be sure.
//
// The last check comes after a rename. Until then a program can open the file by
// its name, or give that name to another.
func remove(ctx context.Context, u upload, cid client.ContentID, pieces ...client.Piece) error {
	root, name, before, err := u.findToRemove()
	if err != nil {
		return err
	}
	defer root.Close()
	f, err := root.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	written, _ := watchWriters(f)
	untouched := func(name string) error {
		now, err := root.Lstat(name)
		if err != nil || !os.SameFile(before, now) || now.Size() != before.Size() || !now.ModTime().Equal(before.ModTime()) {
			return errChanged
		} else if written() {
			return errBeingWritten
		}
		return nil
	}
	_, same := holds(ctx, f, cid, pieces...)
	switch err := untouched(name); {
	case ctx.Err() != nil:
		return ctx.Err()
	case !same:
		return errChanged
	case err != nil:
		return err
	case runtime.GOOS == "windows":
		f.Close() // It renames no file that is open.
	}
	aside, err := setAside(root, name)
	if err != nil {
		return err
	}
	defer removeFolderOf(root, aside)
	if err = untouched(aside); err == nil {
		err = root.Remove(aside)
	}
	if err != nil && disk.RenameNew(root, aside, name) != nil {
		return fmt.Errorf("%w. It is now %s", err, strings.TrimSuffix(u.path, name)+aside)
	}
	return err
}

// findToRemove opens the folder of a file, if that is one that may be removed.
func (u upload) findToRemove() (folder *os.Root, name string, info fs.FileInfo, err error) {
	if folder, name, err = u.openFolder(); err != nil {
		return nil, "", nil, err
	}
	if info, err = folder.Lstat(name); err == nil && !info.Mode().IsRegular() {
		err = errors.New("it is not a regular file")
	} else if err == nil && u.top == "" && !u.isNamed(info) {
		err = errReplaced
	}
	if err != nil {
		folder.Close()
	}
	return folder, name, info, err
}

// checkRemovable is as much of [remove] as a dry run does.
func checkRemovable(u upload) error {
	folder, _, _, err := u.findToRemove()
	if err != nil {
		return err
	}
	return folder.Close()
}

// setAside renames a file that is about to be removed, so that its new path says what its name was. A long name gets a folder
// of its own. Only if a full disk has no room for that is the name given up.
func setAside(root *os.Root, name string) (aside string, err error) {
	hidden := ".holdfast-" + rand.Text()
	if aside = hidden + "." + name + ".removing"; root.Rename(name, aside) == nil {
		return aside, nil
	}
	if aside = hidden + ".removing"; root.Mkdir(aside, 0o700) == nil {
		aside = filepath.Join(aside, name)
	}
	if err = root.Rename(name, aside); err != nil {
		removeFolderOf(root, aside)
	}
	return aside, err
}

// removeFolderOf removes the folder that [setAside] made for a file, if it made one and that is empty.
func removeFolderOf(root *os.Root, aside string) {
	if folder := filepath.Dir(aside); folder != "." {
		_ = root.Remove(folder)
	}
}

var asideName = regexp.MustCompile(`(?s)^\.holdfast-[A-Z2-7]{26,}(?:\.(.+))?\.removing$`)

// asideTime is ample for a run that still goes on to remove what it has set aside.
const asideTime = 200 * time.Millisecond

// restoreNamesBeside is [Store.readFolder] for the folder that each of some paths is in.
func (s *Store) restoreNamesBeside(paths []string) {
	read := map[string]bool{}
	for _, path := range paths {
		if folder, _ := filepath.Split(path); s.Remove && path != Stdin && !read[folder] {
			read[folder] = true
			_, _ = s.readFolder(folder + ".") // A folder that cannot be listed may still let its files be read.
		}
	}
}

// readFolder first gives their names back to any files that a killed run had set aside, if this run removes files too.
// One whose name has been taken since is stored as it is.
func (s *Store) readFolder(folder string) ([]os.DirEntry, error) {
	entries, err := os.ReadDir(folder)
	if err != nil || !s.Remove || s.DryRun != nil || !slices.ContainsFunc(entries, func(e os.DirEntry) bool { return asideName.MatchString(e.Name()) }) {
		return entries, err
	}
	time.Sleep(asideTime)
	root, err := os.OpenRoot(folder)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	for _, entry := range entries {
		switch old := asideName.FindStringSubmatch(entry.Name()); {
		case old == nil:
		case old[1] != "" && entry.Type().IsRegular():
			_ = disk.RenameNew(root, entry.Name(), old[1])
		case old[1] == "" && entry.IsDir():
			inside, _ := fs.ReadDir(root.FS(), entry.Name())
			for _, file := range inside {
				_ = disk.RenameNew(root, filepath.Join(entry.Name(), file.Name()), file.Name())
			}
			_ = root.Remove(entry.Name())
		}
	}
	return os.ReadDir(folder)
}
