package keeper_test

import (
	"net/netip"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// redateGoneHosts dates their loss as a keeper would whose clock is ahead.
func (s *swarm) redateGoneHosts(ahead time.Duration) {
	etcd := s.standIn.Client(simtest.Sockets(s.T, simtest.Loopback))
	stream, err := etcd.GetStream(s.Context(), "h", clientv3.WithPrefix())
	s.must(err)
	for part := range stream {
		for _, kv := range part.Kvs {
			var h catalog.Host
			if kv.Key[0] == 'h' && decodeRecord(kv.Value, &h) == nil && h.Standing == api.Gone {
				h.SinceMS = time.Now().Add(ahead).UnixMilli()
				key := string(kv.Key)
				_, err := etcd.Txn(s.Context()).Then(clientv3.OpPut(key, catalog.WithChecksum(key, codec.MustMarshal(h)))).Commit()
				s.must(err)
			}
		}
	}
}

// clock returns the catalog's, as it was last written.
func (s *swarm) clock() (now group.Instant) {
	stream, err := s.standIn.Client(simtest.Sockets(s.T, simtest.Loopback)).GetStream(s.Context(), "c")
	s.must(err)
	for part := range stream {
		for _, kv := range part.Kvs {
			if string(kv.Key) == "c" {
				s.must(decodeRecord(kv.Value, &now))
			}
		}
	}
	return now
}

func TestALossThatAWrongClockDatedKeepsItsAgeAtAKeeperThatStartsLater(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*swarm) *node{
		"the same": func(s *swarm) *node { stop(s.keeper); return s.start(s.keeper) },
		"another":  (*swarm).addKeeper,
		"another, which cannot call the first": func(s *swarm) *node {
			k := s.newNode(s.network.Keeper(), netip.AddrPortFrom(keeperIP, 0).String())
			k.dial = s.dialAllBut(keeperIP, []string{s.keeper.addr})
			k.run = s.runKeeper(k, s.cluster)
			return s.start(k)
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := startSwarmOf(t, 4, 4, quorumtest.Deadline, false)
			deadline := time.Duration(s.deadline)
			stop(s.awaitWhole(s.put(3 << 20))[0])
			time.Sleep(deadline) // until its downtime is no longer written
			s.redateGoneHosts(2 * deadline)
			time.Sleep(2 * deadline)

			k, operator := start(s), rpctest.Client(t, s.operator)
			time.Sleep(s.deadline.Grace())
			status, err := api.Status.Do(t.Context(), operator, k.peer(), rpc.None{})
			if s.must(err); !warns(status, "oldest loss") {
				t.Errorf("the oldest loss is %v s old, and the warnings are %q", status.OldestLoss, status.Warnings)
			}
		})
	}
}
