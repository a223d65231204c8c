package keeper

import (
	"time"

	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

func (k *Keeper) holdings(v *census.View) repair.Holdings {
	totals := k.catalog.Totals()
	return repair.Holdings{
		Bytes: totals.SlotBytes, Slots: totals.Files * int64(k.cfg.Settings.Code.N),
		Links: v.Capacity.Links, Disks: v.Capacity.Disks,
	}
}

// admit refuses a file that would leave the swarm holding more than it could
// prove, or heal in time. The file's redundancy is never what gives.
func (k *Keeper) admit(v *census.View, span int64) error {
	if k.behind(v.ProofLag) {
		return &wire.Error{Code: wire.Busy, RetryAfter: k.deadline.Beat(), Message: lagWarning(v.ProofLag)}
	}
	network := k.cfg.Settings
	if after := v.Holdings.With(network.Code, span); !repair.Admits(network, after) {
		return &wire.Error{Code: wire.Busy, RetryAfter: k.deadline.Beat(), Message: "the swarm is full: with this file, losing a region would take " +
			repair.Forecast(network, after).Round(time.Second).String() + " to heal, which is past the deadline; it needs more hosts or faster links"}
	}
	return nil
}

func lagWarning(lag time.Duration) string {
	return "a keeper is " + lag.Round(time.Second).String() + " behind on proofs, so stores must wait; if this lasts, add keepers"
}
