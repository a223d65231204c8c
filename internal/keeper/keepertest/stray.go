package keepertest

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Claim is a seat, its honest holder, and a stray shelf with a higher assignment. The
// catalog has forgotten both assignments.
type Claim struct {
	*Swarm
	Shelf       *shelftest.Shelf
	Stray       catalog.Host
	StrayServer *rpc.Server
	Dropped     atomic.Bool // either host has been told to drop its shelf
}

// NewClaim returns a claim to a seat whose group's other seats are vacant.
func NewClaim(t *testing.T) *Claim {
	s := OneGroup(t)
	c := &Claim{Swarm: s, Shelf: shelftest.New(s.Base.Self, identity.ID{}, 1000, 2000)}
	c.Stray, c.StrayServer = s.AddHost()
	list := c.Shelf.List(0, 1)
	s.CreateGroup(c.Shelf.ID.Group, shelftest.Index, list.Contents(), list)
	c.Give(c.Server, c.Host, 1)
	c.Give(c.StrayServer, c.Stray, 5)
	return c
}

// NewStray returns a whole group, and a stray that can never take its seat.
func NewStray(t *testing.T) *Claim {
	c := NewClaim(t)
	c.FillSeats()
	c.Edit(func(rec *group.Record) { seats.Fence(rec, shelftest.Index, 9) })
	return c
}

// Give gives a host the whole shelf.
func (c *Claim) Give(s *rpc.Server, h catalog.Host, order uint32) {
	c.GiveAt(s, h, order, c.Shelf.Label(order).Mark)
}

// GiveAt is [Claim.Give] with a label that was signed at some mark.
func (c *Claim) GiveAt(s *rpc.Server, h catalog.Host, order uint32, mark group.Mark) {
	c.Shelf.Host = h.Peer.ID
	seal, _ := c.Shelf.Seal(0, 0, 1)
	label := c.Shelf.Label(order)
	label.Mark, label.Assigned = mark, true
	d := api.Description{Label: identity.Sign(c.Shelf.Keeper, label), Seal: &seal, Places: c.Shelf.List(0, 1)}
	api.Describe.Handle(s, func(_ context.Context, _ rpc.Caller, id group.ShelfID) (api.Description, error) {
		if id != label.Shelf {
			return api.Description{}, rpc.Errorf(rpc.NotFound, "no such shelf")
		}
		return d, nil
	})
	api.DropShelf.Handle(s, func(context.Context, rpc.Caller, identity.Signed[api.Drop]) (api.DropReply, error) {
		c.Dropped.Store(true)
		return api.DropReply{}, nil
	})
	c.Proves(s, func([][]byte) error { return nil })
}

// Proves has a host answer challenges with what spoil leaves of the true proofs.
func (c *Claim) Proves(s *rpc.Server, spoil func(proofs [][]byte) error) {
	disk, list := make(Disk, c.Rec.Contents.End), c.Shelf.List(0, 1).Encode()
	for _, s := range c.Shelf.Slots {
		nodetest.Check(c.t, slot.Write(disk, s.Offset, s.Head, shelftest.Index, s.Reader()))
	}
	api.Prove.Handle(s, func(_ context.Context, _ rpc.Caller, q api.Challenge) (api.Answer, error) {
		a := api.Answer{List: q.ProveList(list)}
		for _, offset := range q.Offsets {
			stored, _ := slot.Open(bytes.NewReader(disk), offset)
			proof, _ := stored.Prove(q.Seed, offset)
			a.Proofs = append(a.Proofs, slot.Abridge(q.Form, stored.Entry, stored.Index, q.Seed, offset, proof))
		}
		return a, spoil(a.Proofs)
	})
}

// Want checks the seat's fault, who is a source for it, its holder first, and that no shelf was dropped.
func (c *Claim) Want(fault group.FaultKind, hosts ...catalog.Host) {
	c.t.Helper()
	rec, _ := c.Base.Catalog.Group(c.Rec.ID)
	sources := c.Groups.Sources(c.Base.View(), rec, groups.Reach{Fresh: true})
	if !slices.EqualFunc(sources, hosts, func(s api.Source, h catalog.Host) bool { return s.Peer == h.Peer }) ||
		seats.FaultOf(rec, shelftest.Index).Kind != fault || c.Dropped.Load() {
		c.t.Errorf("the seat is host %d's, with faults %+v; a shelf was dropped: %v", rec.Seats[shelftest.Index].Host, rec.Faults, c.Dropped.Load())
	}
}

// Disk is memory that slots can be written to.
type Disk []byte

// WriteAt implements [io.WriterAt].
func (d Disk) WriteAt(p []byte, at int64) (int, error) { return copy(d[at:], p), nil }
