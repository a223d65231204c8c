package gather

import (
	"context"
	"hash/maphash"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

// claim is a hash of the unproved piece that a source sent for a stripe. A slot's claims are kept until its
// root shows whether all were true.
type claim struct {
	*delivery
	sum uint64
}

// claimSeed is secret, so that no host can craft a collision.
var claimSeed = maphash.MakeSeed()

func claimsIn(w *row) []claim {
	claims := make([]claim, 0, w.has.count())
	for index, from := range w.from {
		if from != nil {
			claims = append(claims, claim{from, maphash.Bytes(claimSeed, w.pieces[index])})
		}
	}
	return claims
}

// contradicts reports whether a row of proved blocks shows a claim to be wrong.
// A row that cannot tell does not.
func (r *run) contradicts(proof *row, c claim) bool {
	piece, err := r.truePiece(proof, c.query, c.source.Index)
	return err == nil && maphash.Bytes(claimSeed, piece) != c.sum
}

// truePiece returns the true answer to q of one index, given a row of proved blocks.
func (r *run) truePiece(proof *row, q query, index int) ([]byte, error) {
	block, err := r.restore(proof, index)
	if err != nil {
		return nil, err
	} else if from, to := r.code.DataLanes(index); q.data {
		symbol := r.coder.ShareSize(len(block))
		return block[from*symbol : to*symbol], nil
	} else if q.form != api.Shares || index == q.target {
		return trimmed(r.code, nil, block, index, q.trim)
	}
	share := make([]byte, r.code.ShareSymbols(q.target)*r.coder.ShareSize(len(block)))
	return share, r.coder.Share(share, block, index, q.target)
}

// suspects holds, for each host, one claim that seems to be wrong.
type suspects map[identity.ID]suspicion

type suspicion struct {
	claim
	at stripe
}

// compare adds to found those whose claims a row of proved blocks contradicts.
func (r *run) compare(claims []claim, proof *row, found suspects) {
	for _, c := range claims {
		if _, known := found[c.source.Peer.ID]; !known && r.contradicts(proof, c) {
			found[c.source.Peer.ID] = suspicion{c, proof.stripe}
		}
	}
}

// askSuspects asks each suspect to prove its own block, and treats it as a liar only if it cannot, or if
// that block contradicts its claim. An honest host also seems wrong if it was given wrongly encoded parity,
// and an operator must not be able to frame it that way.
func (r *run) askSuspects(ctx context.Context, found suspects) {
	var asking guard.Group
	for host, s := range found {
		if r.isLiar(host) {
			continue
		}
		asking.Go(func() {
			own := r.race(ctx, provedBy(s.source), []stripe{s.at})[0]
			if own.has.count() > 0 && r.contradicts(own, s.claim) || own.has.count() == 0 && ctx.Err() == nil {
				r.caught(host, s.at, s.evidence.Load())
			}
		})
	}
	asking.Wait()
}

// caught records that a host sent wrong bytes, and complains of it, with its signature if there is one.
func (r *run) caught(host identity.ID, at stripe, evidence *api.Evidence) {
	r.noteLiar(host)
	r.complain(host, at, api.Wrong, evidence)
}

func (r *run) noteLiar(host identity.ID) {
	r.mu.Lock()
	r.liars[host] = true
	r.mu.Unlock()
	r.scores.penalize(host, costLied, time.Now())
}

func (r *run) isLiar(host identity.ID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.liars[host]
}

func (r *run) liarsCaught() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.liars)
}
