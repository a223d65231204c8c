package challenge

import (
	"bytes"
	"hash/maphash"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
)

// coversHeads picks some routine challenges, at random, to show that the host has kept the slots' heads too,
// even if the shelf's roots are known. It goes by the seed, so that a host cannot change the answer by stalling.
func (q Question) coversHeads() bool { return q.Seed[0]%slot.HeadEvery == 0 }

// checkAbridged passes all of the proofs, or judges none.
func (q Question) checkAbridged(proofs []codec.Borrowed, form slot.Form) Answer {
	abridged := make([]slot.Abridged, len(proofs))
	for i, proof := range proofs {
		abridged[i] = slot.Abridged{Entry: &q.Places[i].Entry, Offset: q.Places[i].Offset, Proof: proof}
	}
	roots, err := slot.AbridgedRoots(form, q.Shelf.Index, q.Seed, abridged)
	if err != nil {
		return Answer{Slots: judge.Void}
	}
	return Answer{Slots: judge.Passed, roots: q.digest(roots)}
}

// hasWholeList reports whether the question's places are all of the packing list that it asks about.
func (q Question) hasWholeList() bool {
	return q.List != nil && q.List.ListSize() == len(q.Places)*group.PlaceSize
}

func (q Question) checkListDigest(digest []byte) error {
	if !bytes.Equal(digest, group.DigestList(q.Places.Encode(), q.Seed)) {
		return slot.ErrBadProof
	}
	return nil
}

// rootDigests remembers, for each shelf, one digest of the roots of its slots, taken from proofs that
// covered their heads. Later proofs can then leave those out, which saves over a quarter of their bytes.
// The roots themselves would take 1.5 GB a keeper at the target. A forgotten digest costs one proof
// of the heads.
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

// digest sums up the roots of a question's slots, each with the file that it belongs to.
func (q Question) digest(roots []slot.Hash) rootDigest {
	all := append(make([]byte, 0, 1+2*merkle.HashSize*len(roots)), byte(q.Shelf.Index))
	for i, root := range roots {
		all = append(append(all, q.Places[i].Entry.Root[:]...), root[:]...)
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
