package api

import (
	"errors"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

const (
	// ChargePages is among how many pages the operators are shared, so that a store sends the witnesses only a few.
	ChargePages = 64
	// MaxChargesPerPage allows for four times the operators of the largest network that we plan for.
	MaxChargesPerPage = 200
	// maxChargeBytes is the most that all pages take.
	maxChargeBytes = 1 << 20
)

// ChargePage is a copy of what some operators have used, and may use. Witnesses keep it for a catalog that is lost.
type ChargePage struct {
	Number  uint8      `cbor:"1,keyasint"`
	Changed group.Mark `cbor:"2,keyasint"`
	Charges []Charge   `cbor:"3,keyasint"`
}

// Charge is one operator's line on a [ChargePage].
type Charge struct {
	Operator identity.ID `cbor:"1,keyasint"`
	Used     int64       `cbor:"2,keyasint"`
	Quota    *int64      `cbor:"3,keyasint,omitempty"` // if the admin has overruled the one in its key
	QuotaMS  int64       `cbor:"4,keyasint,omitempty"` // when, in Unix time
}

// ChargePageOf returns the number of an operator's page.
func ChargePageOf(operator identity.ID) uint8 { return operator[0] % ChargePages }

// Purpose implements [identity.Statement].
func (ChargePage) Purpose() string { return "holdfast charges v1" }

// MaxSize implements [identity.BoundedStatement].
func (ChargePage) MaxSize() int { return maxChargeBytes/ChargePages - 256 }

// Validate implements [identity.CheckedStatement].
func (p ChargePage) Validate() error {
	wrong := func(c Charge) bool { return ChargePageOf(c.Operator) != p.Number || c.Quota != nil && *c.Quota < 0 }
	if p.Number >= ChargePages || slices.ContainsFunc(p.Charges, wrong) {
		return errors.New("a page of charges has a wrong number, operator or quota")
	}
	return nil
}
