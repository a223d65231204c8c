package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// A key that is permanent never gains a term while its bytes stay the same. Every write passes [Client.keepPermanent] as it is
// committed, with the row that it replaces, so no writer's earlier look at the name can be out of date.

// keepPermanent gives a change with temporary content the key's own pieces, if those are permanent and have the same bytes.
// If they cannot be proved, the write fails: they may only be out of reach.
func (c *Client) keepPermanent(ctx context.Context, change *Change, current *Object) error {
	if current == nil || current.Content.IsTemporary() || !change.Content.IsTemporary() {
		return nil
	}
	same, err := c.sameBytes(ctx, &change.Content, current.Content)
	if err != nil || !same {
		return err
	} else if err := c.proveBorrowed(ctx, []Change{{Object: *current}}); err != nil {
		return fmt.Errorf("%.200q has these bytes for good, so it gets no term. Try again, or store them without one: %w", change.Key, err)
	}
	change.Content.pieces = current.Content.pieces
	return nil
}

// comparison is what a content has been found to be beside another, so that a write which is tried again does not read it again.
type comparison struct {
	of, with ContentID
	same     bool
}

// sameBytes reports whether two contents have the same bytes. If they are of one size but cut differently, it reads the first.
func (c *Client) sameBytes(ctx context.Context, content *Content, other Content) (bool, error) {
	cuts, sum := other.Pieces(), other.Sum()
	if content.Size() != other.Size() {
		return false, nil
	} else if slices.EqualFunc(content.Pieces(), cuts, func(a, b Piece) bool { return a.Size == b.Size }) {
		return content.Sum() == sum, nil
	} else if content.compared.of == content.Sum() && content.compared.with == sum {
		return content.compared.same, nil
	}
	r, w := io.Pipe()
	defer r.Close()
	reading, stop := context.WithCancel(ctx)
	defer stop()
	go func(content Content) { w.CloseWithError(c.CopyContent(reading, content, w, 0, content.Size())) }(*content)
	same, err := hasPieces(r, cuts)
	if err == nil {
		content.compared = comparison{content.Sum(), sum, same}
	}
	return same, err
}

// hasPieces stops at the first piece that r does not have.
func hasPieces(r io.Reader, pieces []Piece) (bool, error) {
	for _, p := range pieces {
		hasher := merkle.NewHasher(p.Size, nil)
		_, unread := io.CopyN(hasher, r, p.Size)
		if sum, err := hasher.Sum(); unread != nil || err != nil || sum != p.Sum {
			return false, errors.Join(unread, err)
		}
	}
	return true, nil
}
