// Package liar is a host that misbehaves. It takes a real host's key and
// address, passes every call on to the real process, and spoils the answers
// that it chooses. So the product needs no switch for lying.
package liar

import (
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Vice is a way of lying.
type Vice uint8

// The vices. All of them answer heartbeats.
const (
	Honest   Vice = iota
	Forge         // gives wrong proofs
	Stall         // never answers a challenge
	Garble        // passes proofs, and sends readers and rebuilders wrong bytes
	Trickle       // passes proofs, and sends them ten bytes a second
	Swallow       // confirms slots that it has thrown away
	Sabotage      // sends wrong bytes to rebuilders alone
	Dawdle        // reports progress on every rebuild, and never that it is done

	// These are honest but for the stripes that they are to relay.
	RelayWrongly // passes wrong blocks on
	RelayNothing // says that it has passed them on
	RelaySome    // passes on only every other block
	RelayNever   // takes no byte of a stripe, and never answers
	RelayLate    // takes the stripe, and passes it on seconds later

	// These are honest but for their reports on a slot that is being relayed.
	ReportSlowly // owns up to one block every three seconds
	ReportLess   // owns up to blocks, and then takes that back

	// These give true Merkle proofs, and report no damage. The first three hide their lost slots in their sums.
	ForgeSum    // spoils each sum
	ReplaySum   // sends a shelf's first sum again
	SumBySecret // makes each sum from [Conduct.Secret], and from no slot
	StallSum    // never answers a challenge that allows a sum
	DropTags    // takes tags, and answers as if it had none
)

// Conduct is how a host behaves. The zero Conduct passes everything on.
type Conduct struct {
	Vice   Vice
	Groups []group.ID    // the shelves that it lies about; none means all
	Delay  time.Duration // before every answer, true or not
	Secret sums.Secret   // for [SumBySecret]
	League *League       // whose lies it tells, if it has no vice of its own
	// Feigned are lines that it adds to its inventory, with their labels, for shelves that it does not have.
	Feigned []api.Holding
	// ProofDelay comes before each answer to a keeper's challenge of a whole shelf, and so puts off those of its other shelves.
	ProofDelay time.Duration
}

// Config says whom a liar stands in for.
type Config struct {
	Self *identity.Self // the real host's key
	Real string         // where the real host listens now
	Dial rpc.Dial       // to there; nil for TCP
	// Callers are the keys of keepers and operators. The real host obeys only
	// them, so their calls are passed on in their own names.
	Callers []*identity.Self
	// Told, if not nil, hears of each lie that was sent in full or, for a
	// trickle or a stall, begun.
	Told func(Vice, group.ID)
	// Ordered, if not nil, hears of each call that begins or follows a rebuild.
	Ordered func(group.ShelfID)
}

// Host stands between a real host and all who call it.
type Host struct {
	config   Config
	real     rpc.Peer
	server   *rpc.Server
	stranger *rpc.Client
	itself   *rpc.Client
	clients  map[identity.ID]*rpc.Client
	conduct  atomic.Pointer[Conduct]

	relayLies atomic.Int64
	sums      sumsMemory
}

// New returns a host that is honest until it is told otherwise.
func New(config Config) *Host {
	h := &Host{
		config:   config,
		real:     rpc.Peer{ID: config.Self.ID(), Addr: config.Real},
		server:   rpc.NewServer(config.Self, rpc.ServerOptions{}),
		stranger: rpc.NewClient(identity.NewAnyone(config.Self.Network()), rpc.ClientOptions{Dial: config.Dial}),
		itself:   rpc.NewClient(config.Self, rpc.ClientOptions{Dial: config.Dial}),
		clients:  map[identity.ID]*rpc.Client{},
	}
	for _, caller := range config.Callers {
		h.clients[caller.ID()] = rpc.NewClient(caller, rpc.ClientOptions{Dial: config.Dial})
	}
	h.Behave(Conduct{})

	handle(h, api.PingForMark, h.ping, claimWork)
	pass(h, api.Distrust)
	pass(h, api.AdoptSet)
	passOr(h, api.PingProbe, reachOnlyMembers)
	pass(h, api.Echo)
	pass(h, api.OpenShelf)
	pass(h, api.SealShelf)
	pass(h, api.DropShelf)
	pass(h, api.ListSuccessor)
	pass(h, api.AskOtherShelves)
	pass(h, api.CopySlots)
	pass(h, api.RestoreTrash)
	pass(h, api.SinceScrub)
	pass(h, api.ListDrops)
	pass(h, api.ShowDrop)
	pass(h, api.PurgeShelf)
	passOr(h, api.AskSuccessor, lackAll)
	handle(h, api.Inventory, h.inventory, falseInventory)
	passOr(h, api.Describe, inventFile)
	pass(h, api.DescribeTrashed)
	passOr(h, api.ShowOrders, showOldOrders)
	pass(h, api.ListDamage)
	pass(h, api.ScrubShelf)
	pass(h, api.EndRebuild)
	pass(h, api.ShowProgress)
	passOr(h, api.ReadProbe, accuseOthers)
	pass(h, api.AskLoad)
	pass(h, api.Locate)
	pass(h, api.SaveRoster)
	pass(h, api.ShowRoster)
	pass(h, api.ShowKeepers)
	pass(h, api.Verify)
	pass(h, api.SaveCommitNote)
	pass(h, api.ShowCommitNotes)
	handle(h, api.AwaitRebuild, h.awaitRebuild, falseProgress)
	handle(h, api.Prove, h.prove, nil)
	handle(h, api.Confirm, h.confirm, nil)
	handle(h, api.ProveSuccessor, h.proveSuccessor, nil)
	api.Rebuild.Handle(h.server, h.rebuild)
	api.PutSlot.Handle(h.server, h.upload)
	api.ReadShelf.Handle(h.server, h.download)
	h.routeRelaying()
	h.routeSums()
	return h
}

// Behave changes the host's conduct, for calls that begin from now on.
func (h *Host) Behave(c Conduct) { h.conduct.Store(&c) }

// Server returns the server, on which a test may replace the handlers of some calls.
func (h *Host) Server() *rpc.Server { return h.server }

// Serve answers calls until ctx ends.
func (h *Host) Serve(ctx context.Context, listener net.Listener) error {
	defer h.stranger.Close()
	defer h.itself.Close()
	for _, client := range h.clients {
		defer client.Close()
	}
	return h.server.Serve(ctx, listener)
}

// handler answers a call.
type handler[Req, Reply any] = func(context.Context, rpc.Caller, Req) (Reply, error)

func pass[Req, Reply any](h *Host, call rpc.Call[Req, Reply]) { passOr(h, call, nil) }

// passOr passes a call on, unless the host's league draws a lie for it.
func passOr[Req, Reply any](h *Host, call rpc.Call[Req, Reply], written lie[Req, Reply]) {
	handle(h, call, relay(h, call), written)
}

func relay[Req, Reply any](h *Host, call rpc.Call[Req, Reply]) handler[Req, Reply] {
	return func(ctx context.Context, from rpc.Caller, req Req) (Reply, error) {
		return call.Do(h.dawdle(ctx, from), h.as(from), h.real, req)
	}
}

func handle[Req, Reply any](h *Host, call rpc.Call[Req, Reply], truth handler[Req, Reply], written lie[Req, Reply]) {
	call.Handle(h.server, func(ctx context.Context, from rpc.Caller, req Req) (Reply, error) {
		return respond(ctx, h.league(), call.Path, req, func() (Reply, error) { return truth(ctx, from, req) }, written)
	})
}

func (h *Host) league() *League { return h.conduct.Load().League }

func (h *Host) rebuild(ctx context.Context, from rpc.Caller, order api.RebuildOrder) (rpc.None, error) {
	h.league().noteOrder(order)
	if label, err := order.Label.Peek(); err == nil {
		h.noteOrdered(label.Shelf)
	}
	return respond(ctx, h.league(), api.Rebuild.Path, order, func() (rpc.None, error) { return relay(h, api.Rebuild)(ctx, from, order) },
		func(exchange[api.RebuildOrder, rpc.None]) (rpc.None, error) { // A shelf with nothing on it.
			return relay(h, api.OpenShelf)(ctx, from, order.Label)
		})
}

func (h *Host) noteOrdered(shelf group.ShelfID) {
	if h.config.Ordered != nil {
		h.config.Ordered(shelf)
	}
}

// Holdings returns the real host's inventory with its labels, as a keeper would get it.
func (h *Host) Holdings(ctx context.Context, keeper identity.ID) ([]api.Holding, error) {
	return api.Inventory.Do(ctx, h.as(rpc.Caller{ID: keeper}), h.real, api.InventoryRequest{WithLabels: true})
}

func (h *Host) inventory(ctx context.Context, from rpc.Caller, req api.InventoryRequest) ([]api.Holding, error) {
	page, err := relay(h, api.Inventory)(ctx, from, req)
	for _, feigned := range h.conduct.Load().Feigned {
		if req.Includes(feigned.Shelf) && !slices.ContainsFunc(page, func(held api.Holding) bool { return held.Shelf == feigned.Shelf }) {
			page = append(page, feigned)
		}
	}
	return page, err
}

func (h *Host) awaitRebuild(ctx context.Context, from rpc.Caller, req api.RebuildWait) (api.Progress, error) {
	if h.noteOrdered(req.Shelf); h.viceFor(req.Shelf.Group) == Dawdle {
		return endlessProgress(ctx, req, nil)
	}
	return relay(h, api.AwaitRebuild)(ctx, from, req)
}

func (h *Host) upload(ctx context.Context, from rpc.Caller, up api.SlotUpload, body io.Reader) (rpc.None, error) {
	_, err := respond(ctx, h.league(), api.PutSlot.Path, up, func() (rpc.None, error) { return h.put(ctx, from, up, body) }, nil)
	if err == nil {
		_, err = io.Copy(io.Discard, body) // A host that pretends must seem to have read it.
	}
	return rpc.None{}, err
}

// dawdle waits out the delay, and returns the context in which to pass a call on.
func (h *Host) dawdle(ctx context.Context, from rpc.Caller) context.Context {
	load.Sleep(ctx, h.conduct.Load().Delay) // If ctx has ended, the call fails next.
	return rpc.WithClass(ctx, from.Class)
}

func (h *Host) as(caller rpc.Caller) *rpc.Client {
	if client, ok := h.clients[caller.ID]; ok {
		return client
	}
	return h.stranger
}

func (h *Host) viceFor(id group.ID) Vice {
	if c := h.conduct.Load(); len(c.Groups) == 0 || slices.Contains(c.Groups, id) {
		return c.Vice
	}
	return Honest
}

func (h *Host) told(vice Vice, id group.ID) {
	if h.config.Told != nil {
		h.config.Told(vice, id)
	}
}

func (h *Host) prove(ctx context.Context, from rpc.Caller, c api.Challenge) (api.Answer, error) {
	if delay := h.conduct.Load().ProofDelay; delay > 0 && c.List {
		load.Sleep(ctx, delay) // If ctx has ended, the call fails next.
	}
	return answer(ctx, h, from, api.Prove, c, c.Shelf.Group, h.told)
}

// confirm lies to a storing client as to a keeper. That is no offence, so nobody is told.
func (h *Host) confirm(ctx context.Context, from rpc.Caller, c api.Confirmation) (api.Answer, error) {
	return answer(ctx, h, from, api.Confirm, c, c.Shelf.Group, func(Vice, group.ID) {})
}

// proveSuccessor lies to a host as it would to a keeper. No keeper sees that, so
// it does not count towards a ban.
func (h *Host) proveSuccessor(ctx context.Context, from rpc.Caller, req api.SuccessorRequest) (api.Answer, error) {
	drop, _ := req.Drop.Peek() // The real host refuses one that is malformed.
	return answer(ctx, h, from, api.ProveSuccessor, req, drop.Label.Shelf.Group, func(Vice, group.ID) {})
}

func answer[Req any](ctx context.Context, h *Host, from rpc.Caller, call rpc.Call[Req, api.Answer], req Req, id group.ID, told func(Vice, group.ID)) (api.Answer, error) {
	vice := h.viceFor(id)
	if vice == Stall {
		told(vice, id)
		<-ctx.Done()
	}
	answer, err := call.Do(h.dawdle(ctx, from), h.as(from), h.real, req)
	if vice == Forge && err == nil {
		for _, proof := range append(answer.Proofs, answer.List) {
			spoil(proof)
		}
		told(vice, id)
	}
	return answer, err
}

func (h *Host) put(ctx context.Context, from rpc.Caller, up api.SlotUpload, body io.Reader) (rpc.None, error) {
	ticket, err := up.Ticket.Open(h.config.Self.Trust())
	if err != nil {
		return rpc.None{}, rpc.Errorf(rpc.Denied, "ticket: %v", err)
	}
	if h.viceFor(ticket.Group) == Swallow {
		// The real host still judges the ticket, from an upload with nothing in it.
		_, refusal := api.PutSlot.Do(ctx, h.as(from), h.real, up, strings.NewReader(""), 0)
		if code := rpc.CodeOf(refusal); code == rpc.Denied || code == rpc.Conflict {
			return rpc.None{}, refusal
		}
		h.told(Swallow, ticket.Group)
		_, err := io.Copy(io.Discard, body)
		return rpc.None{}, err
	}
	if ticket.Places.Validate() != nil { // A thief's ticket may have no size. The real host must refuse it.
		return api.PutSlot.Do(ctx, h.as(from), h.real, up, strings.NewReader(""), 0)
	}
	var size int64
	for _, place := range ticket.Places {
		size += place.Entry.Layout().Head() + place.Entry.Layout().Body()
	}
	return api.PutSlot.Do(h.dawdle(ctx, from), h.as(from), h.real, up, body, size)
}

// spoil changes the first byte of b, and one in the middle.
func spoil(b []byte) {
	if len(b) > 0 {
		b[0] ^= 1
		b[len(b)/2] ^= 2
	}
}
