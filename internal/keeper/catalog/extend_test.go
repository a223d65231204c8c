package catalog_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func (k *keeper) extend(id group.ID, more group.List) error {
	_, err := k.Extend(k.t.Context(), id, func(*group.Record, group.List) group.List { return more })
	return err
}

func TestAListGrowsAtEveryStageAndReachesEveryKeeper(t *testing.T) {
	a, b := twoKeepers(t)
	rec, list := a.open(), files(6)
	a.commit(rec, list[2:3])
	b.sync()
	must(t, b.extend(rec.ID, list[3:4]))
	wantErr(t, "a commit", a.Commit(t.Context(), rec, list[5], operator), catalog.ErrConflict)
	must(t, a.extend(rec.ID, list[1:2]))
	a.markIndexed(rec.ID)
	before, _ := a.Group(rec.ID)

	must(t, a.extend(rec.ID, group.List{list[4], list[0]}))
	if _, ok := a.ListOf(before); ok {
		t.Error("an old record was given the longer list")
	}
	wantErr(t, "roll up the shorter list", a.MarkIndexed(t.Context(), rec.ID, before.Contents), catalog.ErrConflict)
	if a.extend(rec.ID, files(1)) == nil {
		t.Error("a second file was listed at one offset")
	}
	for range 2 {
		for _, k := range []*keeper{a, b} {
			k.sync()
			if k.wantFiles(rec.ID, list[:5]); !k.HasAllLists() || k.Totals().Files != 5 {
				t.Errorf("totals are %+v, and it lacks the lists of %v", k.Totals(), k.MissingLists())
			}
		}
		a.markIndexed(rec.ID)
	}
}

func TestFindNeverMissesAFileWhoseListIsGrowing(t *testing.T) {
	a, b := twoKeepers(t)
	rec, list := a.open(), files(40)
	a.commit(rec, list[:1])
	b.sync()
	var wg sync.WaitGroup
	done := make(chan struct{})
	wg.Go(func() {
		defer close(done)
		for i := 1; i < len(list); i++ {
			a.markIndexed(rec.ID)
			must(t, a.extend(rec.ID, list[i:i+1]))
		}
	})
	defer wg.Wait()
	for {
		select {
		case <-done:
			b.sync()
			b.wantFiles(rec.ID, list)
			return
		default:
		}
		if len(b.Find(list[0].Entry.CID)) != 1 {
			t.Fatal("the first file was missed")
		}
	}
}

func TestAKeeperThatLackedAListStopsWantingItOnceItHasGrown(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 1)
	a, list := startKeeper(t, c), files(2)
	rec := a.open()
	a.commit(rec, list[:1])
	a.markIndexed(rec.ID)
	late := startKeeper(t, c)
	wantErr(t, "without the list", late.extend(rec.ID, list[1:]), catalog.ErrConflict)
	must(t, a.extend(rec.ID, list[1:]))
	late.sync()
	if late.wantFiles(rec.ID, list); !late.HasAllLists() {
		t.Errorf("it wants %v", late.MissingLists())
	}
}

func TestEveryKeeperFindsUnlistedFilesUntilTheirHostTakesThemBack(t *testing.T) {
	a, b := twoKeepers(t)
	id, list := group.NewID(), files(2)
	say := func(host group.HostNum, places group.List) {
		_, err := a.SetUnlisted(t.Context(), host, []catalog.Unlisted{{Shelf: group.ShelfID{Group: id, Index: int(host)}, Host: host, Places: places}})
		must(t, err)
		b.sync()
	}
	found := func(file, shelves int) bool {
		return slices.Equal(b.FindUnlisted(list[file].Entry.CID, shelves), []catalog.Found{{Group: id, Place: list[file]}})
	}
	say(1, list)
	say(2, list[:1])
	mark := a.Mark()
	if say(1, list); !found(0, 2) || !found(1, 1) || found(1, 2) || a.Mark() != mark {
		t.Errorf("recorded: %+v; the same word cost a write: %v", b.UnlistedIn(id), a.Mark() != mark)
	}
	if say(1, nil); !found(0, 1) || found(0, 2) || found(1, 1) || len(b.UnlistedIn(id)) != 1 {
		t.Errorf("recorded: %+v", b.UnlistedIn(id))
	}
}

