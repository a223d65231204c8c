package rebuild

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// rig is a rebuilder on a disk in memory, and helpers on loopback. The helpers
// hold the same files for whatever group they are asked about.
type rig struct {
	t            testing.TB
	keeper, self *identity.Self
	code         erasure.Code
	places       group.List
	sources      []api.Source
	deadline     time.Duration

	traffic atomic.Int64  // bytes through the helpers' sockets, both ways
	down    atomic.Int64  // the link that the host thinks it has; zero if unknown
	extras  sync.Map      // the IDs of the groups whose rebuilds are extra ones
	gate    chan struct{} // helpers answer only once it is closed
	open    func()

	disk  *disktest.FS
	store *shelf.Store
	stop  func()
	*Rebuilder
}

// buffer is a helper's shelf.
type buffer []byte

func (b buffer) WriteAt(p []byte, at int64) (int, error) { return copy(b[at:], p), nil }

func newRig(t testing.TB, sizes ...int64) *rig {
	return newRigFor(t, must(erasure.NewCode(erasure.Regenerating, 3, 7)), sizes...)
}

func newRigFor(t testing.TB, code erasure.Code, sizes ...int64) *rig {
	network := rpctest.NewNetwork()
	r := &rig{t: t, keeper: network.Keeper(), self: network.Anyone(), deadline: time.Hour, gate: make(chan struct{})}
	r.down.Store(1 << 30)
	r.code, r.open = code, sync.OnceFunc(func() { close(r.gate) })
	shelves := make([]buffer, r.code.N)
	for _, size := range sizes {
		r.addFile(shelves, size)
	}
	for index := 1; index < r.code.N; index++ {
		self := network.Anyone()
		node := rpctest.StartOn(t, self, counting{rpctest.Listen(t), &r.traffic}, rpc.ServerOptions{})
		api.AskLoad.Handle(node.Server, func(context.Context, rpc.Caller, rpc.None) (api.Load, error) { return api.Load{}, nil })
		api.ReadShelf.Handle(node.Server, r.helper(self, shelves[index]))
		r.sources = append(r.sources, api.Source{Index: index, Peer: node.Peer})
	}
	r.startOn(disktest.New())
	return r
}

// addFile adds a file of random bytes to every shelf.
func (r *rig) addFile(shelves []buffer, size int64) {
	bodies := make([]bytes.Buffer, r.code.N)
	head := must(slot.Encode(r.code, rand.NewChaCha8([32]byte{byte(len(r.places)), byte(len(r.places) >> 8)}), size, func(blocks [][]byte) error {
		for i, block := range blocks {
			bodies[i].Write(block)
		}
		return nil
	}))
	place := group.Place{Offset: int64(len(shelves[0])), Entry: head.Entry}
	for i := range shelves {
		shelves[i] = append(shelves[i], make([]byte, head.Layout().Span())...)
		must(0, slot.Write(shelves[i], place.Offset, head, i, &bodies[i]))
	}
	r.places = append(r.places, place)
}

func (r *rig) helper(self *identity.Self, sh buffer) func(context.Context, rpc.Caller, api.ReadRequest, io.Writer) error {
	return func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
		want := rpc.Repair
		if _, extra := r.extras.Load(req.Shelf.Group); extra {
			want = rpc.ExtraRepair
		}
		if from.Class != want {
			r.t.Errorf("a rebuild read in class %d, want %d", from.Class, want)
		}
		select {
		case <-r.gate:
		case <-ctx.Done():
			return ctx.Err()
		}
		reply := gather.Reply{
			Self:   self,
			Slot:   func(offset int64) (*slot.Stored, error) { return slot.Open(bytes.NewReader(sh), offset) },
			Failed: func(_ int64, err error) { r.t.Error(err) },
		}
		return reply.Send(w, req)
	}
}

// startOn starts the rebuilder afresh, as a new process would.
func (r *rig) startOn(disk *disktest.FS) {
	if r.stop != nil {
		r.stop()
	}
	deadline := settings.Deadline(r.deadline)
	r.disk, r.store = disk, must(shelf.Open(disk, shelf.Options{}))
	rebuilder := New(Config{
		Store: r.store, Gatherer: gather.New(rpctest.Client(r.t, r.self), gather.Options{}),
		Deadline: func() settings.Deadline { return deadline }, Down: r.down.Load,
		Log: slog.New(slog.DiscardHandler),
	})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { rebuilder.Run(ctx) })
	r.Rebuilder, r.stop = rebuilder, func() { cancel(); running.Wait() }
	r.t.Cleanup(r.stop)
}

func shelfOf(n int) group.ShelfID { return group.ShelfID{Group: group.ID{byte(n)}} }

// order returns an order for shelf 0 of group number n.
func (r *rig) order(n int, version uint32) api.RebuildOrder {
	id := shelfOf(n)
	return api.RebuildOrder{
		Label:   identity.Sign(r.keeper, group.Label{Shelf: id, Code: r.code, Host: r.self.ID(), Order: version}),
		Seal:    identity.Sign(r.keeper, group.Seal{Group: id.Group, Contents: r.places.Contents()}),
		List:    r.places.Encode(),
		Sources: r.sources,
	}
}

func (r *rig) await(n int) (api.Progress, error) {
	return r.Await(r.t.Context(), api.RebuildWait{Shelf: shelfOf(n), Wait: time.Minute})
}

// rebuild has group 0's shelf rebuilt, and returns how that went.
func (r *rig) rebuild() (api.Progress, error) {
	r.open()
	if err := r.Start(r.order(0, 1)); err != nil {
		return api.Progress{}, err
	}
	return r.await(0)
}

// wantWhole checks that a rebuild is done, and that its shelf outlives the power.
func (r *rig) wantWhole(p api.Progress, err error) {
	r.t.Helper()
	if err != nil || !p.Done || p.Holes != nil {
		r.t.Fatalf("got %+v, %v", p, err)
	}
	sh := must(must(shelf.Open(r.disk.Crash(nil), shelf.Options{})).Get(shelfOf(0)))
	defer sh.Close()
	if list := must(sh.List()); !bytes.Equal(list, r.places.Encode()) {
		r.t.Error("the shelf is not sealed with its list")
	}
	for _, place := range r.places {
		if err := sh.Check(place); err != nil {
			r.t.Errorf("slot at %d: %v", place.Offset, err)
		}
	}
}

func (r *rig) want(code rpc.Code, err error) {
	r.t.Helper()
	if rpc.CodeOf(err) != code {
		r.t.Fatalf("got code %q, want %q: %v", rpc.CodeOf(err), code, err)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func errOf[T any](_ T, err error) error { return err }
