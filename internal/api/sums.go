package api

import (
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// The calls of a network whose admin has signed for sums. All but GiveSecrets are a host's.
var (
	// ProveBySum is [Prove], but the host may put any slot that it has tags for into one sum, in place of its proof.
	ProveBySum = rpc.Call[SumChallenge, SumAnswer]{Path: "/v1/prove/sum", From: identity.Keeper, Class: rpc.Control, Limit: Prove.Limit}
	// PutTags replaces a shelf's tags. The body is the shelf's slot of the tag file, as for [PutSlot].
	PutTags = rpc.Upload[Tags, rpc.None]{Path: "/v1/tags/put", From: identity.Keeper, Class: rpc.Background, Limit: maxTagsMessage}
	// FetchTags has a host rebuild its slot of a tag file from other hosts, unless it has that whole. It returns once it has.
	FetchTags = rpc.Call[TagsOrder, rpc.None]{Path: "/v1/tags/fetch", From: identity.Keeper, Class: rpc.Background, Limit: maxTagsMessage}
	// ShowTags returns the manifest of a shelf's tags. A shelf that has none is NotFound.
	ShowTags = rpc.Call[group.ShelfID, sums.Manifest]{Path: "/v1/tags/show", From: identity.Keeper, Class: rpc.Background, Limit: maxTagsMessage}

	// GiveSecrets has a keeper save the secrets of the present epoch and some earlier ones. It is a Conflict if the keeper's set has another epoch.
	GiveSecrets = rpc.Call[[]sums.Secret, rpc.None]{Path: "/v1/secrets/give", From: identity.Admin, Class: rpc.Control}
)

const maxTagsMessage = sums.MaxManifestSize + rpc.SmallMessage

// SumChallenge is a challenge that may be answered with a sum.
type SumChallenge struct {
	Challenge Challenge        `cbor:"1,keyasint"`
	Epoch     identity.EpochID `cbor:"2,keyasint"` // of the tags
	Except    int64            `cbor:"3,keyasint"` // the offset of a slot that must have its own proof
}

// SumAnswer answers a [SumChallenge].
type SumAnswer struct {
	// Rest answers for the list, and for the slots that are not in the sum. If any slot is, its proofs are [slot.WithHead].
	Rest Answer `cbor:"1,keyasint"`
	// Summed has a bit for each offset of the challenge, the lowest bit first. It is empty if there is no sum.
	Summed []byte `cbor:"2,keyasint,omitempty"`
	Sum    []byte `cbor:"3,keyasint,omitempty"`
}

// Tags names one shelf's slot of a tag file.
type Tags struct {
	Index    int           `cbor:"1,keyasint"`
	Manifest sums.Manifest `cbor:"2,keyasint"`
}

// Shelf returns the shelf that the tags are for.
func (t Tags) Shelf() group.ShelfID { return group.ShelfID{Group: t.Manifest.Group, Index: t.Index} }

// TagsOrder says where a host can read the other slots of a tag file: at [sums.Offset] of their shelves.
type TagsOrder struct {
	Tags    Tags          `cbor:"1,keyasint"`
	Sources []Source      `cbor:"2,keyasint"`
	Permit  *SignedPermit `cbor:"3,keyasint,omitempty"`
}
