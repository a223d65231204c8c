package host

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestAKeepersWordAloneDropsNoKeptSlot(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.stock(5000, 70_000)
	r.wantProofs(s, "+++")
	r.want("", errOf(order(r, wire.DropShelf, identity.Sign(r.keeper, wire.Drop{Label: s.Label(1)}))))
	r.wantProofs(s, "+++")
}

func TestAHostHoldsOneShelfOfAGroup(t *testing.T) {
	r := newRig(t, time.Hour)
	second := *r.stock(5000)
	second.ID.Index++
	r.want(wire.Conflict, errOf(order(r, wire.OpenShelf, second.SignedLabel(3))))
}
