package api

import (
	"encoding/binary"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Confirm is the challenge that a client puts to each host before it takes a store
// as acknowledged. The host keeps every slot named, and is NotFound unless it has
// them all. It has a proof for each of [Confirmation.Proved], or is Busy.
var Confirm = rpc.Call[Confirmation, Answer]{Path: "/v1/confirm", From: identity.Operator, Class: rpc.Read, Limit: 1 << 20}

// Confirmation names the files of one store that are on one shelf.
type Confirmation struct {
	Shelf  group.ShelfID `cbor:"1,keyasint"`
	Seed   slot.Seed     `cbor:"2,keyasint"`
	Places group.List    `cbor:"3,keyasint"` // 1 to [MaxBatch]
	// Sample asks for the proof of only one. It is for files that the client has
	// just sent, and that the keeper proves in full. Without it the host first checks
	// every byte of each slot against its root, as it does those of an upload.
	Sample bool `cbor:"4,keyasint,omitempty"`
}

// Proved returns the places that must be proved. The seed picks the sample, so a
// host cannot know before which slot that will be.
func (c Confirmation) Proved() group.List {
	if !c.Sample || len(c.Places) == 0 {
		return c.Places
	}
	i := binary.LittleEndian.Uint64(c.Seed[:]) % uint64(len(c.Places))
	return c.Places[i : i+1]
}

// Copy says where the swarm has some files of one store.
type Copy struct {
	Group  group.ID   `cbor:"1,keyasint"`
	Hosts  []rpc.Peer `cbor:"2,keyasint"` // by index
	Places group.List `cbor:"3,keyasint"`
	// Coming has [ConfirmCopy] wait a little for the copy, whose commit is under way.
	Coming bool `cbor:"17,keyasint,omitempty"`
}
