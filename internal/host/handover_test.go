package host

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// successorOf starts another host, whose own copy of a shelf has some of its slots.
func (r *rig) successorOf(s *shelftest.Shelf, slots ...int) *rig {
	r.t.Helper()
	other := r.emptyHost()
	other.furnish(s, slots...)
	return other
}

// emptyHost starts another host, which takes uploads from the same operator.
func (r *rig) emptyHost() *rig {
	other := &rig{t: r.t, network: r.network, set: r.set, keeper: r.keeper, operator: r.operator, asKeeper: r.asKeeper, asOperator: r.asOperator}
	other.cfg = Config{Self: r.network.Anyone(), DataDir: r.t.TempDir(), Keepers: r.cfg.Keepers}
	other.start(disk.Dir(other.cfg.DataDir))
	return other
}

// furnish gives the host its own open copy of a shelf.
func (r *rig) furnish(s *shelftest.Shelf, slots ...int) {
	r.t.Helper()
	r.want("", errOf(order(r, api.OpenShelf, r.own(s).SignedLabel(1))))
	for _, i := range slots {
		r.want("", r.put(s, s.Slots[i]))
	}
}

func (r *rig) own(s *shelftest.Shelf) *shelftest.Shelf {
	own := *s
	own.Host = r.peer.ID
	return &own
}

func (r *rig) drop(s *shelftest.Shelf, successor rpc.Peer) (api.DropReply, error) {
	return order(r, api.DropShelf, identity.Sign(r.keeper, api.Drop{Label: r.own(s).Label(1), Successor: &successor}))
}

func (r *rig) wantDropped(s *shelftest.Shelf, successor rpc.Peer) {
	r.t.Helper()
	if reply, err := r.drop(s, successor); err != nil || len(reply.Lacking) > 0 {
		r.t.Fatalf("the successor lacks %d slots: %v", len(reply.Lacking), err)
	}
	r.wantProofs(s, "not_found")
}

// impostor says that it has every slot, and leaves the challenge to prove.
func (r *rig) impostor(prove func(context.Context, api.SuccessorRequest) (api.Answer, error)) rpc.Peer {
	node := rpctest.Start(r.t, r.network.Anyone())
	api.AskOtherShelves.Handle(node.Server, func(context.Context, rpc.Caller, api.SuccessorRequest) ([]api.OtherSlots, error) { return nil, nil })
	api.AskSuccessor.Handle(node.Server, func(context.Context, rpc.Caller, api.SuccessorRequest) ([]int64, error) { return nil, nil })
	api.ProveSuccessor.Handle(node.Server, func(ctx context.Context, _ rpc.Caller, req api.SuccessorRequest) (api.Answer, error) {
		return prove(ctx, req)
	})
	return node.Peer
}

// relay puts a successor's challenge to a host as a keeper's.
func (r *rig) relay(req api.SuccessorRequest) (api.Answer, error) {
	c := api.Challenge{Shelf: must(req.Drop.Peek()).Label.Shelf, Seed: req.Seed}
	for _, p := range req.Places {
		c.Offsets = append(c.Offsets, p.Offset)
	}
	return order(r, api.Prove, c)
}

func TestAKeepersWordAloneDropsNoKeptSlot(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.stock(5000, 70_000)
	r.wantProofs(s, "+++")
	if reply := must(order(r, api.DropShelf, identity.Sign(r.keeper, api.Drop{Label: s.Label(1)}))); !slices.Equal(reply.Lacking, s.List(0, 1)) {
		t.Errorf("with no successor, %d slots are lacking", len(reply.Lacking))
	}
	r.want(rpc.Denied, errOf(r.drop(s, r.peer)))

	// The same files under another root, at the same offsets.
	others := *shelftest.New(r.keeper, r.peer.ID, 5001, 70_001)
	others.ID = s.ID
	liar := r.successorOf(&others, 0, 1)
	if reply := must(r.drop(s, liar.peer)); len(reply.Lacking) != 2 {
		t.Errorf("a successor with other files lacks %d slots", len(reply.Lacking))
	}
	r.want(rpc.Unavailable, errOf(r.drop(s, r.impostor(func(_ context.Context, req api.SuccessorRequest) (api.Answer, error) { return liar.relay(req) }))))
	r.wantProofs(s, "+++")
}

