package rpc_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// tally is a pacer that counts bytes by class.
type tally struct {
	t              *testing.T
	sent, received [rpc.Store + 1]atomic.Int64
}

func (p *tally) Send(_ context.Context, c rpc.Class, n int) error { return p.add(&p.sent[c], n) }
func (p *tally) Receive(_ context.Context, c rpc.Class, n int) error {
	return p.add(&p.received[c], n)
}

func (p *tally) add(total *atomic.Int64, n int) error {
	if n > rpc.MaxPiece {
		p.t.Errorf("a piece of %d bytes", n)
	}
	total.Add(int64(n))
	return nil
}

func TestPacersSeeEveryByteInItsClass(t *testing.T) {
	server, client := &tally{t: t}, &tally{t: t}
	f := newFixture(t, rpc.ServerOptions{Pacer: server})
	f.client = rpc.NewClient(f.network.Anyone(), rpc.ClientOptions{Pacer: client})
	defer f.client.Close()

	const size = 1 << 20
	f.wantDigest(t, size)
	for _, class := range []rpc.Class{rpc.Read, rpc.Repair, rpc.ExtraRepair, rpc.Control} {
		if _, err := f.download(rpc.WithClass(t.Context(), class), size); err != nil {
			t.Fatal(err)
		}
	}
	for name, c := range map[string]struct {
		got  *atomic.Int64
		want int64
	}{
		"stores sent":     {&client.sent[rpc.Store], size},
		"stores received": {&server.received[rpc.Store], size},
		"reads sent":      {&server.sent[rpc.Read], 2 * size}, // A caller cannot jump the queue.
		"extras sent":     {&server.sent[rpc.ExtraRepair], size},
		"reads received":  {&client.received[rpc.Read], size},
		"repair sent":     {&server.sent[rpc.Repair], size},
		"repair received": {&client.received[rpc.Repair], size},
	} {
		if got := c.got.Load(); got <= c.want || got > c.want*101/100 {
			t.Errorf("%s: counted %d bytes for %d and their framing", name, got, c.want)
		}
	}
}
