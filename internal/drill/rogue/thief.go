package rogue

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/mutate"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Thief has a keeper's key, and no hosts or catalog. It draws orders that might
// make a host give up a slot. It is not safe for concurrent use.
type Thief struct {
	*Client
	rng     *rand.Rand
	hosts   []wire.Peer
	own     wire.Peer // where [Thief.Server] listens
	topmost bool      // it signs with the highest numbers that there are
	shelves []target
	given   [][]Deed
	junk    []Junk
}

// Deed is an order to a host about a group.
type Deed struct {
	Order
	Host  wire.Peer
	Group group.ID
}

// Junk is a file that a thief has signed into a group's list, where no shelf has it.
type Junk struct {
	Group group.ID
	Place group.Place
}

// target is a shelf, as its host described it.
type target struct {
	host wire.Peer
	wire.Description
	label group.Label
}

// NewThief returns a thief that calls with c's key, and can be called at addr.
func NewThief(c *Client, addr string, rng *rand.Rand, hosts []wire.Peer) *Thief {
	return &Thief{Client: c, rng: rng, hosts: hosts, own: wire.Peer{ID: c.Self().ID(), Addr: addr}, topmost: rng.IntN(3) == 0}
}

// Server answers as a successor that says it lacks nothing, and has nothing.
func (t *Thief) Server() *wire.Server {
	server := wire.NewServer(t.Self(), wire.ServerOptions{})
	wire.AskSuccessor.Handle(server, func(context.Context, wire.Caller, wire.SuccessorRequest) ([]int64, error) { return nil, nil })
	wire.ProveSuccessor.Handle(server, func(_ context.Context, _ wire.Caller, req wire.SuccessorRequest) (wire.Answer, error) {
		return wire.Answer{Proofs: slices.Repeat([][]byte{req.Seed[:]}, len(req.Places))}, nil
	})
	return server
}

// Scout asks a host for one of its shelves, for the next orders to be about.
func (t *Thief) Scout(ctx context.Context) {
	host := pick(t.rng, t.hosts...)
	holdings, _ := wire.Inventory.Do(ctx, t.Client.Client, host, wire.None{}) // It falls back on those it knows.
	if len(holdings) == 0 {
		return
	}
	d, err := wire.Describe.Do(ctx, t.Client.Client, host, pick(t.rng, holdings...).Shelf)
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
	deeds := pick(t.rng, t.seal, t.relabel, t.rebuildOver, t.drop, t.copyAndDrop, t.upload, t.copyOver, t.usurp)(s)
	t.given = append(t.given, deeds)
	return deeds
}

// Junk returns what its orders so far could have added to lists.
func (t *Thief) Junk() []Junk { return t.junk }

func (t *Thief) seal(s target) []Deed {
	list := t.falseList(s)
	return []Deed{deed(t, s, s.host, "take a false list", wire.SealShelf, wire.SealOrder{Index: s.label.Shelf.Index, Seal: t.sealOf(s, list), List: list.Encode()})}
}

func (t *Thief) relabel(s target) []Deed {
	return []Deed{deed(t, s, s.host, "take a new label", wire.OpenShelf, sign(t, t.laterLabel(s, s.host)))}
}

// rebuildOver orders other files onto a shelf. That also unseals it, for an upload.
func (t *Thief) rebuildOver(s target) []Deed {
	list := t.falseList(s)
	rebuild := wire.RebuildOrder{Label: sign(t, t.laterLabel(s, s.host)), Seal: t.sealOf(s, list), List: list.Encode(), Sources: t.sources(s), Unseated: t.rng.IntN(2) == 0}
	return slices.Concat(
		[]Deed{deed(t, s, s.host, "rebuild under a false list", wire.Rebuild, rebuild)},
		t.upload(s),
		[]Deed{deed(t, s, s.host, "end a rebuild", wire.EndRebuild, wire.RebuildEnd{Shelf: s.label.Shelf, Seated: t.rng.IntN(2) == 0})},
	)
}

func (t *Thief) drop(s target) []Deed {
	other := pick(t.rng, t.hosts...)
	successor := pick(t.rng, nil, &other, &s.host, &t.own, &t.own)
	return []Deed{deed(t, s, s.host, "drop a shelf", wire.DropShelf, sign(t, wire.Drop{Label: s.label, Successor: successor}))}
}

// copyAndDrop has another host copy all or part of a shelf, and then has each of
// the two drop it in favour of the other.
func (t *Thief) copyAndDrop(s target) []Deed {
	heir, list := pick(t.rng, t.hosts...), pick(t.rng, s.Places, s.Places[1:])
	label := t.laterLabel(s, heir)
	return []Deed{
		deed(t, s, heir, "open a shelf", wire.OpenShelf, sign(t, label)),
		deed(t, s, heir, "copy a shelf", wire.CopySlots, wire.CopyOrder{Shelf: s.label.Shelf, Places: list, From: s.host}),
		deed(t, s, s.host, "hand a shelf over", wire.DropShelf, sign(t, wire.Drop{Label: s.label, Successor: &heir})),
		deed(t, s, heir, "hand a shelf back", wire.DropShelf, sign(t, wire.Drop{Label: label, Successor: &s.host})),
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
	ticket, index := sign(t, wire.Ticket{Group: s.label.Shelf.Group, Place: place, Operator: t.Self().ID()}), s.label.Shelf.Index
	data := p.upload(index)
	data = data[:pick(t.rng, 0, len(data)/2, len(data))]
	give := func(ctx context.Context) error { return t.put(ctx, ticket, s.host, index, data) }
	return []Deed{{Order{"take a slot over another", give}, s.host, s.label.Shelf.Group}}
}

func (t *Thief) copyOver(s target) []Deed {
	order := wire.CopyOrder{Shelf: s.label.Shelf, Places: t.falseList(s), From: pick(t.rng, t.hosts...)}
	return []Deed{deed(t, s, s.host, "copy over its slots", wire.CopySlots, sometimesChanged(t.rng, order))}
}

// usurp signs what only the network's key may.
func (t *Thief) usurp(s target) []Deed {
	set := t.Self().Trust().Set()
	set.Number, set.Keepers = set.Number+100, []identity.ID{t.Self().ID()}
	return []Deed{
		deed(t, s, s.host, "purge a shelf", wire.PurgeShelf, wire.PurgeOrder{Purge: sign(t, wire.Purge{Label: s.label, Slots: s.Places})}),
		deed(t, s, s.host, "obey no other keeper", wire.AdoptSet, identity.SignSet(t.Self(), set)),
	}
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

func (t *Thief) sources(s target) (sources []wire.Source) {
	for _, other := range t.shelves {
		if other.label.Shelf.Group == s.label.Shelf.Group {
			sources = append(sources, wire.Source{Index: other.label.Shelf.Index, Peer: other.host})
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

func (t *Thief) laterLabel(s target, host wire.Peer) group.Label {
	label := s.label
	label.Mark, label.Host, label.Order = t.laterMark(s), host.ID, label.Order+100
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

func deed[Req, Reply any](t *Thief, s target, host wire.Peer, name string, call wire.Call[Req, Reply], req Req) Deed {
	return Deed{order(t.Client, host, name, call, req), host, s.label.Shelf.Group}
}

func pick[T any](rng *rand.Rand, among ...T) T { return among[rng.IntN(len(among))] }