func TestAShelfWithNoKeptSlotNeedsNoSuccessor(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.open(5000)
	r.want("", r.put(s, s.Slots[0]))
	must(order(r, api.DropShelf, identity.Sign(r.keeper, api.Drop{Label: s.Label(1)})))
	r.wantProofs(s, "not_found")
}

func TestAShelfIsBusyWhileItsSuccessorIsChallengedAndOnlyOnceAPeriod(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.open(5000, 6000)
	r.want("", r.put(s, s.Slots[0]))
	r.wantProofs(s, "+--")
	var challenges atomic.Int32
	diskless := r.impostor(func(ctx context.Context, req api.SuccessorRequest) (api.Answer, error) {
		challenges.Add(1)
		body, readErr := api.ReadShelf.Do(ctx, r.asOperator, r.peer, api.ReadRequest{Shelf: s.ID})
		if readErr == nil {
			readErr = errors.Join(errOf(io.ReadAll(body)), body.Close())
		}
		answer, proveErr := r.relay(req)
		for name, err := range map[string]error{
			"a read": readErr, "a challenge": proveErr, "an upload": r.put(s, s.Slots[1]), "a seal": r.seal(s, 2, 0),
			"a label": errOf(order(r, api.OpenShelf, s.SignedLabel(2))),
		} {
			if !errors.Is(err, api.ErrHandingOver) {
				t.Errorf("%s got: %v", name, err)
			}
		}
		if holdings, err := order(r, api.Inventory, api.InventoryRequest{}); len(holdings) != 1 {
			t.Errorf("the inventory is %v: %v", holdings, err)
		}
		return answer, proveErr
	})
	r.want(rpc.Unavailable, errOf(r.drop(s, diskless)))
	r.want(rpc.Busy, errOf(r.drop(s, diskless)))
	if r.wantProofs(s, "+--"); challenges.Load() != 1 {
		t.Errorf("the successor had %d challenges", challenges.Load())
	}
}

func TestAShelfServesAgainAfterAMoveIfItsSuccessorStalls(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 10*time.Second)
		r.await("the deadline", func() bool { return time.Duration(r.host.deadline()) == 10*time.Second })
		s := r.stock(5000)
		r.wantProofs(s, "++")
		r.want(rpc.Unavailable, errOf(r.drop(s, r.impostor(func(ctx context.Context, _ api.SuccessorRequest) (api.Answer, error) {
			<-ctx.Done()
			return api.Answer{}, ctx.Err()
		}))))
		r.wantProofs(s, "++")
	})
}

// A successor that could foretell the seed would keep only the cells that it draws.
func TestEveryHandoverHasANewSeed(t *testing.T) {
	r, seeds := newRig(t, time.Hour), make(chan slot.Seed, 2)
	successor := r.impostor(func(_ context.Context, req api.SuccessorRequest) (api.Answer, error) {
		seeds <- req.Seed
		return api.Answer{}, nil
	})
	for range cap(seeds) {
		r.want(rpc.Unavailable, errOf(r.drop(r.stock(5000), successor)))
	}
	if first, second := <-seeds, <-seeds; first == second {
		t.Error("two handovers had one seed")
	}
}

func TestTwoHostsCannotEachSucceedTheOther(t *testing.T) {
	a := newRig(t, time.Hour)
	s := a.stock(5000)
	b := a.successorOf(s, 0)
	a.wantProofs(s, "++")
	b.wantProofs(s, "+-")
	// The go-between has b's answer to a's challenge in hand when b is told to drop.
	a.wantDropped(s, a.impostor(func(_ context.Context, req api.SuccessorRequest) (api.Answer, error) {
		answer, err := b.relay(req)
		if _, err := b.drop(s, a.peer); err == nil {
			t.Error("a succeeded b while it was handing its own shelf over")
		}
		return answer, err
	}))
	b.wantProofs(s, "+-")
}

