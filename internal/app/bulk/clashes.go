package bulk

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// The keys "a" and "a/b" clash: a name can have both, but a disk cannot. A store makes no
// clash. A restore must still cope with one, since S3 allows it and two stores may race.

var errClash = rpc.Errorf(rpc.Usage, "the name would have a file and a folder with one path")

// checkRestorable returns nil if a key that is added to a version could be restored. It reads all of the listing that a
// restore of that key would, and refuses a new clash with [errClash]. A nil version has no keys.
func checkRestorable(ctx context.Context, version *client.Snapshot, key string) error {
	if version == nil {
		return nil
	}
	exists, other := false, ""
	for object, err := range version.List(ctx, client.ListOptions{Prefix: key}) {
		if err != nil {
			return err
		} else if exists = exists || object.Key == key; strings.HasPrefix(object.Key, key+"/") && isPlainPath(object.Key) {
			other = object.Key
		}
	}
	for folder := path.Dir(key); folder != "." && other == ""; folder = path.Dir(folder) {
		if _, err := version.Stat(ctx, folder); err == nil {
			other = folder
		} else if client.CodeOf(err) != client.NotFound && !isGap(err) { // A restore copes with a clash that the gap hides.
			return err
		}
	}
	if other != "" && !exists {
		return fmt.Errorf("%w, since it has %.200q: rename this, or store it in another folder of the name", errClash, other)
	}
	return nil
}

// isGap reports whether a read of a listing failed for some of its keys only.
func isGap(err error) bool {
	_, ok := errors.AsType[*client.Gap](err)
	return ok && !errors.Is(err, client.ErrNoKeeper)
}

// Moved is a file or folder that is restored under another path than its own.
type Moved struct{ From, To string }

// SeparateClashes changes the paths of what [ItemsOf] has yielded, so that all of it can be restored. Of a
// file and a folder with one path, the one that was written to last keeps it, and the other is put beside that.
func SeparateClashes(items []Item) (moved []Moved) {
	var files []*Item
	var keys []string
	for i, item := range items {
		if isPlainPath(item.Path) {
			files, keys = append(files, &items[i]), append(keys, item.Path)
		}
	}
	for i, file := range files {
		from, to := rangeWithPrefix(keys, keys[i]+"/")
		if from == to {
			continue
		} else if slices.ContainsFunc(files[from:to], func(f *Item) bool { return !f.named.modified.Before(file.named.modified) }) {
			from, to = i, i+1
		}
		clash, suffix := file.Path, freeSuffix(keys, keys[i])
		for _, f := range files[from:to] {
			f.Path = clash + suffix + f.Path[len(clash):]
		}
		moved = append(moved, Moved{clash, clash + suffix})
	}
	return moved
}

// freeSuffix returns what to add to a key so that none of some sorted keys begins with it.
func freeSuffix(keys []string, key string) string {
	for n := 1; ; n++ {
		suffix := fmt.Sprintf(".~%d~", n) // as `cp --backup` names what it replaces
		if from, to := rangeWithPrefix(keys, key+suffix); from == to {
			return suffix
		}
	}
}

func rangeWithPrefix(sorted []string, prefix string) (from, to int) {
	from, _ = slices.BinarySearch(sorted, prefix)
	for to = from; to < len(sorted) && strings.HasPrefix(sorted[to], prefix); {
		to++
	}
	return from, to
}
