// Package keepertest builds the services that know the swarm, and some hosts whose
// answers a test writes, so that any other service can be tested on them by itself.
// Nothing ticks.
package keepertest

import (
	"context"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/recovery/generation"
	"github.com/ferrowood/holdfast/internal/keeper/stopgap"
	"github.com/ferrowood/holdfast/internal/keeper/trust"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simetcd"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// OneFile is the packing list of the group that [OneGroup] makes.
var OneFile = group.List{{Entry: slot.Entry{Size: 1000, Code: nodetest.TwoOfFour}}}

// Swarm is one keeper, and its hosts.
type Swarm struct {
	Base       *node.Node
	Load       *load.Service
	Trust      *trust.Service
	Generation *generation.Service
	Groups     *groups.Service
	Members    *members.Service
	Above      Above
	Network    rpctest.Network
	EtcdMember *simetcd.Member

	// The group that the test is about, and its first host.
	Rec    *group.Record
	Host   catalog.Host
	Server *rpc.Server

	t *testing.T
}

// Empty returns a keeper that has a session and no hosts.
func Empty(t *testing.T) *Swarm {
	n := nodetest.New(t)
	s := &Swarm{Base: n.Node, Load: load.New(n.Node), Network: n.Network, EtcdMember: n.Member, t: t}
	sets, err := trust.OpenSets(&n.Config)
	nodetest.Check(t, err)
	s.Trust = trust.New(n.Node, sets)
	s.Generation = generation.New(n.Node, s.Load, s.Trust, false)
	s.Groups = groups.New(n.Node, s.Generation, new(stopgap.Copies))
	s.Members = members.New(n.Node, members.Deps{Load: s.Load, Trust: s.Trust, Generation: s.Generation, Groups: s.Groups, Above: &s.Above})
	n.Open(s.Members.Note, s.Groups.Note)
	return s
}

// OneGroup returns a keeper that has yet to get a group's packing list, and the
// group's one host, which has it.
func OneGroup(t *testing.T) *Swarm {
	simtest.Parallel(t)
	s := Empty(t)
	s.Members.Look()
	s.Host, s.Server = s.AddHost()
	api.Describe.Handle(s.Server, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) {
		return api.Description{Places: OneFile}, nil
	})
	s.CreateGroup(group.NewID(), 0, OneFile.Contents(), nil)
	return s
}

// CreateGroup makes s.Rec a new group in which s.Host alone has a seat. The keeper has
// its list only if that is given.
func (s *Swarm) CreateGroup(id group.ID, index int, contents group.Contents, list group.List) {
	code := nodetest.TwoOfFour
	s.Rec = &group.Record{ID: id, Code: code, Stage: group.Indexed, Contents: contents, Seats: make([]group.Seat, code.N)}
	s.Rec.Seats[index].Host = s.Host.Num
	nodetest.Check(s.t, s.Base.Catalog.CreateGroup(s.t.Context(), s.Rec, list))
	s.Recount()
}

// AddHost enrols one more host, which is answering and has no seat.
func (s *Swarm) AddHost() (catalog.Host, *rpc.Server) {
	started := rpctest.Start(s.t, s.Network.Anyone())
	h, err := s.Base.Catalog.AddHost(s.t.Context(), catalog.Host{Peer: started.Peer, Standing: api.Good})
	nodetest.Check(s.t, err)
	s.Recount()
	s.SetStanding(h, api.Good)
	return h, started.Server
}

// SetStanding gives a host the standing that pings would have.
func (s *Swarm) SetStanding(h catalog.Host, standing api.Standing) {
	s.Members.MonitorOf(h.Num).Publish(func(p *view.Status) { p.Standing = standing })
	s.Recount()
}

// EditView publishes a changed copy of the view.
func (s *Swarm) EditView(change func(*view.View)) {
	v := *s.Base.View()
	change(&v)
	s.Base.SetView(&v)
}

// Recount renews the view's hosts, however lately they were counted.
func (s *Swarm) Recount() { s.EditView(s.Members.Count) }

// EndScan lets repairs begin, until the next count.
func (s *Swarm) EndScan() { s.EditView(func(v *view.View) { v.Phase = view.Waiting }) }

// Edit changes the group's record in the catalog, and leaves s.Rec as it was.
func (s *Swarm) Edit(change func(*group.Record)) {
	_, err := s.Base.Catalog.UpdateGroup(s.t.Context(), s.Rec.ID, func(rec *group.Record) error { change(rec); return nil })
	nodetest.Check(s.t, err)
}

// FillSeats gives every seat that is vacant in s.Rec a holder.
func (s *Swarm) FillSeats() {
	for index, seat := range s.Rec.Seats {
		if seat.Host == group.Vacant {
			h, _ := s.AddHost()
			s.Edit(func(rec *group.Record) { rec.Seats[index].Host = h.Num })
		}
	}
}
