package audit

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The host's own keeper calls it good, whatever it does. The view gives it 550 shelves, so 5.5 checks are due in a period.
func TestSpotChecksFindWhatAnotherKeeperCoversUp(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(proofs [][]byte) error
		fault group.FaultKind
		warns bool
	}{
		"nothing":     {spoil: func([][]byte) error { return nil }},
		"a lost slot": {spoil: func(proofs [][]byte) error { proofs[0] = nil; return nil }, fault: group.Lost},
		"no answer":   {spoil: func([][]byte) error { return errors.New("no") }, warns: true},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			swarm, other := keepertest.NewClaim(t), identity.ID{1}
			s, asked := serviceOn(swarm.Swarm), new(atomic.Int64)
			s.Deadline = settings.Deadline(30 * time.Second) // The catalog of a test runs for two minutes.
			s.Settings.Deadline = s.Deadline
			swarm.Proves(swarm.Server, func(proofs [][]byte) error { asked.Add(1); return c.spoil(proofs) })
			_, err := s.Catalog.UpdateGroup(t.Context(), s.Catalog.GroupsOf(swarm.Host.Num)[0], func(rec *group.Record) error {
				rec.Seats[0].Host = group.Vacant // The host's other group has no slots to prove.
				return nil
			})
			check(t, err)
			swarm.EditView(func(v *view.View) {
				v.Session, v.Phase, v.Working, v.Keepers = 1, view.Complete, []identity.ID{v.Self, other}, []catalog.Keeper{{Peer: rpc.Peer{ID: other}}}
				h := v.Host(swarm.Host.Num)
				h.Keeper, h.Status.Standing, h.Shelves = other, api.Good, 550
			})
			warnsAfter := func(wait time.Duration) bool {
				for range wait / s.Deadline.Beat() {
					time.Sleep(s.Deadline.Beat())
					synctest.Wait()
					s.startSpotChecks(s.View())
				}
				var r api.SwarmReport
				s.ReportSpotChecks(s.View(), &r)
				return len(r.Warnings) > 0
			}

			warns := warnsAfter(3 * s.Settings.ProofPeriod())
			rec, _ := s.Catalog.Group(swarm.Rec.ID)
			if fault := seats.FaultOf(rec, shelftest.Index).Kind; fault != c.fault || warns != c.warns {
				t.Errorf("the seat's fault is %v; status warns: %v", fault, warns)
			} else if name == "nothing" && asked.Load() != 16 {
				t.Errorf("a sound host was asked %d times in three periods", asked.Load())
			}
			if swarm.Proves(swarm.Server, func([][]byte) error { return nil }); warnsAfter(2 * s.Deadline.Beat()) {
				t.Error("the warning outlasts a proof")
			}
		})
	}
}