func TestHostsCanHaveOnlySoManyUnlistedFilesRecorded(t *testing.T) {
	a, _ := twoKeepers(t)
	list := files(group.MaxFiles)
	say := func(host group.HostNum, shelves int, places group.List) (recorded int, all bool) {
		var word []catalog.Unlisted
		for range shelves {
			word = append(word, catalog.Unlisted{Shelf: group.ShelfID{Group: group.NewID()}, Host: host, Places: places})
		}
		all, err := a.SetUnlisted(t.Context(), host, word)
		must(t, err)
		for _, u := range word {
			for _, u := range a.UnlistedIn(u.Shelf.Group) {
				recorded += len(u.Places)
			}
		}
		return recorded, all
	}
	// The longest record that there can be has one place on each shelf.
	if recorded, all := say(1, 3*group.MaxFiles, list[len(list)-1:]); all || recorded != 2*group.MaxFiles {
		t.Errorf("%d places were recorded for one host", recorded)
	}
	for host := range group.HostNum(15) {
		say(2+host, 2, list)
	}
	if recorded, all := say(20, 1, list); all || recorded != catalog.UnlistedAllowance {
		t.Errorf("%d places were recorded after the shared room was full", recorded)
	}
	if _, all := say(21, 1, list[:catalog.UnlistedAllowance]); !all {
		t.Error("other hosts used up one's allowance")
	}
	if _, cut := a.UnlistedGroups(); cut != 2 {
		t.Errorf("%d hosts are counted as cut short", cut)
	}
}

func TestAWaitKeepsItsTallyUntilItIsOver(t *testing.T) {
	a, _ := twoKeepers(t)
	ctx := t.Context()
	for i := range byte(3) {
		_, err := a.AddHost(ctx, catalog.Host{Peer: rpc.Peer{ID: identity.ID{i + 1}}})
		must(t, err)
	}
	tallyOf := func(generation uint64, seats int64) belief.Memory {
		mark := group.Mark{Generation: generation, Revision: 1}
		return belief.Memory{Mark: mark, Tally: group.Tally{Signed: mark, Complete: mark, MostSeats: seats, Holders: group.Holders{{Seats: seats}}}}
	}
	sum := func(holders group.Holders) (seats int64) {
		for _, h := range holders {
			seats += h.Seats
		}
		return seats
	}
	wantSeats := func(when string, want, later int64) {
		t.Helper()
		if got := a.Tally(); sum(got.Holders) != want || sum(got.Later) != later {
			t.Errorf("%s, the tally is %+v", when, got)
		}
	}
	must(t, a.CatchUp(ctx, tallyOf(5<<32, 300)))
	a.commit(a.open(), files(1))
	a.open()
	wantSeats("in the wait", 300, 3)
	must(t, a.CatchUp(ctx, tallyOf(5<<32, 330)))
	must(t, a.CatchUp(ctx, tallyOf(4<<32, 200)))
	must(t, a.CatchUp(ctx, tallyOf(a.Generation().Number, 999)))
	old := a.Generation().Number
	must(t, a.NewGeneration(ctx, false))
	wantSeats("after a later tally and another generation", 330, 3)

	wantErr(t, "end an earlier wait", a.EndWait(ctx, old), catalog.ErrConflict)
	must(t, a.EndWait(ctx, a.Generation().Number))
	wantSeats("after the wait", 3, 0)
	must(t, a.NewGeneration(ctx, false))
	if g := a.Generation(); g.WaitOver() || sum(g.Awaited().Holders) != 3 || g.WentBack() {
		t.Errorf("the next generation is %+v", g)
	}
}

// A move that was ordered before a snapshot may have been seated after it. Hosts show
// only their highest marks, which are of a later generation if a set has been signed since.
func TestACatalogThatIsBehindHasForgottenTheGenerationThatItWentBackTo(t *testing.T) {
	a, _ := twoKeepers(t)
	ctx := t.Context()
	must(t, a.NewGeneration(ctx, false))
	must(t, a.EndWait(ctx, a.Generation().Number))
	ordered := a.Mark()
	must(t, a.NewGeneration(ctx, false))
	if a.Generation().Forgot(ordered) {
		t.Error("a restart alone has it forget an order")
	}
	must(t, a.CatchUp(ctx, belief.Memory{Mark: group.Mark{Generation: 9 << 32}}))
	if !a.Generation().Forgot(ordered) {
		t.Error("it is sure of what came of an order")
	}

	ordered = a.Mark() // The next snapshot is from within that wait.
	must(t, a.NewGeneration(ctx, false))
	must(t, a.CatchUp(ctx, belief.Memory{Mark: group.Mark{Generation: 20 << 32}}))
	if !a.Generation().Forgot(ordered) {
		t.Error("it is sure of what came of an order that was given during a wait")
	}
}
