package api

import (
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var (
	// Reserve tells a keeper that some files which belong with it are about to be sent in a batch at the caller. It answers
	// for each whether that may be: nobody else is sending it. Others who offer it then wait, as they would for a ticket.
	Reserve = rpc.Call[Reservation, []bool]{Path: "/v1/reserve", From: identity.Keeper, Class: rpc.Control}
	// Unreserve ends a reservation of the caller's, whose files have been committed or given up.
	Unreserve = rpc.Call[ReservationID, rpc.None]{Path: "/v1/unreserve", From: identity.Keeper, Class: rpc.Control}
)

// ReservationID is drawn at random by the keeper that reserves.
type ReservationID uint64

// Reservation names up to [MaxBatch] files that one operator has offered.
type Reservation struct {
	ID       ReservationID `cbor:"1,keyasint"`
	Operator identity.ID   `cbor:"2,keyasint"`
	Files    []slot.Entry  `cbor:"3,keyasint"`
}