func TestASuccessorCopiesWhatItLacksAndHasItOnDiskBeforeTheDrop(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.open(5000, 300_000)
	r.furnish(s, 0, 1)
	r.wantProofs(s, "++-")
	successor, fsys := r.successorOf(s), disktest.New()
	successor.restartOn(fsys)
	successor.furnish(s, 0)
	successor.want("", successor.seal(s, 2, 0))

	reply := must(r.drop(s, successor.peer))
	if !slices.Equal(reply.Lacking, s.List(1)) {
		t.Fatalf("the successor lacks %v", reply.Lacking)
	}
	must(order(successor, api.CopySlots, api.CopyOrder{Shelf: s.ID, Places: reply.Lacking, From: r.peer}))
	r.wantDropped(s, successor.peer)
	successor.restartOn(fsys.Crash(nil))
	if marks := successor.challenge(s); marks[:2] != "++" {
		t.Errorf("after a power cut, the successor's proofs are %q", marks)
	}
}

// A rebuild's slots are not synced until it ends.
func TestASuccessorSyncsBeforeItAnswers(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.stock(5000)
	r.wantProofs(s, "++")
	successor, fsys := r.successorOf(s), disktest.New()
	successor.restartOn(fsys)
	successor.furnish(s)
	sh := must(successor.host.store.Get(s.ID))
	r.want("", errors.Join(sh.Restore(s.Slots[0].Place, s.Slots[0].Head, s.Slots[0].Write), sh.Close()))
	r.wantDropped(s, successor.peer)
	successor.restartOn(fsys.Crash(nil))
	successor.wantProofs(s, "+-")
}

func TestOnlyTheSuccessorThatAKeeperNamedAnswers(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.stock(5000)
	stranger := r.network.Anyone()
	for _, drop := range []identity.Signed[api.Drop]{
		identity.Sign(stranger, api.Drop{Label: s.Label(1), Successor: &r.peer}),
		identity.Sign(r.keeper, api.Drop{Label: s.Label(1), Successor: &rpc.Peer{ID: stranger.ID()}}),
	} {
		r.want(rpc.Denied, errOf(api.ProveSuccessor.Do(t.Context(), rpctest.Client(t, stranger), r.peer, api.SuccessorRequest{Drop: drop, Places: s.List(0)})))
	}
}

func TestAHostHoldsOneShelfOfAGroup(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.stock(5000)
	second := *s
	second.ID = group.ShelfID{Group: s.ID.Group, Index: s.ID.Index + 1}
	_, err := order(r, api.OpenShelf, second.SignedLabel(3))
	if index, ok := api.OtherShelf(err); !ok || index != s.ID.Index {
		t.Fatalf("a second shelf got: %v", err)
	}
	r.wantDropped(s, r.successorOf(s, 0).peer)
	r.want("", errOf(order(r, api.OpenShelf, second.SignedLabel(3))))
}

// Otherwise a stolen key could have all of a group's shelves handed over to one host.
func TestAShelfThatIsRebuiltBesideAnotherIsNoSuccessorUntilThatHasGone(t *testing.T) {
	old := newRig(t, time.Hour)
	s := old.stock(1000, 5000)
	stray := *s
	stray.ID.Index++
	next := old.successorOf(&stray)
	o := next.rebuildOrder(*s, old.peer)
	if _, ok := api.OtherShelf(errOf(order(next, api.Rebuild, o))); !ok {
		t.Fatal("it took a second shelf without being asked to")
	}
	o.Beside = true
	next.want("", errOf(order(next, api.Rebuild, o)))
	if p := must(order(next, api.AwaitRebuild, api.RebuildWait{Shelf: s.ID, Wait: time.Minute})); !p.Done || len(p.Holes) > 0 {
		t.Fatalf("the rebuild ended with %+v", p)
	}
	next.restart()
	old.want(rpc.Unavailable, errOf(old.drop(s, next.peer)))
	next.want("", errOf(order(next, api.DropShelf, identity.Sign(next.keeper, api.Drop{Label: next.own(&stray).Label(1)}))))
	old.wantDropped(s, next.peer)
}

