package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// isUnder reports whether a key lies in a folder. The empty folder has every key.
func isUnder(key, folder string) bool {
	return folder == "" || len(key) > len(folder) && key[len(folder)] == '/' && strings.HasPrefix(key, folder)
}

// RemovePaths makes one version of a name without some paths, and returns their keys. If recursive, a path may be a folder, and
// the empty one is the whole name. If any path is missing, or its part of the listing cannot be read, it removes none.
func RemovePaths(ctx context.Context, name *client.Name, paths []string, recursive bool) (removed []string, version uint64, _ error) {
	if err := name.CheckWritable(); err != nil {
		return nil, 0, err
	}
	base, err := UntilDeadline(ctx, func() (*client.Snapshot, error) { return name.Snapshot(ctx) })
	if err != nil {
		return nil, 0, err
	}
	for _, path := range paths {
		keys, err := UntilDeadline(ctx, func() ([]string, error) { return keysAt(ctx, base, path, recursive) })
		if err != nil {
			return nil, 0, err
		}
		removed = append(removed, keys...)
	}
	slices.Sort(removed)
	removed = slices.Compact(removed)
	t, err := name.Begin(base, func(key string) bool {
		_, found := slices.BinarySearch(removed, key)
		return found || recursive && slices.ContainsFunc(paths, func(path string) bool { return isUnder(key, strings.TrimSuffix(path, "/")) })
	})
	if err != nil {
		return nil, 0, err
	}
	version, err = commitWithout(ctx, t, removed)
	return removed, version, err
}

// keysAt returns the keys that a path stands for, of which there is at least one.
func keysAt(ctx context.Context, version *client.Snapshot, path string, recursive bool) (keys []string, _ error) {
	folder := path
	if path != "" {
		if _, err := version.Stat(ctx, path); err == nil && !recursive {
			return []string{path}, nil
		} else if err == nil {
			keys = []string{path}
		} else if client.CodeOf(err) != client.NotFound {
			return nil, err
		}
		folder = strings.TrimSuffix(path, "/") + "/"
	}
	for object, err := range version.List(ctx, client.ListOptions{Prefix: folder}) {
		if err != nil {
			return nil, err
		} else if !recursive {
			return nil, rpc.Errorf(rpc.Usage, "%.200q is a folder: give -r to remove all that is in it", path)
		}
		keys = append(keys, object.Key)
	}
	if len(keys) == 0 {
		return nil, rpc.Errorf(rpc.NotFound, "version %d has no file or folder %.200q", version.Version(), path)
	}
	return keys, nil
}

// commitWithout deletes some keys as the last step of a transaction.
func commitWithout(ctx context.Context, t *client.Transaction, keys []string) (version uint64, _ error) {
	for some := range slices.Chunk(keys, versionFiles) {
		changes := make([]client.Change, len(some))
		for i, key := range some {
			changes[i].Key, changes[i].Delete = key, true
		}
		if err := t.Add(ctx, changes...); err != nil {
			return 0, err
		}
	}
	version, err := t.Commit(ctx)
	if unsure, ok := errors.AsType[*client.UnsureError](err); ok {
		err = fmt.Errorf("%w. All of the changes may yet be made, as version %d: see `holdfast ls`", err, unsure.Version)
	}
	return version, err
}
