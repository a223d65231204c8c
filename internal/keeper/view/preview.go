package view

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Under returns a view that has the guests, sides, room and capacity that another set would give. It is only for [View.Headroom].
func (v *View) Under(set identity.Set, forNewFiles erasure.Code, invitationOf func(*Host) identity.InvitationID) *View {
	then := *v
	then.Hosts, then.Closed, then.Sides = slices.Clone(v.Hosts), set.Closed, set.SidesInForce()
	for h := range then.All() {
		invitation := invitationOf(h)
		h.Side, h.Guest = set.SideOf(invitation), set.Closed && !set.Honours(invitation)
	}
	then.Room = then.MeasureRoom(forNewFiles)
	then.Room.Largest = v.Room.Largest
	then.Weigh()
	then.Capacity = then.Measure(forNewFiles)
	then.Holdings = then.HoldingsOf(v.Holdings.Stored, v.Holdings.Shelves)
	return &then
}
