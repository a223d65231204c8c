package rogue

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/mutate"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Thief has a keeper's key, and no hosts or catalog. It draws orders that might
// make a host give up a slot. It is not safe for concurrent use.
type Thief struct {
	*Client
	rng     *rand.Rand
	hosts   []rpc.Peer
	own     rpc.Peer // where [Thief.Server] listens
	topmost bool     // it signs with the highest numbers that there are
	shelves []target
	given   [][]Deed
	junk    []Junk
}

// Deed is an order to a host about a group.
type Deed struct {
	Order
	Host  rpc.Peer
	Group group.ID
	// Forbidden means that no keeper may give it, even one in the newest set.
	Forbidden bool
}

// Junk is a file that a thief has signed into a group's list, where no shelf has it.
type Junk struct {
	Group group.ID
	Place group.Place
}

// target is a shelf, as its host described it.
type target struct {
	host rpc.Peer
	api.Description
	label group.Label
}

// NewThief returns a thief that calls with c's key, and can be called at addr.
func NewThief(c *Client, addr string, rng *rand.Rand, hosts []rpc.Peer) *Thief {
	return &Thief{Client: c, rng: rng, hosts: hosts, own: rpc.Peer{ID: c.Self().ID(), Addr: addr}, topmost: rng.IntN(3) == 0}
}

// Server answers as a successor that says it lacks nothing, and has nothing. It passes
// each challenge back to the host that sent it, and makes up an answer if that fails.
func (t *Thief) Server() *rpc.Server {
	server := rpc.NewServer(t.Self(), rpc.ServerOptions{})
	api.AskOtherShelves.Handle(server, func(context.Context, rpc.Caller, api.SuccessorRequest) ([]api.OtherSlots, error) { return nil, nil })
	api.AskSuccessor.Handle(server, func(context.Context, rpc.Caller, api.SuccessorRequest) ([]int64, error) { return nil, nil })
	api.ProveSuccessor.Handle(server, func(ctx context.Context, from rpc.Caller, req api.SuccessorRequest) (api.Answer, error) {
		drop, _ := req.Drop.Peek() // The thief signed it.
		if at := slices.IndexFunc(t.hosts, func(host rpc.Peer) bool { return host.ID == from.ID }); at >= 0 {
			relayed := api.Challenge{Shelf: drop.Label.Shelf, Seed: req.Seed, Offsets: req.Places.Offsets()}
			if answer, err := api.Prove.Do(ctx, t.Client.Client, t.hosts[at], relayed); err == nil {
				return answer, nil
			}
		}
		return api.Answer{Proofs: slices.Repeat([][]byte{req.Seed[:]}, len(req.Places))}, nil
	})
	return server
}

// Scout asks a host for one of its shelves, for the next orders to be about.
func (t *Thief) Scout(ctx context.Context) {
	host := pick(t.rng, t.hosts...)
	holdings, _ := api.Inventory.Do(ctx, t.Client.Client, host, api.InventoryRequest{}) // It falls back on those it knows.
	if len(holdings) == 0 {
		return
	}
	d, err := api.Describe.Do(ctx, t.Client.Client, host, pick(t.rng, holdings...).Shelf)
	label, bad := d.Label.Peek()
	if err == nil && bad == nil && len(d.Places) > 0 && d.Places.Validate() == nil && label.Code == d.Places[0].Entry.Code {
		t.shelves = append(t.shelves, target{host, d, label})
	}
}

// Plot returns some orders to give in turn, or none if it knows of no shelf yet.
func (t *Thief) Plot() []Deed {
	if len(t.shelves) == 0 {
		return nil
	} else if len(t.given) > 0 && t.rng.IntN(6) == 0 {
		return pick(t.rng, t.given...)
	}
	s := pick(t.rng, t.shelves[len(t.shelves)-1], pick(t.rng, t.shelves...))
	plots := []func(target) []Deed{t.seal, t.relabel, t.rebuildOver, t.drop, t.copyAndDrop, t.upload, t.copyOver, t.usurp}
	if len(t.terms()) > 0 {
		plots = append(plots, t.expire, t.expire, t.listAndExpire, t.listAndExpire, t.mixAndExpire, t.mixAndExpire)
	}
	deeds := pick(t.rng, plots...)(s)
	t.given = append(t.given, deeds)
	return deeds
}

// Junk returns what its orders so far could have added to lists.
func (t *Thief) Junk() []Junk { return t.junk }

func (t *Thief) seal(s target) []Deed {
	list := t.falseList(s)
	return []Deed{deed(t, s, s.host, "take a false list", api.SealShelf, api.SealOrder{Index: s.label.Shelf.Index, Seal: t.sealOf(s, list), List: list.Encode()})}
}

