package bulk

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// listName returns the path that a list gives a file that was named by itself. One
// that leads upwards loses that start, as with tar, since no restore would take it.
func listName(arg string) string {
	name := filepath.ToSlash(arg)
	if _, err := localName(name); err != nil {
		name = path.Clean("/" + name)[1:]
	}
	return name
}

// restorable drops a file that is named twice, and fails one that a restore could
// not bring back beside the others: it has the path of another file or of a folder,
// or its folder has the path of a file. It may have that of a file that was listed before.
func restorable(uploads []upload, listed []Item) []upload {
	var kept []upload
	contested := map[string]bool{}
	names, taken := names{}, make(map[string][]upload, len(uploads))
	for _, item := range listed {
		if name, err := localName(item.Path); err == nil {
			names.add(name)
		}
	}
	for _, u := range uploads {
		name, err := localName(u.name)
		switch others := taken[name]; {
		case u.err != nil:
		case err != nil:
			u.err = rpc.Errorf(rpc.Usage, "%s is not stored, since no restore could give it this path: rename it", u.path)
		case slices.ContainsFunc(others, u.repeats):
			u.tally.finish()
			continue
		case len(others) > 0 && !os.SameFile(u.info, others[0].info):
			contested[name] = true
			u.err = rpc.Errorf(rpc.Usage, "%s is not stored, since this path already stands for %s: give each folder a list of its own, or store a folder that has both", u.path, others[0].path)
		case !names.add(name):
			u.err = rpc.Errorf(rpc.Usage, "%s is not stored, since the list would have a file and a folder of one name: give it a list of its own", u.path)
		default:
			taken[name] = append(others, u)
		}
		kept = append(kept, u)
	}
	for i := range kept {
		name, _ := localName(kept[i].name)
		kept[i].contested = contested[name]
	}
	return kept
}

// repeats reports whether two uploads of one name are one entry of one folder. Hard links
// in two folders are not, and each has to be removed.
func (u upload) repeats(other upload) bool {
	folder := func(u upload) fs.FileInfo {
		path, _ := filepath.Split(u.path)
		info, _ := os.Stat(path + ".") // If it has gone, the upload fails too.
		return info
	}
	return os.SameFile(u.info, other.info) && os.SameFile(folder(u), folder(other))
}

// names tells, for each name that a restore would make, whether it is a folder's.
type names map[string]bool

// add adds a file and its folders, unless one of them would be both.
func (n names) add(file string) bool {
	for folder := filepath.Dir(file); folder != "."; folder = filepath.Dir(folder) {
		if isFolder, known := n[folder]; known && !isFolder {
			return false
		}
	}
	if n[file] {
		return false
	}
	for name := file; name != "."; name = filepath.Dir(name) {
		n[name] = name != file
	}
	return true
}
