package catalog_test

import (
	"errors"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// twoKeepers share a quorum of one.
func twoKeepers(t *testing.T) (a, b *keeper) {
	t.Parallel()
	c := quorumtest.Start(t, 1)
	return startKeeper(t, c), startKeeper(t, c)
}

func TestFilesAreFoundAtEveryStageOfTheirGroup(t *testing.T) {
	a, b := twoKeepers(t)
	rec, list := a.open(), files(100)
	check := func() {
		t.Helper()
		b.sync()
		want := catalog.Totals{Files: 100, Bytes: 100 * fileSize, Groups: 1, Seats: 3, Stored: forecast.Stored{}.Plus(rec.Code, 300, 3*list[99].End())}
		for _, k := range []*keeper{a, b} {
			k.wantFiles(rec.ID, list)
			if k.Totals() != want || k.Usage(operator.ID) != 100*fileCost || len(k.MissingLists()) > 0 {
				t.Fatalf("totals %+v, usage %d, unindexed %v; want %+v", k.Totals(), k.Usage(operator.ID), k.MissingLists(), want)
			}
		}
	}
	a.commit(rec, list)
	check()

	wantErr(t, "roll up an open group", a.MarkIndexed(t.Context(), rec.ID, rec.Contents), catalog.ErrConflict)
	sealed := b.seal(rec.ID)
	if sealed.Stage != group.Sealed || sealed.Contents != list.Contents() {
		t.Fatalf("sealed as %+v", sealed)
	}
	a.sync()
	check()

	must(t, a.MarkIndexed(t.Context(), rec.ID, sealed.Contents))
	check()
	left, err := a.etcd().Get(t.Context(), "e", clientv3.WithPrefix(), clientv3.WithCountOnly())
	if must(t, err); left.Count != 0 {
		t.Errorf("%d entries are still in etcd", left.Count)
	}
}

func TestAKeeperIndexesNoListThatItsIndexCannotTake(t *testing.T) {
	t.Parallel()
	k, fs := newKeeper(t, quorumtest.Start(t, 1)), disktest.New()
	k.opts.FS = fs
	k.start()
	list := files(10)
	rec := &group.Record{ID: group.NewID(), Code: code, Owner: k.session(), Seats: seats(1, 2, 3)}
	must(t, k.CreateGroup(t.Context(), rec, nil))
	k.commit(rec, list)
	sealed := k.seal(rec.ID)

	fs.SetHook(func(op disktest.Op) error {
		if op == disktest.Write {
			return syscall.ENOSPC
		}
		return nil
	})
	wantErr(t, "roll up on a full disk", k.MarkIndexed(t.Context(), rec.ID, sealed.Contents), syscall.ENOSPC)
	k.wantFiles(rec.ID, list)

	fs.SetHook(nil)
	must(t, k.MarkIndexed(t.Context(), rec.ID, sealed.Contents))
	k.wantFiles(rec.ID, list)
}

func TestCommitCanBeRepeatedAndIsChargedOnce(t *testing.T) {
	a, _ := twoKeepers(t)
	rec, list := a.open(), files(3)
	a.commit(rec, slices.Concat(list, list))
	a.commit(rec, list)
	a.markIndexed(rec.ID)
	a.commit(rec, list)
	a.wantFiles(rec.ID, list)
	if got := a.Usage(operator.ID); got != 3*fileCost {
		t.Errorf("usage is %d", got)
	}
}

func TestCommitNeedsOurOwnUnchangedOpenGroup(t *testing.T) {
	a, b := twoKeepers(t)
	ctx, rec, list := t.Context(), a.open(), files(2)
	a.commit(rec, list[:1])
	b.sync()
	wantErr(t, "another keeper's group", b.Commit(ctx, rec, list[1], operator), catalog.ErrConflict)
	wantErr(t, "a place that is taken", a.Commit(ctx, rec, files(1)[0], operator), catalog.ErrConflict)

	changed, err := b.UpdateGroup(ctx, rec.ID, func(r *group.Record) error { r.Seats[0].Host = 4; return nil })
	must(t, err)
	wantErr(t, "a group that has changed", a.Commit(ctx, rec, list[1], operator), catalog.ErrConflict)

	b.seal(rec.ID)
	wantErr(t, "a sealed group", a.Commit(ctx, changed, list[1], operator), catalog.ErrConflict)
	a.wantFiles(rec.ID, list[:1])
}

func TestASealThatRacesCommitsHoldsExactlyThoseAcknowledged(t *testing.T) {
	a, b := twoKeepers(t)
	for round := range 20 {
		rec, list := a.open(), files(group.MaxFiles)
		extra, list := list[:round%2], list[round%2:]
		const writers = 8
		errs, underWay := make([]error, len(list)), make(chan struct{}, len(list))
		var wg sync.WaitGroup
		for w := range writers {
			wg.Go(func() {
				for i := w; i < len(list); i += writers {
					errs[i] = a.Commit(t.Context(), rec, list[i], operator)
					underWay <- struct{}{}
				}
			})
		}
		<-underWay
		var err error
		if round%2 == 0 {
			err = b.Seal(t.Context(), rec.ID)
		} else { // which seals it too
			err = b.extend(rec.ID, extra)
		}
		wg.Wait()
		must(t, err)
		sealed, _ := b.Group(rec.ID)

		acknowledged := slices.Clone(extra)
		for i, err := range errs {
			if err == nil {
				acknowledged = append(acknowledged, list[i])
			} else {
				wantErr(t, "a late commit", err, catalog.ErrConflict)
			}
		}
		if sealed.Contents != acknowledged.Contents() {
			t.Fatalf("sealed with %d files, but %d were acknowledged", sealed.Contents.Files, len(acknowledged))
		}
		b.wantFiles(rec.ID, acknowledged)
	}
}

func TestAListGrowsToAFullGroupButTakesNoFileThatClashes(t *testing.T) {
	a, b := twoKeepers(t)
	rec, list := a.open(), files(group.MaxFiles+10)
	a.commit(rec, list[:5])
	b.sync()
	misaligned := list[9]
	misaligned.Offset++
	for name, extra := range map[string]group.List{"at taken offsets": files(3), "misaligned": {misaligned}, "listed already": list[2:9], "too many": list[5:]} {
		if b.extend(rec.ID, extra) == nil {
			t.Errorf("it took files that are %s", name)
		}
	}
	_, err := b.Extend(t.Context(), rec.ID, func(r *group.Record, _ group.List) group.List {
		r.Seats[0].Since = r.Version
		return list[5:group.MaxFiles]
	})
	must(t, err)
	a.sync()
	if sealed := a.seal(rec.ID); sealed.Contents != list[:group.MaxFiles].Contents() || sealed.Seats[0].Since != 2 || sealed.Version != 2 {
		t.Fatalf("after a second seal, which should change nothing, it is %+v", sealed)
	}
	a.wantFiles(rec.ID, list[:group.MaxFiles])
}

func TestFindNeverMissesAFileThatIsBeingIndexed(t *testing.T) {
	a, b := twoKeepers(t)
	for range 20 {
		rec, list := a.open(), files(20)
		a.commit(rec, list)
		b.sync()
		var wg sync.WaitGroup
		wg.Go(func() { a.markIndexed(rec.ID) })
		for done := false; !done && !t.Failed(); {
			now, _ := b.Group(rec.ID)
			done = now.Stage == group.Indexed
			b.wantFiles(rec.ID, list)
		}
		wg.Wait()
	}
}

func TestAdoptedGroupsComeWithTheirLists(t *testing.T) {
	a, b := twoKeepers(t)
	list := files(group.MaxFiles)
	rec := &group.Record{ID: group.NewID(), Code: code, Stage: group.Sealed, Contents: list.Contents(), Seats: seats(1, group.Vacant, 3)}
	if a.CreateGroup(t.Context(), rec, list[1:]) == nil {
		t.Fatal("took a list that does not match")
	}
	must(t, a.CreateGroup(t.Context(), rec, list))
	must(t, b.CreateGroup(t.Context(), rec, list))
	b.wantFiles(rec.ID, list)

	other := rec.Clone()
	other.Seats[1].Host = 2
	wantErr(t, "another record under the same ID", b.CreateGroup(t.Context(), other, list), catalog.ErrConflict)
}

func TestUpdateGroupLosesNoChangeAndKeepsTheReverseIndex(t *testing.T) {
	a, b := twoKeepers(t)
	rec := a.open()
	var wg sync.WaitGroup
	for i, k := range []*keeper{a, b} {
		wg.Go(func() {
			for range 10 {
				if _, err := k.UpdateGroup(t.Context(), rec.ID, func(r *group.Record) error { r.Seats[i].Host += 10; return nil }); err != nil {
					t.Error(err)
				}
			}
		})
	}
	wg.Wait()
	a.sync()
	if got, _ := a.Group(rec.ID); got.Version != 21 || !slices.Equal(got.Seats, seats(101, 102, 3)) {
		t.Fatalf("ended as %+v", got)
	}
	for host, want := range map[group.HostNum][]group.ID{1: nil, 92: nil, 3: {rec.ID}, 101: {rec.ID}} {
		if got := a.GroupsOf(host); !slices.Equal(got, want) || a.ShelfCount(host) != len(want) {
			t.Errorf("host %d is in %v, want %v", host, got, want)
		}
	}
}

func TestAHostsOwnChangesHoldUpNoWriteThatDependsOnItsStanding(t *testing.T) {
	a, b := twoKeepers(t)
	ctx, rec := t.Context(), a.open()
	host, err := a.AddHost(ctx, catalog.Host{Peer: rpc.Peer{ID: identity.ID{7}}, Standing: api.Good})
	must(t, err)
	host, err = a.UpdateHost(ctx, host.Num, func(h *catalog.Host) error { h.Standing = api.Gone; return nil })
	must(t, err)
	after := func(change func(*catalog.Host)) error {
		_, err := b.UpdateHost(ctx, host.Num, func(h *catalog.Host) error { change(h); return nil })
		must(t, err)
		_, err = a.UpdateGroup(ctx, rec.ID, func(*group.Record) error { return nil }, host)
		return err
	}
	must(t, after(func(h *catalog.Host) { h.Region, h.Peer.Addr = "elsewhere", "192.0.2.1:7500" }))
	wantErr(t, "a host that failed a read", after(func(h *catalog.Host) { h.Offences[judge.FailedRead].Count++ }), catalog.ErrConflict)
}

func TestUpdateGroupRefuses(t *testing.T) {
	a, b := twoKeepers(t)
	ctx, rec := t.Context(), a.open()
	host, err := a.AddHost(ctx, catalog.Host{Peer: rpc.Peer{ID: identity.ID{7}}, Standing: api.Gone})
	must(t, err)
	nothing := func(*group.Record) error { return nil }
	_, err = a.UpdateGroup(ctx, rec.ID, nothing, host)
	must(t, err)

	_, err = b.UpdateHost(ctx, host.Num, func(h *catalog.Host) error { h.Standing = api.Good; return nil })
	must(t, err)
	_, err = a.UpdateGroup(ctx, rec.ID, nothing, host)
	wantErr(t, "a host that came back", err, catalog.ErrConflict)
	_, err = a.UpdateGroup(ctx, group.NewID(), nothing)
	wantErr(t, "an unknown group", err, catalog.ErrConflict)
	mine := errors.New("mine")
	_, err = a.UpdateGroup(ctx, rec.ID, func(*group.Record) error { return mine })
	wantErr(t, "a change that fails", err, mine)
	if _, err = a.UpdateGroup(ctx, rec.ID, func(r *group.Record) error { r.Stage = group.Indexed; return nil }); err == nil {
		t.Error("closed a group without sealing it")
	}
	if got, _ := a.Group(rec.ID); got.Version != 2 {
		t.Errorf("version is %d after one write", got.Version)
	}
}

func TestWritesThatTravelTogetherSucceedOrFailAlone(t *testing.T) {
	a, b := twoKeepers(t)
	const groups, writes = 40, 6
	var ids []group.ID
	for range groups {
		ids = append(ids, a.open().ID)
	}
	var wg sync.WaitGroup
	for _, id := range ids {
		for i := range writes {
			wg.Go(func() {
				_, err := []*keeper{a, b}[i%2].UpdateGroup(t.Context(), id, func(rec *group.Record) error {
					rec.Seats[0].Since += 1 << i
					return nil
				})
				if err != nil {
					t.Error(err)
				}
			})
		}
	}
	wg.Wait()
	a.sync()
	for _, id := range ids {
		if rec, _ := a.Group(id); rec.Seats[0].Since != 1<<writes-1 {
			t.Errorf("a write was lost, or made twice: %06b", rec.Seats[0].Since)
		}
	}
}

func TestEachHostGetsOneNumber(t *testing.T) {
	a, b := twoKeepers(t)
	const n = 20
	var wg sync.WaitGroup
	for i := range n {
		for _, k := range []*keeper{a, b} {
			wg.Go(func() {
				id := identity.ID{byte(i + 1)}
				if h, err := k.AddHost(t.Context(), catalog.Host{Peer: rpc.Peer{ID: id}}); err != nil || h.Peer.ID != id {
					t.Errorf("added as %+v, %v", h, err)
				}
			})
		}
	}
	wg.Wait()
	if hosts := a.Hosts(); len(hosts) != n || hosts[n-1].Num != n || !reflect.DeepEqual(hosts, b.Hosts()) {
		t.Errorf("hosts are %+v and %+v", hosts, b.Hosts())
	}
}

func TestThousandsOfHostsAreEnrolledInAFewWrites(t *testing.T) {
	a, b := twoKeepers(t)
	const n = 3000
	var wg sync.WaitGroup
	for i := range n {
		wg.Go(func() {
			id := identity.ID{1, byte(i >> 8), byte(i)}
			if h, err := []*keeper{a, b}[i%2].AddHost(t.Context(), catalog.Host{Peer: rpc.Peer{ID: id}}); err != nil || h.Peer.ID != id {
				t.Errorf("added as %+v, %v", h, err)
			}
		})
	}
	wg.Wait()
	a.sync()
	hosts, byWrite, largest := a.Hosts(), map[int64]int{}, 0
	for _, h := range hosts {
		byWrite[h.Revision]++
		largest = max(largest, byWrite[h.Revision])
	}
	if len(hosts) != n || hosts[n-1].Num != n || largest <= 128 {
		t.Errorf("%d hosts have numbers, and the largest of %d writes had %d", len(hosts), len(byWrite), largest)
	}
}

func TestOnlyAHostLongGoneAndEmptyGivesUpItsNumber(t *testing.T) {
	a, b := twoKeepers(t)
	add := func(k *keeper, id byte, standing api.Standing, sinceMS int64) group.HostNum {
		h, err := k.AddHost(t.Context(), catalog.Host{Peer: rpc.Peer{ID: identity.ID{id}}, Standing: standing, SinceMS: sinceMS})
		must(t, err)
		return h.Num
	}
	holed := []group.Fault{{Kind: group.Holed, ExtraSources: []group.HostNum{5}}}
	must(t, a.CreateGroup(t.Context(), &group.Record{ID: group.NewID(), Code: code, Seats: seats(1), Faults: holed}, nil))
	add(a, 1, api.Gone, 0) // with a seat
	add(a, 2, api.Banned, 0)
	add(a, 3, api.Good, 0)
	add(a, 4, api.Gone, time.Now().UnixMilli())
	add(a, 5, api.Gone, 0) // with slots that a hole needs
	forgotten := add(a, 6, api.Gone, 0)

	if newcomer := add(b, 7, api.Good, 0); forgotten != 6 || newcomer != 6 {
		t.Errorf("host %d was long gone, and the newcomer is host %d", forgotten, newcomer)
	}
	a.sync()
	if back := add(a, 6, api.Good, 0); back != 7 {
		t.Errorf("the forgotten host came back as host %d", back)
	}
}

func TestRevocationsOnlyGrow(t *testing.T) {
	a, b := twoKeepers(t)
	admin := identity.NewNetwork()
	revoke := func(k *keeper, keys ...identity.ID) error {
		return k.Revoke(t.Context(), identity.Sign(admin, identity.Revocations{Keys: keys}))
	}
	x, y, z := identity.ID{1}, identity.ID{2}, identity.ID{3}
	must(t, revoke(a, x))
	must(t, revoke(b, x, y))
	must(t, revoke(a, x))
	must(t, revoke(a, x, z)) // made from an old copy
	var got [][]identity.ID
	for _, signed := range a.Revocations() {
		list, err := signed.Peek()
		must(t, err)
		got = append(got, list.Keys)
	}
	if !slices.EqualFunc(got, [][]identity.ID{{x, y}, {x, z}}, slices.Equal) {
		t.Errorf("the lists are %v", got)
	}
}

func TestKeepersTogetherCannotOverspendAQuota(t *testing.T) {
	a, b := twoKeepers(t)
	limited := catalog.Operator{ID: identity.ID{2}, Quota: 5*fileCost + 1}
	var stored atomic.Int32
	var wg sync.WaitGroup
	for k, rec := range map[*keeper]*group.Record{a: a.open(), b: b.open()} {
		for _, place := range files(20) {
			wg.Go(func() {
				if err := k.Commit(t.Context(), rec, place, limited); err == nil {
					stored.Add(1)
				} else {
					wantErr(t, "a commit past the quota", err, catalog.ErrOverQuota)
				}
			})
		}
	}
	if wg.Wait(); stored.Load() != 5 {
		t.Errorf("%d files were committed, and the quota has room for 5", stored.Load())
	}
}

func TestGapsBetweenFilesAreNotCountedAsHeld(t *testing.T) {
	a, _ := twoKeepers(t)
	rec, list := a.open(), files(2)
	list[1].Offset = 1 << 30 // after places that were given back
	a.commit(rec, list)
	want := int64(code.N) * 2 * slot.Align
	if got := a.Totals().Stored.Bytes; got != want {
		t.Errorf("the open group counts as %d bytes, and its slots take %d", got, want)
	}
	a.markIndexed(rec.ID)
	if got := a.Totals().Stored.Bytes; got != want {
		t.Errorf("the sealed group counts as %d bytes, and its slots take %d", got, want)
	}
}

func TestEmptyFilesUseUpAQuota(t *testing.T) {
	a, _ := twoKeepers(t)
	rec, list := a.open(), files(2)
	list[0].Entry.Size, list[1].Entry.Size = 0, 0
	limited := catalog.Operator{ID: identity.ID{2}, Quota: int64(code.K) * slot.Align}
	must(t, a.Commit(t.Context(), rec, list[0], limited))
	wantErr(t, "a second empty file", a.Commit(t.Context(), rec, list[1], limited), catalog.ErrOverQuota)
}

func TestUncommittedSlotsAreChargedAndCounted(t *testing.T) {
	a, _ := twoKeepers(t)
	rec := a.open()
	a.commit(rec, files(1))
	a.markIndexed(rec.ID)
	must(t, a.ChargeUncommitted(t.Context(), rec.ID, map[identity.ID]int64{operator.ID: fileCost}, 3*slot.Align))
	if used, held := a.Usage(operator.ID), a.Totals().Stored.Bytes; used != 2*fileCost || held != 6*slot.Align {
		t.Errorf("after a file and the three slots of another, usage is %d and the hosts hold %d", used, held)
	}
}

func TestPlacesThatAreCommittedTogetherTakeOneWriteAndFailOneByOne(t *testing.T) {
	a, _ := twoKeepers(t)
	rec, list := a.open(), files(20)
	before := a.Mark().Revision
	errs := a.CommitAll(t.Context(), rec, list, catalog.Operator{ID: operator.ID, Quota: 19 * fileCost}, nil)
	if must(t, errors.Join(errs[:19]...)); errs[19] != catalog.ErrOverQuota {
		t.Errorf("the last ended with %v", errs[19])
	}
	a.wantFiles(rec.ID, list[:19])
	if writes := a.Mark().Revision - before; writes != 1 {
		t.Errorf("they took %d writes", writes)
	}
}

func TestOnlyTheOldestOfTooManyBansGivesUpItsNumber(t *testing.T) {
	a, _ := twoKeepers(t)
	const remembered = 10_000
	add := func(id int, standing api.Standing) catalog.Host {
		h, err := a.AddHost(t.Context(), catalog.Host{Peer: rpc.Peer{ID: identity.ID{1, byte(id >> 8), byte(id)}}, Standing: standing, SinceMS: int64(id)})
		if err != nil {
			t.Error(err)
		}
		return h
	}
	seated, oldest := add(1, api.Banned), add(2, api.Banned)
	must(t, a.CreateGroup(t.Context(), &group.Record{ID: group.NewID(), Code: code, Seats: seats(seated.Num)}, nil))
	var wg sync.WaitGroup
	for id := 3; id <= remembered; id++ {
		wg.Go(func() { add(id, api.Banned) })
	}
	wg.Wait()
	if h := add(remembered+1, api.Banned); h.Num != remembered+1 {
		t.Errorf("a ban was forgotten too soon, for host %d", h.Num)
	}
	if first, second := add(20_000, api.Good), add(20_001, api.Good); first.Num != oldest.Num || second.Num != remembered+2 {
		t.Errorf("the newcomers are hosts %d and %d", first.Num, second.Num)
	}
}
