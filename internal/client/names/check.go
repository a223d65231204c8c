package names

import (
	"context"
	"io"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/streams"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// CheckEnd returns nil if the hosts can give the end of some pieces now. It takes nothing from memory.
func (ns *Names) CheckEnd(ctx context.Context, pieces Pieces) error {
	var last Piece
	for p := range pieces.All() {
		if p.Length > 0 {
			last = p
		}
	}
	if last.Length == 0 || last.IsUnstored() {
		return nil
	} else if !last.IsPacked() {
		return ns.copyWhole(ctx, last, io.Discard, last.Length-1, last.Length)
	}
	b, err := ns.readPacked(ctx, last)
	if err != nil {
		return AsDependency(err)
	} else if merkle.Sum(b) != last.Packed {
		return errOtherBytes
	}
	return nil
}

// readPacked returns what a pack or a version has in the place of a piece.
func (ns *Names) readPacked(ctx context.Context, p Piece) (b streams.Appender, err error) {
	from, to := p.Offset, p.Offset+p.Length
	if p.Version == 0 {
		err = ns.fetcher.GetRange(ctx, p.File, &b, from, to)
		return b, err
	}
	s := ns.finder.NewSearch(p.Holder().CID, p.Root)
	err = s.Run(ctx, func(ctx context.Context, loc api.Location) (_ bool, err error) {
		entry := loc.Place.Entry
		if b = nil; entry.Root != p.Root {
			return false, errOtherVersion
		}
		_, err = ns.core.Gatherer.Fetch(ctx, loc, &b, min(from, entry.Size), min(to, entry.Size))
		return false, err
	})
	return b, err
}
