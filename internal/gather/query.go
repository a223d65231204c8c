package gather

import (
	"bytes"
	"iter"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// query says what to read for each stripe, and how much of it is enough.
type query struct {
	form        api.Form
	need        int                   // pieces, of distinct indexes
	least       int                   // unless zero, so many pieces are worth having even if there cannot be enough
	target      int                   // an index whose piece is enough by itself, or noTarget
	admits      func(api.Source) bool // nil for every source
	trim        int                   // of one request for blocks; see trim.go
	data        bool                  // only the data lanes of the first k blocks; see trim.go
	hasFallback bool                  // the caller has another query to try, so a stalled source is not waited for
}

const noTarget = -1

func heads() query { return query{form: api.Heads, need: 1, target: noTarget} }

func blocks(c erasure.Code) query { return query{form: api.Blocks, need: c.K, target: noTarget} }

func shares(c erasure.Code, target int) query {
	q := query{form: api.Shares, need: c.D, target: target, hasFallback: c.D > c.K}
	if c.MaxPatch() > 0 {
		q.least = c.D - c.MaxPatch()
	}
	if q.hasFallback {
		// To wait out each silent host in turn takes longer than k blocks do.
		q.admits = func(s api.Source) bool { return !s.Silent || s.Index == target }
	}
	return q
}

func proved(c erasure.Code, target int) query {
	return query{form: api.ProvedBlocks, need: c.K, target: target}
}

// provedData takes only the first k blocks, as the others may be wrongly encoded.
func provedData(c erasure.Code, target int) query {
	q := proved(c, target)
	q.admits = func(s api.Source) bool { return s.Index < c.K || s.Index == target }
	return q
}

func provedBy(source api.Source) query {
	return query{
		form: api.ProvedBlocks, need: 1, target: noTarget, hasFallback: true,
		admits: func(s api.Source) bool { return s == source },
	}
}

// checked reports whether each piece is checked against the root as it comes.
func (q query) checked() bool { return q.form == api.ProvedBlocks || q.form == api.Heads }

// suits reports whether a source is worth asking for its slot of a file.
func (q query) suits(f *file, s api.Source) bool {
	if q.form == api.Shares && s.Pooled() && s.Index != q.target && f.Entry.Code.SharesAreSymbols() {
		return false // Our permit is for one group.
	}
	_, has := s.OffsetOf(f.Offset)
	return has && (q.form == api.Heads || s.Index == q.target || !f.writtenOff.Has(s.Index) && !f.writtenOff.Has(q.target))
}

func (q query) enough(have *indexes) bool {
	return have.count() >= q.need || q.target != noTarget && have.has(q.target)
}

func (q query) satisfies(w *row) bool { return q.enough(&w.has) }

// worthWaiting reports whether a row that is not full has anything to gain from the pieces that it may still get.
func (q query) worthWaiting(w *row, possible *indexes) bool {
	return q.enough(possible) || q.least > 0 && possible.count() >= q.least && *possible != w.has
}

// worth returns how many bytes of a slot one piece goes towards making.
func (q query) worth(s stripe, index int) int {
	switch code := s.file.Entry.Code; {
	case q.form == api.Heads:
		return int(s.file.layout.Head())
	case q.target >= code.N: // All the patch shares together are worth the shares that are missing.
		return s.blockLen() * code.ShareSymbols(q.target) / code.D / q.need
	case index == q.target:
		return s.blockLen()
	}
	return s.blockLen() / q.need
}

// message returns the request for some stripes, by rising offset, of one shelf.
func (r *run) message(q query, source api.Source, stripes []stripe) api.ReadRequest {
	req := api.ReadRequest{Shelf: source.ShelfOf(r.group), Form: q.form, Strict: r.strict, Trim: q.trim, Data: q.data}
	if q.form == api.Shares {
		req.Target, req.Permit = q.target, r.permit()
	}
	for from, to := range spansOf(stripes) {
		first := stripes[from]
		offset, _ := source.OffsetOf(first.file.Offset)
		req.Spans = append(req.Spans, api.Span{Offset: offset, Root: [8]byte(first.file.Entry.Root[:]), From: first.number, To: stripes[to-1].number + 1})
	}
	return req
}

// spansOf yields the bounds of each run of one file's consecutive stripes.
func spansOf(stripes []stripe) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		from := 0
		for i, s := range stripes {
			if i+1 < len(stripes) && stripes[i+1] == (stripe{s.file, s.number + 1}) {
				continue
			} else if !yield(from, i+1) {
				return
			}
			from = i + 1
		}
	}
}

// partSize returns the length of a usual piece, without its proof.
func (r *run) partSize(q query, s stripe) int {
	switch q.form {
	case api.Heads:
		return int(s.file.layout.Head())
	case api.Shares:
		return r.code.ShareSymbols(q.target) * r.coder.ShareSize(s.blockLen())
	}
	return s.blockLen() - q.trim*r.coder.ShareSize(s.blockLen())
}

// pieceSize returns the length of one source's piece, without its proof.
func (r *run) pieceSize(q query, s stripe, index int) int64 {
	if index == q.target {
		return int64(s.blockLen())
	} else if from, to := r.code.DataLanes(index); q.data {
		return int64((to - from) * r.coder.ShareSize(s.blockLen()))
	}
	return int64(r.partSize(q, s))
}

// check checks as much of a piece as its form allows, and strips its proof. It
// returns nil for a wrong one.
func (r *run) check(q query, s stripe, index int, piece []byte) []byte {
	var err error
	switch {
	case q.form == api.ProvedBlocks:
		piece, err = slot.NewProvedReader(bytes.NewReader(piece), *s.file.head(), index, s.number, s.number+1).Next(nil)
	case int64(len(piece)) != r.pieceSize(q, s, index):
		return nil
	case q.form == api.Heads:
		_, err = slot.ReadHead(bytes.NewReader(piece), s.file.Entry)
	}
	if err != nil {
		return nil
	}
	return piece
}

// headIn returns the head in a row of heads, or nil.
func headIn(w *row) *slot.Head {
	for _, piece := range w.pieces {
		if piece == nil {
			continue
		}
		if head, err := slot.ReadHead(bytes.NewReader(piece), w.file.Entry); err == nil {
			return &head
		}
	}
	return nil
}
