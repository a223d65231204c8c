package api

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// ShowKeepers asks a host for the newest set that it has, and the keepers that it has been told of. Only the sets are signed.
var ShowKeepers = rpc.Call[rpc.None, Welcome]{Path: "/v1/keepers", Class: rpc.Read, RequestLimit: rpc.SmallMessage}

const (
	// hostsHeard is how many hosts' answers end a search for keepers, and keepersTried how many keepers each can have it call.
	hostsHeard   = 3
	keepersTried = 3
	// hostsAtOnce is how many hosts are asked before a search waits for [hedgeAfter]. Most of an old list have left for good.
	hostsAtOnce = 16
)

// InTouch reports whether some keeper has lately said which are working.
func (k *Keepers) InTouch() bool {
	_, fresh := k.cached()
	return fresh
}

// FindThrough looks for keepers when none that is known answers: at the addresses in the signed set, and by asking hosts until a few have answered.
// Each call has a time limit, and none that a host suggests goes to a more private address than minScope. A host's word
// is only a hint: nothing but a signed set is learned until a keeper of that set has answered.
func (k *Keepers) FindThrough(ctx context.Context, hosts []rpc.Peer, minScope rpc.Scope, limit time.Duration) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	s := &search{keepers: k, limit: limit, end: end}
	for _, keeper := range k.Ranked(nil) {
		s.isNew(keeper)
	}
	var asking sync.WaitGroup
	asking.Go(func() { s.try(ctx, nil) })
	moreHosts, enough := context.WithCancel(ctx)
	defer enough()
	var heard atomic.Int32
	for i, host := range someOf(hosts, len(hosts)) {
		if i >= hostsHeard && !pause.For(moreHosts, hedgeAfter/hostsAtOnce) {
			break
		}
		asking.Go(func() {
			welcome, err := s.greet(moreHosts, ShowKeepers, host)
			if err != nil {
				return
			} else if heard.Add(1) == hostsHeard {
				enough()
			}
			hints := someOf(slices.DeleteFunc(welcome.Keepers, k.omitted), keepersTried)
			for i := range hints {
				hints[i].MinScope = max(hints[i].MinScope, minScope)
			}
			s.try(ctx, hints)
		})
	}
	asking.Wait()
}

// search is one run of [Keepers.FindThrough].
type search struct {
	keepers *Keepers
	limit   time.Duration
	end     func()
	tried   sync.Map // of [rpc.Peer]
}

func (s *search) greet(ctx context.Context, call rpc.Call[rpc.None, Welcome], peer rpc.Peer) (Welcome, error) {
	ctx, cancel := context.WithTimeout(ctx, s.limit)
	defer cancel()
	welcome, err := call.Do(ctx, s.keepers.client, peer, rpc.None{})
	if err == nil {
		s.keepers.adopt(welcome.Set, welcome.Overruled...)
	}
	return welcome, err
}

// isNew reports whether a keeper has yet to be tried at an address, and notes that it has been.
func (s *search) isNew(keeper rpc.Peer) bool {
	_, tried := s.tried.LoadOrStore(rpc.Peer{ID: keeper.ID, Addr: keeper.Addr}, true)
	return !tried
}

// try greets the keepers of the newest set and some hints, each once in a search, which ends if one of them is at work.
func (s *search) try(ctx context.Context, hints []rpc.Peer) {
	set := s.keepers.client.Self().Trust().Set()
	var signed []rpc.Peer
	for _, id := range set.Keepers {
		if addr := set.AddrOf(id); addr != "" {
			signed = append(signed, rpc.Peer{ID: id, Addr: addr})
		}
	}
	var calls sync.WaitGroup
	for _, keeper := range append(signed, hints...) {
		if !s.isNew(keeper) {
			continue
		}
		calls.Go(func() {
			if welcome, err := s.greet(ctx, Hello, keeper); err == nil && len(welcome.Keepers) > 0 && !s.keepers.omitted(keeper) {
				s.keepers.take(welcome)
				s.end()
			}
		})
	}
	calls.Wait()
}

// ScopeOfKeepers returns the most private kind of IP address that some keepers have. No host's word may lead to one that is more private.
func ScopeOfKeepers(keepers []rpc.Peer) rpc.Scope {
	scope := rpc.Internet
	for _, keeper := range keepers {
		if at, err := netip.ParseAddrPort(keeper.Addr); err == nil {
			scope = min(scope, rpc.ScopeOf(at.Addr()))
		}
	}
	return max(scope, rpc.ThisMachine)
}

// someOf draws at most so many peers.
func someOf(peers []rpc.Peer, most int) []rpc.Peer {
	peers = slices.Clone(peers)
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers[:min(len(peers), most)]
}
