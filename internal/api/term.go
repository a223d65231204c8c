package api

import (
	"errors"
	"fmt"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var (
	// ErrExpired takes the place of NotFound for a file that the caller knows to have had a term. Keepers forget such a file, so only
	// a row of a name or a line of a list can tell it from one that was never stored.
	ErrExpired = &rpc.Error{Code: rpc.NotFound, Cause: "expired", Message: "their term has ended"}
	// ErrPartExpired matches the failure of a file of which only temporary lists of parts are left. Each part ends by itself.
	ErrPartExpired = &rpc.Error{Code: rpc.Unavailable, Cause: "part_expired", Message: "it was stored for a term, and the keepers no longer have all of its parts"}
)

// Expired returns the [ErrExpired] of a file that was stored for a term.
func Expired(term settings.Term) error {
	expired := *ErrExpired
	expired.Message = fmt.Sprintf("it has expired: it was stored for %v", term)
	return &expired
}

// OfTerm rewords the failure to read a file that was stored for some term. No clock has a say in it.
func OfTerm(term settings.Term, err error) error {
	switch {
	case !term.IsTemporary() || errors.Is(err, ErrExpired):
	case rpc.CodeOf(err) == rpc.NotFound || errors.Is(err, ErrPartExpired):
		return Expired(term)
	case errors.Is(err, ErrCatalogLost) || errors.Is(err, ErrNoKeeper):
		return fmt.Errorf("%w (it was stored for %v, and may have expired)", err, term)
	}
	return err
}

// CheckTerm refuses a term that a set does not allow.
func CheckTerm(set identity.Set, term settings.Term) error {
	switch {
	case set.Terms.Allows(term):
		return nil
	case len(set.Terms) == 0:
		return rpc.Errorf(rpc.Usage, "this network stores files only for good, and not for %v; its admin can allow terms with `holdfast terms`", term)
	}
	return rpc.Errorf(rpc.Usage, "this network does not store files for %v; its terms are %v", term, set.Terms)
}
