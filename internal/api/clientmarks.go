package api

import (
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// MaxClientMarks is the most that a client keeps. It needs more than one only while catalogs disagree, or keepers answer it at once.
const MaxClientMarks = 8

// ClientMark is a moment at which a catalog had what a client was told: that a file was stored or is there, or a name's head.
// A catalog that lacks it denies that client nothing, and gives it no head, until a loss has been counted.
//
// It needs no signature, since it changes only the answers to the client that shows it.
type ClientMark struct {
	Mark     group.Mark `cbor:"1,keyasint"`
	Loss     group.Mark `cbor:"2,keyasint,omitzero"`  // when that catalog had last counted a loss
	BehindMS int64      `cbor:"3,keyasint,omitempty"` // when it had last found that it had gone back, in Unix time
	// Keeper gave the mark, which is void once that key is revoked. The client fills it in, so that no keeper can name another.
	Keeper identity.ID `cbor:"4,keyasint,omitzero"`
}

// ClientMarks is the cookie of each call from a client to a keeper.
type ClientMarks struct {
	Marks []ClientMark `cbor:"1,keyasint,omitempty"`
}

// NewMark is the cookie of a reply.
type NewMark struct {
	Mark     ClientMark   `cbor:"1,keyasint"`
	Replaces []ClientMark `cbor:"2,keyasint,omitempty"` // those of the call's that the client no longer needs
}
