// Package relay keeps one broken link from stopping a keeper's work.
//
// A host goes to a keeper that can reach it, but a group's work stays with the group's keeper, which
// may not. So a keeper that cannot reach a node calls it through another keeper that can. Pings are never
// relayed: they decide who looks after a host, and whether a keeper is fit, and so must test its own links.
//
// Hosts that drop one keeper's packets change only the path of the calls to themselves, unless they
// are so many that [fitness.Service.CheckLinks] finds the keeper cut off.
package relay

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/fitness"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

var pathTask = &task.Kind{Name: "choose the path to a node", Limit: 1024}

// Service chooses the paths of this keeper's calls, and relays those of the others. It is safe for concurrent use.
type Service struct {
	*node.Node
	fitness *fitness.Service

	tested recent.Times[rpc.Peer]
}

// New returns the service. It starts nothing.
func New(n *node.Node, fitness *fitness.Service) *Service { return &Service{Node: n, fitness: fitness} }

// Register has a server answer this service's calls.
func (s *Service) Register(server *rpc.Server) { server.Relay(s.Client, s.find) }

// find returns the address of a keeper or a host. No other is connected to on a caller's word.
func (s *Service) find(id identity.ID) (rpc.Peer, bool) {
	for _, keeper := range s.View().Others() {
		if keeper.ID == id {
			return keeper, true
		}
	}
	h, ok := s.Catalog.HostByID(id)
	return h.Peer, ok
}

// Tick tests the paths to the nodes that have left a call unanswered, and now and then to those that have a relay.
func (s *Service) Tick(v *view.View) {
	due := s.Relays.TakeUnanswered()
	for to, via := range s.Relays.All() {
		if !slices.Contains(s.relaysFor(v, to), via) {
			s.Relays.Set(to, rpc.Peer{})
		} else if time.Since(s.tested.Get(to)) < s.Deadline.Recheck() {
			continue
		}
		due = append(due, to)
	}
	slices.SortFunc(due, func(a, b rpc.Peer) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	for _, to := range due {
		if relays := s.relaysFor(v, to); len(relays) > 0 {
			isKeeper := slices.Contains(v.Others(), to)
			s.Tasks.Start(pathTask, to, func(ctx context.Context) error {
				s.choosePath(ctx, to, relays[node.Rand.IntN(len(relays))], isKeeper)
				s.tested.Set(to)
				pause.For(ctx, s.Deadline.Prompt())
				return nil
			})
		}
	}
}

// relaysFor returns the keepers through which a node may be called: any third one for a keeper, and for a host its
// own keeper, while that hears it. If that keeper needs a relay itself, any third one will do for its hosts too.
// So a host's own keeper judges it by direct calls alone.
func (s *Service) relaysFor(v *view.View, to rpc.Peer) []rpc.Peer {
	others := v.Others()
	if at := slices.Index(others, to); at >= 0 {
		return slices.Delete(others, at, at+1)
	}
	record, _ := s.Catalog.HostByID(to.ID)
	h := v.Host(record.Num)
	at := slices.IndexFunc(others, func(keeper rpc.Peer) bool { return keeper.ID == h.Keeper })
	if at < 0 || record.Peer != to || !h.Reachable() {
		return nil
	} else if s.Relays.Of(others[at]) != (rpc.Peer{}) {
		return slices.Delete(others, at, at+1)
	}
	return others[at : at+1]
}

// choosePath takes the path by which a node answers first, and changes nothing if it answers by neither.
// The direct path has a head start, so a node that is only slow gets no relay.
func (s *Service) choosePath(ctx context.Context, to, relay rpc.Peer, isKeeper bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	paths, answered := []rpc.Peer{{}, relay}, make(chan rpc.Peer, 2)
	task.Each(len(paths), func(i int) {
		if (i == 0 || pause.For(ctx, s.Deadline.Prompt())) && s.answers(rpc.WithRelay(ctx, paths[i]), to, isKeeper) {
			answered <- paths[i]
			cancel()
		}
	})
	if len(answered) == 0 {
		return
	}
	via := <-answered
	if relayed := s.Relays.Of(to) != (rpc.Peer{}); via == relay && !relayed {
		s.Log.Warn("this keeper cannot reach a node, and calls it through another keeper", "node", to, "keeper", via.Addr)
		if !isKeeper { // Relays are for a few links, and must not hide that this keeper is cut off.
			s.Tasks.Start(fitness.LinksTask, nil, s.fitness.CheckLinks)
		}
	} else if via != relay && relayed {
		s.Log.Info("this keeper reaches a node again", "node", to)
	}
	s.Relays.Set(to, via)
}

func (s *Service) answers(ctx context.Context, to rpc.Peer, isKeeper bool) bool {
	var err error
	if within := s.Deadline.SlowCallTimeout(); isKeeper {
		_, err = node.Ask(ctx, s.Node, within, api.Clock, to, rpc.None{})
	} else {
		_, err = node.Ask(ctx, s.Node, within, api.Ping, to, api.PaddedPing())
	}
	return err == nil
}
