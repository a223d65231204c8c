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
	each  func(*encodedStripe) error       // is called on the goroutine that encoded the stripe
	use   func(run []*encodedStripe) error // is then given the stripes in order, one or more at a time
}

// runsAtOnce share a pipeline's width: one is being used, while the next are read and encoded.
const runsAtOnce = 3

// encodedStripe is a stripe and its blocks, in one borrowed buffer.
type encodedStripe struct {
	number int64
	data   []byte // the file's own bytes
	padded []byte
	blocks [][]byte
	buffer *[]byte
}

// StripeMemory returns the bytes that a stripe holds while it is being encoded.
func (l Layout) StripeMemory() int {
	return l.code.Padded(erasure.StripeSize) + l.code.N*l.code.Block()
}

// run holds up to width stripes at once. It returns when no goroutine reads r any more.
func (p pipeline) run(r io.Reader, width int) error {
	if width < runsAtOnce {
		return p.runInTurn(r)
	}
	type run struct {
		stripes  []*encodedStripe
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
				var s *encodedStripe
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
			stripeBuffers.Put(s.buffer)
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
			err = p.use([]*encodedStripe{s})
		}
		if stripeBuffers.Put(s.buffer); err != nil {
			return err
		}
	}
	return nil
}

func (p pipeline) read(r io.Reader, i int64) (*encodedStripe, error) {
	l, code := p.entry.Layout(), p.entry.Code
	fileOff, fileLen, _, blockLen := l.Stripe(i)
	s := &encodedStripe{number: i, blocks: make([][]byte, code.N), buffer: borrow(&stripeBuffers, l.StripeMemory())}
	s.data, s.padded = (*s.buffer)[:fileLen], (*s.buffer)[:code.Padded(fileLen)]
	if n, err := io.ReadFull(r, s.data); err != nil {
		return nil, fmt.Errorf("read byte %d of %d: %w", fileOff+int64(n), p.entry.Size, unexpected(err))
	}
	clear(s.padded[fileLen:])
	for j := range s.blocks {
		s.blocks[j] = (*s.buffer)[len(s.padded)+j*blockLen:][:blockLen]
	}
	return s, nil
}

func (p pipeline) encode(s *encodedStripe) error {
	coder, err := erasure.For(p.entry.Code)
	if err != nil {
		return err
	} else if err := coder.Encode(s.blocks, s.padded); err != nil {
		return err
	}
	return p.each(s)
}
