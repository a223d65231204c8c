package gather

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

// Fetch writes the bytes in [from, to) of a file to w, and returns how many it
// wrote. All of them were first checked against the content ID, so after an
// error the caller may go on from there, with another location if it has one.
// The error is [ErrTooFew], [ErrFalse], or that of ctx or w.
func (g *Gatherer) Fetch(ctx context.Context, loc api.Location, w io.Writer, from, to int64) (written int64, err error) {
	entry := loc.Place.Entry
	if err := entry.Validate(); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrFalse, err)
	}
	if from < 0 || from > to || to > entry.Size {
		return 0, rpc.Errorf(rpc.Usage, "a file of %d bytes has no bytes %d to %d", entry.Size, from, to)
	}
	r, err := g.newRun(loc.Group, entry.Code, func() []api.Source { return loc.Sources })
	if err != nil {
		return 0, err
	}
	if longer, ok := ctx.Value(silenceTimeoutKey{}).(time.Duration); ok {
		r.silenceTimeout = max(r.silenceTimeout, longer)
	}
	defer func() {
		if errors.Is(err, ErrTooFew) && r.gaveUp() {
			err = fmt.Errorf("%w; %w", err, ErrLate)
		}
	}()
	f := newFetch(r, loc.Place)
	if entry.Size == 0 {
		_, err := f.verifier()
		return 0, err
	} else if from == to {
		return 0, nil
	}
	written, err = f.copy(ctx, w, from, to)
	if err != nil {
		return written, cmp.Or(context.Cause(ctx), err)
	}
	return written, nil
}

type silenceTimeoutKey struct{}

// WithSilenceTimeout makes a fetch wait at least d for a silent host that it cannot do without.
func WithSilenceTimeout(ctx context.Context, d time.Duration) context.Context {
	return context.WithValue(ctx, silenceTimeoutKey{}, d)
}

// fetch is a run over one file.
type fetch struct {
	*run
	file     *file
	polled   atomic.Int64 // see [fetch.pollIfCrowded]; in Unix nanoseconds
	verifier func() (*slot.Verifier, error)

	dataFailed atomic.Bool // a read of data lanes has, so it asks for them no more
}

func newFetch(r *run, place group.Place) *fetch {
	f := &fetch{run: r, file: newFile(place)}
	r.reader, r.awaitsRoom = true, r.options.Rate > 0
	if place.Entry.Size > batchBytes || place.Entry.Kind == slot.Part {
		r.sourceOrder = rand.Perm(r.code.N)
	}
	var verifier *slot.Verifier
	var err error
	prepare := once(func() { verifier, err = f.newVerifier() })
	f.verifier = func() (*slot.Verifier, error) { prepare(); return verifier, err }
	return f
}

func (f *fetch) copy(ctx context.Context, w io.Writer, from, to int64) (written int64, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var beside guard.Group
	defer beside.Wait()
	defer cancel()
	f.shareHeads(ctx, f.file)
	if f.file.layout.HasTree() {
		beside.Go(func() { f.file.head() })
	}

	defer f.fastFetch.CompareAndSwap(f, nil)
	if f.narrow = f.options.MaxReadAhead > 0; f.narrow {
		f.widen()
		defer func() {
			if !f.narrow {
				<-f.readAheads
			}
		}()
	}
	for batch := range f.readInWindow(ctx, from/erasure.StripeSize, (to-1)/erasure.StripeSize+1) {
		for _, data := range batch.stripes {
			skip := (from + written) % erasure.StripeSize
			n, err := w.Write((*data)[skip:min(int64(len(*data)), skip+to-from-written)])
			stripeBuffers.Put(data)
			if written += int64(n); err != nil {
				cancel()
				return written, err
			}
		}
		if batch.err != nil {
			cancel()
			return written, batch.err
		}
	}
	return written, nil
}

// widen lets a narrow fetch read ahead, if few enough others do.
func (f *fetch) widen() {
	select {
	case f.readAheads <- struct{}{}:
		f.narrow = false
	default:
	}
}

// width returns how many batches to have under way without borrowing.
func (f *fetch) width() int {
	if f.narrow {
		f.widen() // for the next batch
		return 1
	}
	if f.file.Entry.Size > MaxMemory && f.inflow.processorBound() && (f.fastFetch.CompareAndSwap(nil, f) || f.fastFetch.Load() == f) {
		return fastLookahead
	}
	return lookahead
}

