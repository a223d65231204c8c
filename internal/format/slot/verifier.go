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
type Verifier struct {
	cid  ContentID
	size int64
	tree []byte
}

// NewVerifier takes the tree from a [Head]. If that does not lead to cid the
// error is [ErrNotContent]: the entry is a false one.
func NewVerifier(cid ContentID, size int64, tree []byte) (*Verifier, error) {
	switch {
	case size < 0 || size > MaxFileSize || int64(len(tree)) != treeSize(size),
		size == 0 && cid != merkle.Sum(nil),
		len(tree) > 0 && cid != merkle.Root(tree):
		return nil, fmt.Errorf("tree of a file of %d bytes: %w", size, ErrNotContent)
	}
	return &Verifier{cid: cid, size: size, tree: tree}, nil
}

// Check returns [ErrNotContent] unless data is stripe i, without its padding.
func (v *Verifier) Check(i int64, data []byte) error {
	if !v.matches(i, data) {
		return fmt.Errorf("stripe %d: %w", i, ErrNotContent)
	}
	return nil
}

func (v *Verifier) matches(i int64, data []byte) bool {
	offset, length := stripe(v.size, i)
	switch {
	case i < 0 || i >= stripes(v.size) || len(data) != length:
		return false
	case len(v.tree) == 0:
		return merkle.Sum(data) == v.cid
	}
	return merkle.Node(data, offset) == Hash(v.tree[i*merkle.HashSize:])
}
