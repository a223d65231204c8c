package bulk

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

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
func (s *Store) restorable(byArgument [][]*entry) (kept []*entry) {
	names, taken, mayClash := names{}, map[string][]*entry{}, clashFilter(byArgument, s.Listed)
	for _, item := range s.Listed {
		if name, err := localName(item.Path); err == nil {
			names.add(name)
		}
	}
	for _, e := range slices.Concat(byArgument...) {
		fail := func(format string, args ...any) {
			u := s.uploadOf(e)
			u.err = rpc.Errorf(rpc.Usage, "%s is not stored, since %s", u.path, fmt.Sprintf(format, args...))
			e.full = &u
		}
		name, err := localName(e.name)
		switch others := taken[name]; {
		case e.err() != nil:
		case err != nil:
			fail("no restore could give it this path: rename it")
		case !mayClash(name):
		case slices.ContainsFunc(others, func(other *entry) bool { return s.uploadOf(e).repeats(s.uploadOf(other)) }):
			s.uploadOf(e).tally.finish()
			continue
		case len(others) > 0 && !os.SameFile(s.uploadOf(e).info, s.uploadOf(others[0]).info):
			fail("this path already stands for %s: give each folder a list of its own, or store a folder that has both", s.uploadOf(others[0]).path)
			others[0].contested = true
		case !names.add(name):
			fail("the list would have a file and a folder of one name: give it a list of its own")
		default:
			taken[name] = append(others, e)
		}
		kept = append(kept, e)
	}
	for _, same := range taken {
		for _, e := range same {
			e.contested = same[0].contested
		}
	}
	return kept
}

// clashFilter returns a test that is false for most of the names that can clash with no other, so that those need not be remembered.
// The files of one folder never clash with each other. So those of the largest clash only if they begin as another name does.
func clashFilter(byArgument [][]*entry, listed []Item) func(name string) bool {
	firstStep := func(path string) string {
		name, _ := localName(path) // One that fails clashes with nothing.
		step, _, _ := strings.Cut(name, separator)
		return step
	}
	largest, others := 0, map[string]bool{}
	for i, files := range byArgument {
		if len(files) > len(byArgument[largest]) {
			largest = i
		}
	}
	for i, files := range byArgument {
		for j := 0; i != largest && j < len(files); j++ {
			others[firstStep(files[j].name)] = true
		}
	}
	for _, item := range listed {
		others[firstStep(item.Path)] = true
	}
	return func(name string) bool { return len(others) > 0 && others[firstStep(name)] }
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
