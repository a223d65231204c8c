// Package roster sees that each host has a signed, current page of the list of all hosts. A reader
// who reaches no keeper follows those pages from host to host, and asks each for its files.
//
// Every keeper cuts the same catalog into the same pages, and serves its own hosts. A host names
// its page in each reply to a ping, so nothing about the roster is saved by a keeper.
package roster

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// refreshPerHost, times the number of hosts, is how often the pages are cut afresh: at once in a
// young network, and every 200 s among 40,000. So all keepers together send at most 200 pages a second.
const refreshPerHost = 5 * time.Millisecond

var sendTask = &task.Kind{Name: "send a page of the roster", Limit: 64}

// Service is safe for concurrent use.
type Service struct {
	*node.Node

	mu        sync.Mutex
	refreshAt time.Time
	layout    layout
	pages     []page
	seeds     []rpc.Peer
	held      map[group.HostNum]api.PageDigest // as each host last said
}

type page struct {
	digest api.PageDigest
	signed func() identity.Signed[api.RosterPage] // signs at the first call
}

// New returns the service. It starts nothing.
func New(n *node.Node) *Service { return &Service{Node: n, held: map[group.HostNum]api.PageDigest{}} }

// Register has a server answer this service's calls.
func (s *Service) Register(server *rpc.Server) { api.ListSeeds.Handle(server, s.listSeeds) }

func (s *Service) listSeeds(context.Context, rpc.Caller, rpc.None) ([]rpc.Peer, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.seeds, nil
}

// NotePage records which page a host has.
func (s *Service) NotePage(host group.HostNum, digest api.PageDigest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held[host] = digest
}

// Tick sends a page to each of this keeper's hosts that lacks its current one. A keeper without a session
// may have an old catalog, and sends none. One that is recovering its catalog replaces none.
func (s *Service) Tick(v *view.View) {
	if v.Session == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !time.Now().Before(s.refreshAt) {
		s.refresh(listed(v))
	}
	first := node.Rand.IntN(len(v.Own) + 1) // or hosts that stall could keep those after them waiting
	for i := range v.Own {
		h := v.Host(v.Own[(first+i)%len(v.Own)])
		held, heard := s.held[h.Num]
		own, _ := s.layout.pagesOf(h)
		current := s.pages[own]
		if !heard || held == current.digest || !h.Reachable() || held != 0 && v.CatchingUp() {
			continue
		}
		if s.startSending(h.Num, h.Record.Peer, current) == task.NoRoom {
			return
		}
	}
}

func (s *Service) refresh(hosts []*view.Host) {
	var pages []api.RosterPage
	s.layout, pages = cutIntoPages(hosts)
	s.pages = make([]page, len(pages))
	for i, p := range pages {
		s.pages[i] = page{p.Digest(), sync.OnceValue(func() identity.Signed[api.RosterPage] { return identity.Sign(s.Self, p) })}
	}
	s.seeds = chooseSeeds(hosts)
	s.refreshAt = time.Now().Add(time.Duration(len(hosts)) * refreshPerHost)
}

func (s *Service) startSending(num group.HostNum, to rpc.Peer, p page) task.Result {
	return s.Tasks.TryStart(sendTask, num, func(ctx context.Context) error {
		_, err := node.Ask(ctx, s.Node, s.Deadline.CallTimeout(), api.SaveRoster, to, p.signed())
		if err == nil {
			s.NotePage(num, p.digest)
		}
		return err
	})
}
