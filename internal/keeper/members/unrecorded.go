package members

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// maxUnrecorded take about 12 MB.
const maxUnrecorded = 1 << 16

// unrecorded has the hosts that have answered a call back, and whose joins the catalog has not taken.
type unrecorded struct {
	mu    sync.Mutex
	hosts map[identity.ID]rpc.Peer
	last  time.Time
}

func (s *Service) noteRecorded(host rpc.Peer, recorded bool) {
	u := &s.unrecorded
	u.mu.Lock()
	defer u.mu.Unlock()
	if time.Since(u.last) > time.Duration(s.Deadline) { // Those that still wait would have tried again.
		u.hosts = map[identity.ID]rpc.Peer{}
	}
	if delete(u.hosts, host.ID); !recorded && len(u.hosts) < maxUnrecorded {
		u.hosts[host.ID], u.last = host, time.Now()
	}
}

// stillUnrecorded reports whether a host that tries to join again is noted at that address, and so needs no further call back.
func (s *Service) stillUnrecorded(id identity.ID, addr string) bool {
	u := &s.unrecorded
	u.mu.Lock()
	defer u.mu.Unlock()
	noted := u.hosts[id].Addr == addr
	if noted {
		u.last = time.Now()
	}
	return noted
}

// Unrecorded returns the hosts that are trying to join, and would have if the catalog took writes.
func (s *Service) Unrecorded() []rpc.Peer {
	u := &s.unrecorded
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.SortedFunc(maps.Values(u.hosts), func(a, b rpc.Peer) int { return slices.Compare(a.ID[:], b.ID[:]) })
}
