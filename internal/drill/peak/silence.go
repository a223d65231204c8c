package peak

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

const (
	// writers always have a store under way, through the gateway and through S3 each, so a pause finds stores at every step.
	writers = 8
	// pauseFor is well over the bar, so a store that waits for the node misses that.
	pauseFor, restFor = 12 * time.Second, 5 * time.Second
)

func (s *stage) silentHosts(ctx context.Context) error {
	rng, hosts := s.newRand(), s.swarm.Hosts()
	return s.pauseUnderLoad(ctx, func() *swarm.Node { return hosts[rng.IntN(len(hosts))] })
}

func (s *stage) silentLeader(ctx context.Context) error { return s.pauseUnderLoad(ctx, s.leader) }

func (s *stage) silentFollower(ctx context.Context) error {
	rng := s.newRand()
	return s.pauseUnderLoad(ctx, func() *swarm.Node {
		leader := s.leader()
		followers := slices.DeleteFunc(s.swarm.Keepers(), func(k *swarm.Node) bool { return k == leader })
		return followers[rng.IntN(len(followers))]
	})
}

func (s *stage) leader() *swarm.Node {
	if winners := s.swarm.ElectionWinners(); len(winners) > 0 {
		return winners[len(winners)-1]
	}
	return nil
}

// pauseUnderLoad times the stores around each pause, and at the end reads all of them back.
func (s *stage) pauseUnderLoad(ctx context.Context, choose func() *swarm.Node) error {
	gateway, err := s.newOperator(ctx, 1)
	if err != nil {
		return err
	}
	bucket, err := s.newBucket(ctx)
	if err != nil {
		return err
	}
	type stored struct {
		file  load.File
		fetch func(context.Context, load.File) error
	}
	var mu sync.Mutex
	var acked []stored
	var slowestStore, slowestPut time.Duration
	for range s.Pauses {
		node, fault := choose(), make(chan error, 1)
		if node == nil {
			return errors.New("no keeper's log says that it leads etcd")
		}
		go func() { fault <- pauseAfter(ctx, restFor/2, node) }()
		var stores, puts calls
		repeat(ctx, 2*writers, pauseFor+restFor, func(i int) {
			kind, store, one := &stores, gateway.Store, stored{s.newFile(s.Size), gateway.Fetch}
			if i >= writers {
				kind, store, one = &puts, bucket.put, stored{s.newFile(s.Size), bucket.get}
			}
			if kind.time(ctx, store, one.file) {
				mu.Lock()
				defer mu.Unlock()
				acked = append(acked, one)
			}
		})
		s.printf("%v paused: stores %v; S3 PUTs %v", node, &stores, &puts)
		if err := errors.Join(<-fault, stores.err(), puts.err()); err != nil {
			return err
		}
		slowestStore, slowestPut = max(slowestStore, stores.served.Percentile(100)), max(slowestPut, puts.served.Percentile(100))
	}
	s.printf("the slowest store: %.1f s; the slowest S3 PUT: %.1f s (bar 5)", slowestStore.Seconds(), slowestPut.Seconds())
	return load.Each(ctx, acked, 32, func(ctx context.Context, _ int, one stored) error { return one.fetch(ctx, one.file) })
}

func pauseAfter(ctx context.Context, wait time.Duration, node *swarm.Node) error {
	if err := load.Sleep(ctx, wait); err != nil {
		return err
	} else if err := node.Pause(); err != nil {
		return err
	}
	return errors.Join(load.Sleep(ctx, pauseFor), node.Resume())
}
