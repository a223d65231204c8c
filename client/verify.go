package client

import (
	"context"
	"iter"

	"github.com/ferrowood/holdfast/internal/client/verify"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Stored names a file to find or to verify.
type Stored struct {
	CID  ContentID
	Root Root // from [WithRoot] or an earlier [Verdict]; zero if it is not known
	// Term is that for which the file was stored, or zero. No temporary copy of any other term counts for it.
	Term Term
}

// Verdict is what [Client.Verify] found of one file.
type Verdict struct {
	CID      ContentID      `json:"cid"`
	Root     Root           `json:"root,omitzero"` // if one is known to be the file's
	K        int            `json:"k"`
	N        int            `json:"n"`
	Proved   int            `json:"proved"` // slots, each by a different host
	Unproved []UnprovedSlot `json:"unproved,omitempty"`
	// Err is nil if all n slots were proved, [Failed] if the file can still be
	// read, and otherwise [Unavailable] or [NotFound].
	Err error `json:"-"`
}

// UnprovedSlot is a slot that gave no good proof.
type UnprovedSlot struct {
	Index  int         `json:"index"`
	Host   identity.ID `json:"host,omitzero"`
	Reason string      `json:"reason"`
}

// Depth is how far [Client.Verify] goes with a file whose root is known.
type Depth int

const (
	// ProofsAndSample also reads one random stripe of each file, of at most
	// 256 KiB, to show that its hosts serve readers.
	ProofsAndSample Depth = Depth(verify.ProofsAndSample)
	// ProofsOnly reads no stripe.
	ProofsOnly Depth = Depth(verify.ProofsOnly)
	// EnoughToRead also waits for no more proofs than give the file back, and asks for no fingerprints.
	EnoughToRead Depth = Depth(verify.EnoughToRead)
)

// Verify has every slot of some files proved now, and yields a verdict for each
// file, in order. It draws the cells and checks the proofs itself: keepers only
// say where to ask. Each host must also give a fingerprint of all of its slot. It takes an operator's key.
//
// A proof shows only that a host has what was stored under some root. So a copy
// whose root is not known to be the file's is also read in full.
func (c *Client) Verify(ctx context.Context, files []Stored, depth Depth) iter.Seq[Verdict] {
	return func(yield func(Verdict) bool) {
		own := make([]verify.Stored, len(files))
		for i, file := range files {
			own[i] = verify.Stored(file)
		}
		for v := range c.parts().Verifier.Verify(ctx, own, verify.Depth(depth)) {
			verdict := Verdict{CID: v.CID, Root: v.Root, K: v.K, N: v.N, Proved: v.Proved, Err: v.Err}
			for _, unproved := range v.Unproved {
				verdict.Unproved = append(verdict.Unproved, UnprovedSlot(unproved))
			}
			if !yield(verdict) {
				return
			}
		}
	}
}
