package challenge

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// mayBeAbridged leaves some routine challenges, at random, to ask for full proofs even if the shelf's roots are known.
// Those show that the host has kept the slots' heads too. It goes by the seed, so that a host cannot change the answer by stalling.
func (q Question) mayBeAbridged() bool { return q.Routine && q.Seed[0]%slot.FullEvery > 0 }

// rootDigests remembers, for each shelf, one digest of the roots of its slots, taken from
// full proofs. Later proofs can then be abridged, which saves over a quarter of their bytes.
// The roots themselves would take 1.5 GB a keeper at the target. A forgotten digest costs one full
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

// slotRoots collects the roots that some proofs lead to, each with the file that it belongs to.
type slotRoots []byte

func (r slotRoots) add(file, slot slot.Hash) slotRoots {
	return append(append(r, file[:]...), slot[:]...)
}

func (r slotRoots) digest() rootDigest {
	sum := merkle.Sum(r)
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
