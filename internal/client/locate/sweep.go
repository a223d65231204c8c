package locate

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	// sweepWidth hosts are asked at once. One that has not answered within sweepHold no longer counts towards
	// that, so dead hosts slow a sweep little. maxSweepCalls bounds those too, for all of a client's sweeps.
	sweepWidth    = 256
	sweepHold     = time.Second
	maxSweepCalls = 2048
	// A sweep asks no further host after maxSweepTime, and takes in no more than maxSweepHosts,
	// which is five times the largest network that we plan for. Only a false roster should reach either.
	maxSweepTime  = 5 * time.Minute
	maxSweepHosts = 200_000
	// hostTimePerFile is how much longer a host may take over all its replies, for each file that it is asked
	// about. The host of a long list may have to read every shelf, with a quarter of its disk's time.
	hostTimePerFile = 20 * time.Millisecond
)

// A sweep asks every host that it can find which of some files it has. It begins with the client's [core.Seeds], and
// goes on to the hosts on their pages of the roster. Nothing that a host says is trusted: a page must be signed
// by a keeper, and a claim only makes the reader try that host.
type sweep struct {
	core *core.Core
	done chan struct{} // closed at its end
	wait time.Duration // for each reply; fixed once the sweep has begun

	silent *sync.Map // see [hostLocator]

	mu sync.Mutex
	sweepState
	files     []slot.IDPrefix         // rising
	pages     map[api.PageDigest]bool // that have been read
	answering []rpc.Peer              // the first hosts that answered
	saved     int                     // how many of those are seeds by now
}

func newSweep(c *core.Core, silent *sync.Map) *sweep {
	return &sweep{core: c, silent: silent, done: make(chan struct{}), sweepState: sweepState{claims: newClaims(nil)}, pages: map[api.PageDigest]bool{}}
}

// begin fixes the files to ask about.
func (s *sweep) begin(wanted []slot.ContentID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.began, s.claims = time.Now(), newClaims(wanted)
	for _, cid := range wanted {
		s.files = append(s.files, slot.PrefixOf(cid))
	}
	slices.Sort(s.files)
}

// sweepEvent is news from the call to one host.
type sweepEvent struct {
	named    []rpc.Peer // by a page
	released bool       // the call no longer counts towards sweepWidth
	ended    bool
	awaited  bool // its host answered the last sweep, or has yet to be asked
}

// run returns once all hosts have answered or run out of time. It holds a place in calls for each that it is asking.
// It calls allAsked, perhaps many times, once it is waiting only for slow ones.
func (s *sweep) run(ctx context.Context, calls chan struct{}, allAsked func()) {
	defer s.finish()
	var queue hostQueue
	queue.add(s.core.Seeds.Known())
	events := make(chan sweepEvent)
	counted, open, awaited := 0, 0, 0
	launch := func(addr string, call func(name func([]rpc.Peer)) (heard bool)) {
		_, wasSilent := s.silent.Load(addr)
		if counted, open = counted+1, open+1; !wasSilent {
			awaited++
		}
		go func() {
			began, hold := time.Now(), time.AfterFunc(sweepHold, func() { events <- sweepEvent{released: true} })
			if heard := call(func(hosts []rpc.Peer) { events <- sweepEvent{named: hosts} }); heard {
				s.silent.Delete(addr)
			} else if time.Since(began) >= s.wait {
				s.silent.Store(addr, true)
			}
			events <- sweepEvent{released: hold.Stop(), ended: true, awaited: !wasSilent}
		}()
	}
	for _, addr := range s.core.Seeds.Given {
		launch(addr, func(name func([]rpc.Peer)) bool {
			hosts := s.whoIsAt(ctx, addr)
			name(hosts)
			return len(hosts) > 0
		})
	}
	for {
		more := len(queue.waiting) > 0 && ctx.Err() == nil && time.Since(s.began) < maxSweepTime
		var place chan struct{}
		if more && counted < sweepWidth {
			place = calls
		} else if !more && counted == 0 {
			if allAsked(); open == 0 {
				return
			} else if awaited == 0 {
				s.settle()
			}
		}
		select {
		case place <- struct{}{}:
			host := queue.take()
			launch(host.Addr, func(name func([]rpc.Peer)) bool {
				defer func() { <-calls }()
				return s.ask(ctx, host, name)
			})
		case e := <-events:
			if queue.add(e.named); e.released {
				counted--
			}
			if e.ended {
				open--
			}
			if e.awaited {
				awaited--
			}
		}
	}
}

func (s *sweep) settle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.settled = s.answers > 0 // or it may be our own link that was down
}

func (s *sweep) finish() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ended = time.Now()
	close(s.done)
}

// whoIsAt returns the host at an address, if any answers.
func (s *sweep) whoIsAt(ctx context.Context, addr string) []rpc.Peer {
	ctx, cancel := context.WithTimeout(ctx, s.wait)
	defer cancel()
	if host, err := s.core.RPC.WhoIsAt(ctx, addr); err == nil {
		return []rpc.Peer{host}
	}
	return nil
}

