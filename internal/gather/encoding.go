package gather

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/merkle"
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
// one seem wrong. If the blocks also give the content that the file's ID names,
// the slots that differ are the wrong ones. If no choice of k that was tried gives
// it, there is no telling which are right, and all count as wrong.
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

	// After any k, each half of the slots by itself: a single wrong slot is in only one.
	half := r.code.N / 2
	for _, admits := range []func(api.Source) bool{
		nil,
		func(s api.Source) bool { return s.Index < half },
		func(s api.Source) bool { return s.Index >= half },
	} {
		q := proved(r.code, noTarget)
		q.admits = admits
		results := r.encodeAgain(ctx, q, files, check.Rate)
		files = nil
		for _, e := range results {
			if wrong[e.file.Offset] = e.differing; e.differing != nil && !e.content {
				wrong[e.file.Offset], files = group.AllIndexes(r.code.N), append(files, e.file)
			}
		}
	}
	if ctx.Err() != nil { // or a file would be written off whole for want of a second look
		return nil, context.Cause(ctx)
	}
	return wrong, nil
}

// encoded is what came of encoding a file again from some k of its slots.
type encoded struct {
	file      *file
	content   bool          // they gave the content that its ID names
	differing group.Indexes // the slots whose roots are not those in its head
}

// encodeAgain returns a result for each of the files that q could read to its end.
func (r *run) encodeAgain(ctx context.Context, q query, files []*file, rate float64) (results []encoded) {
	unread := map[*file]bool{}
	var current *encoder
	for batch := range r.batches(q, stripesOf(files, unread)) {
		began, bytes := time.Now(), 0
		for _, w := range r.race(ctx, q, batch) {
			if w.number == 0 {
				current = newEncoder(w.file)
			}
			bytes += w.has.count() * w.blockLen()
			if unread[w.file] = unread[w.file] || current.add(r, w) != nil; !unread[w.file] && w.number+1 == w.file.layout.Stripes() {
				results = append(results, current.result())
			}
		}
		if !pause.For(ctx, time.Duration(float64(bytes)/rate*float64(time.Second))-time.Since(began)) {
			break
		}
	}
	return results
}

// encoder hashes all n slots of a file as its stripes come, in order.
type encoder struct {
	file     *file
	slots    []*merkle.Hasher
	verifier *slot.Verifier // nil once the file is known not to be its content
}

func newEncoder(f *file) *encoder {
	e := &encoder{file: f}
	e.verifier, _ = slot.NewVerifier(f.Entry.CID, f.Entry.Size, f.head().Tree)
	for range f.Entry.Code.N {
		e.slots = append(e.slots, merkle.NewHasher(f.layout.Body(), nil))
	}
	return e
}

// add takes the next stripe. It fails if the row has fewer than k blocks.
func (e *encoder) add(r *run, w *row) error {
	blocks := slices.Clone(w.pieces)
	if err := r.coder.Decode(blocks); err != nil {
		return err
	}
	_, length, _, size := e.file.layout.Stripe(w.number)
	// A wrong slot may spoil only the padding, which the content ID does not cover.
	data := slices.Concat(blocks[:r.code.K]...)
	if e.verifier != nil && (e.verifier.Check(w.number, data[:length]) != nil || slices.ContainsFunc(data[length:], func(b byte) bool { return b != 0 })) {
		e.verifier = nil
	}
	for i := r.code.K; i < r.code.N; i++ {
		blocks[i] = make([]byte, size)
	}
	if err := r.coder.Encode(blocks); err != nil {
		return err
	}
	for i, block := range blocks {
		if _, err := e.slots[i].Write(block); err != nil {
			return err
		}
	}
	return nil
}

func (e *encoder) result() encoded {
	result := encoded{file: e.file, content: e.verifier != nil}
	for i, h := range e.slots {
		if root, err := h.Sum(); err == nil && root != e.file.head().Roots[i] {
			result.differing.Add(i)
		}
	}
	return result
}
