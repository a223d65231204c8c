package identity

// Epoch is a stretch of time in which the keepers share one secret, with which they check sums in place of most
// Merkle proofs: see package sums. The zero Epoch is none, and means Merkle proofs alone. Nothing in it is secret.
type Epoch struct {
	ID   EpochID `cbor:"1,keyasint"`
	Salt uint64  `cbor:"2,keyasint"` // random, so that two copies of the network's folder never begin the same epoch
}

// EpochID is a hash of an epoch's secret, so a keeper can tell that secret whoever gives it. It is never zero.
type EpochID uint64

// UsesSums reports whether the admin has signed for sums.
func (s Set) UsesSums() bool { return s.Epoch.ID != 0 }
