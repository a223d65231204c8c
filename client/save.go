package client

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/sections"
)

// maxExtraParts is how many parts a client fetches beside the one that each [File.SaveTo] always has. Each takes about 6 MiB.
// A crowd gains little by more: see journal/a-crowd-on-one-file.md.
const maxExtraParts = 3

// InParts reports whether the file is stored in parts.
func (f *File) InParts() bool { return f.search.parts != nil }

// SaveTo makes dst a copy of the file, and does not sync it. For a file in parts it is better than [File.CopyRange]: it takes
// them in a random order, and several at once, so that many readers draw on all the file's hosts.
//
// dst must be open for reading and writing, and after an error it may have gaps. Give it to SaveTo again:
// what is there is checked, and only the rest is fetched.
//
// progress may be nil. It is told of each further number of bytes that were fetched, or kept from an earlier
// call. Kept bytes that prove wrong are taken back, with a negative number.
func (f *File) SaveTo(ctx context.Context, dst *os.File, progress func(fetched, kept int64)) error {
	job := sections.Job{Extra: f.search.client.extraPart, Progress: progress}
	if list := f.search.parts; list != nil {
		defer list.expect(0, f.size)()
		for i := range list.entry.Parts() {
			job.Sections = append(job.Sections, f.section(list.start(i), list.sizeOf(i), list.id(i)))
		}
	} else {
		job.Sections = []sections.Section{{To: f.size, Copy: f.CopyRange, IsIn: f.isIn}}
	}
	return job.Fill(ctx, dst)
}

func (f *File) isIn(ctx context.Context, dst *os.File) bool {
	hasher := merkle.NewHasher(f.size, nil)
	_, _ = io.Copy(hasher, contextReader{ctx, io.NewSectionReader(dst, 0, f.size)}) // If that fails, so does Sum.
	cid, err := hasher.Sum()
	return err == nil && cid == f.search.cid
}

func (f *File) section(start, size int64, part ContentID) sections.Section {
	return sections.Section{
		From: start, To: start + size,
		Copy: func(ctx context.Context, w io.Writer, from, to int64) error {
			return f.fork().CopyRange(ctx, w, from, to)
		},
		IsIn: func(ctx context.Context, dst *os.File) bool {
			id, err := slot.PartID(contextReader{ctx, io.NewSectionReader(dst, start, size)}, start, size)
			return err == nil && id == part
		},
	}
}

// fork returns a file in parts that knows what f does, and can be read beside it.
func (f *File) fork() *File {
	search, list := *f.search, *f.search.parts
	search.parts, list.latest = &list, nil
	return &File{search: &search, size: f.size, tail: f.tail}
}

// extraPart implements [sections.Job.Extra].
func (c *Client) extraPart() (done func()) {
	if !c.gatherer.GainsByMoreFetches() || !c.extraParts.TryAcquire(1) {
		return nil
	}
	return func() { c.extraParts.Release(1) }
}

// FindInParts is [Client.Find] for a content that is one file, and larger than a part. For any other it returns nil, and no error.
func (c *Client) FindInParts(ctx context.Context, content Content) (*File, error) {
	stored := content.Stored()
	if stored == (Stored{}) || content.Size() <= c.partSize() {
		return nil, nil
	}
	file, err := c.FindStored(ctx, stored)
	if err == nil && file.size != content.Size() {
		return nil, fmt.Errorf("%w: %v does not have %d bytes", listing.ErrInvalid, stored.CID, content.Size())
	}
	return file, asDependency(err)
}
