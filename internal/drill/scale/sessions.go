package scale

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
)

// pollEvery is well under the shortest lease, which is 2 s.
const pollEvery = 100 * time.Millisecond

// sessions counts the different leases that etcd has had. An overloaded member may
// hide a short one, but not the one that follows it.
type sessions struct {
	etcd *clientv3.Client
	stop func()

	mu   sync.Mutex
	seen map[clientv3.LeaseID]bool
}

func (r *rig) countSessions(ctx context.Context) (*sessions, error) {
	members, err := r.members()
	if err != nil {
		return nil, err
	}
	etcd, err := quorum.Dial(quorum.Config{Self: r.keys[0], Members: members, Deadline: r.settings.Deadline}, nil)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(ctx)
	s := &sessions{etcd: etcd, stop: stop, seen: map[clientv3.LeaseID]bool{}}
	go func() {
		defer etcd.Close()
		for load.Sleep(ctx, pollEvery) == nil {
			_, _ = s.poll(ctx)
		}
	}()
	return s, nil
}

func (s *sessions) poll(ctx context.Context) (int, error) {
	live, err := s.etcd.Leases(ctx)
	if err != nil {
		return 0, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, lease := range live.Leases {
		s.seen[lease.ID] = true
	}
	return len(s.seen), nil
}

// count returns the number so far, by an answer from a member that has caught up.
func (s *sessions) count(ctx context.Context) (n int, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	err = await(ctx, "etcd to list its leases", func() bool {
		_, err := s.etcd.Get(ctx, "?")
		if err == nil {
			n, err = s.poll(ctx)
		}
		return err == nil
	})
	return n, err
}

// during returns how many sessions began while f ran.
func (s *sessions) during(ctx context.Context, f func() error) (int, error) {
	before, err := s.count(ctx)
	if err == nil {
		err = f()
	}
	if err != nil {
		return 0, err
	}
	after, err := s.count(ctx)
	return after - before, err
}
