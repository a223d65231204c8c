package listing

import (
	"errors"
	"fmt"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// Range is the keys from First up to, and not including, End. An empty End is no bound, so the zero value has every key.
type Range struct{ First, End Key }

// Has reports whether a key lies in the range.
func (r Range) Has(key Key) bool { return r.covers(key, key) }

func (r Range) covers(lowest, highest Key) bool {
	return lowest >= r.First && (r.End == "" || highest < r.End)
}

// within returns the part of r that lies in another range.
func (r Range) within(other Range) Range {
	if r.First = max(r.First, other.First); r.End == "" || other.End != "" && other.End < r.End {
		r.End = other.End
	}
	return r
}

func (r Range) isEmpty() bool { return r.End != "" && r.First >= r.End }

// Gap is the error for a node that cannot be read. Of the keys in its range, only those with a row above that node are known.
// The others are neither present nor absent.
type Gap struct {
	Range
	Node slot.ContentID
	Err  error

	height int // or anyHeight
}

func (g *Gap) Error() string { return fmt.Sprintf("node %v of the listing: %v", g.Node, g.Err) }
func (g *Gap) Unwrap() error { return g.Err }

// gap returns the error for the node at p. One of a later format is no gap, or an old program could write over it.
func (p position) gap(err error) error {
	if errors.Is(err, codec.ErrRequiredField) {
		return err
	}
	return &Gap{Range: p.Range, Node: p.id, Err: err, height: p.height}
}

func (p position) isAt(gap *Gap) bool { return p.id == gap.Node && p.height == gap.height }

func isGap(err error) bool {
	_, ok := errors.AsType[*Gap](err)
	return ok
}
