package fetch

import (
	"context"
	"io"
	"os"

	"github.com/ferrowood/holdfast/internal/client/streams"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/sections"
)

// maxExtraParts is how many parts a client fetches beside the one that each [File.SaveTo] always has. Each takes about 6 MiB.
// A crowd gains little by more: see journal/a-crowd-on-one-file.md.
const maxExtraParts = 3

// InParts reports whether the file is stored in parts.
func (f *File) InParts() bool { return f.search.parts != nil }

// SaveTo makes dst a copy of the file. It checks what dst has already, and fetches the other parts in a random order.
func (f *File) SaveTo(ctx context.Context, dst *os.File, progress func(fetched, kept int64)) error {
	job := sections.Job{Extra: f.search.fetcher.extraPart, Progress: progress}
	if list := f.search.parts; list != nil {
		defer list.expect(0, f.size)()
		for i := range list.Entry.Parts() {
			job.Sections = append(job.Sections, f.section(list.Start(i), list.SizeOf(i), list.ID(i)))
		}
	} else {
		job.Sections = []sections.Section{{To: f.size, Copy: f.CopyRange, IsIn: f.isIn}}
	}
	return job.Fill(ctx, dst)
}

func (f *File) isIn(ctx context.Context, dst *os.File) bool {
	hasher := merkle.NewHasher(f.size, nil)
	_, _ = io.Copy(hasher, streams.UntilDone(ctx, io.NewSectionReader(dst, 0, f.size))) // If that fails, so does Sum.
	cid, err := hasher.Sum()
	return err == nil && cid == f.search.cid
}

func (f *File) section(start, size int64, part slot.ContentID) sections.Section {
	return sections.Section{
		From: start, To: start + size,
		Copy: func(ctx context.Context, w io.Writer, from, to int64) error {
			return f.fork().CopyRange(ctx, w, from, to)
		},
		IsIn: func(ctx context.Context, dst *os.File) bool {
			id, err := slot.PartID(streams.UntilDone(ctx, io.NewSectionReader(dst, start, size)), start, size)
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
func (r *Fetcher) extraPart() (done func()) {
	if !r.core.Gatherer.GainsByMoreFetches() || !r.extraParts.TryAcquire(1) {
		return nil
	}
	return func() { r.extraParts.Release(1) }
}
