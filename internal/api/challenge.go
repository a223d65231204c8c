package api

import (
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// Challenge asks for cells of some slots of one shelf.
type Challenge struct {
	Shelf   group.ShelfID `cbor:"1,keyasint"`
	Seed    slot.Seed     `cbor:"2,keyasint"`
	Offsets []int64       `cbor:"3,keyasint"` // rising; at most MaxChallenge
	List    bool          `cbor:"4,keyasint"` // and for a cell of the packing list
	// Form is that of the slots' proofs.
	Form slot.Form `cbor:"5,keyasint,omitempty"`
	// ListDigest has the list proved by [group.DigestList], in place of a cell.
	ListDigest bool `cbor:"8,keyasint,omitempty"`
	// Strict asks the host to admit only what is certain: an error of its disk, which may pass, fails the call.
	Strict bool `cbor:"6,keyasint,omitempty"`
	// Fingerprint, unless zero, is the seed for one fingerprint of all the slots. An operator's [Verify] is given one of each slot.
	Fingerprint slot.Seed `cbor:"7,keyasint,omitzero"`
}

// ProveList returns the proof of an encoded packing list that c asks for.
func (c Challenge) ProveList(encoded []byte) []byte {
	if c.ListDigest {
		return group.DigestList(encoded, c.Seed)
	}
	return group.ProveList(encoded, c.Seed)
}

// MaxChallenge is the most slots in a challenge.
const MaxChallenge = 256

// ProofBytes returns roughly the most that the proofs of so many slots take.
func ProofBytes(slots int) int64 { return int64(slots) * 3 << 10 }

// Answer has a proof for each slot of a challenge. An empty proof admits a loss.
type Answer struct {
	Proofs [][]byte `cbor:"1,keyasint"`
	List   []byte   `cbor:"2,keyasint,omitempty"`
	// Voucher is the host's, and is given only in answer to [Confirm].
	Voucher identity.Voucher `cbor:"40,keyasint,omitempty"`
	// Fingerprint is a [slot.Fingerprinter]'s sum, if that was asked for and no slot is lost.
	Fingerprint []byte `cbor:"3,keyasint,omitempty"`
	// ShortOfProcessor is the host's word that it has lately had to wait for one. It comes only with a fingerprint.
	ShortOfProcessor bool `cbor:"17,keyasint,omitempty"`
	// Fingerprints has one for each slot, in answer to [Verify]. That of a lost slot is empty.
	Fingerprints [][]byte `cbor:"4,keyasint,omitempty"`
	// Temporary has the offsets of the proved slots that have a term. A temporary copy has the same
	// cells as a permanent one, so the proof of a small file does not tell them apart.
	Temporary []int64 `cbor:"5,keyasint,omitempty"`
}
