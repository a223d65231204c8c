package bulk

import (
	"fmt"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A folder whose disk is not mounted looks like one whose files were deleted. So a mirror notes in each row where that file's disk
// was mounted, and a later one removes the row only if the disk is still there. The note is in the name, so any machine can mirror.

// mountNote is the key of that note in a row's Meta. The S3 front shows no key that begins so. Its value is LEVELS:FACT.
//
//	the nearest mount point   LEVELS                     FACT
//	lies within the source    folders above the file     the inode of its root
//	is the source             likewise                   how many of the mirror's sources were mount points
//	lies above the source     0                          folders above the source, or 0 if it is the system's root
//
// None of these changes from one night's snapshot to the next, which would change every row.
const mountNote = "http:holdfast-mount"

// noteFolder records whether a folder of the source is a mount point. The top's name is ".".
func (w *walked) noteFolder(folder, name string) {
	inode, isMount, known := mountAt(folder)
	if w.mountsUnknown = w.mountsUnknown || !known; isMount {
		w.mounts[name] = inode
	}
}

// noteSources fills in what the notes say of a mirror's sources as a whole.
func noteSources(sources []*walked) {
	mounted := slices.DeleteFunc(slices.Clone(sources), func(w *walked) bool { _, isMount := w.mounts["."]; return !isMount })
	for _, w := range mounted {
		w.mounts["."] = uint64(len(mounted))
	}
	for _, w := range sources {
		for levels, dir := uint64(0), filepath.FromSlash(w.resolved); filepath.Dir(dir) != dir && w.mountAbove == 0; levels, dir = levels+1, filepath.Dir(dir) {
			if _, isMount, _ := mountAt(dir); isMount {
				w.mountAbove = levels
			}
		}
	}
}

// mountOf returns the note for a file of the folder, or "" if the system does not show all mounts.
func (w *walked) mountOf(name string) string {
	for levels := 1; name != "."; levels++ {
		name = path.Dir(name)
		if inode, isMount := w.mounts[name]; isMount {
			return fmt.Sprint(levels, ":", inode)
		}
	}
	if w.mountsUnknown {
		return ""
	}
	return fmt.Sprint("0:", w.mountAbove)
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

// checkMounted refuses to remove a row, unless its file is known to be gone.
func (d *onDisk) checkMounted(name string, object client.Object) error {
	const advice = "If the files are meant to go, use `holdfast rm -r`"
	var levels int
	var fact uint64
	if _, unnoted := fmt.Sscanf(object.Meta[mountNote], "%d:%d", &levels, &fact); unnoted != nil || levels <= 0 || levels > strings.Count(name, "/")+1 {
		// The source may have moved, so a disk above it that seems to be missing counts only with an empty folder.
		for _, w := range d.folders {
			isKnown := unnoted == nil && levels == 0 && (fact == 0 || fact == w.mountAbove)
			for step := path.Dir(name); step != "." && !isKnown; step = path.Dir(step) {
				if w.empty[step] {
					return rpc.Errorf(rpc.Usage, "%s is empty, and is not known to be on the disk that had %.200q, so that may not be mounted. %s", within(w.path, step), object.Key, advice)
				}
			}
		}
		return nil
	}
	point := name
	for range levels {
		point = path.Dir(point)
	}
	for _, w := range d.folders {
		// A container or a service may be given the bare mount point as a mount of its own. That is empty, and has another inode.
		if now, isMount := w.mounts[point]; isMount && (now == fact || point == "." && now > fact || point != "." && !w.empty[point]) {
			return nil
		}
	}
	return rpc.Errorf(rpc.Usage, "%.200q was on a disk that is no longer mounted at %s. %s", object.Key, within(d.folders[0].path, point), advice)
}
