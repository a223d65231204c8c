package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/client"
	clientupload "github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// maxLeftOverShown bounds the message. [NameRestore.LeftOver] is told of all.
const maxLeftOverShown = 5

// earlierRestore is one of the same name into this restore's folder, or into one above or below it.
type earlierRestore struct {
	restoredFrom
	above, below string // the path from its folder down to ours, or from ours down to its own, with a last slash
}

// leftOvers is the search of a folder for the files of other versions.
type leftOvers struct {
	*NameRestore
	scope  string // how the paths begin that this restore is for
	opened map[string]*client.Snapshot
	aside  map[string]map[string]bool // by a key that may clash, the paths of all that begin with it

	shown  []string
	count  int
	unsure bool // a gap may hide one

	// unknown is what the written folders have, and neither this version nor a recorded one. A folder's path ends in a slash.
	unknown    []string
	unrecorded bool            // no restore of the name has looked at some of that
	overlaps   bool            // the folder has some of this version's paths
	found      map[string]bool // in other versions
}

// checkNoneLeftOver reads an earlier version only for a file that this version lacks.
func (n *NameRestore) checkNoneLeftOver(ctx context.Context) (sure bool, _ error) {
	l := &leftOvers{NameRestore: n, scope: n.restoring("").scope(), opened: map[string]*client.Snapshot{}, aside: map[string]map[string]bool{}}
	var earlier []earlierRestore
	typed, resolved := clientupload.PathsOnDisk(n.Into)
	for _, dir := range slices.Compact([]string{filepath.FromSlash(typed), filepath.FromSlash(resolved)}) {
		for above := ""; filepath.Dir(dir) != dir; {
			dir, above = filepath.Dir(dir), filepath.Base(dir)+"/"+above
			if err := n.checkUnlocked(dir); err != nil {
				return false, err
			}
			record, _ := readRecord(dir) // Anyone may have put a file of that name there.
			earlier = l.add(earlier, record, above, "")
		}
	}
	err := l.walk(ctx, "", true, false, earlier)
	if err == nil && l.count == 0 && len(l.unknown) > 0 {
		err = l.searchOtherVersions(ctx)
	}
	if l.count == 0 {
		return !l.unsure, err
	}
	return false, rpc.Errorf(rpc.Failed, "%s would be a mix of two states: it has files of another version that this one lacks, %d in all, such as %s. Move those away, or restore into an empty folder",
		n.Into, l.count, strings.Join(l.shown, ", "))
}

// add appends those of a folder's record that may have left something.
func (l *leftOvers) add(earlier []earlierRestore, record []restoredFrom, above, below string) []earlierRestore {
	now := l.restoring(below)
	for _, r := range record {
		if isSame := r.Version == now.Version && string(r.Stripped)+above == string(now.Stripped); r.name() == now.name() && !isSame {
			earlier = append(slices.Clip(earlier), earlierRestore{r, above, below})
		}
	}
	return earlier
}

// walk goes through a folder, which is "" or ends in a slash. Only if this restore writes there does its record count: any other
// may be a copy that the user keeps beside this one. A link is followed only then too.
func (l *leftOvers) walk(ctx context.Context, folder string, isWritten, isRecorded bool, earlier []earlierRestore) error {
	if isWritten {
		record, err := readRecord(within(l.Into, folder))
		if err = cmp.Or(err, l.checkUnlocked(within(l.Into, folder))); err != nil {
			return err
		}
		earlier = l.add(earlier, record, "", folder)
		isRecorded = isRecorded || slices.ContainsFunc(record, func(r restoredFrom) bool {
			now := l.restoring(folder)
			return r.name() == now.name() && strings.HasPrefix(now.scope(), r.scope())
		})
	}
	entries, err := os.ReadDir(within(l.Into, folder))
	if errors.Is(err, fs.ErrPermission) && (!isWritten || len(earlier) == 0) { // such as lost+found
		return nil
	}
	for i := 0; err == nil && i < len(entries); i++ {
		name, entry := folder+entries[i].Name(), entries[i]
		inScope, unknown := strings.HasPrefix(name, l.scope), false
		if isWritten && !entry.Type().IsRegular() && l.writesInto(ctx, name+"/") {
			err = l.walk(ctx, name+"/", true, isRecorded, earlier)
		} else if entry.IsDir() {
			name += "/"
			walks := len(earlier) > 0 && (inScope || strings.HasPrefix(l.scope, name))
			if walks {
				err = l.walk(ctx, name, false, isRecorded, earlier)
			}
			unknown = isWritten && inScope && l.checkMarks(ctx, name, !walks)
		} else if inScope && !strings.HasPrefix(entry.Name(), recordFile) {
			unknown, err = l.check(ctx, name, earlier)
		}
		if unknown && isWritten {
			l.unknown, l.unrecorded = append(l.unknown, name), l.unrecorded || !isRecorded
		}
	}
	return err
}

