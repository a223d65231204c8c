// Package bulk moves files between a disk and the swarm: folders in, lists out,
// several at a time, carrying on past those that fail.
//
// It never leaves part of a file under the file's name, never deletes a file whose
// bytes it does not know to be acknowledged, and replaces none unless asked to.
package bulk

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// ErrNotTried marks the files that were spared a wait that others had had in vain, or whose turn came too late.
var ErrNotTried = errors.New("not tried")

// Result is what became of one file.
type Result struct {
	Path string
	CID  client.ContentID // zero for a file of a name that cannot be fetched by one
	Root client.Root      // of a file that was stored
	Size int64
	Term client.Term // zero for a file that is kept for good
	Ends time.Time   // of a temporary file that was stored
	Had  bool        // a restore found it already there, or a dry run in the name
	Err  error

	origin     origin
	verifyOnly bool // see [Item.VerifyOnly]
}

// Progress is how far a job has come. It may be read while the job runs.
type Progress struct {
	Files, FilesDone atomic.Int64
	Sized            atomic.Int64 // files whose sizes are known, and counted in Bytes
	Bytes, BytesDone atomic.Int64
	Moved            atomic.Int64 // the bytes done that crossed the network
}

// Total returns the bytes of the whole job. It takes files of unknown size to be
// like the others.
func (p *Progress) Total() int64 {
	bytes, sized := p.Bytes.Load(), p.Sized.Load()
	if sized == 0 {
		return 0
	}
	return bytes + bytes/sized*max(p.Files.Load()-sized, 0)
}

// tally is one file's share of a Progress.
type tally struct {
	progress   *Progress
	size, done int64
	sized      bool
}

func (p *Progress) add() *tally {
	p.Files.Add(1)
	return &tally{progress: p}
}

// forget takes back the count of a file that has been given up for now. Its bytes stay, as done.
func (p *Progress) forget() {
	p.Files.Add(-1)
	p.FilesDone.Add(-1)
	p.Sized.Add(-1)
}

func (t *tally) setSize(size int64) {
	if !t.sized {
		t.progress.Sized.Add(1)
	}
	t.progress.Bytes.Add(size - t.size)
	t.size, t.sized = size, true
}

// moveTo records that the file's first done bytes have been sent or fetched.
func (t *tally) moveTo(done int64) {
	t.progress.Moved.Add(max(done-t.done, 0))
	t.skipTo(done)
}

// skipTo records that they need no sending or fetching.
func (t *tally) skipTo(done int64) {
	t.progress.BytesDone.Add(done - t.done)
	t.done = done
}

// advance records more bytes that have been fetched, and more that needed no fetching.
func (t *tally) advance(fetched, kept int64) {
	t.skipTo(t.done + kept)
	t.moveTo(t.done + fetched)
}

func (t *tally) finish() {
	t.setSize(t.size)
	t.skipTo(t.size)
	t.progress.FilesDone.Add(1)
}

// Write counts the bytes of a download.
func (t *tally) Write(p []byte) (int, error) {
	t.moveTo(t.done + int64(len(p)))
	return len(p), nil
}

// withinDescriptors lowers a number of files at once to what the process can open. Each takes up to three
// descriptors, and they may have a quarter of all: a client takes half of a low limit for its connections.
func withinDescriptors(width int) int {
	if limit := disk.OpenFileLimit(); limit > 0 {
		return min(width, max(limit/4/3, 1))
	}
	return width
}

// each calls do for every job, in order, with at most width at once.
func each[Job any](jobs []Job, width int, do func(Job)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(width, len(jobs)) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(jobs)); i = next.Add(1) - 1 {
				do(jobs[i])
			}
		})
	}
	workers.Wait()
}

// holds reports whether f is a regular file with exactly the content cid. For a file
// of a name, cid is its [client.Content.Sum], and pieces says where it is cut.
func holds(ctx context.Context, f *os.File, cid client.ContentID, pieces ...client.Piece) (size int64, ok bool) {
	info, err := f.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return 0, false
	}
	found := make([]client.Piece, max(len(pieces), 1))
	for i := range found {
		length := info.Size() - size
		if i+1 < len(pieces) {
			length = min(length, pieces[i].Size)
		}
		if found[i].Sum, ok = hash(ctx, io.NewSectionReader(f, size, length)); !ok {
			return info.Size(), false
		}
		size += length
	}
	return size, client.SumOfPieces(found) == cid
}

func hash(ctx context.Context, f *io.SectionReader) (sum client.ContentID, ok bool) {
	size := f.Size()
	hasher := merkle.NewHasher(size, nil)
	buf := make([]byte, min(size, 256<<10))
	for at := int64(0); at < size; at += int64(len(buf)) {
		buf = buf[:min(int64(len(buf)), size-at)]
		if ctx.Err() != nil || merkle.ReadAt(f, buf, at) != nil {
			return sum, false
		}
		if _, err := hasher.Write(buf); err != nil {
			return sum, false
		}
	}
	sum, err := hasher.Sum()
	return sum, err == nil
}

// Source is what a fetch needs of a client. [From] makes one.
type Source interface {
	Find(ctx context.Context, file client.Stored) (File, error)
}

// File is a file that has been found, and whose size is proved.
type File interface {
	Size() int64
	CopyRange(ctx context.Context, w io.Writer, from, to int64) error
}

// From returns c as a source.
func From(c *client.Client) Source { return from{c} }

type from struct{ c *client.Client }

func (f from) Find(ctx context.Context, file client.Stored) (File, error) {
	return f.c.FindStored(ctx, file)
}
