package client

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Term is how long a temporary file is kept. The zero value is for good.
type Term = settings.Term

var (
	// ErrExpired matches the [NotFound] of a file whose [Stored] or [Content] has a term, once the keepers are sure that it is gone.
	ErrExpired error = api.ErrExpired
	// ErrTooSlow is the error for a temporary file whose upload has taken half of its term.
	ErrTooSlow error = upload.ErrTooSlow
	// ErrTemporary is the refusal of temporary content by a [Change] that does not allow it.
	ErrTemporary error = &rpc.Error{Code: Usage, Cause: "temporary", Message: "the content was stored for a term, and a copy would end with it: store its bytes again to keep them for good"}
)

// ParseTerm reads a time such as 7d.
func ParseTerm(text string) (Term, error) {
	term, err := settings.ParseTerm(text)
	if err != nil {
		return term, rpc.Errorf(Usage, "%v", err)
	}
	return term, nil
}

// WithTerm has a file kept for a term from the start of its upload, and not for good. The network must allow that term.
// Storing the file again keeps it for a term from then. A permanent copy of the same bytes is another file, which no term ends.
func WithTerm(term Term) PutOption { return func(o *putOptions) { o.Term = term } }

// WithEnds has ends set to the time until which a temporary file is kept, by this machine's clock, once it is acknowledged.
func WithEnds(ends *time.Time) PutOption { return func(o *putOptions) { o.Ends = ends } }

// CheckTerm returns a [Usage] error if the network does not allow a term. A store would fail so too, but only once the file is encoded.
func (c *Client) CheckTerm(ctx context.Context, term Term) error {
	if !term.IsTemporary() {
		return nil
	}
	set, err := c.parts().Core.Welcome(ctx)
	if err != nil {
		return err
	}
	return api.CheckTerm(set, term)
}

// Term returns the term for which the content was stored, and until when it is kept by its writer's clock.
// Both are zero if it is kept for good. Of several pieces, they are those of the first to end.
func (c Content) Term() (term Term, ends time.Time) {
	for p := range c.pieces.All() {
		if p.Term.IsTemporary() && (!term.IsTemporary() || p.EndsS < ends.Unix()) {
			term, ends = p.Term, time.Unix(p.EndsS, 0).UTC()
		}
	}
	return term, ends
}

// IsTemporary reports whether any of the content has a term.
func (c Content) IsTemporary() bool {
	term, _ := c.Term()
	return term.IsTemporary()
}

// checkTerm refuses temporary content that the change does not allow.
func (c *Change) checkTerm() error {
	if c.Content.IsTemporary() && !c.Temporary {
		return ErrTemporary
	}
	return nil
}

// freshUploads has, for each term, when the earliest of some uploads began.
type freshUploads map[Term]time.Time

// add notes the temporary pieces of some changes that are to get their first keys. A copy keeps whatever time it has left.
func (u freshUploads) add(changes []Change) {
	for _, c := range changes {
		for p := range c.Content.pieces.All() {
			if first, ok := u[p.Term]; p.Began != nil && (!ok || p.Began.Before(first)) {
				u[p.Term] = *p.Began
			}
		}
	}
}

func (u freshUploads) checkHalfLeft() error {
	for term, began := range u {
		if err := upload.CheckHalfLeft(term, began); err != nil {
			return err
		}
	}
	return nil
}
