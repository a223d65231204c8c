package api

import (
	"crypto/ed25519"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// Receipt lists the shares in one reply. Most shares are no part of any tree, so their
// helper signs for them instead. Both ends draw the receipt up as the shares pass,
// and only the signature is sent.
//
// A root, an index, a stripe and a target allow exactly one share, whoever asked
// and whenever, so an honest receipt can never be turned against its signer.
type Receipt struct {
	_             struct{} `cbor:",toarray"`
	Index, Target int
	Runs          []ShareRun
}

// ShareRun is the shares of some consecutive stripes of one file.
type ShareRun struct {
	_       struct{} `cbor:",toarray"`
	Root    slot.Hash
	From    int64
	Digests []Digest
}

// Digest is the first half of a share's BLAKE3. A helper that found two shares
// with one digest would still be caught, only not by its own word.
type Digest [16]byte

// UnmarshalCBOR refuses bytes of another length.
func (d *Digest) UnmarshalCBOR(item []byte) error { return codec.UnmarshalFixed(item, d[:]) }

// SignatureSize is the length of the signature that ends a reply of shares.
const SignatureSize = ed25519.SignatureSize

// DigestOf returns the digest of a share.
func DigestOf(share []byte) Digest {
	sum := merkle.Sum(share)
	return Digest(sum[:])
}

// Purpose implements [identity.Statement].
func (Receipt) Purpose() string { return "holdfast receipt v1" }

// Add records the next share of a reply.
func (r *Receipt) Add(root slot.Hash, stripe int64, share []byte) {
	if n := len(r.Runs); n == 0 || r.Runs[n-1].Root != root || r.Runs[n-1].end() != stripe {
		r.Runs = append(r.Runs, ShareRun{Root: root, From: stripe})
	}
	run := &r.Runs[len(r.Runs)-1]
	run.Digests = append(run.Digests, DigestOf(share))
}

func (r ShareRun) end() int64 { return r.From + int64(len(r.Digests)) }

// Evidence is a receipt with its helper's signature.
type Evidence struct {
	Receipt Receipt `cbor:"1,keyasint"`
	Sig     []byte  `cbor:"2,keyasint"`
}

// Digest returns what a source signed for as its share of one stripe, or false
// if e, which may be nil, is not that source's word on that stripe.
func (e *Evidence) Digest(network identity.Network, from Source, root slot.Hash, stripe int64) (Digest, bool) {
	if e == nil || e.Receipt.Index != from.Index || !identity.IsSignature(e.Sig, network, from.Peer.ID, e.Receipt) {
		return Digest{}, false
	}
	for _, run := range e.Receipt.Runs {
		if run.Root == root && 0 <= run.From && run.From <= stripe && stripe < run.end() {
			return run.Digests[stripe-run.From], true
		}
	}
	return Digest{}, false
}
