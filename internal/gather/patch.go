package gather

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// patchShares asks k helpers for what stands in for some of a target's shares.
func patchShares(c erasure.Code, target, missing int) query {
	return query{
		form: api.Shares, need: c.K, target: c.PatchTarget(missing), hasFallback: true,
		admits: func(s api.Source) bool { return !s.Silent && s.Index != target },
	}
}

// patch makes the blocks whose rows have too few shares, but at least q.least. At 8 of 24 each share
// that is missing adds 0.44 bytes for each byte made, where k whole blocks would take 8.
func (m *rebuild) patch(ctx context.Context, q query, rows []*row, blocks []*made) {
	var short []*made
	missing := 0
	for i, w := range rows {
		if q.least > 0 && !q.satisfies(w) && w.has.count() >= q.least {
			blocks[i].row = w
			short, missing = append(short, blocks[i]), max(missing, q.need-w.has.count())
		}
	}
	if len(short) == 0 {
		return
	}
	patches := patchShares(m.code, q.target, missing)
	for part, stripes := range m.parts(patches, short) {
		rows := m.race(ctx, patches, stripes)
		room := roomFor(rows, patches.satisfies)
		for i, patch := range rows {
			b := part[i]
			if patches.satisfies(patch) {
				b.block, b.claims = room[i], append(claimsIn(b.row), claimsIn(patch)...)
				b.err = m.coder.(erasure.Patcher).Patch(b.block, b.row.pieces, patch.pieces, q.target)
			}
			b.row.pieces = nil
		}
	}
}
