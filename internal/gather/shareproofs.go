package gather

import (
	"context"
	"hash/maphash"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
)

// Under the lane code, the shares of a large file come with proofs. A reply whose proofs fail is
// thrown away, and another helper is asked in its place, so the liar spoils no slot.

// unchecked is a reply of shares whose proofs have yet to be checked. That takes the files'
// heads, which are read beside the first shares, and a race must not wait for them.
type unchecked struct {
	stripes []stripe
	shares  [][]byte // by stripe; nil where none came
	proofs  []byte
}

// provesShares reports whether a source's reply to a query must have proofs.
func provesShares(q query, index int, stripes []stripe) bool {
	return q.form == api.Shares && slices.ContainsFunc(stripes, func(s stripe) bool { return s.file.layout.ProvesShares(index, q.target) })
}

// failsProofs reports, once, whether the proofs in a reply are wrong. Those from a file whose head
// cannot be had onwards go unchecked.
func (d *delivery) failsProofs() bool {
	u := d.unchecked.Swap(nil)
	if u == nil {
		return false
	}
	for from, to := range spansOf(u.stripes) {
		head, ok := u.stripes[from].file.head(), false
		if head == nil {
			return false
		} else if u.proofs, ok = head.CheckShares(d.source.Index, d.query.target, u.stripes[from].number, u.shares[from:to], u.proofs); !ok {
			return true
		}
	}
	return len(u.proofs) > 0
}

// raceChecked is [run.race], but leaves no share in the rows whose proof has failed. It also returns those shares.
func (r *run) raceChecked(ctx context.Context, q query, stripes []stripe) (rows []*row, refuted []suspicion) {
	for rows = r.race(ctx, q, stripes); ; r.fill(ctx, q, rows) {
		known := len(refuted)
		for _, w := range rows {
			for _, from := range w.from {
				if from != nil && from.failsProofs() {
					r.noteLiar(from.source.Peer.ID)
					refuted = append(refuted, takeAll(rows, from)...)
				}
			}
		}
		if len(refuted) == known {
			return rows, refuted
		}
	}
}

// takeAll takes a reply's pieces out of some rows.
func takeAll(rows []*row, from *delivery) (taken []suspicion) {
	for _, w := range rows {
		if index := from.source.Index; w.from[index] == from {
			taken = append(taken, suspicion{claim{from, maphash.Bytes(claimSeed, w.pieces[index])}, w.stripe})
			w.take(from)
		}
	}
	return taken
}

// complainOfRefuted complains of each host whose proofs failed. A proof covers many shares, and a keeper checks
// the host's signature only near the stripe that it is told. So the complaint names one that the finished block shows to be wrong.
func (m *rebuild) complainOfRefuted(refuted []suspicion, blocks []made) {
	worst := suspects{}
	for _, s := range refuted {
		made := blocks[slices.IndexFunc(blocks, func(b made) bool { return b.row.stripe == s.at })]
		if _, named := worst[s.source.Peer.ID]; !named || made.err == nil && m.differsFromLane(s.claim, made.block) {
			worst[s.source.Peer.ID] = s
		}
	}
	for host, s := range worst {
		m.complain(host, s.at, api.Wrong, s.evidence.Load())
	}
}

// differsFromLane reports whether a share is not the symbol of the target's block that it should be.
func (m *rebuild) differsFromLane(c claim, block []byte) bool {
	lane, _ := m.code.Lane(m.ID.Index, c.source.Index)
	size := m.coder.ShareSize(len(block))
	return maphash.Bytes(claimSeed, block[lane*size:][:size]) != c.sum
}
