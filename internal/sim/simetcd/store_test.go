package simetcd

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/sim/simnet"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// cluster is some members of the stand-in, each on a machine of its own.
type cluster struct {
	*Etcd
	members []*Member
}

func startCluster(t *testing.T, members int) cluster {
	c := cluster{Etcd: New(simnet.New(rand.New(rand.NewPCG(1, 1))), slog.New(slog.DiscardHandler))}
	for i := range members {
		c.members = append(c.members, c.AddMember(netip.AddrFrom4([4]byte{10, 0, byte(i), 1})))
		c.members[i].SetRunning(true)
	}
	go c.Run(t.Context())
	time.Sleep(2 * electionTime)
	return c
}

func (c cluster) clientAt(member int) catalog.Store {
	return c.Client(c.network.Open(c.members[member].ip, 1e9))
}

// startRealEtcd returns the client of a cluster's only member, once that leads. Any
// other client hangs up on a member that is slow or has no leader yet, and the call
// that was under way then fails.
func startRealEtcd(t *testing.T) catalog.Store {
	c := quorumtest.Start(t, 1)
	client, err := quorum.Dial(c.Configs[0], c.Nodes[0])
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for {
		if _, err := client.Get(ctx, "nothing"); err == nil {
			return client
		} else if !pause.For(ctx, 10*time.Millisecond) {
			t.Fatal(err)
		}
	}
}

func TestTheStandInAnswersAsEtcdDoes(t *testing.T) {
	want := transcript(t, startRealEtcd(t))
	synctest.Test(t, func(t *testing.T) {
		got := transcript(t, startCluster(t, 1).clientAt(0))
		for i := range min(len(got), len(want)) {
			if got[i] != want[i] {
				t.Fatalf("answer %d of the stand-in is\n%s\nand etcd's is\n%s", i, got[i], want[i])
			}
		}
		if len(got) != len(want) {
			t.Errorf("the stand-in gave %d answers, and etcd %d", len(got), len(want))
		}
	})
}

// transcript makes the same calls of any store, and returns what it answered.
// Revisions count from the first, and a lease is only there or not.
func transcript(t *testing.T, store catalog.Store) (answers []string) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	first, err := store.Txn(ctx).Then(clientv3.OpPut("start", "")).Commit()
	if err != nil {
		t.Fatal(err)
	}
	base, rng := first.Header.Revision, rand.New(rand.NewPCG(2, 2))
	say := func(what ...any) { answers = append(answers, fmt.Sprintln(what...)) }
	last := base
	commit := func(conditions []clientv3.Cmp, ops ...clientv3.Op) {
		reply, err := store.Txn(ctx).If(conditions...).Then(ops...).Commit()
		if err != nil {
			say(err)
			return
		}
		last = reply.Header.Revision
		say(reply.Succeeded, last-base)
		for _, outcome := range reply.Responses {
			say(outcome.GetResponseTxn().GetSucceeded())
		}
	}
	lease, err := store.Grant(ctx, 600)
	if err != nil {
		t.Fatal(err)
	}
	watch := store.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(base+1))

	key := func(prefix string) string { return fmt.Sprint(prefix, rng.IntN(3)) }
	conditions := func() []clientv3.Cmp {
		return []clientv3.Cmp{
			clientv3.Compare(clientv3.ModRevision(key("a")), "=", []int64{0, last}[rng.IntN(2)]),
			clientv3.Compare(clientv3.ModRevision("b"), "<", last+rng.Int64N(2)).WithPrefix(),
			clientv3.Compare(clientv3.LeaseValue(key("k")), "=", lease.ID),
		}[rng.IntN(3):][:rng.IntN(2)]
	}
	for i := range 150 {
		value := fmt.Sprint(i)
		ops := []clientv3.Op{
			clientv3.OpPut(key("a"), value),
			[]clientv3.Op{clientv3.OpPut(key("b"), value), clientv3.OpDelete("b", clientv3.WithPrefix())}[rng.IntN(2)],
			clientv3.OpTxn(conditions(), []clientv3.Op{clientv3.OpPut(key("k"), value, clientv3.WithLease(lease.ID))}, nil),
			clientv3.OpGet("a", clientv3.WithCountOnly()),
		}
		commit(conditions(), slices.DeleteFunc(ops, func(clientv3.Op) bool { return rng.IntN(2) == 0 })...)
	}
	commit(nil, clientv3.OpPut("twice", ""), clientv3.OpPut("twice", ""))
	commit(nil, clientv3.OpPut("large", strings.Repeat("x", maxTxnBytes+1)))
	for _, count := range []int{maxTxnOps, maxTxnOps + 1} {
		commit(slices.Repeat([]clientv3.Cmp{clientv3.Compare(clientv3.ModRevision("absent"), "=", 0)}, count))
	}
	for range 2 {
		_, err = store.KeepAliveOnce(ctx, lease.ID)
		say(err)
		_, err = store.Revoke(ctx, lease.ID)
		say(err)
	}
	commit(nil, clientv3.OpPut("k", "", clientv3.WithLease(lease.ID)))
	commit(nil, clientv3.OpPut("end", ""))

	for seen := base; seen < last; {
		batch, open := <-watch
		if !open {
			t.Fatal("the watch has ended")
		}
		for _, e := range batch.Events {
			seen = e.Kv.ModRevision
			say(e.Type, string(e.Kv.Key), string(e.Kv.Value), seen-base, e.Kv.Lease != 0)
		}
	}
	parts, err := store.GetStream(ctx, "", clientv3.WithPrefix())
	if err != nil {
		t.Fatal(err)
	}
	for part := range parts {
		for _, kv := range part.Kvs {
			if kv.ModRevision >= base {
				say(string(kv.Key), string(kv.Value), kv.ModRevision-base)
			}
		}
	}
	return answers
}

func TestTheStandInNeedsAMajorityAndKeepsTheBestDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		put := func(member int) (cluster uint64, revision int64) {
			time.Sleep(giveUpTime + 2*electionTime)
			reply, err := c.clientAt(member).Txn(t.Context()).Then(clientv3.OpPut("a", "")).Commit()
			if err != nil {
				return 0, 0
			}
			return reply.Header.ClusterId, reply.Header.Revision
		}
		want := func(when string, member int, cluster uint64, revision int64) {
			if gotCluster, gotRevision := put(member); gotCluster != cluster || gotRevision != revision {
				t.Errorf("%s, a write gave revision %d of cluster %d, want %d of %d", when, gotRevision, gotCluster, revision, cluster)
			}
		}
		restart := func(disks ...MemberDisk) {
			for i, disk := range disks {
				c.members[i].Leave()
				c.members[i].SetDisk(disk)
				c.members[i].SetRunning(true)
			}
		}
		want("at first", 0, 1, 2)
		old := c.members[0].Disk()
		heal := c.network.Cut([]netip.Addr{c.members[0].ip}, nil)
		want("cut off", 0, 0, 0)
		want("with the majority", 1, 1, 3)
		heal()
		restart(MemberDisk{}, old)
		want("with one good disk", 0, 2, 4)
		restart(old, old, MemberDisk{})
		want("with none", 0, 3, 3)
	})
}
