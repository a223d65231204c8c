package verify_test

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestVerifyProvesEverySlotOverASlowLink(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, storer := NewProvingSwarm(t)
		cid := s.MustPut(storer, RandomFile(Small))
		limit, dial := rate.NewLimiter(8<<10, 1<<10), rpctest.Dial(t)
		c := Connect(s.Network.Operator(), Peers(s.Keepers), client.WithDialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dial(ctx, network, addr)
			return SlowLink{Conn: conn, Limit: limit}, err
		}))
		defer c.Close()
		files := slices.Repeat([]client.Stored{{CID: cid, Root: s.Location(cid).Place.Entry.Root}}, 100)
		for v := range c.Verify(t.Context(), files, client.ProofsOnly) {
			if v.Err != nil {
				t.Fatalf("%+v", v)
			}
		}
	})
}

// A host that could draw again would keep silent whenever it lacked a cell.
func TestARepeatedChallengeAsksForTheSameCells(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, c := NewProvingSwarm(t)
		cid, seeds := s.MustPut(c, RandomFile(Small)), make(chan slot.Seed, 10)
		api.Verify.Handle(s.Hosts[0].Server, func(ctx context.Context, from rpc.Caller, q api.Challenge) (api.Answer, error) {
			seeds <- q.Seed
			return Hang[api.Challenge, api.Answer](ctx, from, q)
		})
		if WantCode(t, VerifyOne(t, c, cid, client.ProofsOnly).Err, client.Failed); len(seeds) != 2 {
			t.Fatalf("a silent host was asked %d times", len(seeds))
		}
		if first, second := <-seeds, <-seeds; first != second {
			t.Error("it got a second draw")
		}
	})
}

// The hosts of the second file serve nothing until the first has been read, which takes a minute.
func TestVerifyRepeatsAReadThatItsOtherReadsCrowdOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, c := NewProvingSwarm(t)
		first, second := s.MustPut(c, RandomFile(K<<20)), s.MustPut(c, RandomFile(Small))
		crowdedOut, free := s.Location(second).Group, time.Now().Add(time.Minute)
		for _, host := range s.Hosts {
			serve := s.ReadShelf(host, nil)
			api.ReadShelf.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				if req.Shelf.Group == crowdedOut && time.Now().Before(free) {
					time.Sleep(15 * time.Second)
					return io.ErrUnexpectedEOF
				}
				return serve(ctx, from, req, SlowWriter{Writer: w})
			})
		}
		for v := range c.Verify(t.Context(), []client.Stored{{CID: first}, {CID: second}}, client.ProofsAndSample) {
			if v.Err != nil {
				t.Errorf("%+v", v)
			}
		}
	})
}
