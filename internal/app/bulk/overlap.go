package bulk

import (
	"fmt"
	"os"
	"slices"

	"github.com/ferrowood/holdfast/client"
)

// A restore takes a path's last line. So a file that was replaced during its store must not be listed after its successor.

// reportUnlessSuperseded reports a stored file's result, or else a failure without the content ID, which would count as its line.
// The list is not locked, so it looks again afterwards: this process may have been stopped before its write.
func (s *Store) reportUnlessSuperseded(u upload, r *Result) error {
	superseded := func() bool {
		return r.CID != (client.ContentID{}) && !u.isStream() && !isDescriptor(u.path) && u.hasChanged() && s.mayHaveLaterLine(u, *r)
	}
	outcome := "are not listed now"
	u.origin.Last = s.unreported.isLast(u)
	if r.origin = u.origin; !superseded() {
		if err := s.Report(*r); err != nil || r.Err != nil || !superseded() {
			return err
		}
		outcome = "may have the list's last line for it: store it again, or delete that line"
	}
	*r = Result{Path: r.Path, origin: u.origin, Err: fmt.Errorf("%w. Another run may have listed it since, and its earlier bytes (%v) %s", client.ErrChanged, r.CID, outcome)}
	return s.Report(*r)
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
