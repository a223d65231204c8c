package api

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/latency"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

const (
	// A ping is missed after missAfterTrips usual round trips, and leastMissAfter at least. One on a new connection
	// takes three, so a host may be three times as far away as most.
	missAfterTrips, leastMissAfter = 10, 500 * time.Millisecond
	// pingTimeout is when an unanswered ping gives way to a new one, since a connection that was cut is slow to recover.
	pingTimeout = latency.MinSilence * 3 / 5
	// followFor is how long a host that stays silent is pinged. It is then a stranger again.
	followFor = 5 * time.Minute
	// maxFollowed bounds the hosts that are pinged at once. Others are not pinged, and so not found silent.
	maxFollowed = 1024
)

// A Pinger asks hosts a question that costs them nothing, so that its client's [latency.Tracker] can tell a silent
// or distant host from one that is at work on a long call. It pings a silent host until that answers, so no store
// need be risked to find out. It is safe for concurrent use.
type Pinger struct {
	// MostWait, unless it is zero, bounds the time after which a ping is missed. Set it before the first ping.
	MostWait time.Duration

	client *rpc.Client
	spawn  func(func(context.Context))

	mu       sync.Mutex
	followed map[identity.ID]followed
}

// followed is a host that is being pinged.
type followed struct {
	since time.Time
	known chan struct{} // closed once it has answered, or missed a ping
}

// NewPinger returns a pinger that has spawn run its pings in the background, under a context that ends with their owner.
func NewPinger(client *rpc.Client, spawn func(func(context.Context))) *Pinger {
	return &Pinger{client: client, spawn: spawn, followed: map[identity.ID]followed{}}
}

// Ping begins to ping a host, unless that is under way.
func (p *Pinger) Ping(host rpc.Peer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.followed[host.ID].known != nil || len(p.followed) >= maxFollowed {
		return
	}
	known := make(chan struct{})
	p.followed[host.ID] = followed{time.Now(), known}
	p.spawn(func(ctx context.Context) {
		tell := sync.OnceFunc(func() { close(known) })
		defer tell()
		defer p.forget(host.ID)
		p.follow(ctx, host, tell)
	})
}

// Await returns once a host that is being pinged has answered or missed, or ctx has ended.
func (p *Pinger) Await(ctx context.Context, host identity.ID) {
	if known := p.lookUp(host).known; known != nil {
		select {
		case <-known:
		case <-ctx.Done():
		}
	}
}

func (p *Pinger) lookUp(host identity.ID) followed {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.followed[host]
}

func (p *Pinger) forget(host identity.ID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.followed, host)
}

// follow pings a host until it has answered any call, and calls missed whenever it has not.
func (p *Pinger) follow(ctx context.Context, host rpc.Peer, missed func()) {
	tracker, began := p.client.Latency(), time.Now()
	miss := func() { tracker.NoteMiss(host.ID, began); missed() }
	wait := max(missAfterTrips*tracker.RoundTrip(), leastMissAfter)
	wait = min(wait, cmp.Or(p.MostWait, wait))
	defer time.AfterFunc(wait, miss).Stop()
	for time.Since(began) < followFor {
		asked := time.Now()
		call, cancel := context.WithTimeout(ctx, max(pingTimeout, wait))
		_, err := AskLoad.Do(call, p.client, host, rpc.None{})
		cancel()
		if err == nil || ctx.Err() != nil || tracker.AnsweredSince(host.ID, began.Add(-1)) {
			return
		}
		if miss(); !pause.For(ctx, min(max(time.Since(began), leastMissAfter), pingTimeout)-time.Since(asked)) {
			return
		}
	}
}

// Silent reports whether a host has missed a ping, and has answered nothing since.
func (p *Pinger) Silent(host identity.ID) bool {
	select {
	case <-p.lookUp(host).known:
		return p.client.Latency().Silent(host)
	default:
		return false
	}
}

// SilentFor reports whether a host is [Pinger.Silent], and has been for some time.
func (p *Pinger) SilentFor(host identity.ID, d time.Duration) bool {
	return p.Silent(host) && time.Since(p.lookUp(host).since) >= d
}

// SilentHosts returns those that are [Pinger.Silent].
func (p *Pinger) SilentHosts() []identity.ID {
	return slices.DeleteFunc(p.client.Latency().SilentPeers(), func(id identity.ID) bool { return !p.Silent(id) })
}
