// Package rogue is a client that speaks the protocol and ignores its rules.
package rogue

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Client takes each step of a store by itself, with any key.
type Client struct {
	*wire.Client
	keepers *wire.Keepers
}

// New returns a client that calls as self.
func New(self *identity.Self, keepers []wire.Peer) *Client { return NewOver(nil, self, keepers) }

// NewOver is [New] for a client that makes its connections with dial.
func NewOver(dial wire.Dial, self *identity.Self, keepers []wire.Peer) *Client {
	c := wire.NewClient(self, wire.ClientOptions{Dial: dial})
	return &Client{c, wire.NewKeepers(c, keepers)}
}

// Ticket is a place that a keeper has given out.
type Ticket struct {
	wire.OfferReply
	Keeper wire.Peer
}

// Places returns where the ticket puts its files.
func (t Ticket) Places() group.List {
	ticket, _ := t.Ticket.Peek() // A keeper signed it.
	return ticket.Places()
}

// Offer asks each keeper in turn for a ticket. It does not renew it.
func (c *Client) Offer(ctx context.Context, p Parcel) (Ticket, error) {
	if _, err := c.keepers.Welcome(ctx); err != nil {
		return Ticket{}, err
	}
	var errs []error
	for _, keeper := range c.keepers.Ranked(p.CID[:]) {
		reply, err := wire.Offer.Do(ctx, c.Client, keeper, wire.OfferRequest{Entry: p.Entry})
		if err == nil && len(reply.Hosts) == p.Code.N {
			return Ticket{reply, keeper}, nil
		} else if err == nil {
			return Ticket{}, wire.Errorf(wire.Conflict, "the keeper gave no ticket: stored %v, wait %v", reply.Stored, reply.Wait)
		}
		c.keepers.Failed(keeper)
		errs = append(errs, err)
	}
	return Ticket{}, errors.Join(errs...)
}

// Put sends one slot to one host, under any ticket.
func (c *Client) Put(ctx context.Context, ticket identity.Signed[wire.Ticket], to wire.Peer, p Parcel, index int) error {
	return c.put(ctx, ticket, to, index, p.upload(index))
}

// PutPart sends a share of one slot, from 0 to 1, as if that were all of it.
func (c *Client) PutPart(ctx context.Context, t Ticket, p Parcel, index int, share float64) error {
	data := p.upload(index)
	return c.put(ctx, t.Ticket, t.Hosts[index], index, data[:int(share*float64(len(data)))])
}

// Confirm challenges one of a ticket's hosts, which has it keep those slots.
func (c *Client) Confirm(ctx context.Context, t Ticket, index int, places group.List) error {
	_, err := wire.Confirm.Do(ctx, c.Client, t.Hosts[index], wire.Confirmation{Shelf: group.ShelfID{Group: t.ID.Group, Index: index}, Places: places})
	return err
}

func (c *Client) put(ctx context.Context, ticket identity.Signed[wire.Ticket], to wire.Peer, index int, data []byte) error {
	_, err := wire.PutSlot.Do(ctx, c.Client, to, wire.SlotUpload{Ticket: ticket, Index: index}, bytes.NewReader(data), int64(len(data)))
	return err
}

// Send sends the first count slots to their hosts, all at once.
func (c *Client) Send(ctx context.Context, t Ticket, p Parcel, count int) error {
	errs := make([]error, count)
	var sending sync.WaitGroup
	for i := range count {
		sending.Go(func() { errs[i] = c.Put(ctx, t.Ticket, t.Hosts[i], p, i) })
	}
	sending.Wait()
	return errors.Join(errs...)
}

// Commit returns nil if the store was acknowledged.
func (c *Client) Commit(ctx context.Context, t Ticket) error {
	reply, err := wire.Commit.Do(ctx, c.Client, t.Keeper, t.ID)
	if err == nil && !reply.Stored {
		return wire.Errorf(wire.Conflict, "slots %v failed their first proofs", reply.Failed)
	}
	return err
}
