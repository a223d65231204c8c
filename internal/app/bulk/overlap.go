package bulk

import (
	"fmt"
	"os"
	"slices"

	"github.com/ferrowood/holdfast/client"
)

// A restore takes a path's last line. So a file that was replaced during its store must not be listed after its successor.

// unlessSuperseded returns a stored file's result, or else a failure without the content ID, which would count as its line.
func (s *Store) unlessSuperseded(u upload, r Result) Result {
	if r.CID == (client.ContentID{}) || u.isStream() || isDescriptor(u.path) || !u.hasChanged() || !s.mayHaveLaterLine(u, r) {
		return r
	}
	return Result{Path: r.Path, Err: fmt.Errorf("%w. Another run may have listed it since, so its earlier bytes (%v) are not listed now", client.ErrChanged, r.CID)}
}

// mayHaveLaterLine reports whether other bytes may have been listed under a file's path since it was opened.
func (s *Store) mayHaveLaterLine(u upload, r Result) bool {
	if s.List == nil { // What was printed cannot be read. If the file has only been deleted, its line is the one way back to it.
		_, err := os.Stat(u.path)
		return err == nil
	}
	since, err := s.List.readFrom(u.listEnd)
	ours, _ := localName(r.Path) // It has been checked.
	return err != nil || slices.ContainsFunc(since.Items, func(item Item) bool {
		name, _ := localName(item.Path)
		return name == ours && item.CID != r.CID
	})
}
