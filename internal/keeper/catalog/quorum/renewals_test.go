package quorum_test

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
)

// B1010: etcd's own handler fails a renewal that a follower passes on, if the leader is a second behind with its writes.
func TestAFollowerRenewsALeaseWhileTheLeaderIsBehindWithItsWrites(t *testing.T) {
	t.Parallel()
	c := quorumtest.New(t, 3)
	c.WaitLonger()
	c.Start(c.All()...)
	leader := leaderOf(t, c)
	client := c.Dial(c.NewKeeper(), (leader+1)%3)
	var lease clientv3.LeaseID
	renew := func(ctx context.Context) error { _, err := client.KeepAliveOnce(ctx, lease); return err }
	retry(t, "get a lease", func(ctx context.Context) error {
		granted, err := client.Grant(ctx, 600)
		if err != nil {
			return err
		}
		lease = granted.ID
		return renew(ctx) // So the leader has it too.
	})

	defer c.Nodes[leader].HangDisk()()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	go client.Put(ctx, "unapplied", "by the leader")
	for revision := int64(0); revision == 0 && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if reply, err := client.Get(ctx, "unapplied", clientv3.WithSerializable()); err == nil && len(reply.Kvs) > 0 {
			revision = reply.Kvs[0].ModRevision
		}
	}
	if err := renew(ctx); err != nil {
		t.Error(err)
	}
}
