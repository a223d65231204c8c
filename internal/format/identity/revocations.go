package identity

import (
	"bytes"
	"cmp"
	"errors"
	"hash/fnv"
	"slices"
)

// Revocations lists keys that the network no longer trusts. Only the network's
// key signs one, and nothing takes one back.
type Revocations struct {
	Keys []ID `cbor:"1,keyasint"`
	// Checkpoints are where the names of those keys stood. They tell a name's history from what a thief has signed since.
	Checkpoints []Checkpoint `cbor:"2,keyasint,omitempty"`
}

// Checkpoint says which version of a name was the latest once a key had been revoked.
type Checkpoint struct {
	Name   [32]byte `cbor:"1,keyasint"` // its ID
	Number uint64   `cbor:"2,keyasint"`
	Root   [32]byte `cbor:"3,keyasint"`
	Key    ID       `cbor:"4,keyasint"`
}

// MaxCheckpoints take a third of [MaxRevoked].
const MaxCheckpoints = 3000

// Purpose implements [Statement].
func (Revocations) Purpose() string { return "holdfast revocations v1" }

// MaxRevoked is the most bytes of a [Revoked], which is some 30,000 keys.
const MaxRevoked = 1 << 20

var errTooManyRevoked = errors.New("too many keys have been revoked")

// Revoked is all that a node knows to be revoked: the keys on any of some lists.
// There is usually one, as the admin signs all that it can learn of with each new
// key. But two may be signed at once, or while the keepers have forgotten a third.
// It is never changed in place.
type Revoked []Signed[Revocations]

// Merge returns the lists of both, longest first, less those that add nothing to
// the ones before. The caller has checked their signatures.
func (r Revoked) Merge(other Revoked) (merged Revoked, _ error) {
	all := slices.Concat(r, other)
	slices.SortStableFunc(all, func(a, b Signed[Revocations]) int {
		return cmp.Or(cmp.Compare(len(b.Body), len(a.Body)), bytes.Compare(a.Body, b.Body))
	})
	seen, size := map[any]bool{}, 0
	for _, signed := range all {
		list, err := signed.Peek()
		if err != nil {
			return nil, err
		}
		before := len(seen)
		for _, id := range list.Keys {
			seen[id] = true
		}
		for _, p := range list.Checkpoints {
			seen[p] = true
		}
		if len(seen) > before {
			merged, size = append(merged, signed), size+len(signed.Body)+len(signed.Cert)+len(signed.Sig)
		}
	}
	if size > MaxRevoked {
		return nil, errTooManyRevoked
	}
	return merged, nil
}

func (r Revoked) has(list Signed[Revocations]) bool {
	return slices.ContainsFunc(r, func(held Signed[Revocations]) bool { return bytes.Equal(held.Body, list.Body) })
}

// Equal reports whether two results of [Revoked.Merge] have the same lists.
func (r Revoked) Equal(other Revoked) bool {
	return slices.EqualFunc(r, other, func(a, b Signed[Revocations]) bool { return bytes.Equal(a.Body, b.Body) })
}

// Checkpoints returns those of all the lists. The caller has checked their signatures.
func (r Revoked) Checkpoints() (all []Checkpoint) {
	for _, signed := range r {
		list, _ := signed.Peek()
		all = append(all, list.Checkpoints...)
	}
	return all
}

// Digest tells whether two nodes have the same lists. It is zero if there is none.
func (r Revoked) Digest() (digest uint64) {
	for _, signed := range r {
		sum := fnv.New64a()
		sum.Write(signed.Sig)
		digest += sum.Sum64()
	}
	return digest
}
