package slot

import (
	"bytes"
	"fmt"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// Blocks reads the slot's own blocks of the stripes in [from, to), and checks
// them as a reader would, so that an honest host never passes on its rot.
func (s *Stored) Blocks(from, to int64) *ProvedReader {
	root, err := s.root()
	if err != nil {
		return &ProvedReader{err: err}
	}
	l := s.Entry.Layout()
	start, _ := l.BodyRange(from, to)
	body := s.bodyTree(prefetched{s}).ReadRange(root, start)
	return &ProvedReader{body: body, layout: l, next: from, to: to, err: l.checkRange(from, to)}
}

// ProvedBlock returns what [Stored.WriteProved] writes for one stripe, or
// [ErrDamaged] if a reader would reject that.
func (s *Stored) ProvedBlock(stripe int64) ([]byte, error) {
	root, err := s.root()
	if err != nil {
		return nil, err
	}
	var proved bytes.Buffer
	if err := s.WriteProved(&proved, stripe, stripe+1); err != nil {
		return nil, damage(err)
	}
	l := s.Entry.Layout()
	_, _, start, length := l.Stripe(stripe)
	if merkle.NewRangeReader(bytes.NewReader(proved.Bytes()), root, l.Body(), start).Fill(make([]byte, length)) != nil {
		return nil, fmt.Errorf("block of stripe %d: %w", stripe, ErrDamaged)
	}
	return proved.Bytes(), nil
}

// root returns the slot's root, checked against the entry. Unlike
// [Stored.Head] it does not read the file's tree, which may be long.
func (s *Stored) root() (Hash, error) {
	roots := make([]byte, s.Entry.Layout().roots())
	if err := merkle.ReadAt(prefetched{s}, roots, s.at+rootsAt); err != nil {
		return Hash{}, damage(err)
	}
	if s.Entry.rootOver(roots, s.treeHash) != s.Entry.Root {
		return Hash{}, fmt.Errorf("slot roots: %w", ErrDamaged)
	}
	return Hash(roots[s.Index*merkle.HashSize:]), nil
}
