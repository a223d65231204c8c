package fetch

import (
	"context"
	"io"
	"sync"

	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

// A Copier fetches one stretch of a read.
type Copier func(ctx context.Context, w io.Writer) error

// CopyInOrder is [copyInOrder] within the limit that all of the client's fetches share.
func (r *Fetcher) CopyInOrder(ctx context.Context, w io.Writer, count int, copierOf func(i int) Copier) error {
	return copyInOrder(ctx, w, count, copierOf, r.extraPart)
}

// copyInOrder has copiers write to w one after another, up to the first that fails. Each needs several round trips
// before its first byte, so the next few begin early, as far as extra allows. Those wait at their first write.
func copyInOrder(ctx context.Context, w io.Writer, count int, copierOf func(i int) Copier, extra func() (release func())) error {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()

	early := map[int]*earlyCopy{}
	for i := range count {
		begun := early[i]
		if delete(early, i); begun != nil {
			begun.admit()
		}
		for next := i + 1 + len(early); next < count; next++ {
			release := extra()
			if release == nil {
				break
			}
			e := &earlyCopy{ctx: ctx, w: w, release: sync.OnceFunc(release), turn: make(chan struct{}), result: make(chan error, 1)}
			early[next] = e
			running.Go(func() { e.run(copierOf(next)) })
		}
		var err error
		if begun != nil {
			err = <-begun.result
		} else {
			err = copierOf(i)(ctx, w)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// earlyCopy is a copier that has begun before its turn.
type earlyCopy struct {
	ctx     context.Context
	w       io.Writer
	release func()
	turn    chan struct{}
	result  chan error
}

func (e *earlyCopy) run(copy Copier) {
	defer e.release()
	e.result <- guard.Do(func() error { return copy(e.ctx, e) })
}

// admit lets it write. It is now the read's own fetch, and no longer an extra one.
func (e *earlyCopy) admit() {
	e.release()
	close(e.turn)
}

func (e *earlyCopy) Write(p []byte) (int, error) {
	select {
	case <-e.turn:
		return e.w.Write(p)
	case <-e.ctx.Done():
		return 0, errs.Interrupted(e.ctx, errs.ErrUnfinished)
	}
}
