package keepers_test

import (
	"bytes"
	"context"
	"flag"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/mutate"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

var freshSeeds = flag.Int("fresh-seeds", 0, "how many random seeds FuzzNodes runs, besides its own")

// FuzzNodes runs a real keeper and real hosts through stores, a repair and a lost catalog, while
// they are sent requests and replies with several wrong fields each. A panic anywhere ends it.
// The seed picks the changes, but keys and timing differ in each run, so go by the panic's stack.
func FuzzNodes(f *testing.F) {
	f.Add(uint64(1))
	for range *freshSeeds {
		f.Add(rand.Uint64())
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		simtest.RunAlone(t, func(t *testing.T) {
			s := rig.NewSwarm(t)
			files := []rig.File{s.Put(1000), s.Put(300_000)}
			z := &fuzzer{Swarm: s, rng: rand.New(rand.NewPCG(seed, 0)), asKeeper: rpctest.Client(t, s.Keeper.Self)}
			holders := s.AwaitWhole(files[1])
			var stop context.CancelFunc
			z.ctx, stop = context.WithCancel(t.Context())
			defer z.calls.Wait()
			defer stop()

			for _, h := range append(holders[:2:2], s.SpareHosts(holders)[0]) {
				front := s.PutFrontOn(h)
				z.standIn(front.Server, front.Real)
			}
			for _, h := range holders { // A key with no seat shows another host's shelves.
				stranger, _ := s.Enrol(rig.AnswerPing)
				z.standIn(stranger.Server, h.Peer())
			}
			for _, f := range files {
				z.askAbout(f)
			}
			for _, event := range []func(){func() {}, holders[3].Stop, func() { s.Start(holders[3]) }, s.LoseCatalog} {
				event()
				time.Sleep(s.Deadline.Grace() * 2)
			}
			stop()
			s.AwaitStatus("the keeper to answer", func(api.SwarmReport) bool { return true })
		})
	})
}

type fuzzer struct {
	*rig.Swarm
	ctx      context.Context
	calls    sync.WaitGroup
	asKeeper *rpc.Client

	mu  sync.Mutex
	rng *rand.Rand
}

// garbled returns m with several changes, one time in so many.
func garbled[T any](z *fuzzer, oneIn int, m T) T {
	z.mu.Lock()
	defer z.mu.Unlock()
	if z.rng.IntN(oneIn) > 0 {
		return m
	}
	return mutate.Several(z.rng, m)
}

// resigned is for orders, whose statements would else never get past their signatures.
func resigned[T identity.Statement](z *fuzzer, signed identity.Signed[T]) identity.Signed[T] {
	statement, _ := signed.Peek()
	return identity.Sign(z.Keeper.Self, garbled(z, 2, statement))
}

// standIn has a server pass every call on to a real host, and garble the replies.
func (z *fuzzer) standIn(server *rpc.Server, real rpc.Peer) {
	passOn(z, server, real, api.PingForMark, nil)
	passOn(z, server, real, api.PingProbe, nil)
	passOn(z, server, real, api.ReadProbe, nil)
	passOn(z, server, real, api.Prove, nil)
	passOn(z, server, real, api.Inventory, nil)
	passOn(z, server, real, api.Describe, nil)
	passOn(z, server, real, api.ListDamage, nil)
	passOn(z, server, real, api.ScrubShelf, nil)
	passOn(z, server, real, api.AwaitRebuild, nil)
	passOn(z, server, real, api.ShowProgress, nil)
	passOn(z, server, real, api.ShowOrders, nil)
	passOn(z, server, real, api.EndRebuild, nil)
	passOn(z, server, real, api.CopySlots, nil)
	passOn(z, server, real, api.AskLoad, nil)
	passOn(z, server, real, api.OpenShelf, func(label *identity.Signed[group.Label]) { *label = resigned(z, *label) })
	passOn(z, server, real, api.DropShelf, func(drop *identity.Signed[api.Drop]) { *drop = resigned(z, *drop) })
	passOn(z, server, real, api.SealShelf, func(o *api.SealOrder) { o.Seal = resigned(z, o.Seal) })
	passOn(z, server, real, api.Rebuild, func(o *api.RebuildOrder) { o.Label, o.Seal = resigned(z, o.Label), resigned(z, o.Seal) })
	resignDrop := func(r *api.SuccessorRequest) { r.Drop = resigned(z, r.Drop) }
	passOn(z, server, real, api.AskSuccessor, resignDrop)
	passOn(z, server, real, api.AskOtherShelves, resignDrop)
	passOn(z, server, real, api.ProveSuccessor, resignDrop)
	api.ReadShelf.Handle(server, func(ctx context.Context, _ rpc.Caller, req api.ReadRequest, w io.Writer) error {
		reply, err := z.read(ctx, real, garbled(z, 2, req))
		if err == nil {
			_, err = w.Write(garbled(z, 1, reply))
		}
		return err
	})
}

// passOn passes one call on, with a garbled copy of the request beside it.
func passOn[Req, Reply any](z *fuzzer, server *rpc.Server, real rpc.Peer, call rpc.Call[Req, Reply], resign func(*Req)) {
	call.Handle(server, func(ctx context.Context, _ rpc.Caller, req Req) (Reply, error) {
		reply, err := call.Do(ctx, z.asKeeper, real, req)
		if resign != nil {
			resign(&req)
		}
		brief, cancel := context.WithTimeout(ctx, 10*time.Millisecond)
		defer cancel()
		call.Do(brief, z.asKeeper, real, garbled(z, 1, req))
		return garbled(z, 2, reply), err
	})
}

