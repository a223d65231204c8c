package gather

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// EncodingCheck names the files of one group whose encoding is to be checked.
type EncodingCheck struct {
	Group   group.ID
	Places  group.List // valid, and all under one code
	Sources []api.Source
	Rate    float64       // the most bytes of blocks to read in a second
	Grace   time.Duration // as in [Job]
}

// CheckEncodings reads k proved blocks of each stripe of some files, encodes them
// again, and compares the n slots with their roots. It returns the wrong slots of
// each file that it could read, by offset. It holds one batch at a time.
//
// Any k slots of a rightly encoded file give all the others, so no host can make
// one seem wrong. Where the blocks do not give the content that the file's ID names, it reads all
// that there are of that stripe, and looks for k that do. The slots that differ from that content's are
// the wrong ones. If no choice that it tries gives the content, all count as wrong: unless many
// were missing, and then the file counts as unread.
func (g *Gatherer) CheckEncodings(ctx context.Context, check EncodingCheck) (map[int64]group.Indexes, error) {
	wrong := map[int64]group.Indexes{}
	if len(check.Places) == 0 {
		return wrong, nil
	}
	r, err := g.newRun(check.Group, check.Places[0].Entry.Code, func() []api.Source { return check.Sources })
	if err != nil {
		return nil, err
	}
	r.limitWaits(check.Grace)
	ctx = rpc.WithClass(ctx, rpc.Repair)
	files := slices.DeleteFunc(r.files(ctx, check.Places), func(f *file) bool { return f.head() == nil })

	for _, f := range files {
		if f.layout.Stripes() == 0 { // Its head is all that there is to read.
			wrong[f.Offset] = newEncoder(f).wrongSlots()
		}
	}
	q, unread, encoders := proved(r.code, noTarget), map[*file]bool{}, map[*file]*encoder{}
	for batch := range r.batches(q, stripesOf(files, unread)) {
		began, rows := time.Now(), r.race(ctx, q, batch)
		var spoiled []*row
		for _, w := range rows {
			if w.number == 0 {
				encoders[w.file] = newEncoder(w.file)
			}
			if e := encoders[w.file]; !unread[w.file] && e.verifier != nil && q.satisfies(w) {
				if _, ok := r.content(e.verifier, w, w.pieces); !ok {
					spoiled = append(spoiled, w)
				}
			}
		}
		r.readAllBlocks(ctx, spoiled)
		bytes := 0
		for _, w := range rows {
			bytes += w.has.count() * w.blockLen()
			e := encoders[w.file]
			if unread[w.file] = unread[w.file] || e.add(r, w) != nil; !unread[w.file] && w.number+1 == w.file.layout.Stripes() {
				wrong[w.file.Offset] = e.wrongSlots()
				delete(encoders, w.file)
			}
		}
		if !pause.For(ctx, time.Duration(float64(bytes)/check.Rate*float64(time.Second))-time.Since(began)) {
			break
		}
	}
	if ctx.Err() != nil { // or a file would be written off whole for want of the blocks that were on their way
		return nil, context.Cause(ctx)
	}
	return wrong, nil
}

// encoder hashes all n slots of a file as its stripes come, in order.
type encoder struct {
	file     *file
	slots    []slot.BodyHasher
	verifier *slot.Verifier // nil once the content could not be found
}

func newEncoder(f *file) *encoder {
	e := &encoder{file: f}
	e.verifier, _ = slot.NewVerifier(f.Entry, f.head().Tree)
	for range f.Entry.Code.N {
		e.slots = append(e.slots, f.layout.NewBodyHasher())
	}
	return e
}

// add takes the next stripe. It fails if the row has too few blocks to tell what it should be.
func (e *encoder) add(r *run, w *row) error {
	if w.has.count() < r.code.K {
		return ErrTooFew
	}
	stripe, err := e.stripeOf(r, w)
	if err != nil {
		return err
	}
	blocks := slices.Collect(slices.Chunk(make([]byte, r.code.N*w.blockLen()), w.blockLen()))
	if err := r.coder.Encode(blocks, stripe.Padded); err != nil {
		return err
	}
	for i, block := range blocks {
		if _, err := e.slots[i].Write(block); err != nil {
			return err
		}
	}
	return nil
}

// stripeOf returns the file's stripe if a row gives it. Otherwise it gives the content up, and
// returns what the row's first k blocks give.
func (e *encoder) stripeOf(r *run, w *row) (slot.Decoded, error) {
	if e.verifier != nil {
		if stripe, found := r.findContent(e.verifier, w); found {
			return stripe, nil
		} else if 2*(r.code.N-w.has.count()) > r.code.N-r.code.K {
			return stripe, ErrTooFew
		}
	}
	e.verifier = nil
	return e.file.layout.Decode(nil, w.number, w.pieces)
}

// wrongSlots returns the slots whose roots are not those in the file's head. If there are
// any, and the content was not found, there is no telling which are right.
func (e *encoder) wrongSlots() (wrong group.Indexes) {
	for i, h := range e.slots {
		if root, err := h.Sum(); err == nil && root != e.file.head().Roots[i] {
			wrong.Add(i)
		}
	}
	if wrong != nil && e.verifier == nil {
		return group.AllIndexes(len(e.slots))
	}
	return wrong
}
