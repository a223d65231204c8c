package names

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/fetch"
	"github.com/ferrowood/holdfast/internal/client/streams"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// Piece is a stretch of a content.
type Piece struct {
	listing.Extent
	Name     *slot.Name // whose listing it was read from, if any
	StoredBy *Names     // that uploaded it, if it was not read from a listing
	Began    *time.Time // when that upload did, if it has a term
	Unstored []byte     // its bytes, until they are packed
}

// UnstoredPiece returns a piece that is only in memory.
func UnstoredPiece(b []byte) Piece {
	return Piece{Extent: listing.Extent{Length: int64(len(b)), Packed: merkle.Sum(b)}, Unstored: b}
}

// IsUnstored reports whether the piece has yet to be packed.
func (p Piece) IsUnstored() bool { return p.Unstored != nil }

// Holder returns the stored file or version that has the piece.
func (p Piece) Holder() Stored {
	if p.Version > 0 {
		return Stored{CID: p.Name.Version(p.Version).ID(), Root: p.Root}
	}
	return Stored{p.File, p.Root, p.Term}
}

// Pieces are the stretches of a content, in order. A row may have 10,000, and a gateway 128 readers of it,
// so those of a row share its extents and are made one at a time. The zero value has none.
type Pieces struct {
	own    []Piece
	listed []listing.Extent // if there are none of its own
	name   *slot.Name       // whose listing has those

	writtenS int64 // when their row was written, if that is known
}

// PiecesOf returns some pieces, and keeps their slice.
func PiecesOf(own ...Piece) Pieces { return Pieces{own: own} }

// ListedPieces returns the pieces of a row of a name. Its extents must never change.
func ListedPieces(name *slot.Name, r listing.Row) Pieces {
	return Pieces{listed: r.Stored(), name: name, writtenS: r.WrittenS}
}

// Len returns how many pieces there are.
func (ps Pieces) Len() int { return len(ps.own) + len(ps.listed) }

// At returns piece i.
func (ps Pieces) At(i int) Piece {
	if len(ps.own) > 0 {
		return ps.own[i]
	}
	return Piece{Extent: ps.listed[i], Name: ps.name}
}

// All yields each piece.
func (ps Pieces) All() iter.Seq[Piece] {
	return func(yield func(Piece) bool) {
		for i := 0; i < ps.Len() && yield(ps.At(i)); i++ {
		}
	}
}

// Slice returns the slice that [PiecesOf] was given, or a new one for the pieces of a row.
func (ps Pieces) Slice() []Piece {
	if len(ps.listed) > 0 {
		return slices.Collect(ps.All())
	}
	return ps.own
}

// Stored is a file or a version, with its root.
type Stored struct {
	CID  slot.ContentID
	Root slot.Hash
	Term settings.Term
}

// CopyPieces writes a range of some pieces, taken end to end, to w.
func (ns *Names) CopyPieces(ctx context.Context, all Pieces, w io.Writer, from, to int64) error {
	// There may be 10,000 pieces, so a read keeps only an offset for each.
	var starts []int64 // of the pieces in the range
	first, at := 0, int64(0)
	for p := range all.All() {
		if at+p.Length <= from {
			first++
		} else if max(at, from) < to {
			starts = append(starts, at)
		}
		at += p.Length
	}
	return ns.fetcher.CopyInOrder(ctx, w, len(starts), func(i int) fetch.Copier {
		p, copyPiece := all.At(first+i), ns.copyWhole
		if p.IsPacked() {
			copyPiece = ns.copyPacked
		}
		return func(ctx context.Context, w io.Writer) error {
			return copyPiece(ctx, p, w, max(from-starts[i], 0), min(to-starts[i], p.Length))
		}
	})
}

// copyWhole checks the piece's length only if it reads to the end: bytes before that are the file's in any case.
func (ns *Names) copyWhole(ctx context.Context, p Piece, w io.Writer, from, to int64) error {
	limited := &limitedWriter{w, to - from}
	if to == p.Length {
		to++
	}
	out := streams.NewSink(ctx, limited)
	err := ns.fetcher.CopyTo(ctx, p.File, p.Root, out, from, to)
	switch {
	case err == errTooLong || err == nil && limited.left > 0:
		return fmt.Errorf("%w: %v does not have %d bytes", listing.ErrInvalid, p.File, p.Length)
	case out.Err() != nil:
		return out.Err()
	}
	return AsDependency(api.OfTerm(p.Term, err))
}

var errTooLong = errors.New("there are more bytes than expected")

// limitedWriter refuses a write that would take it past its limit.
type limitedWriter struct {
	w    io.Writer
	left int64
}

func (l *limitedWriter) Write(p []byte) (int, error) {
	if int64(len(p)) > l.left {
		return 0, errTooLong
	}
	l.left -= int64(len(p))
	return l.w.Write(p)
}

func (ns *Names) copyPacked(ctx context.Context, p Piece, w io.Writer, from, to int64) error {
	b, err := ns.PackedBytes(ctx, p)
	if err == nil {
		_, err = w.Write(b[from:to])
	}
	return err
}

var errOtherBytes = fmt.Errorf("%w: the bytes that it points at are not the file's", listing.ErrInvalid)

// PackedBytes returns the bytes of a piece that is packed. The caller must not change them.
func (ns *Names) PackedBytes(ctx context.Context, p Piece) (pack []byte, err error) {
	switch {
	case p.IsUnstored():
		return p.Unstored, nil
	case p.Version > 0:
		pack, err = ns.versionBytes(ctx, *p.Name, slot.VersionRef{Number: p.Version, Root: p.Root})
	default:
		pack, err = ns.cache.packs.get(ctx, p.File, func() ([]byte, int, error) {
			b, err := ns.smallFile(ctx, p.File)
			return b, cap(b), err
		})
	}
	end := p.Offset + p.Length
	if err != nil {
		return nil, err
	} else if end > int64(len(pack)) || merkle.Sum(pack[p.Offset:end]) != p.Packed {
		return nil, errOtherBytes
	}
	return pack[p.Offset:end], nil
}
