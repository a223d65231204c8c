package slot

import (
	"errors"
	"fmt"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// ErrNotContent means that some bytes are not part of the file that a content
// ID names.
var ErrNotContent = errors.New("bytes do not match the content ID")

// Verifier checks a file's stripes against its content ID, in any order. It
// trusts neither keeper nor host: a stripe that passes is that part of that
// file, whatever size and tree were claimed. The size itself is certain only
// once the last stripe has passed. It is safe for concurrent use.
//
// What passes is of the entry's [Kind], which the caller must have asked for. A version
// passes if it matches its tree, which only [Head.OpenVersion] ties to the ID.
type Verifier struct {
	entry Entry
	tree  []byte
}

// NewVerifier takes the tree from a [Head]. If that does not lead to the entry's ID the
// error is [ErrNotContent]: the entry is a false one.
func NewVerifier(e Entry, tree []byte) (*Verifier, error) {
	switch {
	case e.Validate() != nil || int64(len(tree)) != e.Layout().tree(),
		e.Size == 0 && e.CID != e.idOfBytes(nil),
		len(tree) > 0 && e.CID != e.idOfTree(tree):
		return nil, fmt.Errorf("tree of a file of %d bytes: %w", e.Size, ErrNotContent)
	}
	return &Verifier{entry: e, tree: tree}, nil
}

// Check returns [ErrNotContent] unless data is stripe i, without its padding.
func (v *Verifier) Check(i int64, data []byte) error {
	if !v.matches(i, data) {
		return fmt.Errorf("stripe %d: %w", i, ErrNotContent)
	}
	return nil
}

func (v *Verifier) matches(i int64, data []byte) bool {
	_, length := stripe(v.entry.Size, i)
	switch {
	case i < 0 || i >= stripes(v.entry.Size) || len(data) != length:
		return false
	case len(v.tree) == 0:
		return v.entry.idOfBytes(data) == v.entry.CID
	}
	return v.entry.stripeNode(i, data) == Hash(v.tree[i*merkle.HashSize:])
}
