package client

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// slowWriter passes on 16 KiB a second.
type slowWriter struct{ io.Writer }

func (w slowWriter) Write(p []byte) (n int, err error) {
	for more := 0; n < len(p) && err == nil; n += more {
		time.Sleep(time.Second)
		more, err = w.Writer.Write(p[n:min(n+16<<10, len(p))])
	}
	return n, err
}

// A full link drops packets, and a new connection backs off further than those that fill it.
// Here none gets through to one file's hosts until the read of another has ended, which takes two minutes.
func TestAReadWaitsForConnectionsThatOurOtherReadsCrowdOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, 2*testN)
		writer := s.client(patient)
		first := s.mustPut(writer, randomFile(testK*4<<20))
		for _, host := range s.hosts[:testK] {
			serve := s.readShelf(host, nil)
			api.ReadShelf.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				return serve(ctx, from, req, slowWriter{w})
			})
		}
		unlock := s.lock()
		slices.Reverse(s.hosts) // The second file has the other hosts.
		unlock()
		second := s.mustPut(writer, randomFile(small))
		for _, host := range s.hosts[testK : 2*testN-testK] {
			host.Stop()
		}
		free, dial := make(chan struct{}), rpctest.Dial(t)
		c := newClient(s.network.Operator(), peers(s.keepers), WithDialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
			if slices.ContainsFunc(s.hosts[:testK], func(host *rpctest.Node) bool { return host.Peer.Addr == addr }) {
				select {
				case <-free:
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}
			return dial(ctx, network, addr)
		}))
		defer c.Close()
		go func() {
			defer close(free)
			if err := c.Get(t.Context(), first, io.Discard); err != nil {
				t.Errorf("the read that fills the link: %v", err)
			}
		}()
		time.Sleep(10 * time.Second)
		err := c.Get(t.Context(), second, io.Discard)
		<-free
		if err := c.Get(t.Context(), second, io.Discard); err != nil {
			t.Fatalf("with the link free: %v", err)
		}
		if err != nil {
			t.Errorf("with the link full: %v", err)
		}
	})
}

// slowLink is a link on which all connections take turns to receive.
type slowLink struct {
	net.Conn
	limit *rate.Limiter
}

func (l slowLink) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p[:min(len(p), l.limit.Burst())])
	time.Sleep(l.limit.ReserveN(time.Now(), n).Delay())
	return n, err
}

func TestVerifyProvesEverySlotOverASlowLink(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, storer := newProvingSwarm(t)
		cid := s.mustPut(storer, randomFile(small))
		limit, dial := rate.NewLimiter(8<<10, 1<<10), rpctest.Dial(t)
		c := newClient(s.network.Operator(), peers(s.keepers), WithDialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dial(ctx, network, addr)
			return slowLink{conn, limit}, err
		}))
		defer c.Close()
		files := slices.Repeat([]Stored{{cid, s.location(cid).Place.Entry.Root}}, 100)
		for v := range c.Verify(t.Context(), files, ProofsOnly) {
			if v.Err != nil {
				t.Fatalf("%+v", v)
			}
		}
	})
}

// A host that could draw again would keep silent whenever it lacked a cell.
func TestARepeatedChallengeAsksForTheSameCells(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, c := newProvingSwarm(t)
		cid, seeds := s.mustPut(c, randomFile(small)), make(chan slot.Seed, 10)
		api.Verify.Handle(s.hosts[0].Server, func(ctx context.Context, from rpc.Caller, q api.Challenge) (api.Answer, error) {
			seeds <- q.Seed
			return hang[api.Challenge, api.Answer](ctx, from, q)
		})
		if wantCode(t, verifyOne(t, c, cid, ProofsOnly).Err, Failed); len(seeds) != 2 {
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
		s, c := newProvingSwarm(t)
		first, second := s.mustPut(c, randomFile(testK<<20)), s.mustPut(c, randomFile(small))
		crowdedOut, free := s.location(second).Group, time.Now().Add(time.Minute)
		for _, host := range s.hosts {
			serve := s.readShelf(host, nil)
			api.ReadShelf.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				if req.Shelf.Group == crowdedOut && time.Now().Before(free) {
					time.Sleep(15 * time.Second)
					return io.ErrUnexpectedEOF
				}
				return serve(ctx, from, req, slowWriter{w})
			})
		}
		for v := range c.Verify(t.Context(), []Stored{{CID: first}, {CID: second}}, ProofsAndSample) {
			if v.Err != nil {
				t.Errorf("%+v", v)
			}
		}
	})
}

// slowUplink is a link on which all connections take turns to send.
type slowUplink slowLink

func (l slowUplink) Write(p []byte) (n int, err error) {
	for more := 0; n < len(p) && err == nil; n += more {
		piece := p[n:min(len(p), n+l.limit.Burst())]
		time.Sleep(l.limit.ReserveN(time.Now(), len(piece)).Delay())
		more, err = l.Conn.Write(piece)
	}
	return n, err
}

func TestStoresAtOnceAllPassOverASlowUplink(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, _ := newProvingSwarm(t)
		limit, dial := rate.NewLimiter(16<<10, 1<<10), rpctest.Dial(t)
		c := newClient(s.network.Operator(), peers(s.keepers), WithDialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dial(ctx, network, addr)
			return slowUplink{conn, limit}, err
		}))
		defer c.Close()
		if _, err := put(t.Context(), c, randomFile(100_000)); err != nil {
			t.Fatalf("one store alone: %v", err)
		}
		var stores errgroup.Group
		for i := range 16 {
			stores.Go(func() error {
				_, err := put(t.Context(), c, randomFile(100_001+i))
				return err
			})
		}
		if err := stores.Wait(); err != nil {
			t.Error(err)
		}
	})
}
