package catalog_test

import (
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func with(index int, host group.HostNum, state shelves.State) func(shelves.Table) shelves.Table {
	return func(t shelves.Table) shelves.Table { return t.With(index, host, state) }
}

func (k *keeper) wantSpares(host group.HostNum, want map[group.ShelfID]shelves.State) {
	k.t.Helper()
	k.sync()
	if got := k.SparesOn(host); !maps.Equal(got, want) {
		k.t.Errorf("host %d has %v, not %v", host, got, want)
	}
}

func TestASeatAndItsSparesChangeInOneWrite(t *testing.T) {
	a, b := twoKeepers(t)
	id := a.open().ID
	must(t, b.UpdateSpares(t.Context(), id, with(1, 9, shelves.Stray)))
	a.sync()
	before := a.Mark().Revision
	_, err := a.UpdateShelves(t.Context(), id, func(rec *group.Record) error { rec.Seats[0].Host = 8; return nil }, with(0, 9, shelves.Away))
	must(t, err)
	if writes := a.Mark().Revision - before; writes != 1 {
		t.Errorf("it took %d writes", writes)
	}
	b.wantSpares(9, map[group.ShelfID]shelves.State{{Group: id}: shelves.Away, {Group: id, Index: 1}: shelves.Stray})
	must(t, b.UpdateSpares(t.Context(), id, with(1, 9, 0)))
	a.wantSpares(9, map[group.ShelfID]shelves.State{{Group: id}: shelves.Away})
	must(t, b.UpdateSpares(t.Context(), id, with(0, 9, 0)))
	a.wantSpares(9, nil)
}

func TestKeepersThatRaceForOneGroupLoseNoRow(t *testing.T) {
	a, b := twoKeepers(t)
	var writers sync.WaitGroup
	for i := range 8 {
		k := []*keeper{a, b}[i%2]
		writers.Go(func() {
			if err := k.UpdateSpares(t.Context(), group.ID{1}, with(i, 9, shelves.Stray)); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	if a.sync(); len(a.SparesOn(9)) != 8 {
		t.Errorf("the rows are %v", a.SparesIn(group.ID{1}))
	}
}

func TestSparesThatCannotBeReadKeepNoSeatFromMoving(t *testing.T) {
	a, _ := twoKeepers(t)
	for _, value := range []func(key string) string{
		func(string) string { return "fails its checksum" },
		func(key string) string { return catalog.WithChecksum(key, []byte("no record")) },
	} {
		id := a.open().ID
		key := "y" + string(id[:])
		_, err := a.etcd().Txn(t.Context()).Then(clientv3.OpPut(key, value(key))).Commit()
		must(t, err)
		_, err = a.UpdateShelves(t.Context(), id, func(*group.Record) error { return nil }, with(0, 9, shelves.Stray))
		must(t, err)
	}
}

func TestTheShelfOfAHostThatIsGoneForADayIsNoLongerExpected(t *testing.T) {
	a, _ := twoKeepers(t)
	for i, c := range []struct {
		gone time.Duration
		want shelves.State
	}{{a.opts.Deadline.Day() / 2, shelves.Away}, {2 * a.opts.Deadline.Day(), 0}} {
		h, err := a.AddHost(t.Context(), catalog.Host{Peer: rpc.Peer{ID: identity.ID{byte(i + 1)}}, Standing: api.Gone, SinceMS: time.Now().Add(-c.gone).UnixMilli()})
		must(t, err)
		must(t, a.UpdateSpares(t.Context(), group.ID{1}, with(0, h.Num, shelves.Away)))
		if got := a.SparesIn(group.ID{1}).StateOf(0, h.Num); got != c.want {
			t.Errorf("after %v its state is %d", c.gone, got)
		}
	}
}

func TestTheSparesOfAnEarlierReleaseBecomeStrays(t *testing.T) {
	a, _ := twoKeepers(t)
	want := map[group.HostNum]map[group.ShelfID]shelves.State{7: {}, 8: {}}
	for host, rows := range want {
		var list []group.ShelfID
		for i := range 150 { // over two transactions
			list = append(list, group.ShelfID{Group: group.ID{byte(i)}, Index: int(host)})
			rows[list[i]] = shelves.Stray
		}
		a.writeRaw(string([]byte{'w', 0, 0, 0, byte(host)}), map[int]any{1: host, 2: list}, nil)
	}
	for range 2 {
		a.reopenAsReleased(belief.Record{History: belief.NeverLost})
		a.wantSpares(7, want[7])
		a.wantSpares(8, want[8])
	}
	reply, err := a.etcd().Txn(t.Context()).Then(clientv3.OpGet("w", clientv3.WithPrefix())).Commit()
	if must(t, err); len(reply.Responses[0].GetResponseRange().Kvs) > 0 {
		t.Error("the old lists are still there")
	}
}

// BenchmarkMovesAmongSpares swaps seats through one keeper to three members. Each old holder has 350 spares.
func BenchmarkMovesAmongSpares(b *testing.B) {
	const groups, hosts, each = 12_000, 400, 350
	c := quietCluster(b, 3)
	fill(b, c.Dial(c.NewKeeper()), groups)
	k := quietKeeper(b, c)
	var ids []group.ID
	for rec := range k.Groups() {
		ids = append(ids, rec.ID)
	}
	perSecond := func(count int, write func(i int) error) float64 {
		var next atomic.Int64
		var writers sync.WaitGroup
		began := time.Now()
		for range 256 {
			writers.Go(func() {
				for i := int(next.Add(1)) - 1; i < count; i = int(next.Add(1)) - 1 {
					if err := write(i); err != nil {
						b.Error(err)
					}
				}
			})
		}
		writers.Wait()
		return float64(count) / time.Since(began).Seconds()
	}
	rows := perSecond(hosts*each, func(i int) error {
		return k.UpdateSpares(b.Context(), ids[i%groups], with(i%24, group.HostNum(1+i/each), shelves.Stray))
	})
	b.ResetTimer()
	b.ReportMetric(perSecond(b.N, func(int) error {
		index := rand.N(24)
		_, err := k.UpdateShelves(b.Context(), ids[rand.N(groups)], func(rec *group.Record) error {
			rec.Seats[index].Host = 1 + rand.N[group.HostNum](40_000)
			return nil
		}, with(index, 1+rand.N[group.HostNum](hosts), shelves.Standby))
		return err
	}), "moves/s")
	b.ReportMetric(rows, "rows/s")
}
