package rpc_test

import (
	"context"
	"io"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// takes is a download that the server takes so long over.
type takes time.Duration

func (d takes) Short() bool { return d == 0 }

var slowly = rpc.Download[takes]{Path: "/slowly", Class: rpc.Read}

// crowd is a server with few turns, on fake time.
type crowd struct {
	*fixture
	t *testing.T
}

func newCrowd(t *testing.T, turns, conns int) *crowd {
	c := &crowd{t: t, fixture: newFixture(t, rpc.ServerOptions{MaxConns: conns, Turns: map[rpc.Queue]int{
		{Class: rpc.Read}: turns, {Class: rpc.Read, Short: true}: turns, {Class: rpc.Repair}: turns,
	}})}
	var serving atomic.Int64
	slowly.Handle(c.Server, func(ctx context.Context, from rpc.Caller, d takes, w io.Writer) error {
		if from.Class == rpc.Read && d >= takes(time.Second) {
			defer serving.Add(-1)
			if n := serving.Add(1); n > int64(turns) {
				t.Errorf("%d downloads are served at once", n)
			}
		}
		w.(interface{ Flush() error }).Flush()
		pause.For(ctx, time.Duration(d))
		_, err := io.WriteString(w, "done")
		return err
	})
	return c
}

// reader returns a stranger on some machine.
func (c *crowd) reader(machine int) *rpc.Client {
	client := rpc.NewClient(c.network.Anyone(), rpc.ClientOptions{Dial: simtest.Sockets(c.t, netip.AddrFrom4([4]byte{127, 0, 1, byte(machine)})).Dial})
	c.t.Cleanup(client.Close)
	return client
}

// read returns how long a download took.
func (c *crowd) read(ctx context.Context, client *rpc.Client, d time.Duration) time.Duration {
	began := time.Now()
	body, err := slowly.Do(ctx, client, c.Peer, takes(d))
	if err == nil {
		defer body.Close()
		_, err = io.ReadAll(body)
	}
	if err != nil && ctx.Err() == nil {
		c.t.Errorf("a download failed after %v: %v", time.Since(began), err)
	}
	return time.Since(began)
}

func TestACrowdLargerThanTheServersConnectionsIsServedInTurn(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const turns, conns, readers, each = 4, 24, 20, 5
		c, began := newCrowd(t, turns, conns), time.Now()
		var all sync.WaitGroup
		for machine := range readers {
			client := c.reader(machine)
			for range each {
				all.Go(func() { c.read(t.Context(), client, 10*time.Second) })
			}
			time.Sleep(10 * time.Millisecond)
		}
		all.Wait()
		if took, least := time.Since(began), readers*each*10*time.Second/turns; took > least*5/4 {
			t.Errorf("the crowd took %v for %v of work", took, least)
		}
	})
}

func TestAClientThatIsQueuedKeepsItsOtherDownloadsToItself(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newCrowd(t, 1, 100)
		var all sync.WaitGroup
		var told atomic.Int64
		for range 30 {
			ctx := rpc.WhenQueued(t.Context(), sync.OnceFunc(func() { told.Add(1) }))
			all.Go(func() { c.read(ctx, c.client, time.Minute) })
			time.Sleep(time.Second)
		}
		if conns := c.accepted.Load(); conns != 3 || told.Load() != 29 {
			t.Errorf("30 downloads took %d connections, and %d were told to wait", conns, told.Load())
		}
		all.Wait()
	})
}

func TestACrowdOfReadsHoldsUpNothingElse(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newCrowd(t, 2, 8)
		for machine := range 20 {
			go c.read(t.Context(), c.reader(machine), time.Minute)
			time.Sleep(10 * time.Millisecond)
		}
		began, keeper := time.Now(), rpctest.Client(t, c.network.Keeper())
		if _, err := order.Do(t.Context(), keeper, c.Peer, rpc.None{}); err != nil {
			t.Error(err)
		}
		c.read(t.Context(), keeper, time.Millisecond)
		c.read(rpc.WithClass(t.Context(), rpc.Repair), c.client, time.Millisecond)
		c.read(t.Context(), c.client, 0)
		if took := time.Since(began); took > 100*time.Millisecond {
			t.Errorf("an order, a keeper's read, a repair and a short read took %v", took)
		}
	})
}

func TestReadersThatTakeNoBytesShutNobodyOut(t *testing.T) {
	for name, want := range map[string]struct {
		machines, each int
		wait           time.Duration
	}{
		"one machine":        {1, 60, 100 * time.Millisecond},
		"a few":              {5, 20, 10 * time.Second},
		"one for every turn": {40, 1, 2 * time.Minute},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			c := newCrowd(t, 40, 200)
			for machine := range want.machines {
				client := c.reader(machine)
				for range want.each {
					go zeros.Do(t.Context(), client, c.Peer, 1<<20)
				}
				time.Sleep(50 * time.Millisecond)
			}
			if took := c.read(t.Context(), c.client, time.Millisecond); took > want.wait {
				t.Errorf("another reader waited %v", took)
			}
		})
	}
}

func TestAQueuedDownloadFailsOnceItsServerHasStopped(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newCrowd(t, 1, 100)
		go zeros.Do(t.Context(), c.reader(1), c.Peer, 1<<20)
		var all sync.WaitGroup
		for range 20 {
			time.Sleep(time.Second)
			all.Go(func() {
				if _, err := c.download(t.Context(), 1); err == nil {
					t.Error("a download got a turn")
				}
			})
		}
		time.Sleep(time.Second)
		stopped := time.Now()
		c.Stop()
		if all.Wait(); time.Since(stopped) > 15*time.Second {
			t.Errorf("the last failed after %v", time.Since(stopped))
		}
	})
}
