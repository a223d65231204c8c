package catalog_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simetcd"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

const clockKey = "c"

// clockBed has catalogs on fake time, and an etcd of one member.
type clockBed struct {
	t      *testing.T
	etcd   *simetcd.Etcd
	member *simetcd.Member
}

func newClockBed(t *testing.T) clockBed {
	etcd, member := simtest.StartEtcd(t)
	member.SetRunning(true)
	return clockBed{t, etcd, member}
}

func (b clockBed) client() catalog.Store {
	return b.etcd.Client(simtest.Sockets(b.t, simtest.Loopback))
}

// start returns a keeper that has a session.
func (b clockBed) start(id byte, fs *disktest.FS) (_ *catalog.Catalog, stop func()) {
	c, err := catalog.Open("", catalog.Options{Etcd: b.client(), Self: rpc.Peer{ID: identity.ID{id}}, Deadline: settings.DefaultDeadline, FS: fs})
	must(b.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- c.Run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		must(b.t, errors.Join(<-done, c.Close()))
	})
	b.t.Cleanup(stop)
	await(b.t, "a session", func() bool { _, alive := c.Session(); return alive })
	return c, stop
}

func (b clockBed) forge(value []byte) {
	_, err := b.client().Txn(b.t.Context()).Then(clientv3.OpPut(clockKey, catalog.WithChecksum(clockKey, value))).Commit()
	must(b.t, err)
}

// writes returns how often the clock has been written.
func (b clockBed) writes() int64 {
	stream, err := b.client().GetStream(b.t.Context(), clockKey)
	must(b.t, err)
	reply, err := clientv3.GetStreamToGetResponse(stream)
	must(b.t, err)
	return reply.Kvs[slices.IndexFunc(reply.Kvs, func(kv *mvccpb.KeyValue) bool { return string(kv.Key) == clockKey })].Version
}

// wantWatched requires a catalog's clock to be within a range of its start.
func wantWatched(t *testing.T, c *catalog.Catalog, least, most time.Duration) {
	t.Helper()
	if got := c.Clock().Sub(group.FirstInstant); got < least || got > most {
		t.Fatalf("the clock has counted %v, want %v to %v", got, least, most)
	}
}

func TestManyKeepersRaiseTheClockNoFasterThanOne(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		b, began := newClockBed(t), time.Now()
		var keepers []*catalog.Catalog
		notes := map[time.Time]group.Instant{}
		for id := range byte(8) {
			c, _ := b.start(id+1, disktest.New())
			keepers, notes[time.Now()] = append(keepers, c), c.ClockAtMost()
			time.Sleep(time.Duration(id%2) * 41 * time.Second)
		}
		for range 30 {
			time.Sleep(19 * time.Second)
			for _, c := range keepers {
				wantWatched(t, c, time.Since(began)-time.Minute, time.Since(began))
				for at, note := range notes {
					if age := c.Clock().Sub(note); age > time.Since(at) {
						t.Fatalf("a note of %v ago is %v old", time.Since(at), age)
					}
				}
			}
		}
		before := b.writes()
		if time.Sleep(10 * 45 * time.Second); b.writes() > before+11 {
			t.Errorf("%d writes in ten steps", b.writes()-before)
		}
	})
}

func TestTheClockStandsStillWithNoKeeperOrNoQuorum(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		b, fs := newClockBed(t), disktest.New()
		_, stop := b.start(1, fs)
		time.Sleep(10 * time.Minute)
		stop()
		time.Sleep(time.Hour)
		c, _ := b.start(1, fs)
		wantWatched(t, c, 9*time.Minute, 10*time.Minute)
		b.member.SetRunning(false)
		time.Sleep(20 * time.Minute)
		wantWatched(t, c, 9*time.Minute, 11*time.Minute)
		b.member.SetRunning(true)
		time.Sleep(10 * time.Minute)
		wantWatched(t, c, 18*time.Minute, 21*time.Minute)
	})
}

func TestTheClockRunsUnderAKeeperThatKeepsRestarting(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		b, fs := newClockBed(t), disktest.New()
		for range 30 {
			_, stop := b.start(1, fs)
			time.Sleep(20 * time.Second)
			stop()
		}
		c, _ := b.start(1, fs)
		wantWatched(t, c, 5*time.Minute, 10*time.Minute)
	})
}

func TestTheClockGoesBackWithTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		b := newClockBed(t)
		c, _ := b.start(1, disktest.New())
		time.Sleep(5 * time.Minute)
		for i, disk := range []simetcd.MemberDisk{b.member.Disk(), {}} {
			time.Sleep(10 * time.Minute)
			b.member.Leave()
			b.member.SetDisk(disk)
			b.member.SetRunning(true)
			time.Sleep(3 * time.Minute)
			had := []time.Duration{5 * time.Minute, 0}[i]
			wantWatched(t, c, had+time.Minute, had+3*time.Minute)
		}
	})
}

func TestAFalseRecordDoesNotMoveTheClock(t *testing.T) {
	for name, value := range map[string][]byte{
		"a year ahead": codec.MustMarshal(group.FirstInstant.Add(365 * 24 * time.Hour)),
		"the largest":  codec.MustMarshal(math.MaxInt64),
		"negative":     codec.MustMarshal(-1),
		"no number":    codec.MustMarshal("noon"),
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			b, fs := newClockBed(t), disktest.New()
			c, stop := b.start(1, fs)
			time.Sleep(10 * time.Minute)
			b.forge(value)
			time.Sleep(time.Second)
			wantWatched(t, c, 9*time.Minute, 11*time.Minute)
			time.Sleep(10 * time.Second)
			other, stopOther := b.start(2, disktest.New()) // It finds the record mended.
			wantWatched(t, other, 9*time.Minute, 11*time.Minute)
			stop()
			stopOther()

			b.forge(value)
			c, stop = b.start(1, fs)
			time.Sleep(5 * time.Minute)
			wantWatched(t, c, 13*time.Minute, 16*time.Minute)
			stop()

			b.forge(value)
			c, _ = b.start(3, disktest.New())
			wantWatched(t, c, 0, time.Second)
		})
	}
}

// The bound on the record rests on etcd's count of a key's writes, which must outlast a cluster.
func TestTheClockOutlastsARestartOfEtcd(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 1)
	k := startKeeper(t, c)
	k.stop()
	for range 10 {
		_, err := k.etcd().Put(t.Context(), clockKey, catalog.WithChecksum(clockKey, codec.MustMarshal(group.FirstInstant.Add(9*time.Minute))))
		must(t, err)
	}
	c.Stop(0)
	c.Start(0)
	wantWatched(t, startKeeper(t, c).Catalog, 9*time.Minute, 20*time.Minute)
}
