package intake

import (
	"errors"
	"fmt"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Refusal returns why this keeper takes no new file, whatever room the hosts have. The store and `status` both go by it.
func (s *Service) Refusal(v *view.View) error {
	if s.load.Behind(v.ProofLag) {
		return s.behind(v)
	}
	if v.Swarm.AwaitsSides(s.CodeForNewFiles()) {
		return s.busy(fmt.Sprintf("%d invitations have had hosts, and the admin has yet to sign whether sides keep each from taking a file: "+
			"see `holdfast invitation sides`", v.Swarm.UnsignedInvitations))
	} else if count := v.Generation.Invitations(0); v.Unsigned && v.Generation.WasLost() && (count == 0 || placement.WasLimited(s.CodeForNewFiles(), count)) {
		return s.busy("the catalog may have lost count of the invitations, and the admin has yet to sign whether sides keep each from taking a file: " +
			"see `holdfast invitation sides`")
	}
	switch full, failing := s.Catalog.WriteError(), s.Catalog.DiskError(); {
	case errors.Is(full, catalog.ErrFull):
		return full // Hosts would keep the slots of every try.
	case failing != nil:
		// etcd may still take the commit, but it would not start again, and no saved copy would have the file.
		return rpc.Errorf(rpc.Unavailable, "this keeper's disk is full or failing: %v", failing)
	}
	return s.CheckStore(v)
}

// Admit refuses a file that would leave the swarm holding more than it could
// list, prove, or heal in time. The file's redundancy is never what gives.
func (s *Service) Admit(v *view.View, span int64) error {
	if s.load.Behind(v.ProofLag) { // An offer may have waited for its turn since [Service.Refusal].
		return s.behind(v)
	}
	network := s.CurrentSettings()
	if after := v.Holdings.With(network.Code, span); !after.FitsIndex() {
		return &rpc.Error{Code: rpc.Busy, RetryAfter: s.Deadline.Grace(), Message: "the swarm is full: its keepers' index has all the files that it can list, " +
			"so new ones need another network; " + forecast.PackAdvice}
	} else if !forecast.Admits(network, after) {
		return &rpc.Error{Code: rpc.Busy, RetryAfter: s.Deadline.Beat(), Message: "the swarm is full: with this file, losing a region would take " +
			forecast.HealTime(network, after).Round(time.Second).String() + " to heal, which is too near the deadline or past it; it needs more hosts or faster links"}
	}
	if !v.Room.Admits(span * int64(network.Code.N)) {
		return &rpc.Error{Code: rpc.Busy, RetryAfter: s.Deadline.Beat(), Message: "the swarm is full: the room that its hosts have left is kept for repairs; it needs more hosts or space" + v.Room.Where()}
	}
	return nil
}

func (s *Service) behind(v *view.View) error {
	return &rpc.Error{Code: rpc.Busy, RetryAfter: s.Deadline.Beat(),
		Message: "a keeper is " + v.ProofLag.Round(time.Second).String() + " behind on proofs, so stores must wait; if this lasts, add keepers"}
}
