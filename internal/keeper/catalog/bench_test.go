package catalog_test

import (
	"flag"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
)

var benchGroups = flag.Int("groups", 100_000, "groups in the catalog of BenchmarkRestart")

func quietCluster(b *testing.B, n int) *quorumtest.Cluster {
	c := quorumtest.New(b, n)
	c.WaitLonger()
	for i := range c.Configs {
		c.Configs[i].Log = nil
	}
	c.Start(c.All()...)
	return c
}

func quietKeeper(b *testing.B, c *quorumtest.Cluster) *keeper {
	k := newKeeper(b, c)
	k.opts.Log = slog.New(slog.DiscardHandler)
	k.start()
	k.session()
	return k
}

// BenchmarkCommit commits through one keeper to three members.
func BenchmarkCommit(b *testing.B) {
	for _, writers := range []int{1, 32, 256} {
		b.Run(strconv.Itoa(writers), func(b *testing.B) {
			k, list := quietKeeper(b, quietCluster(b, 3)), files(b.N)
			groups := make([]*group.Record, b.N/group.MaxFiles+1)
			for i := range groups {
				groups[i] = k.open()
			}
			var next atomic.Int64
			var wg sync.WaitGroup
			b.ResetTimer()
			for range writers {
				wg.Go(func() {
					for i := next.Add(1) - 1; i < int64(b.N); i = next.Add(1) - 1 {
						if err := k.Commit(b.Context(), groups[i/group.MaxFiles], list[i], operator); err != nil {
							b.Error(err)
						}
					}
				})
			}
			wg.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commits/s")
		})
	}
}

// BenchmarkRestart times the ways back for a catalog of 24-seat groups, and
// weighs its mirror. Run it with -benchtime 1x.
func BenchmarkRestart(b *testing.B) {
	c := quietCluster(b, 3)
	fill(b, c.Dial(c.NewKeeper()), *benchGroups)
	timed := func(unit string, do func()) {
		start := time.Now()
		do()
		b.ReportMetric(time.Since(start).Seconds(), unit)
	}
	serving := func(seat int) {
		client := c.Dial(c.NewKeeper(), seat)
		await(b, "a read", func() bool { _, err := client.Get(clientv3.WithRequireLeader(b.Context()), "?"); return err == nil })
	}
	for b.Loop() {
		c.Stop(0)
		c.Erase(0)
		serving(1)
		timed("join-s", func() { c.Start(0); serving(0) })
		c.Stop(c.All()...)
		timed("found-s", func() { c.Start(c.All()...); serving(0) })
		serving(1)
		serving(2)

		before := heap()
		var k *keeper
		timed("load-s", func() { k = quietKeeper(b, c) })
		b.ReportMetric((heap()-before)/float64(k.Totals().Groups), "B/group")
		k.stop()
		timed("open-s", k.start)
		k.stop()
	}
}

func heap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// fill goes straight to etcd, since the catalog makes one group at a time.
func fill(b *testing.B, etcd *clientv3.Client, groups int) {
	const perTxn, hosts = 100, 40_000
	await(b, "a quorum", func() bool { _, err := etcd.Get(b.Context(), "?"); return err == nil })
	contents := files(60).Contents()
	for range groups / perTxn {
		var puts []clientv3.Op
		for range perTxn {
			rec := group.Record{ID: group.NewID(), Code: code, Stage: group.Indexed, Contents: contents}
			for range 24 {
				rec.Seats = append(rec.Seats, group.Seat{Host: 1 + rand.N[group.HostNum](hosts), Since: 1})
			}
			puts = append(puts, clientv3.OpPut("g"+string(rec.ID[:]), catalog.WithChecksum("g"+string(rec.ID[:]), codec.MustMarshal(rec))))
		}
		_, err := etcd.Txn(b.Context()).Then(puts...).Commit()
		must(b, err)
	}
}
