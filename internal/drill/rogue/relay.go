package rogue

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Assemble has one host begin to put its slot together from relays, under the zero key. It returns once that takes blocks.
func (c *Client) Assemble(ctx context.Context, t Ticket, p Encoded, index int) (reports io.ReadCloser, err error) {
	req := api.AssembleRequest{Upload: api.SlotUpload{Ticket: t.Ticket, Index: index}, Heads: p.Head.Encode()}
	if reports, err = api.AssembleSlot.Do(ctx, c.Client, t.Hosts[index], req); err == nil {
		if _, err = api.ReadAssembly(reports); err != nil {
			reports.Close()
		}
	}
	return reports, err
}

// RelayNoise sends relays noise for each of a file's stripes, with the tags that make hosts take it, among requests that make no sense.
// It returns how many of those stripes were relayed.
func (c *Client) RelayNoise(ctx context.Context, t Ticket, p Encoded, rng *rand.Rand) (relayed int) {
	for i := range t.Hosts {
		if reports, err := c.Assemble(ctx, t, p, i); err == nil {
			defer reports.Close()
		}
	}
	send := func(req api.RelayRequest, stripe []byte) error {
		_, err := api.RelayStripe.Do(ctx, c.Client, t.Hosts[rng.IntN(len(t.Hosts))], req, bytes.NewReader(stripe), int64(len(stripe)))
		return err
	}
	for number := range int(p.Layout().Stripes()) {
		_, size, _, _ := p.Layout().Stripe(int64(number))
		noise := make([]byte, p.Code.CodewordSize(size))
		_, _ = rand.NewChaCha8([32]byte{byte(number), 1}).Read(noise[:size])
		word, err := p.Code.EncodeInPlace(noise, size)
		if err != nil {
			return relayed
		}
		req := api.RelayRequest{Ticket: t.ID, Stripe: number}
		for i := range t.Hosts {
			req.Tags = append(req.Tags, api.TagKey{}.Tag(number, word.AppendBlock(nil, i)))
		}
		amiss, stripe := req, noise[:size]
		switch rng.IntN(4) {
		case 0:
			amiss.Stripe = int(rng.Int32()) - 1<<30
		case 1:
			amiss.Tags = req.Tags[1:]
		case 2:
			stripe = stripe[:size/2]
		case 3:
			stripe = make([]byte, size)
		}
		_ = send(amiss, stripe) // Whatever a host makes of it, the judge looks at the disks.
		if rpc.CodeOf(send(req, noise[:size])) == "" {
			relayed++
		}
	}
	return relayed
}
