package rpc_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// rounds is a client that calls more peers than it has room for, as a keeper does in a storm.
type rounds struct {
	t               testing.TB
	client          *rpc.Client
	polling         context.Context // of the calls
	regular, others []rpc.Peer
	dials, open     atomic.Int64
}

// newRounds has the room come from IdleRoom if lent is set, and else from MaxIdle.
func newRounds(t testing.TB, regular, others, room int, lent bool) *rounds {
	r, network, claims := &rounds{t: t, polling: t.Context()}, rpctest.NewNetwork(), map[rpc.Peer]rpc.Claim{}
	var peers []rpc.Peer
	for i := range regular + others {
		node := rpctest.Start(t, network.Anyone())
		whoami.Handle(node.Server, func(context.Context, rpc.Caller, rpc.None) (string, error) { return "", nil })
		if peers = append(peers, node.Peer); i < regular {
			claims[node.Peer] = rpc.Regular
		}
	}
	r.regular, r.others = peers[:regular], peers[regular:]
	budget := rpc.NewBudget(1, 1<<20, time.Second)
	opts := rpc.ClientOptions{
		Dial: rpctest.Dial(t), MaxIdle: room,
		Payer: func(to rpc.Peer) rpc.Payer { return rpc.Payer{Budget: budget, Claim: claims[to]} },
		Watch: func(c net.Conn) net.Conn {
			r.dials.Add(1)
			r.open.Add(1)
			return slowToClose{c, sync.OnceFunc(func() { r.open.Add(-1) })}
		},
	}
	if lent { // The dial that follows a shrink adds one.
		opts.MaxIdle, opts.IdleRoom = 0, func() int { return room - 1 }
	}
	r.client = rpc.NewClient(network.Anyone(), opts)
	t.Cleanup(r.client.Close)
	return r
}

// call calls some peers in turn, and returns how many had to be dialled.
func (r *rounds) call(peers ...rpc.Peer) int64 {
	before := r.dials.Load()
	for _, peer := range peers {
		if _, err := whoami.Do(r.polling, r.client, peer, rpc.None{}); err != nil {
			r.t.Error(err)
		}
	}
	return r.dials.Load() - before
}

func withEitherRoom(t *testing.T, test func(t *testing.T, lent bool)) {
	t.Run("fixed", func(t *testing.T) { simtest.Run(t, func(t *testing.T) { test(t, false) }) })
	t.Run("lent", func(t *testing.T) { simtest.Run(t, func(t *testing.T) { test(t, true) }) })
}

func TestCallsToOthersLeaveRegularPeersTheirConnections(t *testing.T) {
	withEitherRoom(t, func(t *testing.T, lent bool) {
		const room = 12
		r := newRounds(t, 8, 15, room, lent)
		r.call(r.regular...)
		for range 3 {
			r.call(r.others...)
			if dials := r.call(r.regular...); dials != 0 || r.open.Load() > room {
				t.Errorf("%d regular peers were dialled again, and %d connections are open", dials, r.open.Load())
			}
		}
		if time.Sleep(rpc.IdleTimeout + 2*time.Second); r.open.Load() != 0 {
			t.Errorf("%d unused connections are kept for ever", r.open.Load())
		}
	})
}

func TestAPoolTooSmallForItsRegularPeersStillServesMostOfThemAndOthers(t *testing.T) {
	withEitherRoom(t, func(t *testing.T, lent bool) {
		const regular, room = 40, 34
		r := newRounds(t, regular, 2, room, lent)
		r.call(r.regular...)
		for range 3 {
			if dials := r.call(slices.Repeat(r.others, 3)...); dials > 2 {
				t.Errorf("calls in a row to two other peers took %d dials", dials)
			}
			if dials := r.call(r.regular...); dials > regular/4 || r.open.Load() > room {
				t.Errorf("%d of %d regular peers were dialled again, and %d connections are open", dials, regular, r.open.Load())
			}
		}
	})
}

func TestABurstToOneRegularPeerTakesNoOthersConnection(t *testing.T) {
	withEitherRoom(t, func(t *testing.T, lent bool) {
		const room = 12
		r, anew := newRounds(t, 8, 1, room, lent), rpc.WithNewConnection(t.Context())
		r.call(r.regular...)
		for range 2 * room {
			time.Sleep(time.Millisecond)
			if _, err := whoami.Do(anew, r.client, r.regular[0], rpc.None{}); err != nil {
				t.Fatal(err)
			}
		}
		if dials := r.call(r.regular...); dials != 0 || r.open.Load() > room {
			t.Errorf("%d regular peers were dialled again, and %d connections are open", dials, r.open.Load())
		}
	})
}

// BenchmarkABeatInAStorm is a twentieth of a worker's: it calls each of its own hosts twice and 600 others once. The time includes the hosts'.
func BenchmarkABeatInAStorm(b *testing.B) {
	r := newRounds(b, 400, 600, 450, true)
	var beat []rpc.Peer
	for i := range 200 {
		beat = slices.Concat(beat, r.regular[2*i:2*i+2], r.others[3*i:3*i+3], r.regular[(2*i+200)%400:][:2])
	}
	r.call(beat...)
	b.ReportAllocs()
	var dials int64
	for b.Loop() {
		dials += r.call(beat...)
	}
	b.ReportMetric(float64(dials)/float64(b.N), "dials/op")
}
