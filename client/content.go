package client

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"

	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Content is bytes that a key can be given. It comes from [Client.Upload], [Join] or an
// [Object] of any name, and never changes. The zero value is no bytes.
type Content struct {
	pieces []piece
	md5    [16]byte
	parts  int
}

// piece is a stretch of a content.
type piece struct {
	listing.Extent
	name     *slot.Name // whose listing it was read from, if any
	storedBy *Client    // that uploaded it, if it was not read from a listing
	unstored []byte     // its bytes, until they are packed
}

func unstoredPiece(b []byte) piece {
	return piece{Extent: listing.Extent{Length: int64(len(b)), Packed: merkle.Sum(b)}, unstored: b}
}

func (p piece) isUnstored() bool { return p.unstored != nil }

// holder returns the stored file or version that has the piece.
func (p piece) holder() Stored {
	if p.Version > 0 {
		return Stored{p.name.Version(p.Version).ID(), p.Root}
	}
	return Stored{p.File, p.Root}
}

// Join returns the bytes of some contents end to end, as an upload to S3 in parts does. It moves none of them.
func Join(parts ...Content) Content {
	joined, sums := Content{parts: len(parts)}, md5.New()
	for _, part := range parts {
		sum := part.MD5()
		sums.Write(sum[:])
		joined.pieces = append(joined.pieces, part.pieces...)
	}
	sums.Sum(joined.md5[:0])
	return joined
}

// Size returns the number of bytes.
func (c Content) Size() (size int64) {
	for _, p := range c.pieces {
		size += p.Length
	}
	return size
}

// MD5 returns what [Attributes] has for the content.
func (c Content) MD5() [16]byte {
	if len(c.pieces) == 0 && c.parts == 0 {
		return md5.Sum(nil)
	}
	return c.md5
}

// ETag returns [Attributes.ETag] for the content.
func (c Content) ETag() string { return Attributes{MD5: c.MD5(), Parts: c.parts}.ETag() }

// Piece describes a stretch of a [Content].
type Piece struct {
	Size int64
	Sum  ContentID // the BLAKE3 of its bytes. It can be fetched by that only if it is In.CID
	In   Stored    // the stored file that has it; zero if it has yet to be packed
}

// Pieces returns the content's stretches, in order. It has one, unless it is empty or joined.
func (c Content) Pieces() []Piece {
	pieces := make([]Piece, len(c.pieces))
	for i, p := range c.pieces {
		pieces[i] = Piece{p.Length, p.Sum(), p.holder()}
	}
	return pieces
}

// Sum identifies the content's bytes. It is their BLAKE3, unless there are several pieces. Then it is [SumOfPieces].
func (c Content) Sum() ContentID { return SumOfPieces(c.Pieces()) }

// SumOfPieces returns [Content.Sum] for a content with some pieces.
func SumOfPieces(pieces []Piece) ContentID {
	switch len(pieces) {
	case 0:
		return merkle.Sum(nil)
	case 1:
		return pieces[0].Sum
	}
	all := []byte("holdfast sum of pieces v1")
	for _, p := range pieces {
		all = append(all, p.Sum[:]...)
	}
	return merkle.Sum(all)
}

// Stored returns the file by whose content ID the content can be fetched. It is zero for one that is empty, packed or joined.
func (c Content) Stored() Stored {
	if len(c.pieces) != 1 || c.pieces[0].IsPacked() {
		return Stored{}
	}
	return c.pieces[0].holder()
}

// CopyContent is [Client.GetRange] for a content. Its error is never [NotFound].
func (c *Client) CopyContent(ctx context.Context, content Content, w io.Writer, from, to int64) error {
	if from < 0 || to < from {
		return rpc.Errorf(Usage, "%d to %d is not a range of bytes", from, to)
	}
	// There may be 10,000 pieces, so a read keeps only an offset for each.
	var starts []int64 // of the pieces in the range
	pieces, at := content.pieces, int64(0)
	for _, p := range content.pieces {
		if at+p.Length <= from {
			pieces = pieces[1:]
		} else if max(at, from) < to {
			starts = append(starts, at)
		}
		at += p.Length
	}
	return copyInOrder(ctx, w, len(starts), func(i int) copier {
		p, copyPiece := pieces[i], c.copyWhole
		if p.IsPacked() {
			copyPiece = c.copyPacked
		}
		return func(ctx context.Context, w io.Writer) error {
			return copyPiece(ctx, p, w, max(from-starts[i], 0), min(to-starts[i], p.Length))
		}
	}, c.extraPart)
}

// copyWhole checks the piece's length only if it reads to the end: bytes before that are the file's in any case.
func (c *Client) copyWhole(ctx context.Context, p piece, w io.Writer, from, to int64) error {
	s, limited := c.newSearch(p.File), &limitedWriter{w, to - from}
	if s.root = p.Root; to == p.Length {
		to++
	}
	out := newSink(ctx, limited)
	_, err := s.copy(ctx, out, from, to, anySize)
	switch {
	case err == errTooLong || err == nil && limited.left > 0:
		return fmt.Errorf("%w: %v does not have %d bytes", listing.ErrInvalid, p.File, p.Length)
	case out.err != nil:
		return out.err
	}
	return asDependency(err)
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

func (c *Client) copyPacked(ctx context.Context, p piece, w io.Writer, from, to int64) error {
	b, err := c.packedBytes(ctx, p)
	if err == nil {
		_, err = w.Write(b[from:to])
	}
	return err
}

var errOtherBytes = fmt.Errorf("%w: the bytes that it points at are not the file's", listing.ErrInvalid)

// packedBytes returns the bytes of a piece that is packed. The caller must not change them.
func (c *Client) packedBytes(ctx context.Context, p piece) (pack []byte, err error) {
	switch {
	case p.isUnstored():
		return p.unstored, nil
	case p.Version > 0:
		pack, err = c.versionBytes(ctx, *p.name, slot.VersionRef{Number: p.Version, Root: p.Root})
	default:
		pack, err = c.names.packs.get(ctx, p.File, func() ([]byte, int, error) {
			b, err := c.smallFile(ctx, p.File)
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
