package client

import (
	"context"
	"io"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// CheckEnd returns nil if the hosts can give the end of a content now. Unlike [Client.CopyContent], it takes nothing
// from memory, and of a pack or a version it reads only the stripes that have the content's own bytes.
func (c *Client) CheckEnd(ctx context.Context, content Content) error {
	var last piece
	for _, p := range content.pieces {
		if p.Length > 0 {
			last = p
		}
	}
	if last.Length == 0 || last.isUnstored() {
		return nil
	} else if !last.IsPacked() {
		return c.copyWhole(ctx, last, io.Discard, last.Length-1, last.Length)
	}
	b, err := c.readPacked(ctx, last)
	if err != nil {
		return asDependency(err)
	} else if merkle.Sum(b) != last.Packed {
		return errOtherBytes
	}
	return nil
}

// readPacked returns what a pack or a version has in the place of a piece.
func (c *Client) readPacked(ctx context.Context, p piece) (b appender, err error) {
	from, to := p.Offset, p.Offset+p.Length
	if p.Version == 0 {
		err = c.GetRange(ctx, p.File, &b, from, to)
		return b, err
	}
	s := c.newSearch(p.holder().CID)
	s.root = p.Root
	err = s.run(ctx, func(ctx context.Context, loc api.Location) (_ bool, err error) {
		entry := loc.Place.Entry
		if b = nil; entry.Root != p.Root {
			return false, errOtherVersion
		}
		_, err = c.gatherer.Fetch(ctx, loc, &b, min(from, entry.Size), min(to, entry.Size))
		return false, err
	})
	return b, err
}
