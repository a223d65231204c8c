package quorum_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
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
func (l *ledger) check(indexes ...int) (cluster uint64) {
	l.t.Helper()
	for _, index := range indexes {
		client := l.cluster.Dial(l.cluster.NewKeeper(), index)
		var reply *clientv3.GetResponse
		retry(l.t, fmt.Sprint("read from member ", index), func(ctx context.Context) (err error) {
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
				l.t.Fatalf("member %d has lost %s, one of %d acknowledged writes", index, key, len(l.keys))
			}
		}
		if cluster != 0 && cluster != reply.Header.ClusterId {
			l.t.Fatalf("member %d is in cluster %x, and another in %x", index, reply.Header.ClusterId, cluster)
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
		})
	}
}

// Packing frees nothing here, as every key is live.
func TestACatalogThatIsTrulyFullGivesSessionsAfterARestart(t *testing.T) {
	t.Parallel()
	c := quorumtest.New(t, 1)
	c.Configs[0].SetQuota(4 << 20)
	c.Start(0)
	client, value, count := c.Dial(c.NewKeeper()), strings.Repeat("x", 1<<20), 0
	put := func(value string) (full bool) {
		retry(t, "write", func(ctx context.Context) error {
			count++
			_, err := client.Put(ctx, fmt.Sprint("key ", count), value)
			if full = errors.Is(err, rpctypes.ErrNoSpace); full {
				return nil
			}
			return err
		})
		return full
	}
	for !put(value) {
	}
	c.Stop(0)
	c.Configs[0].SetQuota(2 << 20) // How far etcd overshoots depends on when it commits. This makes sure of it.
	c.Start(0)
	retry(t, "get a lease", func(ctx context.Context) error {
		_, err := client.Grant(ctx, 10)
		return err
	})
	if put("small") {
		t.Error("the catalog is still full")
	}
}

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
		index int
		spoil func()
	}{{0, func() {}}, {0, restore}, {1, func() { c.Erase(1) }}, {2, func() { c.Erase(2) }}} {
		c.Stop(turn.index)
		turn.spoil()
		l.write(5)
		c.Start(turn.index)
		if l.check(c.All()...) != cluster {
			t.Fatal("the quorum was founded anew, though it never stopped")
		}
		l.write(5)
	}
}

// Its database could lack a write that the joiner acknowledged and then forgot.
func TestAMemberThatHasJustLostItsQuorumGivesNoCopy(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 3)
	newLedger(t, c).check(c.All()...)
	retry(t, "copy with a quorum", c.Nodes[0].GiveCopy)
	c.Stop(1, 2)
	if err := c.Nodes[0].GiveCopy(t.Context()); err == nil {
		t.Error("it gave one")
	}
}

func TestTheBestDiskWinsWhenAllStartAtOnce(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		n          int
		old, empty []int
	}{
		"one old":          {3, []int{0}, nil},
		"two old":          {3, []int{0, 1}, nil},
		"two empty":        {3, nil, []int{0, 2}},
		"all but one of 5": {5, []int{0, 1}, []int{2, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := quorumtest.New(t, c.n)
			cluster.WaitLonger()
			all, l := cluster.All(), newLedger(t, cluster)
			cluster.Start(all...)
			l.write(5)
			cluster.Stop(all...)
			var restores []func()
			for _, index := range c.old {
				restores = append(restores, cluster.Backup(index))
			}
			cluster.Start(all...)
			l.write(5)
			l.check(all...)
			cluster.Stop(all...)
			for _, restore := range restores {
				restore()
			}
			cluster.Erase(c.empty...)
			cluster.Start(all...)
			l.check(all...)
		})
	}
}

// In raft alone, the old disk and the one that lags would elect the latter.
func TestAnOldDiskCannotSideWithOneThatLags(t *testing.T) {
	t.Parallel()
	c := quorumtest.New(t, 3)
	c.WaitLonger()
	c.Start(c.All()...)
	l := newLedger(t, c)
	l.write(5)
	l.check(c.All()...)
	c.Stop(0)
	restore := c.Backup(0)
	c.Start(0)
	l.check(0)
	c.Stop(1)
	l.write(5)
	c.Stop(0, 2)
	restore()

	c.Start(0, 1)
	time.Sleep(4 * time.Second) // Time enough for an election.
	c.Start(2)
	l.check(c.All()...)
}

