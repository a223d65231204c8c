package verify

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
)

// findHiddenDamage takes back the proofs of those slots of a copy that their hosts do not have in full. A proof shows
// a few cells, but a fingerprint takes every byte. A slot that has none is read. So are all, if the fingerprints
// disagree: those cannot say who is at fault, and the file may have been wrongly encoded.
func (vf *Verifier) findHiddenDamage(ctx context.Context, stored *storedCopy) {
	code := stored.Place.Entry.Code
	if stored.proved.Load() < int64(code.N) {
		return // The file fails already, and is to be verified again.
	}
	agree := code.Agree(stored.fingerprints)
	for i, holder := range stored.holders {
		if !agree || stored.fingerprints[i] == nil {
			stored.slots[i].Reason = vf.readSlot(ctx, stored.Location, api.Source{Index: i, Peer: holder})
		}
	}
}

// readSlot checks each block of a slot against the root, and returns why the slot is not proved, if it is not.
func (vf *Verifier) readSlot(ctx context.Context, loc api.Location, from api.Source) (reason string) {
	req := api.ReadProbeRequest{Source: from, Group: loc.Group, Place: loc.Place, Brief: true, Within: vf.core.Timing().Limit}
	for req.Stripe = range loc.Place.Entry.Layout().Stripes() {
		switch finding := vf.core.Gatherer.Probe(ctx, req); finding {
		case api.Served, api.SharesLate:
		case api.Unreachable:
			return noAnswer
		default:
			vf.core.Complain(api.Complaint{Host: from.Peer.ID, Group: loc.Group, Offset: loc.Place.Offset, Stripe: req.Stripe, Finding: finding})
			return notServed
		}
	}
	return ""
}
