package intake

import (
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Admit refuses a file that would leave the swarm holding more than it could
// prove, or heal in time. The file's redundancy is never what gives.
func (s *Service) Admit(v *view.View, span int64) error {
	if s.load.Behind(v.ProofLag) {
		return &rpc.Error{Code: rpc.Busy, RetryAfter: s.Deadline.Beat(), Message: LagWarning(v.ProofLag)}
	}
	network := s.Settings
	if after := v.Holdings.With(network.Code, span); !planner.Admits(network, after) {
		return &rpc.Error{Code: rpc.Busy, RetryAfter: s.Deadline.Beat(), Message: "the swarm is full: with this file, losing a region would take " +
			planner.Forecast(network, after).Round(time.Second).String() + " to heal, which is too near the deadline or past it; it needs more hosts or faster links"}
	}
	if !v.Room.Admits(span * int64(network.Code.N)) {
		return &rpc.Error{Code: rpc.Busy, RetryAfter: s.Deadline.Beat(), Message: "the swarm is full: the room that its hosts have left is kept for repairs; it needs more hosts or space"}
	}
	return nil
}

// LagWarning says why stores wait while a keeper is behind on proofs.
func LagWarning(lag time.Duration) string {
	return "a keeper is " + lag.Round(time.Second).String() + " behind on proofs, so stores must wait; if this lasts, add keepers"
}
