package rig

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// LoseCatalogWithout returns once the admin's word holds, though some hosts are off.
func (s *Swarm) LoseCatalogWithout(away ...*Node) {
	Stop(s.Keeper)
	Stop(away...)
	s.LoseCatalog()
	time.Sleep(2 * s.Deadline.Grace())
	s.EndWait()
	s.AwaitCatalogLost()
}

// These tests are of hosts that try to make a lost catalog seem complete.

// Stored is a swarm with one file, in a group of its own, whose seats the hosts have been told of.
type Stored struct {
	*Swarm
	F       File
	Holders []*Node // by index
	Most    []*Node // the first n−k of them: as many as the file can do without
	Spare   []*Node // the other hosts
}

func NewStored(t *testing.T) Stored { return StoreIn(NewSwarm(t)) }

func StoreIn(empty *Swarm) Stored {
	s := Stored{Swarm: empty}
	s.F = s.Put(OwnGroup)
	s.Holders = s.AwaitWhole(s.F)
	s.Most, s.Spare = s.Holders[:s.Code.N-s.Code.K], s.HostsBut(s.Holders...)
	s.AwaitTallies(int64(s.Code.N))
	return s
}

// LoseCatalogAndRebuild returns once the seats of some hosts, which are off, have gone to others.
func (s Stored) LoseCatalogAndRebuild(away ...*Node) []*Node {
	Stop(away...)
	s.LoseCatalog()
	return s.AwaitWhole(s.F, away...)
}

// MarkOf returns the highest mark that a host has seen.
func (s *Swarm) MarkOf(h *Node) group.Mark {
	reply, err := AskAsKeeper(s, api.PingForMark, h, api.PingRequest{AskMark: true})
	s.Must(err)
	mark, _, err := reply.Mark.OpenPast(s.Keeper.Self.Trust())
	s.Must(err)
	return mark
}

func (s *Swarm) Tell(h *Node, news api.News) {
	_, err := AskAsKeeper(s, api.Ping, h, api.PingRequest{News: &news})
	s.Must(err)
}

// RemoveKey has the hosts that are running, all but those given, adopt a set without a key.
func (s *Swarm) RemoveKey(key *identity.Self, off ...*Node) {
	without := s.Network.Set(2, s.Code, s.Deadline, key.ID())
	for _, h := range s.HostsBut(off...) {
		_, err := AskAsKeeper(s, api.AdoptSet, h, without)
		s.Must(err)
	}
}

// ShowOnly has a host claim to hold just the shelves that are described.
func (s *Swarm) ShowOnly(h *Node, shelves map[group.ShelfID]api.Description) {
	f := s.PutFrontOn(h)
	api.Inventory.Handle(f.Server, func(context.Context, rpc.Caller, api.InventoryRequest) (all []api.Holding, _ error) {
		for id := range shelves {
			all = append(all, api.Holding{Shelf: id})
		}
		return all, nil
	})
	api.Describe.Handle(f.Server, func(_ context.Context, _ rpc.Caller, id group.ShelfID) (api.Description, error) {
		return shelves[id], nil
	})
}

// These tests are of the rule that only a catalog that was never lost says not_found.

func (s *Swarm) TryEndWait(req api.EndWaitRequest) (api.WaitEnded, error) {
	return api.EndWait.Do(s.Context(), rpctest.Client(s.T, s.Network.Admin), s.Keeper.Peer(), req)
}

// LoseCatalogToLeague has the first k holders of a sealed file hide their seals, keep junk at
// the file's offset, and show that to a lost catalog. It returns the other holders, which are off.
func (s Stored) LoseCatalogToLeague() (honest []*Node) {
	id, league := s.ShelfOf(s.F, 0).Group, s.Holders[:s.Code.K]
	var labels []identity.Signed[group.Label]
	for i, h := range s.Holders {
		s.AwaitSealed(h, group.ShelfID{Group: id, Index: i})
		labels = append(labels, s.Describe(h, group.ShelfID{Group: id, Index: i}).Label)
	}
	Stop(s.Keeper)
	Stop(s.Holders...)
	for i, h := range league {
		s.Erase(h)
		s.Start(h)
		_, err := AskAsKeeper(s.Swarm, api.OpenShelf, h, labels[i])
		s.Must(err)
	}
	s.Plant(s.NewFile(1000), id, 0, league)
	s.LoseCatalog()
	s.AwaitStatus("the group to be found", func(r api.SwarmReport) bool { return r.Groups == 1 })
	return s.Holders[s.Code.K:]
}

func (s *Swarm) LoseCatalog() {
	s.Keeper.Stop()
	s.Erase(s.Keeper)
	s.Start(s.Keeper)
}

// AwaitTallies waits until every host but those given has a tally by which they hold so many seats.
func (s *Swarm) AwaitTallies(seats int64, but ...*Node) {
	s.Helper()
	for _, h := range s.HostsBut(but...) {
		s.Await("a host to be told of the seats", func() bool {
			reply, _ := AskAsKeeper(s, api.PingForMark, h, api.PingRequest{AskMark: true})
			tally, ok := reply.Tally.Open(s.Keeper.Self.Trust())
			var named int64
			for _, holder := range tally.Holders {
				if !slices.Contains(but, s.HostOf(rpc.Peer{ID: holder.Host})) {
					named += holder.Seats
				}
			}
			return ok && named == seats
		})
	}
}
