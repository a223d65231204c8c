package bulk

import (
	"context"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// UntilDeadline repeats a read that fails for want of hosts or keepers until ctx's deadline, if it has one.
// A client gives up on hosts after half a minute.
func UntilDeadline[T any](ctx context.Context, read func() (T, error)) (T, error) {
	_, waits := ctx.Deadline()
	value, err := read()
	for waits && MayPassLater(err) && pause.For(ctx, time.Second) {
		if again, failure := read(); ctx.Err() != context.DeadlineExceeded || !MayPassLater(failure) { // A try that is cut short says less.
			value, err = again, failure
		}
	}
	return value, err
}

// Patient is a source that does each read [UntilDeadline]. A [Restore] needs none, as it comes back to a file by itself.
type Patient struct{ Source }

// Find implements [Source].
func (p Patient) Find(ctx context.Context, stored client.Stored) (File, error) {
	file, err := UntilDeadline(ctx, func() (File, error) { return p.Source.Find(ctx, stored) })
	return patientFile{file}, err
}

type patientFile struct{ File }

func (p patientFile) CopyRange(ctx context.Context, w io.Writer, from, to int64) error {
	out := &position{w, from}
	_, err := UntilDeadline(ctx, func() (none struct{}, _ error) { return none, p.File.CopyRange(ctx, out, out.at, to) })
	return err
}

func (p patientFile) InParts() bool { return inParts(p.File) != nil }

func (p patientFile) SaveTo(ctx context.Context, dst *os.File, progress func(fetched, kept int64)) error {
	var counted atomic.Int64
	_, err := UntilDeadline(ctx, func() (none struct{}, _ error) {
		progress(0, -counted.Swap(0)) // Each try counts what the last has left.
		return none, inParts(p.File).SaveTo(ctx, dst, func(fetched, kept int64) {
			counted.Add(fetched + kept)
			progress(fetched, kept)
		})
	})
	return err
}

// position knows how far into its file a writer has come.
type position struct {
	w  io.Writer
	at int64
}

func (p *position) Write(b []byte) (int, error) {
	n, err := p.w.Write(b)
	p.at += int64(n)
	return n, err
}
