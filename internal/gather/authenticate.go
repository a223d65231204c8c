package gather

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// ErrFalseRoot is the [ErrFalse] of a copy from which the content can be read.
var ErrFalseRoot = fmt.Errorf("%w: its slots are wrongly encoded", ErrFalse)

// Authenticate reads all of a copy, shows it to seen, and encodes it again. The error is
// [ErrFalse] if it is not the content, and [ErrFalseRoot] if its root is not that content's.
// No sample can show this, since a false copy may differ in one byte.
func (g *Gatherer) Authenticate(ctx context.Context, loc api.Location, seen io.Writer) error {
	entry := loc.Place.Entry
	r, w := io.Pipe()
	var head slot.Head
	encoded := make(chan error)
	go func() {
		var err error
		head, err = slot.EncodeAs(entry, r, nil)
		r.CloseWithError(err)
		encoded <- err
	}()
	_, err := g.Fetch(ctx, loc, io.MultiWriter(w, seen), 0, entry.Size)
	w.CloseWithError(err)
	if err = cmp.Or(err, <-encoded); err == nil && head.Entry != entry {
		return ErrFalseRoot
	}
	return err
}
