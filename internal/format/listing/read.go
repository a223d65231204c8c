package listing

import "iter"

// Find returns the row of a key, and false if the listing has none. If it cannot tell, the error is a [Gap].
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

// Rows yields in order the rows in a range. For a node that it cannot read it yields a [Gap], then the rows that lie above that
// node, and goes on. Any other error is the last thing that it yields.
func (r Record) Rows(src Source, keys Range) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		if w := (walk{src, keys, yield}); r.hasTree() {
			w.node(r.top(), r.Changes)
		} else {
			w.emit(r.Changes)
		}
	}
}

// walk's methods report whether to go on.
type walk struct {
	src   Source
	keys  Range
	yield func(Row, error) bool
}

// node yields the rows at and below a position. newer has those of its range that lie above it.
func (w walk) node(at position, newer []Row) bool {
	if at.within(w.keys).isEmpty() {
		return true
	}
	n, err := at.read(w.src)
	if err != nil {
		return w.yield(Row{}, err) && isGap(err) && w.emit(newer)
	}
	rows := overlay(n.Rows, newer)
	if n.Height == 0 {
		return w.emit(rows)
	}
	for i := n.childFor(w.keys.First); i < len(n.Children); i++ {
		if from, to := n.rowsFor(i, rows); !w.node(at.child(n, i), rows[from:to]) {
			return false
		}
	}
	return true
}

func (w walk) emit(rows []Row) bool {
	from, _ := search(rows, w.keys.First)
	for _, r := range rows[from:] {
		if !w.keys.Has(r.Key) || !r.Deleted && !w.yield(r, nil) {
			return false
		}
	}
	return true
}
