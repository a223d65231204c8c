package client

import (
	"bytes"
	"context"
	"crypto/md5"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/client/names"
	"github.com/ferrowood/holdfast/internal/client/streams"
	"github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// MaxPacked is the size of the largest file that a name packs with others. Alone, a small file would be mostly padding.
const MaxPacked = 128 << 10

// WithoutPacking has [Client.Upload] store even a small file at once. Use it for content that may be kept for long before it is given a key.
func WithoutPacking() PutOption { return func(o *putOptions) { o.unpacked = true } }

// mayPack is false for a temporary file, since packs and versions are kept for good.
func (o putOptions) mayPack() bool { return !o.unpacked && !o.Term.IsTemporary() }

// Upload reads all of r, and returns it as content for [Name.Apply]. Up to [MaxPacked] bytes stay in
// memory until then, unless they have a term. More are stored at once, as by [Client.PutStream], and stay stored even if no key is given them.
func (c *Client) Upload(ctx context.Context, r io.Reader, opts ...PutOption) (Content, error) {
	if err := c.parts().Uploader.MayStore(0); err != nil {
		return Content{}, err
	}
	r, opts = c.parts().Uploader.SearchStream(r, putOptionsOf(opts).Options), append(slices.Clip(opts), WithoutSearch())
	start, err := io.ReadAll(io.LimitReader(streams.UntilDone(ctx, r), MaxPacked+1))
	if err != nil {
		return Content{}, errs.Interrupted(ctx, upload.StreamFailure("read the file", err))
	} else if len(start) == 0 && !putOptionsOf(opts).Term.IsTemporary() { // Only a stored file can end.
		return Content{}, nil
	} else if len(start) <= MaxPacked && putOptionsOf(opts).mayPack() {
		return Content{pieces: names.PiecesOf(names.UnstoredPiece(start)), md5: md5.Sum(start)}, nil
	}
	sum := md5.New()
	content, err := c.storedContent(opts, func(opts ...PutOption) (ContentID, int64, error) {
		return c.PutStream(ctx, io.TeeReader(io.MultiReader(bytes.NewReader(start), r), sum), opts...)
	})
	sum.Sum(content.md5[:0])
	return content, err
}

// UploadOpened is [Client.Upload] for a file that the caller has just opened, and will close. It needs no temporary file.
func (c *Client) UploadOpened(ctx context.Context, f *os.File, opts ...PutOption) (content Content, err error) {
	if putOptionsOf(opts).FileName == "" {
		opts = append([]PutOption{WithFileName(upload.NameOnDisk(f.Name()))}, opts...)
	}
	before, err := f.Stat()
	switch {
	case err != nil:
	case !before.Mode().IsRegular():
		return c.Upload(ctx, f, opts...)
	case before.Size() <= MaxPacked:
		content, err = c.Upload(ctx, io.NewSectionReader(f, 0, before.Size()), opts...)
	default:
		content, err = c.uploadLarge(ctx, f, before.Size(), opts)
	}
	if err != nil {
		return Content{}, err
	} else if content.Size() != before.Size() {
		return Content{}, ErrChanged
	}
	return content, upload.Unchanged(f, before)
}

// uploadLarge works out a file's MD5 while it is being stored.
func (c *Client) uploadLarge(ctx context.Context, f *os.File, size int64, opts []PutOption) (Content, error) {
	hashing, stop := context.WithCancel(ctx)
	defer stop()
	var beside errgroup.Group
	sum, hashed := md5.New(), merkle.NewHasher(size, nil)
	beside.Go(func() error {
		_, err := io.Copy(io.MultiWriter(sum, hashed), streams.UntilDone(hashing, io.NewSectionReader(f, 0, size)))
		return upload.ReadFailure(err)
	})
	content, err := c.storedContent(opts, func(opts ...PutOption) (ContentID, int64, error) { return c.PutOpened(ctx, f, opts...) })
	if err != nil {
		stop()
	}
	if unhashed := beside.Wait(); err == nil && unhashed != nil {
		err = errs.Interrupted(ctx, unhashed)
	} else if cid, short := hashed.Sum(); err == nil && (short != nil || cid != content.Sum()) {
		err = ErrChanged // The MD5 is that of other bytes.
	}
	sum.Sum(content.md5[:0])
	return content, err
}

// storedContent returns the file that put stores, without its MD5.
func (c *Client) storedContent(opts []PutOption, put func(...PutOption) (ContentID, int64, error)) (Content, error) {
	o, began := putOptionsOf(opts), time.Now()
	cid, size, err := put(append(slices.Clip(opts), WithRoot(o.Root), WithEnds(o.Ends))...)
	if err != nil {
		return Content{}, err
	}
	piece := names.Piece{Extent: listing.Extent{File: cid, Root: *o.Root, Length: size}, StoredBy: c.parts().Names}
	if o.Term.IsTemporary() {
		piece.Term, piece.EndsS, piece.Began = o.Term, o.Ends.Unix(), &began
	}
	return Content{pieces: names.PiecesOf(piece)}, nil
}
