package status_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5014: the room of a side, or of the invited hosts, was added up, though a file needs several of them.
func TestWhatStatusWouldAdmitFitsOnTheHostsThatMayHaveEachSeat(t *testing.T) {
	t.Parallel()
	for name, smallHost := range map[string]func(*testing.T) (*rig.Swarm, *rig.Node){
		"on a side": func(t *testing.T) (*rig.Swarm, *rig.Node) {
			s := rig.StartSwarmWithoutSides(t, 4, 5)
			side := s.AddSomeInvited("university", 2)
			s.SignSides(2, "university")
			return s, side[0]
		},
		"among the invited": func(t *testing.T) (*rig.Swarm, *rig.Node) {
			s := rig.StartSwarmWithoutSides(t, 4, 3)
			for range 4 {
				s.AddGuest()
			}
			s.AwaitGoodHosts()
			return s, s.Hosts[0]
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, small := smallHost(t)
			s.LimitSpace(24<<20, small)
			s.Put(rig.OwnGroup)
			time.Sleep(s.Deadline.Grace())
			said := s.AnyStatus()
			if said.BytesAdmissible > 2*24<<20 {
				t.Fatalf("status would take %d bytes", said.BytesAdmissible)
			}
			s.Fill()
			if took := s.AnyStatus().Bytes - said.Bytes; said.BytesAdmissible < took*2/3 || said.BytesAdmissible > took*3/2 {
				t.Errorf("it took %d more bytes, and status had said %d", took, said.BytesAdmissible)
			}
		})
	}
}

// B5014: the admin's commands counted hosts and room, and admission goes by each side's links too.
func TestAPreviewOfASetAgreesWithAdmissionUnderIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		link int64
		want api.Limit
	}{"slow links": {20_000, api.LimitLinks}, "fast links": {100e6, ""}} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.StartSwarmWithoutSides(t, 4, 7)
			for range 4 {
				s.Put(rig.OwnGroup)
			}
			s.PlaceHost = func(h *rig.Node) { h.Link = c.link }
			s.AddSomeInvited("university", 3)
			time.Sleep(s.Deadline.Grace())
			preview := func(set identity.Set) {
				t.Helper()
				limit, err := api.PreviewSet.Do(t.Context(), rpctest.Client(t, s.Network.Admin), s.Keeper.Peer(), set)
				if s.Must(err); limit != c.want {
					t.Errorf("the limit is %q, and not %q", limit, c.want)
				}
			}
			preview(identity.Set{Closed: true, Sides: s.Network.SidesOf("university")})
			preview(identity.Set{Closed: true, RevokedInvitations: s.Network.SidesOf(rig.FirstInvitation)[0]})
			if !s.AnyStatus().Storing {
				t.Fatal("stores have stopped before any set is signed")
			}
			s.SignSides(2, "university")
			time.Sleep(s.Deadline.Grace())
			if r := s.AnyStatus(); r.Storing != (c.want == "") {
				t.Errorf("stores are taken: %v; the warnings are %q", r.Storing, r.Warnings)
			}
		})
	}
}
