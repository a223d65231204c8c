package identity

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"slices"
)

// Rank returns ids in the order in which they answer for key, by rendezvous
// hashing: every node computes the same order, and removing one ID moves only
// the keys for which it ranked first.
func Rank(key []byte, ids []ID) []ID {
	return slices.SortedFunc(slices.Values(ids), rankingOf(key).compare)
}

// First returns Rank(key, ids)[0], or the zero ID if there are none.
func First(key []byte, ids []ID) ID {
	if len(ids) == 0 {
		return ID{}
	}
	r := rankingOf(key)
	first, least := 0, r.score(ids[0])
	for i := 1; i < len(ids); i++ { // Each is scored once: a keeper does this for a million groups.
		if score := r.score(ids[i]); score < least || score == least && r.compare(ids[i], ids[first]) < 0 {
			first, least = i, score
		}
	}
	return ids[first]
}

// ranking is a key's digest. It spreads load and guards no secret, so a fast
// hash will do.
type ranking uint64

func rankingOf(key []byte) ranking {
	h := fnv.New64a()
	h.Write(key)
	return ranking(mix(h.Sum64()))
}

func (r ranking) compare(a, b ID) int {
	if order := cmp.Compare(r.score(a), r.score(b)); order != 0 {
		return order
	}
	return bytes.Compare(a[:], b[:])
}

func (r ranking) score(id ID) uint64 { return mix(uint64(r) ^ binary.LittleEndian.Uint64(id[:])) }

// mix is the finaliser of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
