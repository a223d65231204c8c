package client

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// seeds are the hosts from which a [sweep] begins. Any one of them that still runs leads to all the others.
type seeds struct {
	client     *Client
	off        bool       // see [WithKeepersOnly]
	given      []string   // addresses from the user, without keys
	configured []rpc.Peer // from the config
	// keeperScope is the most private kind of IP address that the config has for a keeper.
	keeperScope rpc.Scope

	mu      sync.Mutex
	learned []rpc.Peer // from keepers and sweeps, the latest first; never changed in place
	askedAt time.Time  // when a keeper was last asked for some
}

func newSeeds(c *Client, o options, keepers []rpc.Peer) *seeds {
	s := &seeds{client: c, off: o.keepersOnly, given: o.hosts, keeperScope: rpc.Internet}
	for _, keeper := range keepers {
		if at, err := netip.ParseAddrPort(keeper.Addr); err == nil {
			s.keeperScope = min(s.keeperScope, rpc.ScopeOf(at.Addr()))
		}
	}
	return s
}

// known returns the seeds whose keys are known.
func (s *seeds) known() []rpc.Peer {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Concat(s.learned, s.configured)
}

// any reports whether a sweep could begin.
func (s *seeds) any() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.off && len(s.given)+len(s.configured)+len(s.learned) > 0
}

// minScope returns the most private kind of address to which a host may send us, given where it was reached: its own
// kind, or that of the config's keepers. So nothing that comes from the Internet leads a reader into its own network.
func (s *seeds) minScope(reached netip.Addr) rpc.Scope {
	return max(min(cmp.Or(rpc.ScopeOf(reached), rpc.Internet), s.keeperScope), rpc.ThisMachine)
}

// learn puts some hosts first, and saves them beside the config if any is new. The list never
// gets shorter, since a keeper that has lost its catalog knows of few hosts.
func (s *seeds) learn(hosts []rpc.Peer) {
	hosts = slices.DeleteFunc(slices.Clone(hosts[:min(len(hosts), api.MaxSeeds)]), func(p rpc.Peer) bool {
		_, _, err := config.SplitAddr(p.Addr)
		return err != nil
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	isNew := func(p rpc.Peer) bool {
		return !slices.ContainsFunc(s.learned, func(old rpc.Peer) bool { return old.ID == p.ID && old.Addr == p.Addr })
	}
	if !slices.ContainsFunc(hosts, isNew) {
		return
	}
	for _, old := range s.learned {
		if len(hosts) < api.MaxSeeds && !slices.ContainsFunc(hosts, func(p rpc.Peer) bool { return p.ID == old.ID }) {
			hosts = append(hosts, old)
		}
	}
	s.learned = hosts
	s.client.directory.noteHosts(hosts)
}

// refresh asks a keeper for seeds, in the background, if that is due. A list is good for a second
// for each host on it, so a young network's is soon asked for again.
func (s *seeds) refresh() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.off || time.Since(s.askedAt) < time.Duration(1+len(s.learned))*time.Second {
		return
	}
	s.askedAt = time.Now()
	c := s.client
	c.background.start(maxComplaints, func() {
		ctx, cancel := context.WithTimeout(c.life, c.timing().answer)
		defer cancel()
		if hosts, err := api.Ask(ctx, c.keepers, api.ListSeeds, rpc.None{}); err == nil {
			s.learn(hosts)
		}
	})
}

// FollowHosts has the client keep up its lists of the keepers, and of the hosts to turn to if all those are gone, in the background, until
// it is closed. Stores and fetches do that anyway, so this is for a program that may stand idle for days. Call it once.
func (c *Client) FollowHosts() {
	go func() {
		for c.seeds.refresh(); pause.For(c.life, time.Second); {
			_, _ = c.welcome(c.life) // It asks only for a list that is due. If no keeper answers, both stand.
		}
	}()
}
