// Package rogue is a client that speaks the protocol and ignores its rules.
package rogue

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Client takes each step of a store by itself, with any key.
type Client struct {
	*rpc.Client
	keepers *api.Keepers
}

// New returns a client that calls as self.
func New(self *identity.Self, keepers []rpc.Peer) *Client { return NewOver(nil, self, keepers) }

// NewOver is [New] for a client that makes its connections with dial.
func NewOver(dial rpc.Dial, self *identity.Self, keepers []rpc.Peer) *Client {
	c := rpc.NewClient(self, rpc.ClientOptions{Dial: dial})
	return &Client{c, api.NewKeepers(c, keepers)}
}

// Ticket is a place that a keeper has given out.
type Ticket struct {
	api.OfferReply
	Keeper rpc.Peer
}

// Places returns where the ticket puts its files.
func (t Ticket) Places() group.List {
	ticket, _ := t.Ticket.Peek() // A keeper signed it.
	return ticket.Places
}

// Copy returns the copy that a commit of the ticket would acknowledge.
func (t Ticket) Copy() client.Copy {
	r := client.Copy{Group: t.ID.Group, Offset: t.Places()[0].Offset}
	for _, host := range t.Hosts {
		r.Hosts = append(r.Hosts, host.ID)
	}
	return r
}

// Offer asks each keeper in turn for a ticket, on none of the hosts to avoid. It does not renew it.
func (c *Client) Offer(ctx context.Context, p Encoded, avoid ...identity.ID) (Ticket, error) {
	if _, err := c.keepers.Welcome(ctx); err != nil {
		return Ticket{}, err
	}
	var errs []error
	for _, keeper := range c.keepers.Ranked(p.CID[:]) {
		reply, err := api.Offer.Do(ctx, c.Client, keeper, api.OfferRequest{Files: []slot.Entry{p.Entry}, Avoid: avoid, Insist: len(avoid) > 0, Relay: true})
		if err == nil && len(reply.Hosts) == p.Code.N {
			return Ticket{reply, keeper}, nil
		} else if err == nil {
			return Ticket{}, rpc.Errorf(rpc.Conflict, "the keeper gave no ticket: %v", reply.Outcomes)
		}
		c.keepers.Failed(keeper)
		errs = append(errs, err)
	}
	return Ticket{}, errors.Join(errs...)
}

// Put sends one slot to one host, under any ticket.
func (c *Client) Put(ctx context.Context, ticket identity.Signed[api.Ticket], to rpc.Peer, p Encoded, index int) error {
	return c.put(ctx, ticket, to, index, p.upload(index))
}

// PutPart sends a share of one slot, from 0 to 1, as if that were all of it.
func (c *Client) PutPart(ctx context.Context, t Ticket, p Encoded, index int, share float64) error {
	data := p.upload(index)
	return c.put(ctx, t.Ticket, t.Hosts[index], index, data[:int(share*float64(len(data)))])
}

// PutAndStall sends all of one slot but its last byte, runs meanwhile, and then breaks the upload off.
func (c *Client) PutAndStall(ctx context.Context, t Ticket, p Encoded, index int, meanwhile func()) {
	data := p.upload(index)
	body, rest := io.Pipe()
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() {
		_, err := api.PutSlot.Do(ctx, c.Client, t.Hosts[index], api.SlotUpload{Ticket: t.Ticket, Index: index}, body, int64(len(data)))
		body.CloseWithError(err)
	})
	if _, err := rest.Write(data[:len(data)-1]); err == nil {
		meanwhile()
	}
	rest.CloseWithError(io.ErrUnexpectedEOF)
}

// Confirm challenges one of a ticket's hosts, which has it keep those slots.
func (c *Client) Confirm(ctx context.Context, t Ticket, index int, places group.List) error {
	_, err := api.Confirm.Do(ctx, c.Client, t.Hosts[index], api.Confirmation{Shelf: group.ShelfID{Group: t.ID.Group, Index: index}, Places: places})
	return err
}

func (c *Client) put(ctx context.Context, ticket identity.Signed[api.Ticket], to rpc.Peer, index int, data []byte) error {
	_, err := api.PutSlot.Do(ctx, c.Client, to, api.SlotUpload{Ticket: ticket, Index: index}, bytes.NewReader(data), int64(len(data)))
	return err
}

// Send sends the first count slots to their hosts, all at once.
func (c *Client) Send(ctx context.Context, t Ticket, p Encoded, count int) error {
	errs := make([]error, count)
	var sending sync.WaitGroup
	for i := range count {
		sending.Go(func() { errs[i] = c.Put(ctx, t.Ticket, t.Hosts[i], p, i) })
	}
	sending.Wait()
	return errors.Join(errs...)
}

// ErrMismatch is a commit's refusal of slots whose fingerprints disagree.
var ErrMismatch = rpc.Errorf(rpc.Conflict, "the slots' fingerprints disagree")

// Commit returns nil if the store was acknowledged.
func (c *Client) Commit(ctx context.Context, t Ticket) error {
	reply, err := api.Commit.Do(ctx, c.Client, t.Keeper, t.ID)
	if err == nil && reply.Mismatch != nil {
		return ErrMismatch
	} else if err == nil && !reply.Stored {
		return rpc.Errorf(rpc.Conflict, "slots %v failed their first proofs", reply.Failed)
	}
	return err
}

// Store offers, sends and commits a file, and checks nothing.
func (c *Client) Store(ctx context.Context, p Encoded) error {
	t, err := c.Offer(ctx, p)
	if err == nil {
		err = c.Send(ctx, t, p, len(t.Hosts))
	}
	if err != nil {
		return err
	}
	return c.Commit(ctx, t)
}
