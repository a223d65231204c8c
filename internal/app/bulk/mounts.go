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

// mountNote is the key of that note in a row's Meta. The S3 front shows no key that begins so. Its value is LEVELS:FACT:DEPTH:TAG,
// or only the first two if the file is on the root's disk, or an earlier build wrote the row.
//
//	the nearest mount point  LEVELS                  FACT                                TAG
//	lies within the source   folders above the file  the inode of its root               0
//	is the source            likewise                how many sources were mount points  how many of those had this DEPTH
//	lies above the source    0                       folders above the source, or 0      the [pathTag] of the disk's mount point
//
// None of these changes from one night's snapshot to the next, which would change every row.
const mountNote = "http:holdfast-mount"

// mount is what a mirror knows of a mount point.
type mount struct {
	fact uint64
	// depth is 1 if a file system's root is mounted, 2 if a folder in that is, and so on, or 0 if that is not known. A container is given its
	// folder as a mount whether or not the disk is there, but that is /node on a disk at /mnt, and /mnt/node without the disk.
	// The folder's name would not do, since each snapshot has another.
	depth uint64
	tag   uint64
}

var numbers = regexp.MustCompile(`[-a-f]*[0-9][-0-9a-f]*`)

// pathTag is a hash of a path without the dates, serial numbers and UUIDs in it, by which snapshots differ.
func pathTag(path string) uint64 {
	return uint64(crc32.ChecksumIEEE([]byte(numbers.ReplaceAllString(path, "0")))) + 1
}

// noteFolder records whether a folder of the source is a mount point. The top's name is ".".
func (w *walked) noteFolder(folder, name string) {
	inode, isMount, known := mountAt(folder)
	if w.mountsUnknown = w.mountsUnknown || !known; isMount {
		w.mounts[name] = mount{fact: inode, depth: mountDepth(folder)}
	}
}

// noteSources fills in what the notes say of a mirror's sources as a whole.
func noteSources(sources []*walked) {
	mounted, withDepth := uint64(0), map[uint64]uint64{}
	for _, w := range sources {
		if m, isMount := w.mounts["."]; isMount {
			mounted++
			withDepth[m.depth]++
		}
	}
	for _, w := range sources {
		if m, isMount := w.mounts["."]; isMount {
			w.mounts["."] = mount{mounted, m.depth, withDepth[m.depth]}
		}
		w.above = map[uint64]string{}
		for levels, dir := uint64(0), filepath.FromSlash(w.resolved); filepath.Dir(dir) != dir; levels, dir = levels+1, filepath.Dir(dir) {
			_, isMount, _ := mountAt(dir)
			if isMount && w.mountAbove.fact == 0 {
				w.mountAbove.fact = levels
			}
			if w.mountAbove.tag == 0 {
				if w.above[pathTag(dir)] = dir; isMount && !isBoundOntoItself(dir) {
					w.mountAbove.depth, w.mountAbove.tag = mountDepth(dir), pathTag(dir)
				}
			}
		}
	}
}

// mountOf returns the note for a file of the folder, or "" if the system does not show all mounts.
func (w *walked) mountOf(name string) string {
	for levels := 1; name != "."; levels++ {
		name = path.Dir(name)
		if m, isMount := w.mounts[name]; isMount {
			return m.note(levels)
		}
	}
	if w.mountsUnknown {
		return ""
	} else if w.mountAbove.tag == 0 {
		return "0:0"
	}
	return w.mountAbove.note(0)
}

func (m mount) note(levels int) string {
	return fmt.Sprintf("%d:%d:%d:%d", levels, m.fact, m.depth, m.tag)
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
	fields, _ := fmt.Sscanf(object.Meta[mountNote], "%d:%d:%d:%d", &levels, &then.fact, &then.depth, &then.tag)
	isNoted := fields >= 2 && levels >= 0 && levels <= strings.Count(name, "/")+1
	point := name
	for i := 0; isNoted && i < levels; i++ {
		point = path.Dir(point)
	}
	if isNoted && levels > 0 && !slices.ContainsFunc(d.folders, func(w *walked) bool { return w.hasMount(point, then) }) {
		return errUnmounted("%.200q was on a disk that is no longer mounted at %s", object.Key, within(d.folders[0].path, point))
	}
	for _, w := range d.folders {
		isSame := then.tag != 0 && then.tag == w.mountAbove.tag && then.depth == w.mountAbove.depth
		isKnown := isNoted && (levels > 0 || then.fact == 0 || isSame || then.fact == w.mountAbove.fact)
		if at := w.above[then.tag]; isNoted && levels == 0 && !isSame && at != "" {
			return errUnmounted("%.200q was on a disk that is no longer mounted at %s", object.Key, at)
		}
		// The source may have moved to another disk. And two disks may have the folder that is mounted at one depth.
		empty, mayBeTwin := w.emptyAbove(name), then.depth > 1
		if empty != "" && (!isKnown || mayBeTwin && isUnchangedSince(empty, object.Modified)) {
			return errUnmounted("%s is empty, and is not known to be on the disk that had %.200q, so that may not be mounted", empty, object.Key)
		}
	}
	return nil
}

// hasMount reports whether a folder of the source is still the mount point that a note says.
func (w *walked) hasMount(point string, then mount) bool {
	now, isMount := w.mounts[point]
	if !isMount || then.depth != 0 && now.depth != then.depth || now.tag < then.tag {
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
