package examine

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/codec"
	"github.com/ferrowood/holdfast/internal/merkle"
	"github.com/ferrowood/holdfast/internal/slot"
)

// fullEvery is how seldom, at random, a shelf whose anchors are known is still
// proved in full, to show that its host has kept the other slots' roots.
const fullEvery = 8

// mayBeAbridged goes by the seed, so that stalling earns no second draw.
func (q Question) mayBeAbridged() bool { return q.Routine && q.Seed[0]%fullEvery > 0 }

// anchors remembers one digest of all the [slot.Anchor]s of a shelf, so that its
// proofs can be abridged. The anchors themselves would take 3 GB a keeper at the
// target. Whatever is forgotten costs one proof in full.
type anchors struct {
	mu       sync.Mutex
	new, old map[uint64]anchorDigest // by the slots asked for
	turned   time.Time
}

type anchorDigest [16]byte

var anchorSeed = maphash.MakeSeed()

// subject names the slots that a question is about.
func (q Question) subject() uint64 {
	var h maphash.Hash
	h.SetSeed(anchorSeed)
	h.WriteByte(byte(q.Shelf.Index))
	for _, p := range q.Places {
		h.Write(p.Entry.Root[:])
	}
	return h.Sum64()
}

// digest binds the anchors of some good proofs to the slots that they are of. It
// abridges, in place, any that are in full.
func (q Question) digest(proofs []codec.Borrowed, abridged bool) anchorDigest {
	all := append(make([]byte, 0, 1+3*merkle.HashSize*len(proofs)), byte(q.Shelf.Index))
	for i, p := range q.Places {
		if !abridged {
			proofs[i] = slot.Abridge(p.Entry, q.Shelf.Index, proofs[i])
		}
		all = append(append(all, p.Entry.Root[:]...), slot.Anchor(proofs[i])...)
	}
	sum := merkle.Sum(all)
	return anchorDigest(sum[:])
}

func (a *anchors) get(subject uint64) (anchorDigest, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if digest, ok := a.new[subject]; ok {
		return digest, true
	}
	digest, ok := a.old[subject]
	return digest, ok
}

// set keeps a digest for life at least, and not twice as long.
func (a *anchors) set(subject uint64, digest anchorDigest, life time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.turned) > life {
		a.new, a.old, a.turned = map[uint64]anchorDigest{}, a.new, time.Now()
	}
	a.new[subject] = digest
}
