// Package sections fills a local file from sections that can each be fetched and checked alone.
//
// It takes them in a random order, so that a crowd of readers does not queue at the same hosts. And it
// saves no state: what an earlier run left in the file is found by reading it, and trusted only once it is checked.
package sections

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Section is a range of the file.
type Section struct {
	From, To int64
	// Copy writes checked bytes of the section to w. Its offsets are the file's.
	Copy func(ctx context.Context, w io.Writer, from, to int64) error
	// IsIn reports whether a file has the section's true bytes, at their place.
	IsIn func(context.Context, *os.File) bool
}

// Progress is told of more bytes that have been fetched, or kept from an earlier run. Kept bytes that
// prove wrong are taken back, with a negative count. Calls come one at a time.
type Progress func(fetched, kept int64)

// Job is one download.
type Job struct {
	Sections []Section // end to end, from the start of the file
	Progress Progress  // optional
	// Extra, if set, may let a section be fetched beside the one that always is. It returns nil, or what to call when that has ended.
	Extra func() (done func())

	file   *os.File
	length int64 // of the file, as the earlier run left it
	mu     sync.Mutex
}

// Fill makes f the whole file. It does not sync it. After an error f may have gaps, and a later Fill goes on from there.
func (j *Job) Fill(ctx context.Context, f *os.File) (err error) {
	j.file = f
	if j.length, err = f.Seek(0, io.SeekEnd); err == nil && j.length > j.Sections[len(j.Sections)-1].To {
		j.length, err = 0, f.Truncate(0)
	}
	if err != nil {
		return err
	}
	fetching, ctx := errgroup.WithContext(ctx)
	own := make(chan struct{}, 1)
	for _, i := range rand.Perm(len(j.Sections)) {
		done := j.awaitTurn(own)
		fetching.Go(func() error {
			defer done()
			return j.fill(ctx, j.Sections[i])
		})
	}
	return fetching.Wait()
}

// askInterval is how often a job that is waiting asks for an extra turn.
const askInterval = 100 * time.Millisecond

// awaitTurn returns once the job's own turn is free, or it is given an extra one.
func (j *Job) awaitTurn(own chan struct{}) (done func()) {
	for {
		if len(own) > 0 && j.Extra != nil {
			if done := j.Extra(); done != nil {
				return done
			}
		}
		select {
		case own <- struct{}{}:
			return func() { <-own }
		case <-time.After(askInterval):
		}
	}
}

func (j *Job) fill(ctx context.Context, s Section) error {
	keptTo, err := j.writtenTo(ctx, s)
	if err != nil {
		return err
	}
	if keptTo < s.To && s.To < j.length && s.IsIn(ctx, j.file) { // Its last bytes are zeros.
		j.report(0, s.To-s.From)
		return nil
	}
	j.report(0, keptTo-s.From)
	if err := j.copy(ctx, s, keptTo, s.To); err != nil || keptTo == s.From {
		return err
	}
	// What was kept was never synced, and may not have survived a crash.
	if s.IsIn(ctx, j.file) {
		return nil
	}
	j.report(0, s.From-keptTo)
	return j.copy(ctx, s, s.From, keptTo)
}

// writtenTo guesses how far the earlier run came in a section. It wrote each in order, and a gap reads as zeros.
func (j *Job) writtenTo(ctx context.Context, s Section) (int64, error) {
	if j.length <= s.To {
		return max(j.length, s.From), nil
	}
	const step = 256 << 10
	buffer, zeros := make([]byte, step), make([]byte, step)
	for to := s.To; to > s.From && ctx.Err() == nil; to -= step {
		from := max(to-step, s.From)
		b := buffer[:to-from]
		if _, err := j.file.ReadAt(b, from); err != nil {
			return 0, err
		} else if !bytes.Equal(b, zeros[:len(b)]) {
			return from + int64(len(bytes.TrimRight(b, "\x00"))), nil
		}
	}
	return s.From, nil
}

func (j *Job) copy(ctx context.Context, s Section, from, to int64) error {
	return s.Copy(ctx, io.MultiWriter(io.NewOffsetWriter(j.file, from), counter{j}), from, to)
}

func (j *Job) report(fetched, kept int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.Progress != nil {
		j.Progress(fetched, kept)
	}
}

// counter reports the bytes that are written to it as fetched.
type counter struct{ job *Job }

func (c counter) Write(p []byte) (int, error) {
	c.job.report(int64(len(p)), 0)
	return len(p), nil
}
