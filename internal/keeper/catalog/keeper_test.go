package catalog_test

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// keeper is a catalog, as a keeper that is no member of the quorum runs it.
type keeper struct {
	*catalog.Catalog
	t    testing.TB
	dir  string
	opts catalog.Options
	stop func()
}

// newKeeper has the default deadline, so that a busy machine cannot cost it its
// session. It does not run until it is started.
func newKeeper(t testing.TB, c *quorumtest.Cluster) *keeper {
	self := c.NewKeeper()
	return &keeper{t: t, dir: t.TempDir(), opts: catalog.Options{
		Etcd:     c.Dial(self),
		Self:     rpc.Peer{ID: self.ID(), Addr: "keeper.test:1"},
		Deadline: settings.DefaultDeadline,
		Log:      slog.New(slog.NewTextHandler(t.Output(), nil)).With("keeper", self.ID().Short()),
	}}
}

func startKeeper(t testing.TB, c *quorumtest.Cluster) *keeper {
	k := newKeeper(t, c)
	k.start()
	k.session()
	return k
}

func (k *keeper) start() {
	cat, err := catalog.Open(k.dir, k.opts)
	must(k.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- cat.Run(ctx) }()
	k.Catalog = cat
	k.stop = sync.OnceFunc(func() {
		cancel()
		must(k.t, errors.Join(<-done, cat.Close()))
	})
	k.t.Cleanup(k.stop)
}

// session waits for a session that is none of the old ones.
func (k *keeper) session(old ...uint64) (id uint64) {
	k.t.Helper()
	await(k.t, "a session", func() (alive bool) {
		id, alive = k.Session()
		return alive && !slices.Contains(old, id)
	})
	return id
}

func (k *keeper) sync() {
	k.t.Helper()
	await(k.t, "a sync", func() bool { return k.Sync(k.t.Context()) == nil })
}

var code = func() erasure.Code {
	code, err := erasure.NewCode(erasure.ReedSolomon, 2, 3)
	if err != nil {
		panic(err)
	}
	return code
}()

var operator = catalog.Operator{ID: identity.ID{1}}

func seats(hosts ...group.HostNum) (seats []group.Seat) {
	for _, h := range hosts {
		seats = append(seats, group.Seat{Host: h})
	}
	return seats
}

// open makes a group on hosts 1 to 3.
func (k *keeper) open() *group.Record {
	k.t.Helper()
	rec := &group.Record{ID: group.NewID(), Code: code, Version: 1, Owner: k.session(), Seats: seats(1, 2, 3)}
	must(k.t, k.CreateGroup(k.t.Context(), rec, nil))
	return rec
}

const (
	fileSize = 1000
	fileCost = 2 * slot.Align // k slots of one block each
)

// files returns new files that lie one after the other.
func files(n int) group.List {
	list := make(group.List, n)
	var offset int64
	for i := range list {
		list[i] = group.Place{Offset: offset, Entry: slot.Entry{Size: fileSize, Code: code}}
		rand.Read(list[i].Entry.CID[:])
		rand.Read(list[i].Entry.Root[:])
		offset = list[i].End()
	}
	return list
}

// commit commits files all at once.
func (k *keeper) commit(rec *group.Record, list group.List) {
	k.t.Helper()
	errs := make([]error, len(list))
	var wg sync.WaitGroup
	for i, place := range list {
		wg.Go(func() { errs[i] = k.Commit(k.t.Context(), rec, place, operator) })
	}
	wg.Wait()
	must(k.t, errors.Join(errs...))
}

func (k *keeper) seal(id group.ID) *group.Record {
	k.t.Helper()
	must(k.t, k.Seal(k.t.Context(), id))
	rec, _ := k.Group(id)
	return rec
}

func (k *keeper) markIndexed(id group.ID) {
	k.t.Helper()
	must(k.t, k.MarkIndexed(k.t.Context(), id, k.seal(id).Contents))
}

// wantFiles requires a group to hold just these files, and each to be found there alone.
func (k *keeper) wantFiles(id group.ID, want group.List) {
	k.t.Helper()
	if got, ok := k.Places(id); !ok || !slices.Equal(got, want) {
		k.t.Fatalf("Places gave %d files and %v; want the %d committed", len(got), ok, len(want))
	}
	for _, place := range want {
		if got := k.Find(place.Entry.CID); !slices.Equal(got, []catalog.Found{{Group: id, Place: place}}) {
			k.t.Fatalf("Find gave %v for the file at %d", got, place.Offset)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantErr(t testing.TB, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("%s: got error %v, want %v", what, got, want)
	}
}

// await allows far longer than anything should take: it tells wedged from slow.
func await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatalf("still waiting for %s", what)
		}
	}
}

// etcd returns the real client behind the keeper's store.
func (k *keeper) etcd() *clientv3.Client { return k.opts.Etcd.(*clientv3.Client) }
