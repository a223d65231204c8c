package host

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// rig is a running host, with a keeper and an operator for a test to play.
type rig struct {
	t       testing.TB
	network rpctest.Network
	set     identity.SignedSet // the first
	cfg     Config
	host    *Host
	peer    rpc.Peer
	stop    func()
	killed  *atomic.Bool

	keeper, operator     *identity.Self
	asKeeper, asOperator *rpc.Client
	keeperNode           *rpctest.Node
	joins                atomic.Int32
	need                 atomic.Uint64 // what the keeper says of all trash
}

// newRig starts a host on a real folder, in a network with some deadline.
func newRig(t testing.TB, deadline time.Duration) *rig {
	r := &rig{t: t, network: rpctest.NewNetwork()}
	r.set = r.network.Set(1, must(erasure.NewCode(erasure.ReedSolomon, 2, 4)), settings.Deadline(deadline))
	r.keeper, r.operator = r.network.Keeper(), r.network.Operator()
	r.asKeeper, r.asOperator = rpctest.Client(t, r.keeper), rpctest.Client(t, r.operator)
	r.keeperNode = rpctest.Start(t, r.keeper)
	api.Join.Handle(r.keeperNode.Server, func(context.Context, rpc.Caller, api.JoinRequest) (api.Welcome, error) {
		r.joins.Add(1)
		return api.Welcome{Set: r.set, Keepers: []rpc.Peer{r.keeperNode.Peer}}, nil
	})
	api.AskNeeded.Handle(r.keeperNode.Server, func(_ context.Context, _ rpc.Caller, shelves []group.ShelfID) ([]api.Need, error) {
		return slices.Repeat([]api.Need{api.Need(r.need.Load())}, len(shelves)), nil
	})
	r.cfg = Config{Self: r.network.Anyone(), DataDir: t.TempDir(), Keepers: []rpc.Peer{r.keeperNode.Peer}}
	r.start(disk.Dir(r.cfg.DataDir))
	return r
}

// start runs the host as a new process would: with only its key and its disk.
func (r *rig) start(fsys disk.FS) {
	listener := rpctest.Listen(r.t)
	r.cfg.Self, r.cfg.Addr = must(identity.DecodePEM(r.cfg.Self.EncodePEM())), listener.Addr().String()
	r.cfg.Dial = rpctest.Dial(r.t)
	must(r.cfg.Self.Trust().Adopt(r.set))
	r.killed = new(atomic.Bool)
	h := must(newOn(killableFS{fsys, r.killed}, r.cfg))
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := h.Run(ctx, listener); err != nil {
			r.t.Error(err)
		}
	}()
	r.host, r.peer = h, rpc.Peer{ID: r.cfg.Self.ID(), Addr: r.cfg.Addr}
	r.stop = func() { cancel(); <-done }
	r.t.Cleanup(r.stop)
}

// kill stops the host, and lets it open no shelf meanwhile.
func (r *rig) kill() {
	r.killed.Store(true)
	r.stop()
}

type killableFS struct {
	disk.FS
	killed *atomic.Bool
}

func (f killableFS) Open(name string) (disk.File, error) {
	if f.killed.Load() {
		return nil, context.Canceled
	}
	return f.FS.Open(name)
}

func (r *rig) restart() { r.restartOn(disk.Dir(r.cfg.DataDir)) }

