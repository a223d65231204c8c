package host

import (
	"context"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// neighbour starts another host in the same network.
func (r *rig) neighbour() *rig {
	n := &rig{set: r.set, t: r.t, keeper: r.keeper, asKeeper: r.asKeeper, cfg: r.cfg}
	n.cfg.Self, n.cfg.DataDir, n.stop = r.network.Anyone(), r.t.TempDir(), func() {}
	n.restart()
	return n
}

// rebuildOrder has the rig's host make its own copy of a shelf.
func (r *rig) rebuildOrder(s shelftest.Shelf, from ...rpc.Peer) api.RebuildOrder {
	s.Host = r.peer.ID
	o := api.RebuildOrder{Label: s.SignedLabel(3)}
	o.Seal, o.List = s.Seal(2, 0, 1)
	for _, peer := range from {
		o.Sources = append(o.Sources, api.Source{Index: s.ID.Index, Peer: peer})
	}
	return o
}

func TestAShelfMovesPastALiarWhoIsReported(t *testing.T) {
	old := newRig(t, time.Hour)
	s, next := old.stock(1000, 600<<10), old.neighbour()
	complaints := make(chan api.Complaint, 8)
	api.Complain.Handle(old.keeperNode.Server, func(_ context.Context, _ rpc.Caller, c api.Complaint) (rpc.None, error) {
		complaints <- c
		return rpc.None{}, nil
	})
	liar := rpctest.Start(t, old.network.Anyone())
	api.ReadShelf.Handle(liar.Server, func(_ context.Context, _ rpc.Caller, _ api.ReadRequest, w io.Writer) error {
		return errOf(w.Write([]byte{0, 0, 0xff, 0xff, 0xff, 0xff}))
	})
	wait := api.RebuildWait{Shelf: s.ID, Wait: time.Minute}

	next.want("", errOf(order(next, api.Rebuild, next.rebuildOrder(*s, liar.Peer))))
	if p := must(order(next, api.AwaitRebuild, wait)); len(p.Holes) != 2 {
		t.Fatalf("from the liar alone: %+v", p)
	}
	if c := <-complaints; c.Host != liar.Peer.ID || c.Finding != api.Wrong {
		t.Errorf("complaint: %+v", c)
	}

	next.want("", errOf(order(next, api.Rebuild, next.rebuildOrder(*s, liar.Peer, old.peer))))
	if p := must(order(next, api.AwaitRebuild, wait)); !p.Done || p.Holes != nil {
		t.Fatalf("with the old host too: %+v", p)
	}
	next.wantProofs(s, "+++")
	if v := next.reply(); len(v.Building) != 1 || v.Spare == 0 {
		t.Errorf("the reply to a ping before the end: %+v", v)
	}
	label := must(must(order(next, api.Describe, s.ID)).Label.Peek())
	next.want(rpc.Conflict, errOf(order(next, api.DropShelf, identity.Sign(next.keeper, api.Drop{Label: label, Successor: &old.peer}))))
	next.want("", errOf(order(next, api.EndRebuild, s.ID)))
	next.want(rpc.NotFound, errOf(order(next, api.AwaitRebuild, wait)))
}

func TestARebuiltShelfShowsAnAssignmentOnlyIfItGetsTheSeat(t *testing.T) {
	old := newRig(t, time.Hour)
	s, next := old.stock(1000, 5000), old.neighbour()
	o := next.rebuildOrder(*s, old.peer)
	ours := *s
	ours.Host = next.peer.ID
	for i, seated := range []bool{false, true, false, true} {
		o.Label = ours.SignedLabel(uint32(3 + 2*i))
		next.want("", errOf(order(next, api.Rebuild, o)))
		must(order(next, api.AwaitRebuild, api.RebuildWait{Shelf: s.ID, Wait: time.Minute}))
		if assignment := ours.Label(uint32(4 + 2*i)); seated {
			assignment.Assigned = true
			next.want("", errOf(order(next, api.OpenShelf, identity.Sign(next.keeper, assignment))))
		}
		next.want("", errOf(order(next, api.EndRebuild, s.ID)))
		next.restart()
		if held := must(order(next, api.Inventory, api.InventoryRequest{}))[0]; held.Assigned != seated || !held.Sealed {
			t.Errorf("seated is %v, and the shelf says %+v", seated, held)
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
	for _, o := range []api.RebuildOrder{badLabel, badSeal, notOurs} {
		r.want(rpc.Denied, errOf(order(r, api.Rebuild, o)))
	}
}

func TestRotIsHeldBackFromReadersAndReported(t *testing.T) {
	r := newRig(t, time.Hour)
	s, prober := r.stock(1000, 600<<10), r.neighbour()
	req := api.ReadProbeRequest{Source: api.Source{Index: s.ID.Index, Peer: r.peer}, Group: s.ID.Group, Place: s.Slots[1].Place, Within: time.Minute}
	if got := must(order(prober, api.ReadProbe, req)); got != api.Served {
		t.Fatalf("finding %d of a sound shelf", got)
	}

	at := r.locate(s, 1)
	f := must(os.OpenFile(at.File, os.O_WRONLY, 0))
	defer f.Close()
	must(f.WriteAt([]byte{^s.Slots[1].Body[0]}, at.Offset))
	if got := must(order(prober, api.ReadProbe, req)); got != api.Withheld {
		t.Errorf("finding %d of a rotten cell, want withheld", got)
	}
	r.await("the damage to be reported", func() bool { return slices.Contains(r.reply().Damaged, s.ID) })
}

// A ticket names no host and never lapses at one, and a shelf is not sealed until it has been rebuilt.
func TestAnOldTicketPutsNothingOnAShelfThatIsBeingRebuilt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, time.Hour)
		s, source := shelftest.New(r.keeper, r.peer.ID, 1000, 2000, 3000), rpctest.Start(t, r.network.Anyone())
		api.ReadShelf.Handle(source.Server, func(ctx context.Context, _ rpc.Caller, _ api.ReadRequest, _ io.Writer) error {
			<-ctx.Done()
			return ctx.Err()
		})
		r.want("", errOf(order(r, api.Rebuild, r.rebuildOrder(*s, source.Peer))))
		for _, sl := range s.Slots { // The last is not in the packing list.
			r.want(rpc.Conflict, r.put(s, sl))
		}
	})
}
