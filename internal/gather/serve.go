package gather

import (
	"encoding/binary"
	"io"
	"math"

	"github.com/ferrowood/holdfast/internal/erasure"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Reply is a host's side of [wire.ReadShelf], for one request.
type Reply struct {
	// Slot opens the slot at an offset of the shelf asked for.
	Slot func(offset int64) (*slot.Stored, error)
	// Failed is told of each slot that could not be served in full, and why.
	Failed func(offset int64, err error)
	// Load is the number of other reads that the host is serving.
	Load int

	w            io.Writer
	block, share []byte
}

// maxPieces bounds the work of one request. Our own ask for at most a batch.
const maxPieces = 4096

// Send writes the reply to req. Whatever is missing or damaged is left out
// piece by piece, so the rest of a slot still serves.
func (r *Reply) Send(w io.Writer, req wire.ReadRequest) error {
	pieces, err := countPieces(req)
	if err != nil {
		return err
	}
	r.w = w
	if _, err := w.Write([]byte{byte(min(r.Load, math.MaxUint8))}); err != nil {
		return err
	}
	if f, ok := w.(interface{ Flush() error }); ok && pieces > 1 {
		// A long reply may wait its turn: let the reader know that we are here.
		if err := f.Flush(); err != nil {
			return err
		}
	}
	for _, span := range req.Spans {
		if err := r.sendSpan(req, span); err != nil {
			return err
		}
	}
	return nil
}

func countPieces(req wire.ReadRequest) (n int64, err error) {
	if req.Form > wire.Heads || len(req.Spans) > wire.MaxSpans {
		return 0, wire.Errorf(wire.Usage, "a read of form %d and %d spans", req.Form, len(req.Spans))
	}
	for _, s := range req.Spans {
		if s.From < 0 || s.To <= s.From || s.To-s.From > maxPieces-n || req.Form == wire.Heads && s.To != 1 {
			return 0, wire.Errorf(wire.Usage, "a read of pieces %d to %d: ask for at most %d in all", s.From, s.To, maxPieces)
		}
		n += s.To - s.From
	}
	return n, nil
}

func (r *Reply) sendSpan(req wire.ReadRequest, span wire.Span) error {
	next, failure := r.open(req, span)
	for n := span.From; n < span.To; n++ {
		var piece []byte
		if next != nil {
			var err error
			if piece, err = next(n); err != nil {
				piece, failure = nil, err
			}
		}
		if _, err := r.w.Write(binary.BigEndian.AppendUint32(nil, uint32(len(piece)))); err != nil {
			return err
		}
		if _, err := r.w.Write(piece); err != nil {
			return err
		}
	}
	if failure != nil {
		r.Failed(span.Offset, failure)
	}
	return nil
}

// open returns what makes a span's pieces, to be called for each in turn. It is
// nil if the shelf does not hold what the span names.
func (r *Reply) open(req wire.ReadRequest, span wire.Span) (func(n int64) ([]byte, error), error) {
	stored, err := r.Slot(span.Offset)
	if err != nil || [8]byte(stored.Entry.Root[:]) != span.Root {
		return nil, err
	}
	code := stored.Entry.Code
	switch {
	case req.Form == wire.Heads:
		return func(int64) ([]byte, error) { return encodedHead(stored) }, nil
	case span.To > stored.Entry.Layout().Stripes(), req.Target < 0, req.Target >= code.N:
		return nil, nil
	case req.Form == wire.ProvedBlocks:
		return stored.ProvedBlock, nil
	case req.Form == wire.Blocks || req.Target == stored.Index:
		return r.blocks(stored, span), nil
	}
	coder, err := erasure.For(code)
	if err != nil {
		return nil, err
	}
	next := r.blocks(stored, span)
	return func(n int64) ([]byte, error) {
		block, err := next(n)
		if err != nil {
			return nil, err
		}
		r.share = sized(r.share, coder.ShareSize(len(block)))
		return r.share, coder.Share(r.share, block, stored.Index, req.Target)
	}, nil
}

func encodedHead(stored *slot.Stored) ([]byte, error) {
	head, err := stored.Head()
	if err != nil {
		return nil, err
	}
	return head.Encode(), nil
}

func (r *Reply) blocks(stored *slot.Stored, span wire.Span) func(n int64) ([]byte, error) {
	var blocks *slot.ProvedReader
	return func(n int64) ([]byte, error) {
		if blocks == nil {
			blocks = stored.Blocks(n, span.To)
		}
		block, err := blocks.Next(r.block)
		if err != nil {
			blocks = nil // Start afresh beyond a bad sector.
			return nil, err
		}
		r.block = block
		return block, nil
	}
}

// sized returns a buffer of n bytes: buf, if that is large enough.
func sized(buf []byte, n int) []byte {
	if cap(buf) < n {
		return make([]byte, n)
	}
	return buf[:n]
}