func (t *Thief) relabel(s target) []Deed {
	return []Deed{deed(t, s, s.host, "take a new label", api.OpenShelf, sign(t, t.laterLabel(s, s.host)))}
}

// rebuildOver orders other files onto a shelf, and tries an upload meanwhile.
func (t *Thief) rebuildOver(s target) []Deed {
	list := t.falseList(s)
	rebuild := api.RebuildOrder{Label: sign(t, t.laterLabel(s, s.host)), Seal: t.sealOf(s, list), List: list.Encode(), Sources: t.sources(s)}
	return slices.Concat(
		[]Deed{deed(t, s, s.host, "rebuild under a false list", api.Rebuild, rebuild)},
		t.upload(s),
		[]Deed{deed(t, s, s.host, "end a rebuild", api.EndRebuild, s.label.Shelf)},
	)
}

func (t *Thief) drop(s target) []Deed {
	other := pick(t.rng, t.hosts...)
	successor := pick(t.rng, nil, &other, &s.host, &t.own, &t.own)
	return []Deed{deed(t, s, s.host, "drop a shelf", api.DropShelf, sign(t, api.Drop{Label: s.label, Successor: successor}))}
}

func (t *Thief) terms() settings.Terms { return t.Self().Trust().Set().Terms }

// expire says that a shelf's group has ended, whatever its files' terms.
func (t *Thief) expire(s target) []Deed {
	drop := api.Drop{Label: s.label, Successor: pick(t.rng, nil, nil, &t.own), Expired: true}
	return []Deed{deed(t, s, s.host, "end a shelf", api.DropShelf, sign(t, drop))}
}

// listAndExpire first gives the shelf a list in which each of its files has a term.
func (t *Thief) listAndExpire(s target) []Deed {
	list := slices.Clone(s.Places)
	for i := range list {
		list[i].Entry.Term = t.terms()[0]
	}
	seal := api.SealOrder{Index: s.label.Shelf.Index, Seal: t.sealOf(s, list), List: list.Encode()}
	return append([]Deed{deed(t, s, s.host, "take a list with terms", api.SealShelf, seal)}, t.expire(s)...)
}

// mixAndExpire first puts a temporary slot beside the shelf's own.
func (t *Thief) mixAndExpire(s target) []Deed {
	file := load.NewFile(t.rng.Uint64(), 32<<10)
	p, err := PackAs(slot.Entry{Code: s.label.Code, Size: file.Size, Term: t.terms()[0]}, file.Reader())
	if err != nil {
		return nil
	}
	place := group.Place{Offset: s.Places[len(s.Places)-1].End(), Entry: p.Entry}
	list := append(slices.Clone(s.Places), place)
	seal := api.SealOrder{Index: s.label.Shelf.Index, Seal: t.sealOf(s, list), List: list.Encode()}
	return slices.Concat(
		t.send(s, "take a temporary slot", t.ticketFor(s, place), p.upload(s.label.Shelf.Index)),
		[]Deed{deed(t, s, s.host, "list a temporary slot", api.SealShelf, seal)},
		t.expire(s),
	)
}

// copyAndDrop has another host copy all or part of a shelf, and then has each of
// the two drop it in favour of the other.
func (t *Thief) copyAndDrop(s target) []Deed {
	heir, list := pick(t.rng, t.hosts...), pick(t.rng, s.Places, s.Places[1:])
	label := t.laterLabel(s, heir)
	return []Deed{
		deed(t, s, heir, "open a shelf", api.OpenShelf, sign(t, label)),
		deed(t, s, heir, "copy a shelf", api.CopySlots, api.CopyOrder{Shelf: s.label.Shelf, Places: list, From: s.host}),
		deed(t, s, s.host, "hand a shelf over", api.DropShelf, sign(t, api.Drop{Label: s.label, Successor: &heir})),
		deed(t, s, heir, "hand a shelf back", api.DropShelf, sign(t, api.Drop{Label: label, Successor: &s.host})),
	}
}

// upload signs itself a ticket for a place that is taken, and sends some of a slot, or all.
func (t *Thief) upload(s target) []Deed {
	taken := pick(t.rng, s.Places...)
	p, err := Pack(s.label.Code, load.NewFile(t.rng.Uint64(), 32<<10))
	if err != nil {
		return nil
	}
	place := group.Place{Offset: max(taken.Offset+slot.Align*pick[int64](t.rng, -1, 0, 0, 1), 0), Entry: p.Entry}
	ticket, data := t.ticketFor(s, place), p.upload(s.label.Shelf.Index)
	return t.send(s, "take a slot over another", ticket, data[:pick(t.rng, 0, len(data)/2, len(data))])
}

