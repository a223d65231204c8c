package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A PutOption changes one store.
type PutOption func(*putOptions)

type putOptions struct {
	progress  func(done, size int64)
	unchanged func() error
	as        slot.Entry    // gives the kind and the parameter
	following func() int64  // see [api.OfferRequest]
	onlyAs    []slot.Entry  // if there are any, a file that encodes as none of them is not offered
	version   *versionStore // nil unless it is a version of a name
	expected  int64         // the size of a stream, if it was given
	root      *Root
	acked     *Copy
	partAcked func(offset int64, acked Copy)
	readBack  bool
	unpacked  bool
	spare     int64 // see [WithSpareQuota]
	fileName  string
	searched  bool // see [WithoutSearch]
}

func putOptionsOf(opts []PutOption) putOptions {
	o := putOptions{progress: func(_, _ int64) {}, unchanged: func() error { return nil }, root: new(Root), acked: new(Copy)}
	o.partAcked, o.following = func(int64, Copy) {}, func() int64 { return 0 }
	for _, opt := range opts {
		opt(&o)
	}
	return o
}

// WithProgress has f told now and then how much of the file has been sent. The
// count falls back when a store must start again. f must not block.
func WithProgress(f func(done, size int64)) PutOption {
	return func(o *putOptions) { o.progress = f }
}

// WithSpareQuota has a new file refused unless it leaves some bytes of the quota free, as for the version that is to name it.
func WithSpareQuota(bytes int64) PutOption { return func(o *putOptions) { o.spare = bytes } }

// WithRoot has root set once the file is acknowledged. Keep it with the content
// ID: it spares [Client.Verify] reading the whole file.
func WithRoot(root *Root) PutOption { return func(o *putOptions) { o.root = root } }

// Put stores the first size bytes of r, and returns their content ID once the
// swarm has acknowledged them. Storing a file again is cheap, and harmless. A key file is refused with [ErrSecret].
//
// A large file is read more than once. If it reads differently, Put returns
// [ErrChanged]. One of over 256 MiB is stored in parts. If Put fails, those that it has stored
// stay and count against the quota, and the next Put of that file does not send them again.
func (c *Client) Put(ctx context.Context, r io.ReaderAt, size int64, opts ...PutOption) (ContentID, error) {
	o := putOptionsOf(opts)
	if err := c.mayStore(size); err != nil {
		return ContentID{}, err
	} else if err := c.searchFile(ctx, r, size, o); err != nil {
		return ContentID{}, err
	} else if size > c.partSize() {
		return c.putInParts(ctx, r, size, o)
	}
	return c.newStore(o).run(ctx, r, size)
}

// PutFile stores the file at path as [Client.Put] does, and returns its size too.
// A pipe or a device is read as by [Client.PutStream].
func (c *Client) PutFile(ctx context.Context, path string, opts ...PutOption) (ContentID, int64, error) {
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
	watch := func(o *putOptions) { o.unchanged = func() error { return unchanged(f, before) } }
	cid, err := c.Put(ctx, f, before.Size(), append([]PutOption{watch}, opts...)...)
	return cid, before.Size(), err
}

var errLonger = fmt.Errorf("%w. It is longer than its size says; if it always is, store it from a pipe", ErrChanged)

// unchanged catches what hashing cannot: a file that grew, that was written
// to during the only pass over it, or whose size is false, as in /proc.
func unchanged(f *os.File, before fs.FileInfo) error {
	now, err := f.Stat()
	if err == nil && (now.Size() != before.Size() || !now.ModTime().Equal(before.ModTime())) {
		return ErrChanged
	} else if n, _ := f.ReadAt(make([]byte, 1), before.Size()); n > 0 {
		return errLonger
	}
	return err
}

// spoolInMemory is the most of a stream that is kept off the disk.
const spoolInMemory = 512<<10 - bytes.MinRead

// PutStream stores all that r yields as [Client.Put] does, and returns its size
// too. Nothing of a part can be sent before all of it is hashed, so a long stream passes
// through a file of up to 256 MiB in [os.TempDir]. All of a client's streams share six more, to store several parts at once.
//
// A file that release 0f04413 stored in one piece is recognised only if all of it fits in those, which is up to 1.75 GiB.
func (c *Client) PutStream(ctx context.Context, r io.Reader, opts ...PutOption) (ContentID, int64, error) {
	if err := c.mayStore(0); err != nil {
		return ContentID{}, 0, err
	}
	r = c.searchStream(contextReader{ctx, r}, putOptionsOf(opts))
	buffer := borrow(spoolInMemory + bytes.MinRead)
	defer giveBack(buffer)
	start := bytes.NewBuffer((*buffer)[:0])
	size, err := start.ReadFrom(io.LimitReader(r, spoolInMemory))
	if err != nil {
		return ContentID{}, 0, streamFailure("read the file", err)
	}
	if size < spoolInMemory {
		cid, err := c.Put(ctx, bytes.NewReader(start.Bytes()), size, append(slices.Clip(opts), WithoutSearch())...)
		return cid, size, err
	}
	return c.putSpooled(ctx, io.MultiReader(start, r), putOptionsOf(opts))
}

// mayStore refuses what no keeper needs to be asked about.
func (c *Client) mayStore(size int64) error {
	switch {
	case size < 0:
		return rpc.Errorf(Usage, "a file cannot have %d bytes", size)
	case size > slot.MaxParts*c.partSize():
		return ErrTooLarge
	case !c.operator:
		return rpc.Errorf(Denied, "this config can only read: storing takes one with an operator's key")
	}
	return nil
}

// contextReader ends a long read soon after its context.
type contextReader struct {
	ctx context.Context
	r   io.Reader
}

func (r contextReader) Read(p []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.r.Read(p)
}

// shrank reports whether a file ended before its size.
func shrank(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}
