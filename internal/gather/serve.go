package gather

import (
	"encoding/binary"
	"errors"
	"io"
	"iter"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Reply is a host's side of [api.ReadShelf], for one request.
type Reply struct {
	// Self signs for shares.
	Self *identity.Self
	// Slot opens the slot at an offset of the shelf asked for.
	Slot func(offset int64) (*slot.Stored, error)
	// Plan, if not nil, is told of ranges of the shelf that are best read together.
	Plan func(from, to int64)
	// Failed is told of each slot that could not be served in full, and why.
	Failed func(offset int64, err error)
	Load   api.Load
	// Permitted means that the request has a good [api.SharePermit].
	Permitted bool

	w       io.Writer
	proofs  []byte // of the shares sent so far
	receipt api.Receipt
}

// maxPieces bounds the work of one request. Our own ask for at most a batch.
const maxPieces = 4096

// Send writes the reply to req. Whatever is missing or damaged is left out
// piece by piece, so the rest of a slot still serves.
func (r *Reply) Send(w io.Writer, req api.ReadRequest) error {
	pieces, err := countPieces(req)
	if err != nil {
		return err
	}
	r.w, r.proofs, r.receipt = w, nil, api.Receipt{Index: req.Shelf.Index, Target: req.Target}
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
		return r.sendPiece(append(r.proofs, identity.Signature(r.Self, r.receipt)...))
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
	stored, failure := r.Slot(span.Offset)
	pieces, n := noPieces(span), span.From
	if failure == nil && [8]byte(stored.Entry.Root[:]) == span.Root {
		r.plan(req, span, stored)
		pieces = r.pieces(req, span, stored)
	}
	for piece, err := range pieces {
		if err != nil {
			piece, failure = nil, err
		} else if piece != nil && req.Form == api.Shares {
			r.receipt.Add(stored.Entry.Root, n, piece)
		}
		if n++; req.Strict && mayPass(failure) {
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

func (r *Reply) plan(req api.ReadRequest, span api.Span, stored *slot.Stored) {
	var extents []merkle.Range
	switch {
	case r.Plan == nil || req.Form == api.Heads:
	case req.Form == api.Shares:
		extents = stored.ShareExtents(req.Target, span.From, span.To)
	default:
		extents = stored.BlockExtents(span.From, span.To)
	}
	for _, e := range extents {
		r.Plan(e.From, e.To)
	}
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

// pieces yields a piece or an error for each stripe of a span. Each comes from bytes that
// were just checked against the root, so an honest host never signs for its rot.
func (r *Reply) pieces(req api.ReadRequest, span api.Span, stored *slot.Stored) iter.Seq2[[]byte, error] {
	switch {
	case req.Form == api.Heads:
		return func(yield func([]byte, error) bool) { yield(encodedHead(stored)) }
	case span.To > stored.Entry.Layout().Stripes(), stored.Entry.Code.ShareSymbols(req.Target) == 0, req.Trim < 0, req.Trim > stored.Entry.Code.MaxTrim():
		return noPieces(span)
	case req.Form == api.ProvedBlocks:
		return stored.ProvedBlocks(span.From, span.To)
	case req.Form == api.Blocks && req.Data:
		if from, to := stored.Entry.Code.DataLanes(stored.Index); from == to {
			return noPieces(span)
		}
		return stored.Data(span.From, span.To)
	case req.Form == api.Blocks && req.Trim > 0:
		return trimmedBlocks(stored, span.From, span.To, req.Trim)
	case req.Form == api.Blocks || req.Target == stored.Index:
		return stored.Blocks(span.From, span.To)
	case stored.Entry.Code.SharesAreSymbols() && !r.Permitted:
		return noPieces(span)
	}
	return stored.Shares(req.Target, span.From, span.To, &r.proofs)
}

// noPieces is for a span that the shelf does not have.
func noPieces(span api.Span) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for n := span.From; n < span.To && yield(nil, nil); n++ {
		}
	}
}

func encodedHead(stored *slot.Stored) ([]byte, error) {
	head, err := stored.Head()
	if err != nil {
		return nil, err
	}
	return head.Encode(), nil
}