// ask puts all of the sweep's questions to one host, and gives name the hosts on its pages.
func (s *sweep) ask(ctx context.Context, host rpc.Peer, name func([]rpc.Peer)) (heard bool) {
	ctx, cancel := context.WithTimeout(ctx, min(3*s.wait+time.Duration(len(s.files))*hostTimePerFile, maxSweepTime))
	defer cancel()
	claimed := false
	defer func() {
		if !claimed {
			s.core.RPC.HangUp(host) // or thousands of idle connections would take memory at both ends
		}
	}()
	for files := range slices.Chunk(s.files, api.MaxLocate) {
		for req := (api.LocateRequest{Files: files}); ; {
			reply, err := s.locate(ctx, host, req)
			if s.readRevocations(ctx, host, reply.Revoked); err != nil || !s.claims.add(&host, reply.Slots) {
				return heard
			}
			if claimed = claimed || len(reply.Slots) > 0; !heard {
				heard = true
				s.noteAnswer(host)
				for _, digest := range reply.Pages[:min(len(reply.Pages), api.MaxPagesKept)] {
					name(s.readPage(ctx, host, digest))
				}
			}
			if req.From = reply.Next; req.From == nil {
				break
			}
		}
	}
	return heard
}

// locate asks one question, and again while the host is busy.
func (s *sweep) locate(ctx context.Context, host rpc.Peer, req api.LocateRequest) (api.LocateReply, error) {
	ctx, cancel := context.WithTimeout(ctx, s.wait)
	defer cancel()
	return core.CallWhileBusy(ctx, s.core, api.Locate, host, req)
}

// readPage returns the hosts on a page, unless it has been read already or no keeper has signed it. A page counts as read only
// once it has come, so a host cannot hide one by naming it and then stalling. A keeper that has since been removed will do as its signer.
func (s *sweep) readPage(ctx context.Context, host rpc.Peer, digest api.PageDigest) []rpc.Peer {
	if s.hasPage(digest) {
		return nil
	}
	c := s.core
	ctx, cancel := context.WithTimeout(ctx, s.wait)
	defer cancel()
	var reached netip.AddrPort
	reply, err := api.ShowRoster.Do(rpc.WithReached(ctx, &reached), c.RPC, host, api.RosterRequest{Page: digest, SetNumber: c.Trust().Set().Number})
	if err != nil || s.hasPage(digest) {
		return nil
	}
	_, _ = c.Trust().Adopt(reply.Set) // if there is one, and the network's key has signed it
	page, _, err := reply.Page.OpenPast(c.Trust())
	if err != nil {
		return nil
	}
	s.notePage(page.Digest())
	for i := range page.Hosts {
		page.Hosts[i].MinScope = max(page.Hosts[i].MinScope, c.Seeds.MinScope(reached.Addr()))
	}
	return page.Hosts
}

// readRevocations gets a host's lists of revoked keys, unless the client has the same. So one honest host is enough to show them.
func (s *sweep) readRevocations(ctx context.Context, host rpc.Peer, digest uint64) {
	c := s.core
	if digest == 0 || digest == c.Trust().Revocations().Digest() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, s.wait)
	defer cancel()
	reply, _ := core.CallWhileBusy(ctx, c, api.ShowRoster, host, api.RosterRequest{Revoked: true})
	c.Trust().Revoke(reply.Revoked...)
}

func (s *sweep) hasPage(digest api.PageDigest) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pages[digest]
}

func (s *sweep) notePage(digest api.PageDigest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pages[digest] = true
}

func (s *sweep) noteAnswer(host rpc.Peer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.answers++; len(s.answering) < api.MaxSeeds {
		s.answering = append(s.answering, host)
	}
}

// saveSeeds makes the first hosts that answered the client's seeds, so that the user need give an address only once.
func (s *sweep) saveSeeds() {
	s.mu.Lock()
	unsaved := s.answering[s.saved:]
	s.saved = len(s.answering)
	s.mu.Unlock()
	s.core.Seeds.Learn(unsaved)
}

// sweepState is how far a sweep has come.
type sweepState struct {
	began, ended time.Time // zero until then
	claims       *claims
	answers      int  // hosts that have answered
	settled      bool // it is waiting only for hosts that missed an earlier sweep too
}

func (s *sweep) state() sweepState {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sweepState
}

// hostQueue gives out each host once, in random order, so that readers spread over the hosts.
type hostQueue struct {
	seen    map[rpc.Peer]bool
	waiting []rpc.Peer
}

func (q *hostQueue) add(hosts []rpc.Peer) {
	if q.seen == nil {
		q.seen = map[rpc.Peer]bool{}
	}
	for _, host := range hosts {
		if key := (rpc.Peer{ID: host.ID, Addr: host.Addr}); !q.seen[key] && len(q.seen) < maxSweepHosts {
			q.seen[key], q.waiting = true, append(q.waiting, host)
		}
	}
}

func (q *hostQueue) take() rpc.Peer {
	i, last := rand.N(len(q.waiting)), len(q.waiting)-1
	host := q.waiting[i]
	q.waiting[i], q.waiting = q.waiting[last], q.waiting[:last]
	return host
}
