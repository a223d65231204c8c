package report

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// shiftingSwarm is a catalog and a view that a test changes at random.
type shiftingSwarm struct {
	*Service
	t      *testing.T
	rng    *rand.Rand
	hosts  [20]view.Host
	limits placement.Limits
	sides  int
	groups []group.ID
}

func newShiftingSwarm(t *testing.T) *shiftingSwarm {
	s := &shiftingSwarm{Service: serviceOn(keepertest.Empty(t)), t: t, rng: rand.New(rand.NewPCG(1, 2))}
	for i := range s.hosts {
		s.hosts[i] = view.Host{Host: placement.Host{Num: group.HostNum(i + 1), Machine: fmt.Sprint(i)}, Record: catalog.Host{Standing: api.Good}}
	}
	for range 30 {
		rec := &group.Record{ID: group.NewID(), Code: nodetest.TwoOfFour, Stage: group.Indexed, Contents: group.Contents{Files: 1}, Seats: s.drawSeats()}
		nodetest.Check(t, s.Catalog.CreateGroup(t.Context(), rec, nil))
		s.groups = append(s.groups, rec.ID)
	}
	s.limits = placement.Limits{PerMachine: 1, PerRegion: 1}
	return s
}

func (s *shiftingSwarm) drawSeats() (seats []group.Seat) {
	for _, i := range s.rng.Perm(len(s.hosts))[:nodetest.TwoOfFour.N] {
		seats = append(seats, group.Seat{Host: s.hosts[i].Num})
	}
	return seats
}

func (s *shiftingSwarm) reseat(id group.ID) {
	_, err := s.Catalog.UpdateGroup(s.t.Context(), id, func(rec *group.Record) error { rec.Seats = s.drawSeats(); return nil })
	nodetest.Check(s.t, err)
}

func (s *shiftingSwarm) changeOneThing() {
	switch h := &s.hosts[s.rng.IntN(len(s.hosts))]; s.rng.IntN(13) / 2 {
	case 0:
		h.Machine = fmt.Sprint(s.rng.IntN(15))
	case 1:
		h.Region = []string{"", "east", "west"}[s.rng.IntN(3)]
	case 2:
		h.Invitation = identity.InvitationID(s.rng.IntN(3))
		h.Guest = h.Invitation == 0
	case 3:
		h.Record.Standing = []api.Standing{api.Good, api.Leaving, api.Gone}[s.rng.IntN(3)]
	case 4:
		h.Status.Standing = []api.Standing{api.Good, api.Silent}[s.rng.IntN(2)]
	case 5:
		s.reseat(s.groups[s.rng.IntN(len(s.groups))])
	default:
		s.limits = placement.Limits{PerMachine: 1 + s.rng.IntN(2), PerRegion: 2, Extra: map[string]int{"east": s.rng.IntN(2)}}
		s.sides = 2 * s.rng.IntN(2)
	}
}

func (s *shiftingSwarm) view() *view.View {
	v := &view.View{Closed: true, Limits: s.limits, Sides: s.sides}
	for _, h := range s.hosts {
		if s.sides > 0 {
			h.Side = identity.Side{Number: uint8(h.Invitation), Of: uint8(s.sides)}
		}
		v.Add(h)
	}
	v.Weigh()
	return v
}

// plainCount reads every seat of every group.
func (s *shiftingSwarm) plainCount(v *view.View) (machines, regions int, standIns standInCounts) {
	for rec := range s.Catalog.Groups() {
		onMachine, inRegion, machine, region := map[string]int{}, map[string]int{}, 0, 0
		for _, seat := range rec.Seats {
			if h := v.Swarm.Hosts[seat.Host]; h.Member || h.Reachable {
				if onMachine[h.Machine]++; onMachine[h.Machine] > v.Limits.PerMachine {
					machine = 1
				}
				if inRegion[h.Region]++; h.Region != "" && inRegion[h.Region] > 2+v.Limits.Extra[h.Region] {
					region = 1
				}
			}
		}
		wrong := misplacement{rec: rec}
		wrong.findStandIns(v)
		standIns.add(wrong)
		machines, regions = machines+machine, regions+region
		seated := v.Swarm.Seated(rec, -1)
		for _, held := range placement.HostsPerInvitation(seated) {
			if v.Sides > 0 && held+len(seated)-len(placement.WithoutGuests(seated)) > rec.Code.N-rec.Code.K {
				standIns.exposed++
				break
			}
		}
	}
	return machines, regions, standIns
}

func TestTheCountOfMisplacedGroupsFollowsEveryChange(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newShiftingSwarm(t)
		for step := range 3000 {
			for range 1 + s.rng.IntN(2) {
				s.changeOneThing()
			}
			v := s.view()
			machines, regions, standIns := s.plainCount(v)
			got := s.countMisplaced(v)
			if standIns.example = got.standIns.example; got.machines.groups != machines || got.regions.groups != regions || got.standIns != standIns {
				t.Fatalf("step %d: counted %+v, want %d and %d crowded groups, and %+v", step, got, machines, regions, standIns)
			}
		}
	})
}

func TestAReportChecksOnlyTheGroupsThatHaveChanged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newShiftingSwarm(t)
		want := func(when string, groups int) {
			if got := len(s.misplaced.outdated(s.Catalog, newPlacementRules(s.view()))); got != groups {
				t.Errorf("%s, %d groups are checked, want %d", when, got, groups)
			}
		}
		want("at first", len(s.groups))
		want("with no change", 0)
		s.reseat(s.groups[0])
		want("after a move", 1)
		s.hosts[0].Record.Standing = api.Gone
		want("after a host has gone", 0)
		s.hosts[1].Machine = "another"
		want("after a host has moved", s.Catalog.ShelfCount(s.hosts[1].Num))
	})
}

func TestAHostThatLeavesHasOnlyItsOwnMisplacedGroupsChecked(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newShiftingSwarm(t)
		s.sides = 2
		for i := range s.hosts {
			s.hosts[i].Invitation, s.hosts[i].Guest = identity.InvitationID(i%2), i%2 == 0
		}
		if exposed := s.countMisplaced(s.view()).standIns.exposed; exposed < len(s.groups)*2/3 {
			t.Fatalf("only %d groups are exposed", exposed)
		}
		s.hosts[0].Record.Standing = api.Gone
		if got, own := len(s.misplaced.outdated(s.Catalog, newPlacementRules(s.view()))), s.Catalog.ShelfCount(1); got == 0 || got > own {
			t.Errorf("%d groups are checked, and the host has %d", got, own)
		}
	})
}
