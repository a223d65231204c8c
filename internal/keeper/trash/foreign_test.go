package trash

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestOnlyAKeepersOrderToDropASeatedShelfIsEvidenceOfATheft(t *testing.T) {
	type shown struct {
		signer *identity.Self
		drop   api.Drop
		mark   group.Mark
	}
	const seatedSince = 5
	for name, change := range map[string]func(*keepertest.Swarm, *shown){
		"a theft":                           nil,
		"the host signed it":                func(s *keepertest.Swarm, o *shown) { o.signer = s.Network.Anyone() },
		"it is for another host":            func(_ *keepertest.Swarm, o *shown) { o.drop.Label.Host[0]++ },
		"it is for a shelf with no seat":    func(_ *keepertest.Swarm, o *shown) { o.drop.Label.Shelf.Index++ },
		"the host has taken the seat again": func(_ *keepertest.Swarm, o *shown) { o.drop.Label.Order-- },
		"it could drop no slot":             func(_ *keepertest.Swarm, o *shown) { o.drop.Successor = nil },
		"it is from lost history":           func(_ *keepertest.Swarm, o *shown) { o.mark.Revision += 1000 },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := keepertest.OneGroup(t)
			nodetest.Check(t, s.Base.Catalog.NewGeneration(t.Context(), false))
			s.Edit(func(rec *group.Record) { rec.Seats[0].Since = seatedSince })
			label := group.Label{Shelf: group.ShelfID{Group: s.Rec.ID}, Code: s.Rec.Code, Host: s.Host.Peer.ID, Order: seatedSince}
			o := shown{s.Network.Keeper(), api.Drop{Label: label, Successor: &rpc.Peer{}}, s.Base.Catalog.Mark()}
			if change != nil {
				change(s, &o)
			}
			found, is := New(s.Base, Deps{}).foreignDrop(s.Host, api.ObeyedDrop{Order: identity.Sign(o.signer, o.drop), Mark: o.mark})
			if is != (change == nil) || is && found.Signer != o.signer.ID() {
				t.Errorf("found: %v, %+v", is, found)
			}
		})
	}
}
