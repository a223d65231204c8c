package intake

import (
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// mayRelay reports whether an offer's ticket is to name its hosts. A relayed store uses hosts' uploads, and those set the
// time to heal a storm. So in a storm none does, and the forecast, which allows nothing for relaying, stands.
// Nor does any if a typical host would be late with every stripe.
func (s *Service) mayRelay(v *view.View, req api.OfferRequest, code erasure.Code) bool {
	tooSlow := v.Link > 0 && float64((code.N-1)*code.Block()) > float64(v.Link)*api.MostToPassOn.Seconds()
	return req.Relay && !tooSlow && !s.load.InStorm()
}

// relaysFor returns what lets a ticket's hosts call each other, or nil if they may not.
func (s *Service) relaysFor(t *ticket, rec *group.Record) *api.Relays {
	if !t.relayed {
		return nil
	}
	return &api.Relays{Hosts: s.PeersOf(rec), Serial: t.claimed.UnixNano()}
}

// relayedRate returns the bytes of slots a second that a host with some link can take in relayed stores. It also receives
// one stripe in n, which is a quarter more under the default code, and sends that stripe's other blocks. A rate of zero is unknown.
func relayedRate(code erasure.Code, up, down float64) float64 {
	others := float64(code.N-1) / float64(code.N)
	rate := down / (others + 1/code.DiskCost())
	if up > 0 && others > 0 {
		return min(rate, up/others)
	}
	return rate
}
