package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Stat reports on the slots of a file. If its content ID has several roots, or may
// have, it reads them in full until it finds the file's own, and reports on that.
func (c *Client) Stat(ctx context.Context, cid ContentID) (FileReport, error) {
	report, err := ask(ctx, c, wire.Stat, cid)
	if err != nil || len(report.Roots) == 0 {
		return report, err
	}
	genuine, found := c.authenticateRoots(ctx, cid)
	if found != (Root{}) {
		if report, err = ask(ctx, c, wire.StatRoot, wire.RootRequest{CID: cid, Root: found}); err != nil {
			return FileReport{}, err
		}
	}
	for i, r := range report.Roots {
		if is, read := genuine[rootAndSize{r.Root, r.Size}]; read {
			report.Roots[i].Genuine = &is
		}
	}
	if found != (Root{}) {
		return report, nil
	}
	// The file is one of the roots that could not be read, or none of them.
	if slices.ContainsFunc(report.Roots, func(r RootReport) bool { return r.Genuine == nil && r.State != wire.FileLost }) {
		return FileReport{}, interrupted(ctx, wire.Errorf(Unavailable, "no root of %v that can be read now is the file's; try again later", cid))
	} else if report.MayLackRoots && !slices.ContainsFunc(report.Roots, func(r RootReport) bool { return r.Genuine == nil }) {
		return FileReport{}, wire.Errorf(Unavailable, "the known copies of %v are false, and hosts may hold a true one that is not listed; try again later, or store it again", cid)
	}
	report.State = wire.FileLost
	return report, nil
}

// rootAndSize tells apart the entries in a report. Hosts can name one that borrows a
// file's root, and its being false says nothing of the file.
type rootAndSize struct {
	root Root
	size int64
}

// authenticateRoots reads the copies under a content ID until one is genuine. It
// returns what it learned of each root, and the genuine one, if it was found.
func (c *Client) authenticateRoots(ctx context.Context, cid ContentID) (genuine map[rootAndSize]bool, found Root) {
	genuine = map[rootAndSize]bool{}
	refuted := map[slot.Entry]bool{}
	for page := c.turnPage(ctx, cid, nil); ; {
		loc, ok := c.takeLocation(ctx, cid, &page)
		if !ok {
			return genuine, Root{}
		}
		entry := loc.Place.Entry
		if refuted[entry] {
			continue
		}
		if err := c.authenticate(ctx, loc); err == nil {
			genuine[rootAndSize{entry.Root, entry.Size}] = true
			return genuine, entry.Root
		} else if errors.Is(err, gather.ErrFalse) {
			genuine[rootAndSize{entry.Root, entry.Size}], refuted[entry] = false, true
		}
	}
}

// authenticate reads all of a copy, and encodes it again. The error is
// [gather.ErrFalse] if it is not the content, or if its root is not that content's.
// No sample can show this, since a false copy may differ in one byte.
func (c *Client) authenticate(ctx context.Context, loc wire.Location) error {
	entry := loc.Place.Entry
	r, w := io.Pipe()
	var head slot.Head
	encoded := make(chan error)
	go func() {
		var err error
		head, err = slot.Encode(entry.Code, r, entry.Size, nil)
		r.CloseWithError(err)
		encoded <- err
	}()
	_, err := c.gatherer.Fetch(ctx, loc, w, 0, entry.Size)
	w.CloseWithError(err)
	if err = cmp.Or(err, <-encoded); err == nil && head.Entry != entry {
		return fmt.Errorf("%w: its slots are wrongly encoded", gather.ErrFalse)
	}
	return err
}
