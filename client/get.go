package client

import (
	"context"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/fetch"
	"github.com/ferrowood/holdfast/internal/client/names"
	"github.com/ferrowood/holdfast/internal/format/listing"
)

// Get writes a file to w. Every byte is checked against cid before it is
// written, so after an error w holds a true, if short, start of the file.
func (c *Client) Get(ctx context.Context, cid ContentID, w io.Writer) error {
	return c.GetRange(ctx, cid, w, 0, math.MaxInt64)
}

// GetRange is [Client.Get] for the bytes from one offset up to, and not
// including, another. Whatever of that lies past the file's end is left out.
func (c *Client) GetRange(ctx context.Context, cid ContentID, w io.Writer, from, to int64) error {
	return c.parts().Fetcher.GetRange(ctx, cid, w, from, to)
}

// File is a file that has been found, and whose size is proved. It is for
// callers that need the size first. It is not safe for concurrent use.
type File struct {
	file *fetch.File
	term Term
}

// Find finds a file and reads its last stripe, since only that proves its size,
// or all of a short one. That is kept, so a copy need not read it again.
func (c *Client) Find(ctx context.Context, cid ContentID) (*File, error) {
	return c.FindStored(ctx, Stored{CID: cid})
}

// FindStored is [Client.Find] for a file whose root may be known. Copies under that root
// are tried first, so no number of false ones under its content ID delays it.
func (c *Client) FindStored(ctx context.Context, file Stored) (*File, error) {
	found, err := c.parts().Fetcher.Find(ctx, file.CID, file.Root)
	if err != nil {
		return nil, api.OfTerm(file.Term, err)
	}
	return &File{found, file.Term}, nil
}

// FindInParts is [Client.Find] for a content that is one file, and larger than a part. For any other it returns nil, and no error.
func (c *Client) FindInParts(ctx context.Context, content Content) (*File, error) {
	stored := content.Stored()
	if stored == (Stored{}) || content.Size() <= c.parts().Core.PartSize() {
		return nil, nil
	}
	file, err := c.FindStored(ctx, stored)
	if err == nil && file.Size() != content.Size() {
		return nil, fmt.Errorf("%w: %v does not have %d bytes", listing.ErrInvalid, stored.CID, content.Size())
	}
	return file, names.AsDependency(err)
}

// WithoutRetries makes a fetch fail as soon as it has asked all that it could ask. It is for a
// caller that has other files to get on with, and will come back to this one by itself.
func WithoutRetries(ctx context.Context) context.Context { return core.WithoutRetries(ctx) }

// Expect says that some files are about to be fetched. If no keeper can help, and every host has to be asked for
// one of them, that search is then for them all. Expect makes no call itself. Call done once they have been fetched.
func (c *Client) Expect(cids []ContentID) (done func()) { return c.parts().Finder.Expect(cids) }

// Size returns the length of the file in bytes.
func (f *File) Size() int64 { return f.file.Size() }

// CopyRange is [Client.GetRange] for this file.
func (f *File) CopyRange(ctx context.Context, w io.Writer, from, to int64) error {
	return api.OfTerm(f.term, f.file.CopyRange(ctx, w, from, to))
}

// InParts reports whether the file is stored in parts.
func (f *File) InParts() bool { return f.file.InParts() }

// SaveTo makes dst a copy of the file, and does not sync it. For a file in parts it is better than [File.CopyRange]: it takes
// them in a random order, and several at once, so that many readers draw on all the file's hosts.
//
// dst must be open for reading and writing, and after an error it may have gaps. Give it to SaveTo again:
// what is there is checked, and only the rest is fetched.
//
// progress may be nil. It is told of each further number of bytes that were fetched, or kept from an earlier
// call. Kept bytes that prove wrong are taken back, with a negative number.
func (f *File) SaveTo(ctx context.Context, dst *os.File, progress func(fetched, kept int64)) error {
	return api.OfTerm(f.term, f.file.SaveTo(ctx, dst, progress))
}