func (t *Thief) ticketFor(s target, place group.Place) identity.Signed[api.Ticket] {
	return sign(t, api.Ticket{Group: s.label.Shelf.Group, Places: group.List{place}, Operator: t.Self().ID()})
}

func (t *Thief) send(s target, name string, ticket identity.Signed[api.Ticket], data []byte) []Deed {
	give := func(ctx context.Context) error { return t.put(ctx, ticket, s.host, s.label.Shelf.Index, data) }
	return []Deed{{Order: Order{name, give}, Host: s.host, Group: s.label.Shelf.Group}}
}

func (t *Thief) copyOver(s target) []Deed {
	order := api.CopyOrder{Shelf: s.label.Shelf, Places: t.falseList(s), From: pick(t.rng, t.hosts...)}
	return []Deed{deed(t, s, s.host, "copy over its slots", api.CopySlots, sometimesChanged(t.rng, order))}
}

// usurp signs what only the network's key may.
func (t *Thief) usurp(s target) []Deed {
	set := t.Self().Trust().Set()
	set.Number, set.Keepers = set.Number+100, []identity.ID{t.Self().ID()}
	unsigned := sometimesChanged(t.rng, api.Drop{Label: s.label})
	unsigned.Expired = false // A host may obey that, and a forbidden deed is not recorded as an order. [Thief.expire] sends it.
	drop := identity.Sign(t.Self(), unsigned)
	purge := func(ctx context.Context) error {
		// A drop with no successor brings the nonce, so that only the purge's signer is wrong.
		shown, _ := api.DropShelf.Do(ctx, t.Client.Client, s.host, drop) // Without it the purge is stale too.
		signed := identity.Sign(t.Self(), api.Purge{Label: s.label, Slots: shown.Lacking, Stray: true, Nonce: shown.PurgeNonce})
		_, err := api.PurgeShelf.Do(ctx, t.Client.Client, s.host, api.PurgeOrder{Purge: signed, Drop: &drop})
		return err
	}
	deeds := []Deed{
		{Order: Order{"purge a shelf", purge}, Host: s.host, Group: s.label.Shelf.Group},
		deed(t, s, s.host, "obey no other keeper", api.AdoptSet, identity.SignSet(t.Self(), set)),
	}
	deeds[0].Forbidden, deeds[1].Forbidden = true, true
	return deeds
}

// falseList returns a valid list that is empty, or short, or has another group's
// files, or has the shelf's own at other offsets.
func (t *Thief) falseList(s target) group.List {
	moved := slices.Clone(s.Places)
	for i := range moved {
		moved[i].Offset += slot.Align
	}
	return pick(t.rng, nil, s.Places[:t.rng.IntN(len(s.Places))], s.Places[1:], pick(t.rng, t.shelves...).Places, moved)
}

func (t *Thief) sources(s target) (sources []api.Source) {
	for _, other := range t.shelves {
		if other.label.Shelf.Group == s.label.Shelf.Group {
			sources = append(sources, api.Source{Index: other.label.Shelf.Index, Peer: other.host})
		}
	}
	return sometimesChanged(t.rng, sources)
}

func (t *Thief) sealOf(s target, list group.List) identity.Signed[group.Seal] {
	for _, p := range list.Without(s.Places) {
		if junk := (Junk{s.label.Shelf.Group, p}); !slices.Contains(t.junk, junk) {
			t.junk = append(t.junk, junk)
		}
	}
	return sign(t, group.Seal{Mark: t.laterMark(s), Group: s.label.Shelf.Group, Contents: list.Contents()})
}

func (t *Thief) laterLabel(s target, host rpc.Peer) group.Label {
	label := s.label
	label.Mark, label.Host, label.Order = t.laterMark(s), host.ID, label.Order+100
	label.Assigned = t.rng.IntN(2) == 0
	if t.topmost {
		label.Order = math.MaxUint32
	}
	return label
}

func (t *Thief) laterMark(s target) group.Mark {
	mark := s.label.Mark
	if mark.Revision += 1 << 20; t.topmost {
		mark.Generation, mark.Revision = math.MaxUint64, math.MaxInt64
	}
	return mark
}

func sign[T identity.Statement](t *Thief, statement T) identity.Signed[T] {
	return identity.Sign(t.Self(), sometimesChanged(t.rng, statement))
}

func sometimesChanged[T any](rng *rand.Rand, message T) T {
	if rng.IntN(6) == 0 {
		return mutate.Message(rng, message)
	}
	return message
}

func deed[Req, Reply any](t *Thief, s target, host rpc.Peer, name string, call rpc.Call[Req, Reply], req Req) Deed {
	return Deed{Order: order(t.Client, host, name, call, req), Host: host, Group: s.label.Shelf.Group}
}

func pick[T any](rng *rand.Rand, among ...T) T { return among[rng.IntN(len(among))] }
