package bulk

import (
	"fmt"
	"hash/crc32"
	"maps"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A folder whose disk is not mounted looks like one whose files were deleted. So a mirror notes in each row where that file's disk
// was mounted, and a later one removes the row only if the disk is still there. The note is in the name, so any machine can mirror.

// mountNote is the key of that note in a row's Meta. The S3 front shows no key that begins so. Its value is LEVELS:FACT:ROOT.
//
//	the nearest mount point   LEVELS                  FACT
//	lies within the source    folders above the file  the inode of its root
//	is the source             likewise                how many of the mirror's sources were mount points with that ROOT
//	lies above the source     0                       the [pathTag] of the mount point, or 0 if it is the system's root
//
// ROOT is [mount.root]. None of these changes from one night's snapshot to the next, which would change every row.
const mountNote = "http:holdfast-mount"

// mount is what a mirror knows of a mount point.
type mount struct {
	fact uint64
	// root is the [pathTag] of the mounted folder's path within its file system, or 0 if that is not known. A container is given its
	// folder as a mount whether or not the disk is there, but that path is /node on a disk at /mnt, and /mnt/node without the disk.
	root uint64
}

var numbers = regexp.MustCompile(`[-a-f]*[0-9][-0-9a-f]*`)

// pathTag is a hash of a path without the dates, serial numbers and UUIDs in it, by which snapshots differ.
func pathTag(path string) uint64 {
	if path == "" {
		return 0
	}
	return uint64(crc32.ChecksumIEEE([]byte(numbers.ReplaceAllString(path, "0")))) + 1
}

// noteFolder records whether a folder of the source is a mount point. The top's name is ".".
func (w *walked) noteFolder(folder, name string) {
	inode, isMount, known := mountAt(folder)
	if w.mountsUnknown = w.mountsUnknown || !known; isMount {
		w.mounts[name] = mount{inode, pathTag(mountRoot(folder))}
	}
}

// noteSources fills in what the notes say of a mirror's sources as a whole.
func noteSources(sources []*walked) {
	withRoot := map[uint64]uint64{}
	for _, w := range sources {
		if m, isMount := w.mounts["."]; isMount {
			withRoot[m.root]++
		}
	}
	for _, w := range sources {
		if m, isMount := w.mounts["."]; isMount {
			w.mounts["."] = mount{withRoot[m.root], m.root}
		}
		w.above = map[uint64]string{}
		for dir := filepath.FromSlash(w.resolved); filepath.Dir(dir) != dir; dir = filepath.Dir(dir) {
			w.above[pathTag(dir)] = dir
			if _, isMount, _ := mountAt(dir); isMount {
				w.mountAbove = mount{pathTag(dir), pathTag(mountRoot(dir))}
				break
			}
		}
	}
}

// mountOf returns the note for a file of the folder, or "" if the system does not show all mounts.
func (w *walked) mountOf(name string) string {
	for levels := 1; name != "."; levels++ {
		name = path.Dir(name)
		if m, isMount := w.mounts[name]; isMount {
			return fmt.Sprintf("%d:%d:%d", levels, m.fact, m.root)
		}
	}
	if w.mountsUnknown {
		return ""
	} else if w.mountAbove.fact == 0 {
		return "0:0"
	}
	return fmt.Sprintf("0:%d:%d", w.mountAbove.fact, w.mountAbove.root)
}

// withMount returns attributes with another note, or with none.
func withMount(a client.Attributes, note string) client.Attributes {
	if a.Meta[mountNote] == note {
		return a
	}
	meta := map[string]string{}
	maps.Copy(meta, a.Meta)
	if meta[mountNote] = note; note == "" {
		delete(meta, mountNote)
	}
	a.Meta = meta
	return a
}

func errUnmounted(format string, args ...any) error {
	return rpc.Errorf(rpc.Usage, format+". If the files are meant to go, use `holdfast rm -r`", args...)
}

// checkMounted refuses to remove a row, unless its file is known to be gone.
func (d *onDisk) checkMounted(name string, object client.Object) error {
	var levels int
	var then mount
	fields, _ := fmt.Sscanf(object.Meta[mountNote], "%d:%d:%d", &levels, &then.fact, &then.root)
	isNoted := fields >= 2 && levels >= 0 && levels <= strings.Count(name, "/")+1
	point := name
	for i := 0; isNoted && i < levels; i++ {
		point = path.Dir(point)
	}
	if isNoted && levels > 0 && !slices.ContainsFunc(d.folders, func(w *walked) bool { return w.hasMount(point, then) }) {
		return errUnmounted("%.200q was on a disk that is no longer mounted at %s", object.Key, within(d.folders[0].path, point))
	}
	for _, w := range d.folders {
		isKnown := isNoted && (levels > 0 || then.fact == 0 || then == w.mountAbove)
		if at := w.above[then.fact]; isNoted && !isKnown && at != "" {
			return errUnmounted("%.200q was on a disk that is no longer mounted at %s", object.Key, at)
		}
		// The source may have moved to another disk. And two disks may have the folder that is mounted at one path.
		empty, mayBeTwin := w.emptyAbove(name), then.root != 0 && then.root != pathTag("/")
		if empty != "" && (!isKnown || mayBeTwin && isUnchangedSince(empty, object.Modified)) {
			return errUnmounted("%s is empty, and is not known to be on the disk that had %.200q, so that may not be mounted", empty, object.Key)
		}
	}
	return nil
}

// hasMount reports whether a folder of the source is still the mount point that a note says.
func (w *walked) hasMount(point string, then mount) bool {
	now, isMount := w.mounts[point]
	if !isMount || then.root != 0 && now.root != then.root {
		return false
	}
	return now.fact == then.fact || point == "." && now.fact > then.fact || point != "." && !w.empty[point]
}

// emptyAbove returns the path of the nearest empty folder that a file would be in, or "".
func (w *walked) emptyAbove(name string) string {
	for step := path.Dir(name); step != "."; step = path.Dir(step) {
		if w.empty[step] {
			return within(w.path, step)
		}
	}
	return ""
}
