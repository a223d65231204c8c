package catalog_test

import (
	"bytes"
	"crypto/rand"
	"runtime"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
)

func randomBytes(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

func TestAPostOfAnySizeReachesEveryKeeperAndEndsWithItsSession(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 1)
	author, reader := startKeeper(t, c), startKeeper(t, c)
	id := author.opts.Self.ID
	for _, size := range []int{1, 2 << 20, 20 << 10} { // etcd takes no request of over 1.5 MiB
		message := randomBytes(size)
		must(t, author.Post(t.Context(), message))
		reader.sync()
		for name, k := range map[string]*keeper{"that was running": reader, "that starts later": startKeeper(t, c)} {
			if got := k.PostOf(id).Message; !bytes.Equal(got, message) {
				t.Errorf("a keeper %s has other bytes: %d, of a post of %d", name, len(got), size)
			}
		}
	}
	_, err := author.opts.Etcd.Revoke(t.Context(), clientv3.LeaseID(author.session()))
	must(t, err)
	await(t, "the end of the post", func() bool { return reader.PostOf(id).Revision == 0 })
}

// Each round has three keepers post the gossip of 40,000 hosts, as they do once a beat if none can call another.
func BenchmarkPostTheTargetsGossip(b *testing.B) {
	const hosts, bytesPerHost = 40_000, 102
	c := quorumtest.Start(b, 3)
	keepers := []*keeper{startKeeper(b, c), startKeeper(b, c), startKeeper(b, c)}
	message := randomBytes(hosts * bytesPerHost / len(keepers))
	b.SetBytes(hosts * bytesPerHost)
	for b.Loop() {
		var round errgroup.Group
		for _, k := range keepers {
			round.Go(func() error { return k.Post(b.Context(), message) })
		}
		must(b, round.Wait())
	}
	client := c.Dial(c.NewKeeper())
	status, err := etcdserverpb.NewMaintenanceClient(client.ActiveConnection()).Status(b.Context(), &etcdserverpb.StatusRequest{})
	must(b, err)
	b.ReportMetric(float64(status.DbSize)/(1<<20), "MiB-of-database")
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/3/(1<<20), "MiB-of-heap/member")
}