func (r *rig) restartOn(fsys disk.FS) {
	r.stop()
	r.start(fsys)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// order makes a call as the keeper.
func order[Req, Reply any](r *rig, call rpc.Call[Req, Reply], req Req) (Reply, error) {
	return call.Do(r.t.Context(), r.asKeeper, r.peer, req)
}

func errOf[T any](_ T, err error) error { return err }

func (r *rig) want(code rpc.Code, err error) {
	r.t.Helper()
	if rpc.CodeOf(err) != code {
		r.t.Fatalf("got code %q, want %q: %v", rpc.CodeOf(err), code, err)
	}
}

func (r *rig) await(what string, done func() bool) {
	r.t.Helper()
	for end := time.Now().Add(30 * time.Second); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(end) {
			r.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (r *rig) reply() api.PingReply { return must(order(r, api.Ping, api.PingRequest{AskMark: true})) }

// open has the host make an empty shelf.
func (r *rig) open(sizes ...int64) *shelftest.Shelf {
	r.t.Helper()
	s := shelftest.New(r.keeper, r.peer.ID, sizes...)
	r.want("", errOf(order(r, api.OpenShelf, s.SignedLabel(1))))
	return s
}

// stock has the host make a shelf, take all its slots, and seal it.
func (r *rig) stock(sizes ...int64) *shelftest.Shelf {
	r.t.Helper()
	s := r.open(sizes...)
	var all []int
	for i := range sizes {
		r.want("", r.put(s, s.Slots[i]))
		all = append(all, i)
	}
	r.want("", r.seal(s, 2, all...))
	return s
}

func (r *rig) seal(s *shelftest.Shelf, revision int64, slots ...int) error {
	seal, list := s.Seal(revision, slots...)
	return errOf(order(r, api.SealShelf, api.SealOrder{Index: s.ID.Index, Seal: seal, List: list}))
}

func (r *rig) ticket(s *shelftest.Shelf, sl shelftest.Slot) api.Ticket {
	return api.Ticket{Group: s.ID.Group, Places: group.List{sl.Place}, Operator: r.operator.ID()}
}

func (r *rig) put(s *shelftest.Shelf, sl shelftest.Slot) error {
	return r.upload(r.t.Context(), identity.Sign(r.keeper, r.ticket(s, sl)), sl, sl.Reader())
}

func (r *rig) upload(ctx context.Context, ticket identity.Signed[api.Ticket], sl shelftest.Slot, body io.Reader) error {
	head, req := sl.Head.Encode(), api.SlotUpload{Ticket: ticket, Index: shelftest.Index}
	body = io.MultiReader(bytes.NewReader(head), body)
	return errOf(api.PutSlot.Do(ctx, r.asOperator, r.peer, req, body, int64(len(head)+len(sl.Body))))
}

// challenge returns a mark for each slot and then for the list: + for a right
// proof, - for an admitted loss and ! for a wrong proof. Or it returns the code
// of the host's refusal.
func (r *rig) challenge(s *shelftest.Shelf) string {
	c := api.Challenge{Shelf: s.ID, Seed: slot.Seed{1}, List: true}
	var list group.List
	for _, sl := range s.Slots {
		c.Offsets, list = append(c.Offsets, sl.Offset), append(list, sl.Place)
	}
	answer, err := order(r, api.Prove, c)
	if err != nil {
		return string(rpc.CodeOf(err))
	}
	mark := func(proof []byte, err error) string {
		if err == nil {
			return "+"
		} else if len(proof) == 0 {
			return "-"
		}
		return "!"
	}
	var marks string
	for i, proof := range answer.Proofs {
		marks += mark(proof, slot.Check(list[i].Entry, s.ID.Index, c.Seed, list[i].Offset, proof))
	}
	return marks + mark(answer.List, group.CheckList(list.Contents(), c.Seed, answer.List))
}

func (r *rig) wantProofs(s *shelftest.Shelf, want string) {
	r.t.Helper()
	if got := r.challenge(s); got != want {
		r.t.Fatalf("challenge: got %q, want %q", got, want)
	}
}

// locate finds a slot on the disk, as a vandal would.
func (r *rig) locate(s *shelftest.Shelf, i int) shelf.Report {
	r.t.Helper()
	for report, err := range shelf.Inspect(r.cfg.DataDir) {
		if err == nil && report.Group == s.ID.Group && report.CID == s.Slots[i].Entry.CID {
			return report
		}
	}
	r.t.Fatalf("slot %d is not on the disk", i)
	panic("unreachable")
}