func TestASurvivorCarriesTheDataWhenTheOthersComeBackEmpty(t *testing.T) {
	t.Parallel()
	c := quorumtest.New(t, 3)
	c.WaitLonger()
	c.Start(c.All()...)
	l := newLedger(t, c)
	l.write(5)
	l.check(c.All()...)
	c.Stop(0, 1)
	c.Erase(0, 1)
	c.Start(0, 1)
	l.check(c.All()...)
}

func TestAMajorityGoesOnWithoutTheRestButAMinorityNever(t *testing.T) {
	t.Parallel()
	c := quorumtest.New(t, 5)
	l := newLedger(t, c)
	c.Start(3, 4)
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second) // Twice their timeout.
	defer cancel()
	if _, err := l.client.Put(ctx, "split", "brain"); err == nil {
		t.Fatal("two members of five took a write")
	}
	c.Start(2)
	l.write(5)
	c.Start(0, 1) // Two join at once.
	l.check(c.All()...)
	c.Stop(3, 4)
	l.write(5)
	l.check(0, 1, 2)
}

func TestTheLaterHistoryWinsOverADiskThatTurnsUp(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 3)
	newLedger(t, c).write(50)
	c.Stop(c.All()...)
	c.Erase(0, 1)

	c.Start(0, 1)
	l := newLedger(t, c)
	l.write(1)
	l.keys = append(l.keys, "later")
	retry(t, "write", func(ctx context.Context) error { _, err := l.client.Put(ctx, "later", "history"); return err })
	c.Stop(0, 1)
	c.Start(c.All()...)
	l.check(c.All()...)
}

func TestALoneMemberGrowsIntoThree(t *testing.T) {
	t.Parallel()
	c := quorumtest.New(t, 3)
	c.WaitLonger()
	members := c.Configs[2].Members
	c.Configs[2].Members = members[2:]
	c.Start(2)
	l := newLedger(t, c)
	l.write(5)
	c.Stop(2)

	c.Configs[2].Members = members
	c.Start(c.All()...)
	l.check(c.All()...)
}

func TestALoneMemberStartsWhateverIsLeftOfItsDisk(t *testing.T) {
	t.Parallel()
	noise := func(data []byte) []byte { rand.Read(data); return data }
	for name, c := range map[string]struct {
		files  string
		damage func([]byte) []byte
		keeps  bool // the writes, which a clean stop has left in the database
	}{
		"log of noise":          {"wal/*.wal", func([]byte) []byte { return noise(make([]byte, 4096)) }, true},
		"log with a rotten bit": {"wal/*.wal", func(b []byte) []byte { b[200] ^= 1; return b[:1<<16] }, true},
		"log cut short":         {"wal/*.wal", func(b []byte) []byte { return b[:300] }, true},
		"a rotten version":      {"snap/db", func(b []byte) []byte { return bytes.ReplaceAll(b, []byte("Version3.7.0"), []byte("Version3.3.0")) }, true},
		"database of noise":     {"snap/db", noise, false},
		"pages of noise":        {"snap/db", func(b []byte) []byte { noise(b[2*os.Getpagesize():]); return b }, false},
		"database cut short":    {"snap/db", func(b []byte) []byte { return b[:2*os.Getpagesize()] }, false},
		"database of no bytes":  {"snap/db", func([]byte) []byte { return nil }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := quorumtest.Start(t, 1)
			l := newLedger(t, cluster)
			l.write(20)
			cluster.Stop(0)
			paths, _ := filepath.Glob(filepath.Join(cluster.Configs[0].Dir, "current", "member", c.files))
			if len(paths) != 1 {
				t.Fatalf("the files to damage are %v", paths)
			}
			data, err := os.ReadFile(paths[0])
			if err = errors.Join(err, os.WriteFile(paths[0], c.damage(data), 0o600)); err != nil {
				t.Fatal(err)
			}
			if !c.keeps {
				l.keys = nil
			}
			cluster.Start(0)
			l.write(1)
			l.check(0)
		})
	}
}
