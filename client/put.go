package client

import (
	"context"
	"io"
	"os"

	"github.com/ferrowood/holdfast/internal/client/upload"
)

// Put stores the first size bytes of r, and returns their content ID once the
// swarm has acknowledged them. Storing a file again is cheap, and harmless. A key file is refused with [ErrSecret].
//
// A large file is read more than once. If it reads differently, Put returns
// [ErrChanged]. One of over 256 MiB is stored in parts. If Put fails, those that it has stored
// stay and count against the quota, and the next Put of that file does not send them again.
func (c *Client) Put(ctx context.Context, r io.ReaderAt, size int64, opts ...PutOption) (ContentID, error) {
	return c.parts().Uploader.Put(ctx, r, size, putOptionsOf(opts).Options)
}

// PutFile stores the file at path as [Client.Put] does, and returns its size too.
// A pipe or a device is read as by [Client.PutStream].
func (c *Client) PutFile(ctx context.Context, path string, opts ...PutOption) (ContentID, int64, error) {
	if isPipe(path) {
		return c.putPipe(ctx, path, opts)
	}
	f, err := os.Open(path)
	if err != nil {
		return ContentID{}, 0, err
	}
	defer f.Close()
	return c.PutOpened(ctx, f, opts...)
}

// PutOpened is [Client.PutFile] for a file that the caller has just opened, and will close.
func (c *Client) PutOpened(ctx context.Context, f *os.File, opts ...PutOption) (ContentID, int64, error) {
	before, err := f.Stat()
	if err != nil {
		return ContentID{}, 0, err
	}
	opts = append([]PutOption{WithFileName(f.Name())}, opts...)
	if !before.Mode().IsRegular() {
		return c.PutStream(ctx, f, opts...)
	}
	watch := func(o *putOptions) { o.Unchanged = func() error { return upload.Unchanged(f, before) } }
	cid, err := c.Put(ctx, f, before.Size(), append([]PutOption{watch}, opts...)...)
	return cid, before.Size(), err
}

// PutStream stores all that r yields as [Client.Put] does, and returns its size
// too. Nothing of a part can be sent before all of it is hashed, so a long stream passes
// through a file of up to 256 MiB in [os.TempDir]. All of a client's streams share six more, to store several parts at once.
// The end of ctx is noticed only between reads, so the caller must close a reader that blocks.
//
// A file that release 0f04413 stored in one piece is recognised only if all of it fits in those, which is up to 1.75 GiB.
func (c *Client) PutStream(ctx context.Context, r io.Reader, opts ...PutOption) (ContentID, int64, error) {
	return c.parts().Uploader.PutStream(ctx, r, putOptionsOf(opts).Options)
}
