package listing

import (
	"math"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/slot"
)

// Diff returns the sorted rows that would make r out of an older listing. It leaves out the subtrees that
// they share, so its work follows the changes, and it fails only at a gap that may hide one.
func (r Record) Diff(src Source, older Record) (rows []Row, _ error) {
	keys, err := unsharedKeys(src, [2]Record{r, older})
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		now, exists, err := r.Find(src, key)
		if err != nil {
			return nil, err
		}
		before, existed, err := older.Find(src, key)
		switch {
		case err != nil:
			return nil, err
		case exists && !(existed && now.equal(before)):
			rows = append(rows, now)
		case existed && !exists:
			rows = append(rows, Row{Key: key, Deleted: true})
		}
	}
	return rows, nil
}

// ChangesSince is [Record.Diff] for listings that must both be whole. It reads all of both, and fails at any gap.
func (r Record) ChangesSince(src Source, older Record) ([]Row, error) {
	for _, listing := range []Record{r, older} {
		for _, err := range listing.Rows(src, Range{}) {
			if err != nil {
				return nil, err
			}
		}
	}
	return r.Diff(src, older)
}

// unsharedKeys returns, in order, the keys in two records and in the nodes that only one of them has. Any other key has the
// same row in both. It reads the highest nodes first, so that a subtree of both trees is met in both before it is read.
func unsharedKeys(src Source, records [2]Record) (keys []Key, _ error) {
	note := func(rows []Row) {
		for _, row := range rows {
			keys = append(keys, row.Key)
		}
	}
	var unread [2][]position
	for i, r := range records {
		if note(r.Changes); r.hasTree() {
			unread[i] = []position{r.top()}
		}
	}
	for unread = withoutShared(unread); len(unread[0])+len(unread[1]) > 0; unread = withoutShared(unread) {
		highest := 0
		for _, at := range slices.Concat(unread[:]...) {
			highest = max(highest, at.rank())
		}
		for i, positions := range unread {
			unread[i] = nil
			for _, at := range positions {
				if at.rank() < highest {
					unread[i] = append(unread[i], at)
					continue
				}
				n, err := at.read(src)
				if err != nil {
					return nil, err
				}
				note(n.Rows)
				for c := range n.Children {
					unread[i] = append(unread[i], at.child(n, c))
				}
			}
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}

// rank is a position's height. A top node's is not known until it is read, so it comes before all others.
func (p position) rank() int {
	if p.height == anyHeight {
		return math.MaxInt
	}
	return p.height
}

func withoutShared(sides [2][]position) [2][]position {
	in := map[slot.ContentID]int{}
	for i, positions := range sides {
		for _, at := range positions {
			in[at.id] |= 1 << i
		}
	}
	for i := range sides {
		sides[i] = slices.DeleteFunc(sides[i], func(at position) bool { return in[at.id] == 0b11 })
	}
	return sides
}
