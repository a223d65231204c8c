package catalog_test

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestAKeeperWithoutAQuorumGivesHintsFromItsDisk(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 1)
	k := startKeeper(t, c)
	host, err := k.AddHost(t.Context(), catalog.Host{Peer: rpc.Peer{ID: identity.ID{9}, Addr: "host.test:1"}})
	must(t, err)
	open, openFiles, rolled, rolledFiles := k.open(), files(5), k.open(), files(5)
	k.commit(open, openFiles)
	k.commit(rolled, rolledFiles)
	k.markIndexed(rolled.ID)
	k.stop()
	c.Stop(0)

	var heard sync.Map
	k.opts.OnGroup = func(rec *group.Record) { heard.Store(rec.ID, true) }
	k.opts.OnHost = func(h catalog.Host) { heard.Store(h.Peer, true) }
	k.start()
	k.wantFiles(open.ID, openFiles)
	k.wantFiles(rolled.ID, rolledFiles)
	for _, record := range []any{open.ID, rolled.ID, host.Peer} {
		await(t, "news of a saved record", func() bool { _, ok := heard.Load(record); return ok })
	}
	if _, alive := k.Session(); alive || len(k.Keepers()) > 0 {
		t.Errorf("has a session: %v; knows of keepers %v", alive, k.Keepers())
	}
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	wantErr(t, "sync", k.Sync(ctx), catalog.ErrNoQuorum)
	wantErr(t, "commit", k.Commit(t.Context(), open, files(6)[5], operator), catalog.ErrNoQuorum)
}

func TestListsIndexedInAKeepersAbsence(t *testing.T) {
	a, b := twoKeepers(t)
	seen, seenFiles, missed, missedFiles := a.open(), files(5), a.open(), files(5)
	a.commit(seen, seenFiles)
	a.commit(missed, missedFiles[:4])
	b.sync()
	b.stop()
	a.commit(missed, missedFiles)
	a.markIndexed(seen.ID)
	a.markIndexed(missed.ID)

	b.start()
	b.sync()
	b.wantFiles(seen.ID, seenFiles)
	if _, ok := b.Places(missed.ID); ok || !slices.Equal(b.MissingLists(), []group.ID{missed.ID}) {
		t.Fatalf("has the list: %v; unindexed: %v", ok, b.MissingLists())
	}
	wantErr(t, "a false list", b.AddList(missed.ID, missedFiles[:4]), catalog.ErrConflict)
	must(t, b.AddList(missed.ID, missedFiles))
	b.wantFiles(missed.ID, missedFiles)
	if len(b.MissingLists()) > 0 {
		t.Errorf("unindexed: %v", b.MissingLists())
	}
}

// Damage is met on opening, or only when it is read.
func TestADamagedDiskNeverClaimsAListThatItLacks(t *testing.T) {
	t.Parallel()
	halve, flip := func(b []byte) []byte { return b[:len(b)/2] }, func(b []byte) []byte { b[len(b)/4] ^= 1; return b }
	for name, damage := range map[string]struct {
		files  string
		do     func([]byte) []byte
		ofList bool
	}{
		"mirror cut short":  {"mirror", halve, false},
		"rot in the mirror": {"mirror", flip, false},
		"headers cut short": {"headers", halve, true},
		"rot in a row":      {"rows", flip, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			k := startKeeper(t, quorumtest.Start(t, 1))
			list := files(2000)
			rec := &group.Record{ID: group.NewID(), Code: code, Stage: group.Indexed, Contents: list.Contents(), Seats: seats(1, 2, 3)}
			must(t, k.CreateGroup(t.Context(), rec, list))
			k.stop()
			k.spoil(damage.files, damage.do)

			k.start()
			k.sync()
			for _, place := range list {
				if len(k.Find(place.Entry.CID)) == 0 && k.HasAllLists() {
					t.Fatalf("the file at %d is missing, and nothing says so", place.Offset)
				}
			}
			if slices.Equal(k.MissingLists(), []group.ID{rec.ID}) != damage.ofList {
				t.Fatalf("unindexed: %v", k.MissingLists())
			}
			must(t, k.AddList(rec.ID, list))
			k.wantFiles(rec.ID, list)
		})
	}
}

func (k *keeper) spoil(files string, damage func([]byte) []byte) {
	paths, _ := filepath.Glob(filepath.Join(k.dir, files))
	if len(paths) == 0 {
		k.t.Fatalf("there is no %s", files)
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		must(k.t, errors.Join(err, os.WriteFile(path, damage(data), 0o600)))
	}
}

// Nobody could bring that list, and no miss would ever be sure again.
func TestAnEmptiedIndexWantsNoListThatEtcdHasForgotten(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 1)
	k := startKeeper(t, c)
	rec, list := k.open(), files(5)
	k.commit(rec, list)
	k.markIndexed(rec.ID)
	c.Stop(0)
	c.Erase(0)
	c.Start(0)
	k.session(rec.Owner)

	k.spoil("rows", func([]byte) []byte { return nil })
	k.Find(list[0].Entry.CID)
	await(t, "the index to want nothing", k.HasAllLists)
}

