package api

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	// welcomeTTL is how long the list of working keepers is cached.
	welcomeTTL = 10 * time.Second
	// refreshTimeout is how long a caller waits for a newer list when it could
	// go on with the old one.
	refreshTimeout = 2 * time.Second
	// failureBackoff is how long a keeper that failed is asked last.
	failureBackoff = 5 * time.Second
)

// Keepers is what a client or a host knows of its network's keepers. It is
// safe for concurrent use.
type Keepers struct {
	client     *rpc.Client
	rankKey    []byte        // ranks keepers when any will do: random, so that callers spread out
	refreshing chan struct{} // a lock that can be waited for with a context

	mu           sync.Mutex
	live         []rpc.Peer // as last heard
	idle         []rpc.Peer // those that were or that rest, and are not working now
	seeds        []rpc.Peer
	failed       map[identity.ID]time.Time
	badReferrals map[identity.ID]time.Time // when a referral to each keeper last failed
	welcome      *Welcome
	expires      time.Time // of welcome
}

// NewKeepers starts from some keepers, any one of which can name the rest.
func NewKeepers(client *rpc.Client, seeds []rpc.Peer) *Keepers {
	return &Keepers{
		client: client, rankKey: []byte(rand.Text()), refreshing: make(chan struct{}, 1),
		seeds: slices.Clone(seeds), failed: map[identity.ID]time.Time{}, badReferrals: map[identity.ID]time.Time{},
	}
}

// Welcome returns a recent answer to [Hello], or an older one if no keeper gives a new
// one promptly. It fails only if there has never been any.
func (k *Keepers) Welcome(ctx context.Context) (Welcome, error) {
	old, fresh := k.cached()
	switch {
	case fresh:
		return *old, nil
	case old == nil:
		return k.refresh(ctx)
	case len(k.refreshing) > 0:
		return *old, nil
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	if welcome, err := k.refresh(ctx); err == nil {
		return welcome, nil
	}
	return *old, nil
}

func (k *Keepers) cached() (welcome *Welcome, fresh bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.welcome, time.Now().Before(k.expires)
}

func (k *Keepers) refresh(ctx context.Context) (Welcome, error) {
	select {
	case k.refreshing <- struct{}{}:
		defer func() { <-k.refreshing }()
	case <-ctx.Done():
		return Welcome{}, noKeeper(ctx.Err())
	}
	if welcome, fresh := k.cached(); fresh {
		return *welcome, nil
	}
	welcome, err := Ask(ctx, k, Hello, rpc.None{})
	if err != nil {
		return Welcome{}, err
	}
	k.adopt(welcome.Set, welcome.Overruled...)
	k.take(welcome)
	return welcome, nil
}

func (k *Keepers) take(welcome Welcome) {
	k.Learn(welcome.Keepers, welcome.Resting...)
	k.mu.Lock()
	defer k.mu.Unlock()
	k.welcome = &welcome
	if len(welcome.Keepers) > 0 { // else the keeper is still starting
		k.expires = time.Now().Add(welcomeTTL)
	}
}

// adopt ignores a set that the network's key did not sign. The one held still stands.
func (k *Keepers) adopt(set identity.SignedSet, overruled ...identity.SignedSet) {
	_, _ = k.client.Self().Trust().Adopt(append([]identity.SignedSet{set}, overruled...)...)
}

// AskAnother asks some keeper other than the usual one for its set. A keeper that
// has been removed need not say so, and could otherwise keep its callers for ever.
func (k *Keepers) AskAnother(ctx context.Context) {
	if keepers := k.Ranked(k.rankKey); len(keepers) > 1 {
		if welcome, err := Hello.Do(ctx, k.client, keepers[1+mathrand.N(len(keepers)-1)], rpc.None{}); err == nil {
			k.adopt(welcome.Set, welcome.Overruled...)
		}
	}
}

// Learn takes a keeper's word for which keepers are working, and which rest. It returns the first, and then the
// others of the signed set that it has been told of: they may be the only ones that can confirm a store, or all that is left later.
func (k *Keepers) Learn(live []rpc.Peer, resting ...rpc.Peer) (learned []rpc.Peer) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(live) > 0 {
		known := map[identity.ID]bool{} // Each is kept once, or one keeper could crowd the others out.
		for _, p := range live {
			known[p.ID] = true
		}
		k.idle = slices.DeleteFunc(slices.Concat(resting, k.live, k.idle), func(old rpc.Peer) bool {
			drop := k.omitted(old) || known[old.ID]
			known[old.ID] = true
			return drop
		})
		k.live, k.idle = slices.Clone(live), k.idle[:min(len(k.idle), identity.MaxKeepers)]
	}
	return slices.Concat(k.live, k.idle)
}

// Learned returns what [Keepers.Learn] last did.
func (k *Keepers) Learned() []rpc.Peer { return k.Learn(nil) }

// Failed puts a keeper last for a while, and has the next [Keepers.Welcome]
// ask who is still working.
func (k *Keepers) Failed(keeper rpc.Peer) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.failed[keeper.ID], k.expires = time.Now(), time.Time{}
}

// Follow calls a keeper to which another has referred us, even one that has just
// failed, and reports whether it could act. One that could not is left alone for
// a while, and so is one that is silent.
func (k *Keepers) Follow(keeper rpc.Peer, call func() (acted bool)) bool {
	k.mu.Lock()
	at, misled := k.badReferrals[keeper.ID]
	k.mu.Unlock()
	if misled && time.Since(at) < failureBackoff || k.omitted(keeper) || k.silent(keeper) {
		return false
	}
	if call() {
		k.answered(keeper)
		return true
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.badReferrals[keeper.ID] = time.Now()
	return false
}

// omitted reports whether the signed set leaves a keeper out. It is never called.
func (k *Keepers) omitted(keeper rpc.Peer) bool { return k.client.Self().Trust().Omits(keeper.ID) }

func (k *Keepers) silent(keeper rpc.Peer) bool { return k.client.Latency().Silent(keeper.ID) }

func (k *Keepers) answered(keeper rpc.Peer) {
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.failed, keeper.ID)
}

// Ranked returns every known keeper of the signed set, in the order in which to ask about key:
// the working ones by [identity.Rank], then the others, and last those
// that have just failed, or are silent.
func (k *Keepers) Ranked(key []byte) []rpc.Peer {
	k.mu.Lock()
	defer k.mu.Unlock()
	var first, last []rpc.Peer
	for _, keeper := range slices.Concat(rank(key, k.live), rank(key, k.seeds), rank(key, k.idle)) {
		switch at, failed := k.failed[keeper.ID]; {
		case k.omitted(keeper) || slices.Contains(first, keeper) || slices.Contains(last, keeper):
		case failed && time.Since(at) < failureBackoff, k.silent(keeper):
			last = append(last, keeper)
		default:
			first = append(first, keeper)
		}
	}
	return append(first, last...)
}

// First returns the keeper that [Ask] would now try first, if any is known.
func (k *Keepers) First() rpc.Peer { return append(k.Ranked(k.rankKey), rpc.Peer{})[0] }

func rank(key []byte, peers []rpc.Peer) []rpc.Peer {
	ids := make([]identity.ID, len(peers))
	for i, peer := range peers {
		ids[i] = peer.ID
	}
	ids = identity.Rank(key, ids)
	return slices.SortedStableFunc(slices.Values(peers), func(a, b rpc.Peer) int {
		return slices.Index(ids, a.ID) - slices.Index(ids, b.ID)
	})
}
