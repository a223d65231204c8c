package gather

import (
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Reply is a host's side of [api.ReadShelf], for one request.
type Reply struct {
	// Self signs for shares.
	Self *identity.Self
	// Slot opens the slot at an offset of the shelf asked for.
	Slot func(offset int64) (*slot.Stored, error)
	// Failed is told of each slot that could not be served in full, and why.
	Failed func(offset int64, err error)
	Load   api.Load

	w            io.Writer
	block, share []byte
	receipt      api.Receipt
}

var blockBuffers = sync.Pool{New: func() any { return new([]byte) }}

// maxPieces bounds the work of one request. Our own ask for at most a batch.
const maxPieces = 4096

// Send writes the reply to req. Whatever is missing or damaged is left out
// piece by piece, so the rest of a slot still serves.
func (r *Reply) Send(w io.Writer, req api.ReadRequest) error {
	pieces, err := countPieces(req)
	if err != nil {
		return err
	}
	block := blockBuffers.Get().(*[]byte)
	defer func() { *block = r.block; blockBuffers.Put(block) }()
	r.block = *block
	r.w, r.receipt = w, api.Receipt{Index: req.Shelf.Index, Target: req.Target}
	if _, err := w.Write(r.Load[:]); err != nil {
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
	if req.Form == api.Shares {
		return r.sendPiece(identity.Signature(r.Self, r.receipt))
	}
	return nil
}

func countPieces(req api.ReadRequest) (n int64, err error) {
	if req.Form > api.Heads || len(req.Spans) > api.MaxSpans {
		return 0, rpc.Errorf(rpc.Usage, "a read of form %d and %d spans", req.Form, len(req.Spans))
	}
	for _, s := range req.Spans {
		if s.From < 0 || s.To <= s.From || s.To-s.From > maxPieces-n || req.Form == api.Heads && s.To != 1 {
			return 0, rpc.Errorf(rpc.Usage, "a read of pieces %d to %d: ask for at most %d in all", s.From, s.To, maxPieces)
		}
		n += s.To - s.From
	}
	return n, nil
}

func (r *Reply) sendSpan(req api.ReadRequest, span api.Span) error {
	var next func(n int64) ([]byte, error)
	stored, failure := r.Slot(span.Offset)
	if failure == nil && [8]byte(stored.Entry.Root[:]) == span.Root {
		next, failure = r.pieces(req, span, stored)
	}
	for n := span.From; n < span.To; n++ {
		var piece []byte
		if next != nil {
			var err error
			if piece, err = next(n); err != nil {
				piece, failure = nil, err
			} else if req.Form == api.Shares {
				r.receipt.Add(stored.Entry.Root, n, piece)
			}
		}
		if req.Strict && mayPass(failure) {
			return failure
		} else if err := r.sendPiece(piece); err != nil {
			return err
		}
	}
	if failure != nil {
		r.Failed(span.Offset, failure)
	}
	return nil
}

// mayPass reports whether an error from reading a slot leaves open what the disk holds.
func mayPass(err error) bool {
	return err != nil && !errors.Is(err, slot.ErrAbsent) && !errors.Is(err, slot.ErrDamaged) && !errors.Is(err, io.ErrUnexpectedEOF)
}

func (r *Reply) sendPiece(piece []byte) error {
	_, err := r.w.Write(binary.BigEndian.AppendUint32(nil, uint32(len(piece))))
	if err == nil {
		_, err = r.w.Write(piece)
	}
	return err
}

// pieces returns what makes a span's pieces, to be called for each in turn. It
// is nil if the slot has no such pieces. Each comes from a block that was just
// checked against the root, so an honest host never signs for its rot.
func (r *Reply) pieces(req api.ReadRequest, span api.Span, stored *slot.Stored) (func(n int64) ([]byte, error), error) {
	code := stored.Entry.Code
	switch {
	case req.Form == api.Heads:
		return func(int64) ([]byte, error) { return encodedHead(stored) }, nil
	case span.To > stored.Entry.Layout().Stripes(), req.Target < 0, req.Target >= code.N:
		return nil, nil
	case req.Form == api.ProvedBlocks:
		return stored.ProvedBlock, nil
	case req.Form == api.Blocks || req.Target == stored.Index:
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

func (r *Reply) blocks(stored *slot.Stored, span api.Span) func(n int64) ([]byte, error) {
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
