package core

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

// Seeds are the hosts from which a sweep of all hosts begins. Any one of them that still runs leads to all the others.
type Seeds struct {
	core       *Core
	off        bool       // see [Options.KeepersOnly]
	Given      []string   // addresses from the user, without keys
	configured []rpc.Peer // from the config
	// keeperScope is the most private kind of IP address that the config has for a keeper.
	keeperScope rpc.Scope

	mu      sync.Mutex
	learned []rpc.Peer // from keepers and sweeps, the latest first; never changed in place
	askedAt time.Time  // when a keeper was last asked for some
	inFiles []rpc.Peer // what the config and the file beside it named at readAt
	readAt  time.Time
}

// rereadInterval is the least time between two readings of the config for its hosts.
const rereadInterval = time.Second

func newSeeds(c *Core, o Options, keepers []rpc.Peer) *Seeds {
	return &Seeds{core: c, off: o.KeepersOnly, Given: o.Hosts, keeperScope: api.ScopeOfKeepers(keepers)}
}

// Known returns the seeds whose keys are known.
func (s *Seeds) Known() []rpc.Peer {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reread()
	return slices.Concat(s.learned, s.configured, s.inFiles)
}

// reread looks for hosts that other programs have written into the config or beside it. Without that, a program
// that started before the hosts did could be left with none, where a new one with the same config has many. The caller holds the lock.
func (s *Seeds) reread() {
	if d := s.core.directory; d != nil && time.Since(s.readAt) >= rereadInterval {
		s.inFiles, s.readAt = config.LoadHosts(d.configPath, s.core.Trust().Network()), time.Now()
	}
}

// Any reports whether a sweep could begin.
func (s *Seeds) Any() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.off || len(s.Given)+len(s.configured)+len(s.learned) > 0 {
		return !s.off
	}
	s.reread()
	return len(s.inFiles) > 0
}

// MinScope returns the most private kind of address to which a host may send us, given where it was reached: its own
// kind, or that of the config's keepers. So nothing that comes from the Internet leads a reader into its own network.
func (s *Seeds) MinScope(reached netip.Addr) rpc.Scope {
	return max(min(cmp.Or(rpc.ScopeOf(reached), rpc.Internet), s.keeperScope), rpc.ThisMachine)
}

// Learn puts some hosts first, and saves them beside the config if any is new. The list never
// gets shorter, since a keeper that has lost its catalog knows of few hosts.
func (s *Seeds) Learn(hosts []rpc.Peer) {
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
	s.core.directory.noteHosts(hosts)
}

// refresh asks a keeper for seeds, in the background, if that is due. A list is good for a second
// for each host on it, so a young network's is soon asked for again.
func (s *Seeds) refresh() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.off || time.Since(s.askedAt) < time.Duration(1+len(s.learned))*time.Second {
		return
	}
	s.askedAt = time.Now()
	c := s.core
	c.background.start(maxComplaints, func() {
		ctx, cancel := context.WithTimeout(c.Life, c.Timing().Answer)
		defer cancel()
		if hosts, err := api.Ask(ctx, c.Keepers, api.ListSeeds, rpc.None{}); err == nil {
			s.Learn(hosts)
		}
	})
}

// FollowHosts keeps up the lists of keepers and seeds until the client is closed.
func (c *Core) FollowHosts() {
	go func() {
		for c.Seeds.refresh(); pause.For(c.Life, time.Second); {
			_, _ = c.Welcome(c.Life) // It asks only for a list that is due. If no keeper answers, both stand.
		}
	}()
}
