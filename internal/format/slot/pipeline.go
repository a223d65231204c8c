package slot

import (
	"cmp"
	"fmt"
	"io"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// pipeline reads a file's stripes in order, and encodes several at once.
type pipeline struct {
	entry Entry
	each  func(*EncodedStripe) error       // is called on the goroutine that encoded the stripe
	use   func(run []*EncodedStripe) error // is then given the stripes in order, one or more at a time
}

// runsAtOnce share a pipeline's width: one is being used, while the next are read and encoded.
const runsAtOnce = 3

// run holds up to width stripes at once. It returns when no goroutine reads r any more.
func (p pipeline) run(r io.Reader, width int) error {
	if width < runsAtOnce {
		return p.runInTurn(r)
	}
	type run struct {
		stripes  []*EncodedStripe
		encoding errgroup.Group
	}
	var failed atomic.Bool
	runs, count, length := make(chan *run, runsAtOnce-2), stripes(p.entry.Size), width/runsAtOnce
	var readErr, err error
	go func() {
		defer close(runs)
		for next := int64(0); next < count && readErr == nil && !failed.Load(); {
			run := new(run)
			for ; next < count && readErr == nil && len(run.stripes) < length; next++ {
				var s *EncodedStripe
				if s, readErr = p.read(r, next); readErr == nil {
					run.stripes = append(run.stripes, s)
					run.encoding.Go(func() error { return p.encode(s) })
				}
			}
			if len(run.stripes) > 0 {
				runs <- run
			}
		}
	}()
	for run := range runs {
		if err = cmp.Or(err, run.encoding.Wait()); err == nil {
			err = p.use(run.stripes)
		}
		failed.Store(err != nil)
		for _, s := range run.stripes {
			s.Release()
		}
	}
	return cmp.Or(err, readErr)
}

// runInTurn takes one stripe at a time, and starts no goroutine.
func (p pipeline) runInTurn(r io.Reader) error {
	for i := range stripes(p.entry.Size) {
		s, err := p.read(r, i)
		if err != nil {
			return err
		} else if err = p.encode(s); err == nil {
			err = p.use([]*EncodedStripe{s})
		}
		if s.Release(); err != nil {
			return err
		}
	}
	return nil
}

func (p pipeline) read(r io.Reader, i int64) (*EncodedStripe, error) {
	s := p.entry.Layout().newStripe(i)
	if n, err := io.ReadFull(r, s.data); err != nil {
		return nil, fmt.Errorf("read byte %d of %d: %w", i*erasure.StripeSize+int64(n), p.entry.Size, unexpected(err))
	}
	return s, nil
}

func (p pipeline) encode(s *EncodedStripe) (err error) {
	if s.Codeword, err = p.entry.Code.EncodeInPlace(*s.buffer, len(s.data)); err != nil {
		return err
	}
	return p.each(s)
}
