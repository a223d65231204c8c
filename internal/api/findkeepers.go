package api

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// ShowKeepers asks a host for the newest set that it has, and the keepers that it has been told of. Only the sets are signed.
var ShowKeepers = rpc.Call[rpc.None, Welcome]{Path: "/v1/keepers", Class: rpc.Read, RequestLimit: rpc.SmallMessage}

const (
	// hostsAsked is how many hosts one search for keepers asks, and keepersTried how many keepers each can have it call.
	hostsAsked   = 3
	keepersTried = 3
)

// InTouch reports whether some keeper has lately said which are working.
func (k *Keepers) InTouch() bool {
	_, fresh := k.cached()
	return fresh
}

// FindThrough asks a few hosts for keepers, when none that is known answers. Each call has a time limit, and none goes to a more
// private address than minScope. A host's word is only a hint: nothing but a signed set is learned until a keeper of that set has answered.
func (k *Keepers) FindThrough(ctx context.Context, hosts []rpc.Peer, minScope rpc.Scope, limit time.Duration) {
	greet := func(call rpc.Call[rpc.None, Welcome], peer rpc.Peer) Welcome {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		welcome, err := call.Do(ctx, k.client, peer, rpc.None{})
		if err != nil {
			return Welcome{}
		}
		k.adopt(welcome.Set, welcome.Overruled...)
		return welcome
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, host := range someOf(hosts, hostsAsked) {
		calls.Go(func() {
			for _, keeper := range someOf(slices.DeleteFunc(greet(ShowKeepers, host).Keepers, k.omitted), keepersTried) {
				keeper.MinScope = max(keeper.MinScope, minScope)
				if welcome := greet(Hello, keeper); len(welcome.Keepers) > 0 && !k.omitted(keeper) {
					k.Learn(welcome.Keepers, welcome.Resting...)
					return
				}
			}
		})
	}
}

// someOf draws at most so many peers.
func someOf(peers []rpc.Peer, most int) []rpc.Peer {
	peers = slices.Clone(peers)
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers[:min(len(peers), most)]
}