func (f *fetch) newVerifier() (*slot.Verifier, error) {
	var tree []byte
	if f.file.layout.HasTree() {
		head := f.file.head()
		if head == nil {
			return nil, errNoHead
		}
		tree = head.Tree
	}
	v, err := slot.NewVerifier(f.file.Entry, tree)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrFalse, err)
	}
	return v, nil
}

var errNoHead = fmt.Errorf("%w: none gave the file's head", ErrTooFew)

// fetched is the checked stripes of a batch, up to the first that failed.
type fetched struct {
	stripes []*[]byte // from stripeBuffers
	err     error
}

var stripeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// readBatch reads a batch, and reads again any stripes that do not match the content ID: first from any k
// proved blocks, then from the first k alone, which take no arithmetic and so are the least likely to be wrongly encoded, and
// last from all that there are.
func (f *fetch) readBatch(ctx context.Context, batch []stripe) fetched {
	f.pollIfCrowded(ctx, batch)
	first := batch[0].number
	good := make([]*[]byte, len(batch))
	unproved := make([][]claim, len(batch))
	suspects := suspects{}
	defer f.askSuspects(ctx, suspects)
	result := func(err error) fetched {
		if i := slices.Index(good, nil); i >= 0 {
			return fetched{good[:i], err}
		}
		return fetched{good, nil}
	}

	var failed []*row
	for try, q := range []query{blocks(f.code), proved(f.code, noTarget), provedData(f.code, noTarget)} {
		if q.checked() && f.file.head() == nil {
			return result(errNoHead)
		}
		var rows []*row
		if q.checked() {
			rows = f.race(ctx, q, batch)
		} else {
			rows = f.raceUnproved(ctx, batch)
		}
		batch, failed = nil, nil
		for _, w := range rows {
			i := w.number - first
			if !q.satisfies(w) && (try == 1 || try == 0 && f.liarsCaught() == 0) {
				return result(f.tooFew(w))
			}
			data, err := f.decode(w)
			switch {
			case err != nil:
				return result(err)
			case data != nil:
				good[i] = data
				f.compare(unproved[i], w, suspects)
				w.recycle()
			case !q.checked():
				unproved[i] = claimsIn(w)
				fallthrough
			default:
				batch, failed = append(batch, w.stripe), append(failed, w)
			}
		}
		if len(batch) == 0 {
			return result(nil)
		}
	}
	// The first is searched alone, as one stripe is enough to show that a file is false.
	for _, rows := range [][]*row{failed[:1], failed[1:]} {
		f.readAllBlocks(ctx, rows)
		for _, w := range rows {
			var err error
			if good[w.number-first], err = f.decodeMiscoded(w); err != nil {
				return result(err)
			}
		}
	}
	return result(nil)
}

// tooFew returns the error for a row that a race could not fill.
func (f *fetch) tooFew(w *row) error {
	err := fmt.Errorf("%w: %d of the %d blocks needed for stripe %d", ErrTooFew, w.has.count(), f.code.K, w.number)
	if w.lacking && !f.gaveUp() {
		return fmt.Errorf("%w; %w", err, ErrLacking)
	}
	return err
}

// decodeMiscoded returns the stripe that some k of a row's proved blocks give. If it finds
// none, and the first k were all there, the stored file is false.
func (f *fetch) decodeMiscoded(w *row) (*[]byte, error) {
	verifier, err := f.verifier()
	if err != nil {
		return nil, err
	}
	if stripe, found := f.findContent(verifier, w); found {
		return new(stripe.Data()), nil
	}
	if slices.Contains(w.from[:f.code.K], nil) {
		return nil, fmt.Errorf("%w: the %d blocks at hand do not give stripe %d", ErrTooFew, w.has.count(), w.number)
	}
	return nil, fmt.Errorf("%w: stripe %d", ErrFalse, w.number)
}

// decode returns the stripe that a row gives, or nil if that is not the content.
func (f *fetch) decode(w *row) (*[]byte, error) {
	verifier, err := f.verifier()
	if err != nil || w.has.count() < f.code.K {
		return nil, err
	}
	data := stripeBuffers.Get().(*[]byte)
	stripe, err := f.decodeRow(*data, w)
	if err != nil {
		return nil, err
	}
	if *data = stripe.Data(); verifier.Check(w.number, *data) != nil {
		stripeBuffers.Put(data)
		return nil, nil
	}
	return data, nil
}