func TestTheMirrorFollowsEtcdBackInTime(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 1)
	k := startKeeper(t, c)
	must(t, k.NewGeneration(t.Context(), false))
	kept, list := k.open(), files(10)
	k.commit(kept, list[:5])
	early, first := k.Mark(), k.session()
	c.Stop(0)
	restore := c.Backup(0)
	c.Start(0)

	second := k.session(first)
	if g := k.Generation(); g.Number <= early.Generation || !g.Knows(early) {
		t.Fatalf("after a restart the generation is %+v; it was at %+v", g, early)
	}
	forgotten := k.open()
	k.commit(forgotten, list[5:])
	k.markIndexed(forgotten.ID)
	late := k.Mark()
	c.Stop(0)
	restore()
	c.Start(0)

	k.session(first, second)
	for range 20 { // Revisions now pass those that were lost.
		k.open()
	}
	if _, ok := k.Group(forgotten.ID); ok || len(k.Find(list[5].Entry.CID)) > 0 {
		t.Error("the mirror still has a group that etcd has forgotten")
	}
	k.wantFiles(kept.ID, list[:5])
	beyond := group.Mark{Generation: early.Generation, Revision: early.Revision + 1}
	if g := k.Generation(); !g.Knows(early) || g.Knows(beyond) || g.Knows(late) {
		t.Errorf("generation %+v should know %+v, and neither %+v nor %+v", g, early, beyond, late)
	}

	since := k.Mark()
	must(t, k.CatchUp(t.Context(), belief.Memory{Mark: late}))
	if g := k.Generation(); !g.UnbrokenSince(since) || g.UnbrokenSince(early) || g.UnbrokenSince(late) {
		t.Errorf("generation %+v should be unbroken since %+v, and neither %+v nor %+v", g, since, early, late)
	}
	if g := k.Generation(); !g.WentBack() || !g.Knows(late) || !g.Knows(early) || g.Number <= late.Generation {
		t.Errorf("generation %+v should have absorbed %+v", g, late)
	}
}

func TestTheMirrorFollowsEtcdToAnEmptyDisk(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 1)
	k := startKeeper(t, c)
	must(t, k.NewGeneration(t.Context(), false))
	rec, list := k.open(), files(5)
	k.commit(rec, list)
	k.markIndexed(rec.ID)
	rolled, _ := k.Group(rec.ID)
	c.Stop(0)
	c.Erase(0)
	c.Start(0)

	k.session(rec.Owner)
	if k.Generation().Number != 0 || k.Totals() != (catalog.Totals{}) || k.ShelfCount(1) != 0 {
		t.Fatalf("generation %+v, totals %+v", k.Generation(), k.Totals())
	}
	must(t, k.CreateGroup(t.Context(), rolled, nil))
	k.wantFiles(rec.ID, list) // The index outlived the record.
}

func TestAMirrorThatFallsBehindACompactionReloads(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 1)
	a, b := startKeeper(t, c), newKeeper(t, c)
	watcher := &heldWatcher{Watcher: b.etcd().Watcher, asked: make(chan struct{}), release: make(chan struct{})}
	b.etcd().Watcher = watcher
	b.start()
	<-watcher.asked
	rec, list := a.open(), files(5)
	a.commit(rec, list[:1])
	a.commit(rec, list[1:])
	_, err := a.etcd().Compact(t.Context(), a.Mark().Revision, clientv3.WithCompactPhysical())
	close(watcher.release)
	must(t, err)
	b.sync()
	b.wantFiles(rec.ID, list)
}

// heldWatcher keeps watches from starting.
type heldWatcher struct {
	clientv3.Watcher
	once           sync.Once
	asked, release chan struct{}
}

func (w *heldWatcher) Watch(ctx context.Context, key string, opts ...clientv3.OpOption) clientv3.WatchChan {
	w.once.Do(func() { close(w.asked) })
	<-w.release
	return w.Watcher.Watch(ctx, key, opts...)
}

func TestEveryMarkIsKnownAfterGenerationsThatRaceWrites(t *testing.T) {
	a, b := twoKeepers(t)
	must(t, a.NewGeneration(t.Context(), false))
	var wg sync.WaitGroup
	wg.Go(func() {
		for range 20 {
			if err := b.NewGeneration(t.Context(), false); err != nil {
				t.Error(err)
			}
		}
	})
	var marks []group.Mark
	for range 40 {
		a.open()
		marks = append(marks, a.Mark())
	}
	wg.Wait()
	b.sync()
	g := b.Generation()
	for _, mark := range marks {
		if !g.Knows(mark) || g.Knows(group.Mark{Generation: mark.Generation, Revision: math.MaxInt64}) {
			t.Fatalf("generation %+v is wrong about %+v", g, mark)
		}
	}
}