func (z *fuzzer) read(ctx context.Context, from rpc.Peer, req api.ReadRequest) ([]byte, error) {
	reply, err := api.ReadShelf.Do(ctx, z.asKeeper, from, req)
	if err != nil {
		return nil, err
	}
	defer reply.Close()
	return io.ReadAll(reply)
}

// askAbout keeps making the calls of strangers and operators, garbled, about a file that is stored.
func (z *fuzzer) askAbout(f rig.File) {
	anyone, operator, keeper := rpctest.Client(z.T, z.Network.Anyone()), rpctest.Client(z.T, z.Operator), z.Keeper.Peer()
	var at api.Location
	z.Await("a location", func() bool {
		found, err := api.Lookup.Do(z.ctx, anyone, keeper, api.LookupRequest{CIDs: []slot.ContentID{f.Cid}})
		if err == nil && len(found[0].Locations) > 0 {
			at = found[0].Locations[0]
		}
		return len(at.Sources) > 2
	})
	source, entry := at.Sources[2], at.Place.Entry
	host, shelf := source.Peer, group.ShelfID{Group: at.Group, Index: source.Index}
	evidence := &api.Evidence{Receipt: api.Receipt{Index: source.Index, Runs: []api.ShareRun{{Root: entry.Root, Digests: make([]api.Digest, 2)}}}}
	spans := []api.Span{{Offset: at.Place.Offset, Root: [8]byte(entry.Root[:]), To: 1}}
	asHost, round := rpctest.Client(z.T, z.HostOf(host).Self), 0
	z.repeat(func(ctx context.Context) {
		round++
		ask(ctx, z, anyone, keeper, api.Join, api.JoinRequest{Addr: host.Addr})
		ask(ctx, z, anyone, keeper, api.Lookup, api.LookupRequest{CIDs: []slot.ContentID{f.Cid}, From: &group.Spot{Group: at.Group}})
		ask(ctx, z, anyone, keeper, api.Terms, []api.TemporaryFile{{CID: f.Cid, Root: entry.Root, Term: 1, EndsS: 1}})
		ask(ctx, z, anyone, keeper, api.StatRoot, api.RootRequest{CID: f.Cid, Root: entry.Root})
		ask(ctx, z, anyone, keeper, api.Stat, f.Cid)
		ask(ctx, z, anyone, keeper, api.Status, rpc.None{})
		ask(ctx, z, anyone, keeper, api.Overview, rpc.None{})
		ask(ctx, z, anyone, keeper, api.ListHosts, api.HostQuery{})
		ask(ctx, z, anyone, keeper, api.StatHost, host.ID)
		ask(ctx, z, asHost, keeper, api.AccountOf, api.AccountRequest{Shelves: []group.ShelfID{shelf}})
		ask(ctx, z, operator, keeper, api.Complain, api.Complaint{Host: host.ID, Group: at.Group, Offset: at.Place.Offset, Finding: api.Wrong, Evidence: evidence})
		ask(ctx, z, operator, host, api.Verify, api.Challenge{Shelf: shelf, Offsets: []int64{at.Place.Offset}})
		ask(ctx, z, operator, host, api.Confirm, api.Confirmation{Shelf: shelf, Places: group.List{at.Place}})
		ask(ctx, z, z.asKeeper, z.Hosts[0].Peer(), api.ReadProbe, api.ReadProbeRequest{Source: source, Group: at.Group, Place: at.Place, Within: time.Second, Evidence: evidence})
		ask(ctx, z, z.asKeeper, host, api.CopySlots, api.CopyOrder{Shelf: shelf, Places: group.List{at.Place}, From: host})
		z.read(ctx, host, garbled(z, 1, api.ReadRequest{Shelf: shelf, Form: api.Form(round % 4), Spans: spans}))
	})
	z.repeat(func(ctx context.Context) { z.Client.Get(ctx, f.Cid, io.Discard) })
	z.repeat(func(ctx context.Context) { z.store(ctx, operator) })
}

// store makes the calls of a store, with some of them garbled.
func (z *fuzzer) store(ctx context.Context, operator *rpc.Client) {
	entry, slots := z.Encode(rig.Random(1000))
	keeper := z.Keeper.Peer()
	offer := ask(ctx, z, operator, keeper, api.Offer, api.OfferRequest{Files: []slot.Entry{entry}})
	for i, host := range offer.Hosts {
		body := garbled(z, 4, slots[i])
		api.PutSlot.Do(ctx, operator, host, garbled(z, 4, api.SlotUpload{Ticket: offer.Ticket, Index: i}), bytes.NewReader(body), int64(len(body)))
	}
	ask(ctx, z, operator, keeper, api.Renew, offer.ID)
	ask(ctx, z, operator, keeper, api.Replace, api.ReplaceRequest{Ticket: offer.ID})
	ask(ctx, z, operator, keeper, api.Commit, offer.ID)
	ask(ctx, z, operator, keeper, api.Abandon, api.AbandonRequest{Ticket: offer.ID, Failed: []int{0}})
}

func ask[Req, Reply any](ctx context.Context, z *fuzzer, c *rpc.Client, to rpc.Peer, call rpc.Call[Req, Reply], req Req) Reply {
	reply, _ := call.Do(ctx, c, to, garbled(z, 2, req))
	return reply
}

// repeat makes some calls a few times in each grace, until the run ends.
func (z *fuzzer) repeat(calls func(context.Context)) {
	z.calls.Go(func() {
		for ; z.ctx.Err() == nil; time.Sleep(z.Deadline.Grace() / 6) {
			ctx, cancel := context.WithTimeout(z.ctx, z.Deadline.Grace())
			calls(ctx)
			cancel()
		}
	})
}
