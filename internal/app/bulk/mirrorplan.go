package bulk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A mirror removes a key only on evidence: all of its folders were listed, all of the name's folder was, and the key is in none of the first.

func errNothingToMirror(folder string) error {
	return rpc.Errorf(rpc.Usage, "%s has no file to store, so its disk may not be mounted. If it is meant to be empty, use `holdfast rm -r`", folder)
}

// planMirror returns the files of some folders, in the order of their names, those folders, and the keys of a version that they no longer have.
func (s *Store) planMirror(ctx context.Context, base *client.Snapshot, folders []string) (files []*entry, sources []*walked, gone []string, _ error) {
	for _, folder := range folders {
		if info, err := os.Stat(folder); err != nil {
			return nil, nil, nil, rpc.Errorf(rpc.Usage, "%v", err)
		} else if folder == Stdin || !info.IsDir() {
			return nil, nil, nil, rpc.Errorf(rpc.Usage, "--mirror takes only folders, and %s is none", folder)
		}
	}
	if s.Remove {
		return nil, nil, nil, rpc.Errorf(rpc.Usage, "after --remove, the next mirror would take the files out of the name too")
	}
	files = s.find(ctx, folders)
	unlisted := slices.DeleteFunc(slices.Clone(files), func(e *entry) bool { return stopsMirror(e.name, e.err()) == nil })
	if len(unlisted) > 0 {
		s.storeAll(ctx, unlisted, false) // which only reports them
		return nil, nil, nil, stopsMirror(unlisted[0].name, unlisted[0].err())
	}
	slices.SortFunc(files, func(a, b *entry) int { return strings.Compare(a.name, b.name) })
	disk := onDisk{files: files, exclude: s.Exclude}
	if bare := disk.noteFolders(folders); bare != "" {
		return nil, nil, nil, errNothingToMirror(bare)
	}
	gone, err := UntilDeadline(ctx, func() ([]string, error) { return disk.lacking(ctx, base, s.publisher.folder) })
	return files, disk.folders, gone, err
}

// onDisk is what a walk has found.
type onDisk struct {
	files   []*entry // sorted
	folders []*walked
	exclude Globs
}

// noteFolders returns one of the arguments that has no regular file, if there is any.
func (d *onDisk) noteFolders(arguments []string) (bare string) {
	for _, e := range d.files {
		if e.err() == nil && !slices.Contains(d.folders, e.in) {
			d.folders = append(d.folders, e.in)
		}
	}
	for _, argument := range arguments {
		if !slices.ContainsFunc(d.folders, func(w *walked) bool { return w.tag == folderTag(argument) }) {
			return argument
		}
	}
	return ""
}

// lacking returns the keys in a folder of a version that are to be removed.
func (d *onDisk) lacking(ctx context.Context, version *client.Snapshot, folder string) (gone []string, _ error) {
	prefix := ""
	for step := folder; step != "" && step != "."; step = path.Dir(step) {
		if _, err := version.Stat(ctx, step); err == nil {
			return nil, fmt.Errorf("%w, since it has the file %.200q", errClash, step)
		} else if prefix = folder + "/"; client.CodeOf(err) != client.NotFound {
			return nil, err
		}
	}
	for object, err := range version.List(ctx, client.ListOptions{Prefix: prefix}) {
		if err != nil {
			return nil, err
		}
		name := object.Key[len(prefix):]
		if _, found := d.search(name); found || !isPlainPath(object.Key) { // No disk could have such a key.
			continue
		} else if d.passesOver(name) {
			err = d.checkRoomFor(name)
		} else {
			gone, err = append(gone, object.Key), d.checkMounted(name, object)
		}
		if err != nil {
			return nil, err
		}
	}
	return gone, nil
}

func (d *onDisk) search(name string) (at int, found bool) {
	return slices.BinarySearchFunc(d.files, name, func(e *entry, name string) int { return strings.Compare(e.name, name) })
}

// passesOver reports whether the walk would not have shown a file: it or a folder above it is excluded or skipped, or is a link.
func (d *onDisk) passesOver(name string) bool {
	for step := name; step != "."; step = path.Dir(step) {
		if at, found := d.search(step); found && errors.Is(d.files[at].err(), errNotFollowed) {
			return true
		} else if slices.ContainsFunc(d.folders, func(w *walked) bool {
			return slices.Contains(w.skipped, step) || d.exclude.match(step, step != name)
		}) {
			return true
		}
	}
	return false
}

// checkRoomFor refuses a row that stays, if a restore could not make it beside the files.
func (d *onDisk) checkRoomFor(name string) error {
	at, _ := d.search(name + "/")
	clashes := at < len(d.files) && isUnder(d.files[at].name, name)
	for step := path.Dir(name); step != "." && !clashes; step = path.Dir(step) {
		at, found := d.search(step)
		clashes = found && d.files[at].err() == nil
	}
	if clashes {
		return fmt.Errorf("%w, since it keeps the excluded %.200q: remove that with `holdfast rm`", errClash, name)
	}
	return nil
}
