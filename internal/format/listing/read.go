package listing

import (
	"errors"
	"iter"
)

// Find returns the row of a key, and false if the listing has none.
func (r Record) Find(src Source, key Key) (_ Row, found bool, _ error) {
	rows, at, more := r.Changes, r.top(), r.hasTree()
	for {
		if i, ok := search(rows, key); ok && !rows[i].Deleted {
			return rows[i], true, nil
		} else if ok || !more {
			return Row{}, false, nil
		}
		n, err := at.read(src)
		if err != nil {
			return Row{}, false, err
		}
		if rows, more = n.Rows, n.Height > 0; more {
			at = at.child(n, n.childFor(key))
		}
	}
}

// ErrGivenUp is what a [Source] returns for a node that its caller will do without.
// [Record.Rows] then leaves out the rows at and below that node, and goes on.
var ErrGivenUp = errors.New("the node has been given up")

var errStopped = errors.New("the caller wants no more rows")

// Rows yields in order the rows whose keys are not below first. If it cannot yield them all, it ends with an error.
func (r Record) Rows(src Source, first Key) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		w := walk{src, first, yield}
		if !r.hasTree() {
			_ = w.emit(r.Changes) // which can only have been stopped
		} else if err := w.node(r.top(), r.Changes); err != nil && err != errStopped {
			yield(Row{}, err)
		}
	}
}

type walk struct {
	src   Source
	first Key
	yield func(Row, error) bool
}

// node yields the rows at and below a position. newer has those of its range that lie above it.
func (w walk) node(at position, newer []Row) error {
	n, err := at.read(w.src)
	if errors.Is(err, ErrGivenUp) {
		return w.emit(newer)
	} else if err != nil {
		return err
	}
	rows := overlay(n.Rows, newer)
	if n.Height == 0 {
		return w.emit(rows)
	}
	for i := n.childFor(w.first); i < len(n.Children); i++ {
		from, to := n.rowsFor(i, rows)
		if err := w.node(at.child(n, i), rows[from:to]); err != nil {
			return err
		}
	}
	return nil
}

func (w walk) emit(rows []Row) error {
	from, _ := search(rows, w.first)
	for _, r := range rows[from:] {
		if !r.Deleted && !w.yield(r, nil) {
			return errStopped
		}
	}
	return nil
}

// ChangesSince returns the sorted rows that would make r out of an older listing. It reads all of both.
// A key counts as unchanged if only a node that is given up could say otherwise.
func (r Record) ChangesSince(src Source, older Record) ([]Row, error) {
	var written, deleted []Row
	err := r.eachBeside(src, older, func(now, before Row, existed bool) {
		if !existed || !now.equal(before) {
			written = append(written, now)
		}
	})
	if err != nil {
		return nil, err
	}
	err = older.eachBeside(src, r, func(before, _ Row, remains bool) {
		if !remains {
			deleted = append(deleted, Row{Key: before.Key, Deleted: true})
		}
	})
	return overlay(written, deleted), err
}

// eachBeside visits each of r's rows together with another listing's row of the same key.
func (r Record) eachBeside(src Source, other Record, visit func(ours, theirs Row, found bool)) error {
	for ours, err := range r.Rows(src, "") {
		if err != nil {
			return err
		}
		theirs, found, err := other.Find(src, ours.Key)
		if errors.Is(err, ErrGivenUp) {
			continue
		} else if err != nil {
			return err
		}
		visit(ours, theirs, found)
	}
	return nil
}