// B344: once the first of three shelves had gone, neither of the others was a successor.
func TestAHostIsASuccessorForTheOldestOfItsShelvesOfAGroupAndNoOther(t *testing.T) {
	r := newRig(t, time.Hour)
	var shelves []shelftest.Shelf
	for s, i := *shelftest.New(r.keeper, r.peer.ID, 1000, 5000), 0; i < 3; i++ {
		s.ID.Index = 2 - i
		o := r.rebuildOrder(s)
		o.Beside = true
		r.want("", errOf(order(r, api.Rebuild, o)))
		must(order(r, api.AwaitRebuild, api.RebuildWait{Shelf: s.ID, Wait: time.Minute}))
		shelves = append(shelves, s)
	}
	for ; len(shelves) > 0; shelves = shelves[1:] {
		r.restart()
		for i, s := range shelves {
			drop := identity.Sign(r.keeper, api.Drop{Label: s.Label(1), Successor: &r.peer})
			if _, err := order(r, api.AskSuccessor, api.SuccessorRequest{Drop: drop}); (err == nil) != (i == 0) {
				t.Errorf("shelf %d of %d: %v", i+1, len(shelves), err)
			}
		}
		must(order(r, api.DropShelf, identity.Sign(r.keeper, api.Drop{Label: shelves[0].Label(3)})))
	}
}

// Its group may gain files after all, and give it its seat back.
func TestAShelfIsStuckOnlyUntilAKeeperChallengesItAgain(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.stock(5000)
	must(order(r, api.DropShelf, identity.Sign(r.keeper, api.Drop{Label: s.Label(1)})))
	stuck := r.host.Status().Stuck
	if r.wantProofs(s, "++"); stuck != 1 || r.host.Status().Stuck != 0 {
		t.Errorf("%d shelves were stuck before the challenge, and %d after", stuck, r.host.Status().Stuck)
	}
}

func TestAStrayThatMustStayFreesWhatNobodyChallenged(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.open(5000, 6000)
	r.want("", r.put(s, s.Slots[0]))
	r.wantProofs(s, "+--")
	r.want("", r.put(s, s.Slots[1]))
	if reply := must(order(r, api.DropShelf, identity.Sign(r.keeper, api.Drop{Label: s.Label(1)}))); !slices.Equal(reply.Lacking, s.List(0)) {
		t.Errorf("%d slots are lacking, want the one that was proved", len(reply.Lacking))
	}
	r.wantProofs(s, "+--")
}

// B1672.
func TestASlotThatHasLostItsHeaderAndTheLogNeedsItsSuccessorsProof(t *testing.T) {
	for _, sound := range []bool{false, true} {
		r := newRig(t, time.Hour)
		s := r.stock(100_000)
		successor := r.successorOf(s, 0)
		successor.want("", successor.seal(s, 2, 0))
		own, theirs := r.locate(s, 0), successor.locate(s, 0)
		const heads = 2 * slot.Align
		r.want("", overwrite(own.File, heads, shelf.SlotsAt+slot.Align-heads))
		if !sound {
			r.want("", overwrite(theirs.File, shelf.SlotsAt+slot.Align, s.Slots[0].End()-slot.Align))
		}
		r.restart()
		if _, err := r.drop(s, successor.peer); r.host.store.Has(s.ID) == sound {
			t.Errorf("the successor's slot is sound: %v; the shelf stays: %v (%v)", sound, sound, err)
		}
	}
}

// B1672. What a drop with no successor can send to the trash is of no use to anyone, even once a keeper has named it again.
func TestCellsThatNothingNamesServeNoReader(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.stock(100_000)
	const heads = 2 * slot.Align
	r.want("", overwrite(r.locate(s, 0).File, heads, shelf.SlotsAt+slot.Align-heads))
	r.restart()
	r.want("", r.seal(s, 3, 0))
	r.wantProofs(s, "-+")
	sh := must(r.host.store.Get(s.ID))
	defer sh.Close()
	if _, err := sh.Slot(s.Slots[0].Offset); !shelf.IsLoss(err) { // Reads, shares and a rebuild's reuse of blocks all begin there.
		t.Errorf("opening the slot gave %v", err)
	}
}

func TestASlotThatHasLostItsHeaderAndTheLogIsNotDroppedWithNoSuccessor(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.stock(100_000)
	const heads = 2 * slot.Align
	r.want("", overwrite(r.locate(s, 0).File, heads, shelf.SlotsAt+slot.Align-heads))
	r.restart()
	var broken error
	if _, err := order(r, api.DropShelf, identity.Sign(r.keeper, api.Drop{Label: r.own(s).Label(1)})); err == nil && !r.host.store.Has(s.ID) {
		broken = errors.New("the cells of a proved slot went to the trash unchallenged")
	}
	knownbug.Shows(t, "B1672", broken)
}
