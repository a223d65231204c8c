package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	// hostsAsked is how many of the folder's hosts are asked for the newest set.
	hostsAsked = 16
	// hostsWait is how much longer they have once a keeper has answered. Some have usually left for good.
	hostsWait = 500 * time.Millisecond
)

// survey is what keepers and hosts have said of the set.
type survey struct {
	n      *Network
	newest *identity.Trust

	mu       sync.Mutex
	welcomes map[identity.ID]api.Welcome // by keeper
}

func (n *Network) newSurvey() *survey {
	return &survey{n: n, newest: identity.NewTrust(n.self.Network()), welcomes: map[identity.ID]api.Welcome{}}
}

// askForSet surveys the folder's keepers, of which the caller needs so many to answer.
// The survey also has the set that [Network.CatchUp] could not take, which perhaps only hosts have shown.
func (n *Network) askForSet(ctx context.Context, needed int) *survey {
	s := n.newSurvey()
	if f := n.foreign; f != nil && n.isForeign(f.newest) {
		_, needed = s.adopt(api.Welcome{Set: f.newest.SignedSet(), Overruled: f.newest.Overruled()}), 0
	}
	s.greet(ctx, n.Invitation().Keepers, needed)
	return s
}

func (s *survey) hasSet() bool { return s.newest.Set().Number > 0 }

func (s *survey) adopt(welcome api.Welcome) error {
	_, err := s.newest.Adopt(append([]identity.SignedSet{welcome.Set}, welcome.Overruled...)...)
	return err
}

func (s *survey) askKeepersAndHosts(ctx context.Context) {
	forHosts, cancel := context.WithCancel(ctx)
	defer cancel()
	var hosts sync.WaitGroup
	hosts.Go(func() {
		seeds := s.n.record.Seeds
		s.n.askEach(forHosts, seeds[:min(len(seeds), hostsAsked)], 0, func(ctx context.Context, c *rpc.Client, host rpc.Peer) error {
			welcome, err := api.ShowKeepers.Do(ctx, c, host, rpc.None{})
			if err == nil {
				err = s.adopt(welcome)
			}
			return err
		})
	})
	if s.greet(ctx, s.n.Invitation().Keepers, 0); len(s.welcomes) > 0 {
		defer time.AfterFunc(hostsWait, cancel).Stop()
	}
	hosts.Wait()
}

func (s *survey) greet(ctx context.Context, keepers []rpc.Peer, needed int) {
	s.n.askEach(ctx, keepers, needed, func(ctx context.Context, c *rpc.Client, keeper rpc.Peer) error {
		welcome, err := api.Hello.Do(ctx, c, keeper, rpc.None{})
		if err != nil {
			return err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.welcomes[keeper.ID] = welcome
		return s.adopt(welcome)
	})
}

// askMembers fails unless most members of the newest set answer with it. One of them may lead to a newer set.
func (s *survey) askMembers(ctx context.Context) error {
	for asked := identity.SignedSet(nil); !asked.Equal(s.newest.SignedSet()); {
		asked = s.newest.SignedSet()
		var members []rpc.Peer
		for _, id := range s.members() {
			if addr := s.addrOf(id); addr != "" && !s.obeys(id) {
				members = append(members, rpc.Peer{ID: id, Addr: addr})
			}
		}
		s.greet(ctx, members, len(s.members())/2+1-s.agreeing())
	}
	if all, agree := len(s.members()), s.agreeing(); agree <= all/2 {
		return fmt.Errorf("only %d of its %d members confirm it", agree, all)
	}
	return nil
}

func (s *survey) members() []identity.ID {
	set := s.newest.Set()
	return slices.Clone(set.Keepers[:set.Members])
}

// agreeing counts the members of the newest set that have answered with it.
func (s *survey) agreeing() int {
	return len(slices.DeleteFunc(s.members(), func(id identity.ID) bool { return !s.obeys(id) }))
}

func (s *survey) obeys(keeper identity.ID) bool {
	return s.welcomes[keeper].Set.Equal(s.newest.SignedSet())
}

// addrOf returns a keeper's address, if any is known. A set from before release 0.2.0 has only those of present and former members, so for
// other keepers that are new to the folder it takes the word of a keeper of the set, and that of members first.
func (s *survey) addrOf(id identity.ID) string {
	set := s.newest.Set()
	if addr := set.AddrOf(id); addr != "" {
		return addr
	}
	known := s.n.Invitation().Keepers
	for _, keeper := range set.Keepers {
		known = slices.Concat(known, s.welcomes[keeper].Keepers, s.welcomes[keeper].Resting)
	}
	if i := slices.IndexFunc(known, func(p rpc.Peer) bool { return p.ID == id }); i >= 0 {
		return known[i].Addr
	}
	return ""
}
