package challenge

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// One routine challenge in fullEvery, at random, asks for full proofs even if the shelf's roots
// are known. That shows that the host has kept the other slots' roots too.
const fullEvery = 8

// mayBeAbridged goes by the seed, so that a host cannot change the answer by stalling.
func (q Question) mayBeAbridged() bool { return q.Routine && q.Seed[0]%fullEvery > 0 }

// rootDigests remembers, for each shelf, one digest of the [slot.AbridgedRoots] of its slots,
// taken from full proofs. Later proofs can then be abridged, which saves a third of their bytes.
// The roots themselves would take 3 GB a keeper at the target. A forgotten digest costs one full
// proof.
type rootDigests struct {
	mu       sync.Mutex
	new, old map[uint64]rootDigest // by the slots asked for
	turned   time.Time
}

type rootDigest [16]byte

var subjectSeed = maphash.MakeSeed()

// subject names the slots that a question is about.
func (q Question) subject() uint64 {
	var h maphash.Hash
	h.SetSeed(subjectSeed)
	h.WriteByte(byte(q.Shelf.Index))
	for _, p := range q.Places {
		h.Write(p.Entry.Root[:])
	}
	return h.Sum64()
}

// digest hashes the roots of some good proofs together with the files that they belong to. Full
// proofs are abridged in place first.
func (q Question) digest(proofs []codec.Borrowed, abridged bool) rootDigest {
	all := append(make([]byte, 0, 1+3*merkle.HashSize*len(proofs)), byte(q.Shelf.Index))
	for i, p := range q.Places {
		if !abridged {
			proofs[i] = slot.Abridge(p.Entry, q.Shelf.Index, proofs[i])
		}
		all = append(append(all, p.Entry.Root[:]...), slot.AbridgedRoots(proofs[i])...)
	}
	sum := merkle.Sum(all)
	return rootDigest(sum[:])
}

func (a *rootDigests) get(subject uint64) (rootDigest, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if digest, ok := a.new[subject]; ok {
		return digest, true
	}
	digest, ok := a.old[subject]
	return digest, ok
}

// set keeps a digest for life at least, and not twice as long.
func (a *rootDigests) set(subject uint64, digest rootDigest, life time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.turned) > life {
		a.new, a.old, a.turned = map[uint64]rootDigest{}, a.new, time.Now()
	}
	a.new[subject] = digest
}
