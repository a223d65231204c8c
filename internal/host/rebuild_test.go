package host

import (
	"context"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

// neighbour starts another host in the same network.
func (r *rig) neighbour() *rig {
	n := &rig{set: r.set, t: r.t, keeper: r.keeper, asKeeper: r.asKeeper, cfg: r.cfg}
	n.cfg.Self, n.cfg.DataDir, n.stop = r.network.Anyone(), r.t.TempDir(), func() {}
	n.restart()
	return n
}

// rebuildOrder has the rig's host make its own copy of a shelf.
func (r *rig) rebuildOrder(s shelftest.Shelf, from ...wire.Peer) wire.RebuildOrder {
	s.Host = r.peer.ID
	o := wire.RebuildOrder{Label: s.SignedLabel(3)}
	o.Seal, o.List = s.Seal(2, 0, 1)
	for _, peer := range from {
		o.Sources = append(o.Sources, wire.Source{Index: s.ID.Index, Peer: peer})
	}
	return o
}

func TestAShelfMovesPastALiarWhoIsReported(t *testing.T) {
	old := newRig(t, time.Hour)
	s, next := old.stock(1000, 600<<10), old.neighbour()
	complaints := make(chan wire.Complaint, 8)
	wire.Complain.Handle(old.keeperNode.Server, func(_ context.Context, _ wire.Caller, c wire.Complaint) (wire.None, error) {
		complaints <- c
		return wire.None{}, nil
	})
	liar := wiretest.Start(t, old.network.Anyone())
	wire.ReadShelf.Handle(liar.Server, func(_ context.Context, _ wire.Caller, _ wire.ReadRequest, w io.Writer) error {
		return errOf(w.Write([]byte{0, 0, 0xff, 0xff, 0xff, 0xff}))
	})
	wait := wire.RebuildWait{Shelf: s.ID, Wait: time.Minute}

	next.want("", errOf(order(next, wire.Rebuild, next.rebuildOrder(*s, liar.Peer))))
	if p := must(order(next, wire.AwaitRebuild, wait)); len(p.Holes) != 2 {
		t.Fatalf("from the liar alone: %+v", p)
	}
	if c := <-complaints; c.Host != liar.Peer.ID || c.Finding != wire.Wrong {
		t.Errorf("complaint: %+v", c)
	}

	next.want("", errOf(order(next, wire.Rebuild, next.rebuildOrder(*s, liar.Peer, old.peer))))
	if p := must(order(next, wire.AwaitRebuild, wait)); !p.Done || p.Holes != nil {
		t.Fatalf("with the old host too: %+v", p)
	}
	next.wantProofs(s, "+++")
	if v := next.vitals(); len(v.Building) != 1 || v.Spare == 0 {
		t.Errorf("vitals before the end: %+v", v)
	}
	label := must(must(order(next, wire.Describe, s.ID)).Label.Peek())
	next.want(wire.Conflict, errOf(order(next, wire.DropShelf, identity.Sign(next.keeper, wire.Drop{Label: label, Successor: &old.peer}))))
	next.want("", errOf(order(next, wire.EndRebuild, wire.RebuildEnd{Shelf: s.ID})))
	next.want(wire.NotFound, errOf(order(next, wire.AwaitRebuild, wait)))
}

func TestARebuiltShelfIsSealedOnlyIfItGetsTheSeat(t *testing.T) {
	old := newRig(t, time.Hour)
	s, next := old.stock(1000, 5000), old.neighbour()
	o := next.rebuildOrder(*s, old.peer)
	o.Unseated = true
	ours := *s
	ours.Host = next.peer.ID
	for i, seated := range []bool{false, true, false, true} {
		o.Label = ours.SignedLabel(uint32(3 + i)) // each swap fences off the orders before it
		next.want("", errOf(order(next, wire.Rebuild, o)))
		must(order(next, wire.AwaitRebuild, wire.RebuildWait{Shelf: s.ID, Wait: time.Minute}))
		next.want("", errOf(order(next, wire.EndRebuild, wire.RebuildEnd{Shelf: s.ID, Seated: seated})))
		if d := must(order(next, wire.Describe, s.ID)); (d.Seal != nil) != seated || len(d.Places) != 2 {
			t.Errorf("seated is %v, and the shelf says %+v", seated, d)
		}
	}
}

func TestOnlyAKeepersOrderStartsARebuild(t *testing.T) {
	r := newRig(t, time.Hour)
	s := shelftest.New(r.keeper, r.peer.ID, 1, 2)
	forged := *s
	forged.Keeper = r.operator
	badLabel, badSeal, notOurs := r.rebuildOrder(*s), r.rebuildOrder(*s), r.rebuildOrder(*s)
	badLabel.Label, badSeal.Seal = r.rebuildOrder(forged).Label, r.rebuildOrder(forged).Seal
	s.Host = identity.ID{1}
	notOurs.Label = s.SignedLabel(3)
	for _, o := range []wire.RebuildOrder{badLabel, badSeal, notOurs} {
		r.want(wire.Denied, errOf(order(r, wire.Rebuild, o)))
	}
}

func TestRotIsHeldBackFromReadersAndReported(t *testing.T) {
	r := newRig(t, time.Hour)
	s, trier := r.stock(1000, 600<<10), r.neighbour()
	trial := wire.Trial{Source: wire.Source{Index: s.ID.Index, Peer: r.peer}, Group: s.ID.Group, Place: s.Slots[1].Place, Within: time.Minute}
	if got := must(order(trier, wire.Try, trial)); got != wire.Served {
		t.Fatalf("finding %d of a sound shelf", got)
	}

	at := r.locate(s, 1)
	f := must(os.OpenFile(at.File, os.O_WRONLY, 0))
	defer f.Close()
	must(f.WriteAt([]byte{^s.Slots[1].Body[0]}, at.Offset))
	if got := must(order(trier, wire.Try, trial)); got != wire.Withheld {
		t.Errorf("finding %d of a rotten cell, want withheld", got)
	}
	r.await("the damage to be reported", func() bool { return slices.Contains(r.vitals().Damaged, s.ID) })
}
