package intake

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Admit refuses a file that would leave the swarm holding more than it could
// prove, or heal in time. The file's redundancy is never what gives.
func (s *Service) Admit(v *view.View, span int64) error {
	if s.load.Behind(v.ProofLag) {
		return &rpc.Error{Code: rpc.Busy, RetryAfter: s.Deadline.Beat(), Message: LagWarning(v.ProofLag)}
	}
	network := s.CurrentSettings()
	if after := v.Holdings.With(network.Code, span); !forecast.Admits(network, after) {
		return &rpc.Error{Code: rpc.Busy, RetryAfter: s.Deadline.Beat(), Message: "the swarm is full: with this file, losing a region would take " +
			forecast.HealTime(network, after).Round(time.Second).String() + " to heal, which is too near the deadline or past it; it needs more hosts or faster links"}
	}
	if !v.Room.Admits(span * int64(network.Code.N)) {
		return &rpc.Error{Code: rpc.Busy, RetryAfter: s.Deadline.Beat(), Message: "the swarm is full: the room that its hosts have left is kept for repairs; it needs more hosts or space"}
	}
	return nil
}

// operatorShare is how much of what the swarm could still take one operator may have under way, besides
// its largest store. It may never finish them, and the rest is left to the others.
const operatorShare = 5.0 / 8

// admitTicket is [Service.Admit] for a ticket's files, on top of the stores that are under way. That is the
// last chance to refuse: hosts keep what they have proved to a client, whatever becomes of the commit.
func (s *Service) admitTicket(v *view.View, t *ticket) error {
	span := t.places.Span()
	if err := s.Admit(v, span); err != nil {
		return err
	}
	d := &s.table
	d.mu.Lock()
	defer d.mu.Unlock()
	var own, all underWay
	t.admitted = span
	for other := range d.tickets {
		if all.add(other); other.operator == t.operator {
			own.add(other)
		}
	}
	// The view may lack the latest commits. A store is committed before it leaves the table, so one of the two shows it.
	network, held, keepers := s.CurrentSettings(), v.Holdings, float64(max(1, len(v.Working)))
	held.Stored = s.Catalog.Totals().Stored
	if !forecast.Admits(network, own.onTopOf(held, network.Code, keepers/operatorShare)) ||
		!forecast.HealsWithin(forecast.UnderWayShare, network, all.onTopOf(held, network.Code, keepers)) {
		t.admitted = 0
		return s.busy("the swarm is nearly full: the stores that are under way may take all that it could heal in time")
	}
	return nil
}

// underWay sums some admitted tickets.
type underWay struct{ tickets, files, span, largest int64 }

func (u *underWay) add(t *ticket) {
	if t.admitted > 0 {
		u.tickets, u.files, u.span, u.largest = u.tickets+1, u.files+int64(len(t.places)), u.span+t.admitted, max(u.largest, t.admitted)
	}
}

// onTopOf returns some holdings with these stores, counted several times: a keeper does not know the others' tickets, so it
// takes each to have as much under way. But its largest counts once, or a file that fits could be refused for ever.
func (u underWay) onTopOf(h forecast.Holdings, code erasure.Code, times float64) forecast.Holdings {
	count := func(all, once int64) int64 { return int64(code.N) * (once + int64(times*float64(all-once))) }
	h.Stored = h.Plus(code, count(u.files, u.files/max(1, u.tickets)), count(u.span, u.largest))
	return h
}

// LagWarning says why stores wait while a keeper is behind on proofs.
func LagWarning(lag time.Duration) string {
	return "a keeper is " + lag.Round(time.Second).String() + " behind on proofs, so stores must wait; if this lasts, add keepers"
}