// writesInto reports whether a folder is on the disk, and this restore may have files for it. Its name ends in a slash.
func (n *NameRestore) writesInto(ctx context.Context, folder string) bool {
	key := n.stripped + folder
	if info, err := os.Stat(within(n.Into, folder)); err != nil || !info.IsDir() || !strings.HasPrefix(key, n.Prefix) && !strings.HasPrefix(n.Prefix, key) {
		return false
	}
	for range n.Version.List(ctx, client.ListOptions{Prefix: max(key, n.Prefix)}) {
		return true
	}
	return false
}

// check counts a file if the records show that it is left over. It reports whether no version that they or this restore name has it.
func (l *leftOvers) check(ctx context.Context, name string, earlier []earlierRestore) (unknown bool, _ error) {
	if _, err := l.Version.Stat(ctx, l.stripped+name); isGap(err) {
		l.unsure = true
		return false, nil
	} else if client.CodeOf(err) != client.NotFound {
		l.overlaps = true
		return false, err
	} else if l.movesAsideTo(ctx, name) {
		return false, nil
	} else if l.isMarked(name) {
		l.note(name)
		return false, nil
	}
	for _, r := range earlier {
		if had, err := l.had(ctx, r, r.above+name[len(r.below):]); err != nil {
			return false, rpc.Errorf(rpc.Unavailable, "%.200q may be left over from %s, which cannot be read: %v. Move it away, or restore into an empty folder", name, r.Version, err)
		} else if had {
			l.note(name)
			return false, nil
		}
	}
	return true, nil
}

var asideSuffix = regexp.MustCompile(`\.~[0-9]+~(/|$)`)

// movesAsideTo reports whether this restore puts a file at a path that is no key: see [SeparateClashes].
func (l *leftOvers) movesAsideTo(ctx context.Context, name string) bool {
	key := l.stripped + name
	at := asideSuffix.FindStringIndex(key)
	if at == nil {
		return false
	}
	clash := key[:at[0]]
	if l.aside[clash] == nil {
		var items []Item
		for item, err := range ItemsOf(ctx, l.Client, l.Version, max(clash, l.Prefix)) {
			if err != nil {
				l.unsure = true
				return true
			}
			items = append(items, item)
		}
		SeparateClashes(items)
		l.aside[clash] = map[string]bool{}
		for _, item := range items {
			l.aside[clash][item.Path] = true
		}
	}
	return l.aside[clash][key]
}

// note counts a file that is left over.
func (l *leftOvers) note(name string) {
	if l.count++; l.count <= maxLeftOverShown {
		l.shown = append(l.shown, fmt.Sprintf("%.200q", name))
	}
	if l.LeftOver != nil {
		l.LeftOver(name)
	}
}

// had takes a path within the earlier restore's own folder.
func (l *leftOvers) had(ctx context.Context, r earlierRestore, name string) (bool, error) {
	if !strings.HasPrefix(name, r.scope()) {
		return false, nil
	} else if l.opened[r.Version] == nil {
		pinned, err := l.Client.OpenName(r.Version)
		if err == nil {
			l.opened[r.Version], err = pinned.Snapshot(ctx)
		}
		if err != nil {
			return false, err
		}
	}
	_, err := l.opened[r.Version].Stat(ctx, string(r.Stripped)+name)
	if key := asideSuffix.ReplaceAllString(name, "$1"); key != name && client.CodeOf(err) == client.NotFound {
		_, err = l.opened[r.Version].Stat(ctx, string(r.Stripped)+key)
		if _, now := l.Version.Stat(ctx, string(r.Stripped)+key); now == nil { // It is then more likely the user's backup.
			return false, nil
		}
	}
	if client.CodeOf(err) == client.NotFound {
		return false, nil
	}
	return err == nil, err
}
