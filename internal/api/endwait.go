package api

import (
	"errors"
	"fmt"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// EndWait founds a new network's catalog, or has the keepers go on without the hosts that are away.
var EndWait = rpc.Call[EndWaitRequest, WaitEnded]{Path: "/v1/end-wait", From: identity.Admin, Class: rpc.Control}

// EndWaitRequest has what only the admin can know or decide.
type EndWaitRequest struct {
	NewNetwork bool `cbor:"1,keyasint,omitempty"` // no catalog of this network has been founded yet
	AcceptLoss bool `cbor:"2,keyasint,omitempty"` // go on even if the keepers can then never say not_found
}

// WaitEnded is what came of [EndWait]. Its JSON is what `holdfast end-wait` prints.
type WaitEnded struct {
	Waiting       bool  `json:"was_waiting" cbor:"1,keyasint"`
	SeatsUnheard  int64 `json:"seats_unheard" cbor:"2,keyasint"`
	HostsUnheard  int   `json:"hosts_unheard" cbor:"3,keyasint"`
	GroupsGivenUp int   `json:"groups_given_up" cbor:"4,keyasint"` // whose hosts are gone, and their packing lists with them
	Founded       bool  `json:"founded" cbor:"5,keyasint"`         // by this call
	CatalogLost   bool  `json:"catalog_lost" cbor:"6,keyasint"`    // by this call or before it
	// Resuming means that nothing was changed: the keepers have only restarted, and their wait ends by itself within a grace.
	Resuming bool `json:"resuming" cbor:"7,keyasint"`
}

var (
	// ErrWouldLoseCatalog matches the refusal of an [EndWait] that needs [EndWaitRequest.AcceptLoss].
	ErrWouldLoseCatalog = &rpc.Error{Code: rpc.Usage, Cause: "would_lose_catalog", Message: "that would end not_found for good"}
	// ErrUnlisted matches the refusal to report on a copy that is in no packing list, as when too few hosts have shown it.
	ErrUnlisted = &rpc.Error{Code: rpc.Unavailable, Cause: "unlisted", Message: "it is in no packing list"}
	// ErrCatalogLost matches the errors of [UnknownAfterLoss].
	ErrCatalogLost = &rpc.Error{Code: rpc.Unavailable, Cause: "catalog_lost", Message: "the keepers cannot tell whether the file was ever stored"}
)

// UnknownAfterLoss is what a catalog that was lost says in place of not_found. loss says how it was.
func UnknownAfterLoss(cid slot.ContentID, loss string) error {
	err := *ErrCatalogLost
	err.Message = fmt.Sprintf("no keeper knows of %v, and none can tell whether it was ever stored, because %s. "+
		"Check the ID: trying again will help only if hosts that have the file come back", cid, loss)
	return &err
}

// PublicCause returns the "cause" that the commands and the gateway print beside an error's code. Most errors have none.
func PublicCause(err error) string {
	if errors.Is(err, ErrCatalogLost) {
		return ErrCatalogLost.Cause
	} else if errors.Is(err, ErrExpired) {
		return ErrExpired.Cause
	}
	return ""
}
