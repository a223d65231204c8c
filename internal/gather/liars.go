package gather

import (
	"context"
	"hash/maphash"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
)

// claim is what a source sent for a stripe, unproved, boiled down so that the
// claims of a whole slot can be kept until its root shows whether all were true.
type claim struct {
	*delivery
	sum uint64
}

// claimSeed is secret, so no host can aim for a sum.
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
	piece, err := r.owed(proof, c.query, c.source.Index)
	return err == nil && maphash.Bytes(claimSeed, piece) != c.sum
}

// owed returns the true answer to q of one index, given a row of proved blocks.
func (r *run) owed(proof *row, q query, index int) ([]byte, error) {
	block, err := r.restore(proof, index)
	if err != nil || q.form != wire.Shares || index == q.target {
		return block, err
	}
	share := make([]byte, r.coder.ShareSize(len(block)))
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

// confront lets each suspect prove its block, and catches those that do not. An
// honest host seems wrong too if it was given wrongly encoded parity, and whoever
// stored that must not be able to turn us against it.
func (r *run) confront(ctx context.Context, found suspects) {
	var asking sync.WaitGroup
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

// caught deals with a host that sent wrong bytes, and may have signed for them.
func (r *run) caught(host identity.ID, at stripe, evidence *wire.Evidence) {
	r.mu.Lock()
	r.liars[host] = true
	r.mu.Unlock()
	r.memory.charge(host, costLied, time.Now())
	r.complain(host, at, wire.Wrong, evidence)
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
