package quorum_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/quorum"
	"github.com/ferrowood/holdfast/internal/quorum/quorumtest"
)

// eventually is far longer than anything should take: it is there to tell
// wedged from slow.
const eventually = time.Minute

// retry calls f until it succeeds.
func retry(t testing.TB, what string, f func(context.Context) error) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(t.Context()), time.Second)
		err := f(ctx)
		cancel()
		if err == nil {
			return
		} else if time.Since(start) > eventually {
			t.Fatalf("%s: %v", what, err)
		}
	}
}

// ledger writes numbered keys, and knows which were acknowledged.
type ledger struct {
	t       testing.TB
	cluster *quorumtest.Cluster
	client  *clientv3.Client
	keys    []string
}

func newLedger(t testing.TB, c *quorumtest.Cluster) *ledger {
	return &ledger{t: t, cluster: c, client: c.Dial(c.NewKeeper())}
}

func (l *ledger) write(n int) {
	l.t.Helper()
	for range n {
		key := "key" + strconv.Itoa(len(l.keys))
		retry(l.t, "write "+key, func(ctx context.Context) error {
			_, err := l.client.Put(ctx, key, "value")
			return err
		})
		l.keys = append(l.keys, key)
	}
}

// check requires each of the members to take part in one and the same quorum,
// and to hold every key. It returns their cluster's ID.
func (l *ledger) check(seats ...int) (cluster uint64) {
	l.t.Helper()
	for _, seat := range seats {
		client := l.cluster.Dial(l.cluster.NewKeeper(), seat)
		var reply *clientv3.GetResponse
		retry(l.t, fmt.Sprint("read from member ", seat), func(ctx context.Context) (err error) {
			reply, err = client.Get(ctx, "", clientv3.WithPrefix())
			return err
		})
		_ = client.Close()
		has := make(map[string]bool)
		for _, kv := range reply.Kvs {
			has[string(kv.Key)] = true
		}
		for _, key := range l.keys {
			if !has[key] {
				l.t.Fatalf("member %d has lost %s, one of %d acknowledged writes", seat, key, len(l.keys))
			}
		}
		if cluster != 0 && cluster != reply.Header.ClusterId {
			l.t.Fatalf("member %d is in cluster %x, and another in %x", seat, reply.Header.ClusterId, cluster)
		}
		cluster = reply.Header.ClusterId
	}
	return cluster
}

func TestRestartingEveryMemberKeepsWritesUnderANewClusterID(t *testing.T) {
	t.Parallel()
	for _, n := range []int{1, 3, 5} {
		t.Run(strconv.Itoa(n), func(t *testing.T) {
			t.Parallel()
			c := quorumtest.Start(t, n)
			l := newLedger(t, c)
			l.write(10)
			first := l.check(c.All()...)

			c.Stop(c.All()...)
			c.Start(c.All()...)
			l.write(10)
			if l.check(c.All()...) == first {
				t.Error("the cluster ID is the same, so clients cannot tell that writes may be lost")
			}
			retry(t, "hear of the cold start", func(context.Context) error {
				if !slices.ContainsFunc(c.Nodes, startedCold) {
					return errors.New("no member has reported one")
				}
				return nil
			})
		})
	}
}

func startedCold(n *quorum.Node) bool { return len(n.ColdStarts()) > 0 }

func TestAMemberWithAnOldOrEmptyDiskJoinsARunningQuorum(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 3)
	l := newLedger(t, c)
	l.write(5)
	cluster := l.check(c.All()...)
	c.Stop(0)
	restore := c.Backup(0)

	// Each disk is replaced in turn, so each new member must vote for the next.
	for _, turn := range []struct {
		seat  int
		spoil func()
	}{{0, func() {}}, {0, restore}, {1, func() { c.Erase(1) }}, {2, func() { c.Erase(2) }}} {
		c.Stop(turn.seat)
		turn.spoil()
		l.write(5)
		c.Start(turn.seat)
		if l.check(c.All()...) != cluster {
			t.Fatal("the quorum was founded anew, though it never stopped")
		}
		if startedCold(c.Nodes[turn.seat]) {
			t.Error("a join was reported as a cold start")
		}
		l.write(5)
	}
}
