package bulk

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// A restore deletes nothing, so over another version it could leave a mix of two states, which a database may open as if it were one.
// So each folder has a record of the versions that have been restored into it. A file that one of those has, and the version at hand
// lacks, is *left over*. Any other file is the user's own. The record is written before the first file, so it covers a run that is killed.

const (
	// The record is an attribute of the folder, so that the folder has only the version's files. Where it cannot be, it is a file.
	recordAttribute, recordFile = "user.holdfast.restored", ".holdfast-restored"
	// maxLeftOverShown bounds the message. [NameRestore.LeftOver] is told of all.
	maxLeftOverShown = 5
)

// restoredFrom says that a folder may have the files of a version whose keys begin with Prefix, each without the folders in Stripped.
// A key need not be UTF-8.
type restoredFrom struct {
	Version  string `json:"version"` // see [client.Snapshot.String]
	Prefix   []byte `json:"prefix,omitempty"`
	Stripped []byte `json:"stripped,omitempty"`
}

func (r restoredFrom) name() string {
	name, _, _ := strings.Cut(r.Version, "@")
	return name
}

// scope returns how the paths of its files begin.
func (r restoredFrom) scope() string {
	return string(r.Prefix[min(len(r.Stripped), len(r.Prefix)):])
}

func (r restoredFrom) isSameState(other restoredFrom) bool {
	return r.Version == other.Version && bytes.Equal(r.Stripped, other.Stripped)
}

func readRecord(dir string) (record []restoredFrom, _ error) {
	text, err := os.ReadFile(within(dir, recordFile))
	if errors.Is(err, fs.ErrNotExist) {
		text, err = folderAttribute(dir, recordAttribute), nil
	}
	if err == nil && len(text) > 0 {
		err = json.Unmarshal(text, &record)
	}
	if err != nil {
		return nil, fmt.Errorf("read what has been restored into %s: %w; restore into an empty folder", dir, err)
	}
	return record, nil
}

func writeRecord(dir string, record []restoredFrom) error {
	text, err := json.Marshal(record)
	if err != nil {
		return err
	} else if _, err := os.Lstat(within(dir, recordFile)); err != nil && setFolderAttribute(dir, recordAttribute, text) == nil {
		return syncFolder(dir)
	}
	return disk.WriteFile(disk.Existing(dir), recordFile, text)
}

// claimFolder refuses a folder with files that are left over, and otherwise records this restore. A gap may hide whether a
// file is left over. It then keeps the earlier record too, and reports false.
func (n *NameRestore) claimFolder(ctx context.Context) (sure bool, _ error) {
	if err := os.MkdirAll(n.Into, 0o777); err != nil {
		return false, fmt.Errorf("%w; %s", err, intoAdvice)
	}
	old, err := readRecord(n.Into)
	if err != nil {
		return false, err
	}
	now := restoredFrom{n.Version.String(), []byte(n.Prefix), []byte(n.stripped)}
	scope := now.scope()
	isRival := func(r restoredFrom) bool {
		return r.name() == now.name() && !r.isSameState(now) && (strings.HasPrefix(r.scope(), scope) || strings.HasPrefix(scope, r.scope()))
	}
	if sure, err = n.checkNoneLeftOver(ctx, scope, slices.DeleteFunc(slices.Clone(old), func(r restoredFrom) bool { return !isRival(r) })); err != nil {
		return false, err
	}
	var record []restoredFrom
	for _, r := range old {
		if r.isSameState(now) {
			now.Prefix = commonStart(now.Prefix, r.Prefix)
		} else if !sure || !isRival(r) || !strings.HasPrefix(r.scope(), scope) {
			record = append(record, r)
		}
	}
	record = append(record, now)
	if slices.EqualFunc(old, record, func(a, b restoredFrom) bool { return a.isSameState(b) && bytes.Equal(a.Prefix, b.Prefix) }) {
		return sure, nil
	} else if err := writeRecord(n.Into, record); err != nil {
		return false, fmt.Errorf("record what is restored: %w; %s", err, intoAdvice)
	}
	return sure, nil
}

func commonStart(a, b []byte) []byte {
	for !bytes.HasPrefix(b, a) {
		a = a[:len(a)-1]
	}
	return a
}

// checkNoneLeftOver goes through the files whose paths begin with scope. It reads an earlier version only for one that this version lacks.
func (n *NameRestore) checkNoneLeftOver(ctx context.Context, scope string, earlier []restoredFrom) (sure bool, _ error) {
	if len(earlier) == 0 {
		return true, nil
	}
	var shown []string
	count, sure, opened := 0, true, map[string]*client.Snapshot{}
	err := walkFiles(n.Into, "", scope, func(name string) error {
		_, err := n.Version.Stat(ctx, n.stripped+name)
		if isGap(err) {
			sure = false
			return nil
		} else if client.CodeOf(err) != client.NotFound {
			return err
		}
		for _, r := range earlier {
			if had, err := n.hadFile(ctx, r, name, opened); err != nil {
				return rpc.Errorf(rpc.Unavailable, "%.200q may be left over from %s, which cannot be read: %v. Move it away, or restore into an empty folder", name, r.Version, err)
			} else if had {
				if count++; count <= maxLeftOverShown {
					shown = append(shown, fmt.Sprintf("%.200q", name))
				}
				if n.LeftOver != nil {
					n.LeftOver(name)
				}
				break
			}
		}
		return nil
	})
	if count > 0 {
		return false, rpc.Errorf(rpc.Failed, "%s would be a mix of two states: an earlier restore left files there that this one lacks, %d in all, such as %s. Delete those, or restore into an empty folder",
			n.Into, count, strings.Join(shown, ", "))
	}
	return sure, err
}

func (n *NameRestore) hadFile(ctx context.Context, r restoredFrom, name string, opened map[string]*client.Snapshot) (bool, error) {
	if !strings.HasPrefix(name, r.scope()) {
		return false, nil
	} else if opened[r.Version] == nil {
		pinned, err := n.Client.OpenName(r.Version)
		if err == nil {
			opened[r.Version], err = pinned.Snapshot(ctx)
		}
		if err != nil {
			return false, err
		}
	}
	_, err := opened[r.Version].Stat(ctx, string(r.Stripped)+name)
	if client.CodeOf(err) == client.NotFound {
		return false, nil
	}
	return err == nil, err
}

// walkFiles visits what is no folder, and has a name that begins with scope. It passes over a folder that is another user's, such as lost+found.
func walkFiles(top, folder, scope string, visit func(name string) error) error {
	entries, err := os.ReadDir(within(top, folder))
	if errors.Is(err, fs.ErrPermission) && folder != "" {
		return nil
	}
	for i := 0; err == nil && i < len(entries); i++ {
		name := path.Join(folder, entries[i].Name())
		if inScope := strings.HasPrefix(name, scope); entries[i].IsDir() && (inScope || strings.HasPrefix(scope, name+"/")) {
			err = walkFiles(top, name, scope, visit)
		} else if inScope {
			err = visit(name)
		}
	}
	return err
}
