package belief

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// The parts of a generation's number.
const (
	randomBits = 32
	countBits  = 20
	maxSets    = 1 << (64 - countBits - randomBits) // later ones share the last one's numbers

	// maxLeap is the highest count that a mark can make a catalog go above. Only a stolen key
	// signs a higher one, and to follow it would use up the set's numbers.
	maxLeap = 1 << (countBits - 1)
)

// firstNumber returns the lowest number that a generation can have under a set.
func firstNumber(set uint64) uint64 {
	return (min(max(set, 1), maxSets) - 1) << (countBits + randomBits)
}

// countOf returns a generation's count, if it is of the set.
func countOf(number, set uint64) (count uint64, ok bool) {
	count = (number - firstNumber(set)) >> randomBits
	return count, count < 1<<countBits
}

// newestSet returns the newest signed set and its number. That may be the generation's,
// if another keeper heard of it first. A false one there changes nothing. With no trust, it is the first.
func (g Generation) newestSet(trust *identity.Trust) (identity.SignedSet, uint64) {
	if trust == nil {
		return nil, 0
	}
	_, _ = trust.Adopt(g.r.Set)
	for {
		if signed, number := trust.SignedSet(), trust.Set().Number; signed.Equal(trust.SignedSet()) {
			return signed, number
		}
	}
}

// Outdated reports whether the generation is not one of the newest set.
func (g Generation) Outdated(trust *identity.Trust) bool {
	signed, set := g.newestSet(trust)
	_, ok := countOf(g.Number, set)
	return !ok || !g.r.Set.Equal(signed)
}

// Mark returns the moment that the catalog has reached, for a keeper to sign. It has no
// generation of a set that is yet to come, or the key that wrote that could outlast its removal.
func (g Generation) Mark(trust *identity.Trust) group.Mark {
	_, set := g.newestSet(trust)
	return group.Mark{Generation: min(g.Number, firstNumber(set)|(1<<(countBits+randomBits)-1)), Revision: g.Revision}
}

// leavesQuorum is [identity.Set.LeavesQuorum] for the newest set, since that of a generation. An empty catalog has none.
func (g Generation) leavesQuorum(trust *identity.Trust) bool {
	if trust == nil {
		return false
	}
	since, _ := g.r.Set.Open(trust.Network())
	return g.Outdated(trust) && trust.Set().LeavesQuorum(since)
}

// mayHaveRemoved is false only if one set directly follows another, and has all its keepers.
func mayHaveRemoved(trust *identity.Trust, before, after identity.SignedSet) bool {
	if trust == nil {
		return false
	}
	old, err := before.Open(trust.Network())
	set, _ := after.Open(trust.Network())
	removed := func(keeper identity.ID) bool { return !slices.Contains(set.Keepers, keeper) }
	return err != nil || set.Number != old.Number+1 || slices.ContainsFunc(old.Keepers, removed)
}
