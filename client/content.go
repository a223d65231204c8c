package client

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/client/names"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Content is bytes that a key can be given. It comes from [Client.Upload], [Join] or an
// [Object] of any name, and never changes. The zero value is no bytes.
type Content struct {
	pieces names.Pieces
	md5    [16]byte
	parts  int

	compared comparison
}

// Join returns the bytes of some contents end to end, as an upload to S3 in parts does. It moves none of them.
func Join(parts ...Content) Content {
	var pieces []names.Piece
	sums := make([][16]byte, len(parts))
	for i, part := range parts {
		sums[i], pieces = part.MD5(), slices.AppendSeq(pieces, part.pieces.All())
	}
	if isEmpty := func(p names.Piece) bool { return p.Length == 0 }; slices.ContainsFunc(pieces, func(p names.Piece) bool { return !isEmpty(p) }) {
		pieces = slices.DeleteFunc(pieces, isEmpty)
	} else {
		pieces = pieces[:min(len(pieces), 1)] // It has the term.
	}
	return Content{pieces: names.PiecesOf(pieces...)}.SentInParts(sums...)
}

// SentInParts returns the same bytes, with the ETag that S3 gives an upload whose parts have those MD5s.
func (c Content) SentInParts(sums ...[16]byte) Content {
	all := md5.New()
	for _, sum := range sums {
		all.Write(sum[:])
	}
	return Content{pieces: c.pieces, md5: [16]byte(all.Sum(nil)), parts: len(sums)}
}

// Size returns the number of bytes.
func (c Content) Size() (size int64) {
	for p := range c.pieces.All() {
		size += p.Length
	}
	return size
}

// MD5 returns what [Attributes] has for the content.
func (c Content) MD5() [16]byte {
	if c.pieces.Len() == 0 && c.parts == 0 {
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

// Pieces returns the content's stretches, in order. It has one, unless it is joined, or empty with no term.
func (c Content) Pieces() []Piece {
	pieces := make([]Piece, 0, c.pieces.Len())
	for p := range c.pieces.All() {
		pieces = append(pieces, Piece{p.Length, p.Sum(), Stored(p.Holder())})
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

// Stored returns the file by whose content ID the content can be fetched. It is zero for one that is packed, joined, or empty with no term.
func (c Content) Stored() Stored {
	if c.pieces.Len() != 1 || c.pieces.At(0).IsPacked() {
		return Stored{}
	}
	return Stored(c.pieces.At(0).Holder())
}

// CopyContent is [Client.GetRange] for a content. Its error is never [NotFound], unless it is [ErrExpired].
func (c *Client) CopyContent(ctx context.Context, content Content, w io.Writer, from, to int64) error {
	if from < 0 || to < from {
		return rpc.Errorf(Usage, "%d to %d is not a range of bytes", from, to)
	} else if err := c.checkEmpty(ctx, content); err != nil {
		return err
	}
	return c.parts().Names.CopyPieces(ctx, content.pieces, w, from, to)
}

// CheckEnd returns nil if the hosts can give the end of a content now. Unlike [Client.CopyContent], it takes nothing
// from memory, and of a pack or a version it reads only the stripes that have the content's own bytes.
func (c *Client) CheckEnd(ctx context.Context, content Content) error {
	return cmp.Or(c.checkEmpty(ctx, content), c.parts().Names.CheckEnd(ctx, content.pieces))
}

// checkEmpty returns [ErrExpired] for an empty content that has ended, which no read would show. The clock only chooses when to ask.
func (c *Client) checkEmpty(ctx context.Context, content Content) error {
	if _, ends := content.Term(); content.IsTemporary() && content.Size() == 0 && time.Now().After(ends) {
		if err := c.CheckRunning(WithoutRetries(ctx), content); errors.Is(err, ErrExpired) {
			return err
		}
	}
	return nil
}
