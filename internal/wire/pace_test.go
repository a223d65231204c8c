package wire_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/wire"
)

// tally is a pacer that counts bytes by class.
type tally struct {
	t              *testing.T
	sent, received [4]atomic.Int64
}

func (p *tally) Send(_ context.Context, c wire.Class, n int) error { return p.add(&p.sent[c], n) }
func (p *tally) Receive(_ context.Context, c wire.Class, n int) error {
	return p.add(&p.received[c], n)
}

func (p *tally) add(total *atomic.Int64, n int) error {
	if n > wire.MaxPiece {
		p.t.Errorf("a piece of %d bytes", n)
	}
	total.Add(int64(n))
	return nil
}

func TestPacersSeeEveryByteInItsClass(t *testing.T) {
	server, client := &tally{t: t}, &tally{t: t}
	f := newFixture(t, wire.ServerOptions{Pacer: server})
	f.client = wire.NewClient(f.network.Anyone(), wire.ClientOptions{Pacer: client})
	defer f.client.Close()

	const size = 1 << 20
	f.wantDigest(t, size)
	for _, class := range []wire.Class{wire.Read, wire.Repair, wire.Control} {
		if _, err := f.download(wire.WithClass(t.Context(), class), size); err != nil {
			t.Fatal(err)
		}
	}
	for name, c := range map[string]struct {
		got  *atomic.Int64
		want int64
	}{
		"stores sent":     {&client.sent[wire.Store], size},
		"stores received": {&server.received[wire.Store], size},
		"reads sent":      {&server.sent[wire.Read], 2 * size}, // A caller cannot jump the queue.
		"reads received":  {&client.received[wire.Read], size},
		"repair sent":     {&server.sent[wire.Repair], size},
		"repair received": {&client.received[wire.Repair], size},
	} {
		if got := c.got.Load(); got <= c.want || got > c.want*101/100 {
			t.Errorf("%s: counted %d bytes for %d and their framing", name, got, c.want)
		}
	}
}
