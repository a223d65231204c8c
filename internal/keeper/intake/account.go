package intake

import (
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/rpc"
	"math"
)

// account returns the ID that a ticket's files are charged to, whether they are committed or not.
func (t *ticket) account() identity.ID {
	if t.advance.removes {
		return catalog.RemovalAccount(t.operator)
	} else if t.term.IsTemporary() {
		return catalog.TermAccount(t.operator)
	}
	return t.operator
}

// payerOf returns a ticket's account with its quota.
func (s *Service) payerOf(t *ticket, from rpc.Caller) catalog.Operator {
	if t.advance.removes {
		return catalog.Operator{ID: t.account(), Quota: catalog.RemovalQuota}
	} else if t.term.IsTemporary() {
		payer := catalog.Operator{ID: t.account()}
		if a := s.Catalog.AllowanceOf(from.ID, from.Grant.Quota); a.PerDay > 0 {
			payer.Quota = a.Before + min(a.PerDay, math.MaxInt64-a.Before)
		}
		return payer
	}
	return catalog.Operator{ID: from.ID, Quota: s.Catalog.QuotaOf(from.ID, from.Grant.Quota)}
}

var errRemovalQuota = rpc.Errorf(rpc.Denied, "over quota, and what is left of the %d MiB that removals may take beyond it is too little for this one; ask the network's admin for more", catalog.RemovalQuota>>20)
