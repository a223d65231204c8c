package bulk

import (
	"fmt"
	"maps"
	"path"
	"strings"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A folder whose disk is not mounted looks like one whose files were deleted. So a mirror notes in each row where that file's disk
// was mounted, and a later one removes the row only if the disk is still there. The note is in the name, so any machine can mirror.

// mountNote is the key of that note in a row's Meta. Its value is "LEVELS:INODE": the mount point was so many folders above the
// file, and its root had that inode. Zero levels say that there was none in the source. The S3 front shows no key that begins so.
const mountNote = "http:holdfast-mount"

// noteFolder records whether a folder of the source is a mount point. The top's name is ".".
func (w *walked) noteFolder(folder, name string) {
	inode, isMount, known := mountAt(folder)
	if name == "." {
		inode = 0 // It may be a new snapshot each night, which must not change every row. An empty top is refused in any case.
	}
	if w.mountsUnknown = w.mountsUnknown || !known; isMount {
		w.mounts[name] = inode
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
	return "0:0"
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
	var inode uint64
	if _, err := fmt.Sscanf(object.Meta[mountNote], "%d:%d", &levels, &inode); err != nil {
		for _, w := range d.folders {
			for step := path.Dir(name); step != "."; step = path.Dir(step) {
				if w.empty[step] {
					return rpc.Errorf(rpc.Usage, "%s is empty, and no mirror has noted which disk %.200q was on, so that may not be mounted. %s", within(w.path, step), object.Key, advice)
				}
			}
		}
		return nil
	} else if levels <= 0 || levels > strings.Count(name, "/")+1 {
		return nil
	}
	point := name
	for range levels {
		point = path.Dir(point)
	}
	for _, w := range d.folders {
		// A container or a service may be given the bare mount point as a mount of its own. That is empty, and has another inode.
		if now, isMount := w.mounts[point]; isMount && (now == inode || !w.empty[point]) {
			return nil
		}
	}
	return rpc.Errorf(rpc.Usage, "%.200q was on a disk that is no longer mounted at %s. %s", object.Key, within(d.folders[0].path, point), advice)
}
