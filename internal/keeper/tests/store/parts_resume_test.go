package store_test

import (
	"bytes"
	"context"
	"errors"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B948. A program that has a file mapped into memory can change it like this, and leave its time as it was.
func TestAFileThatChangesBetweenItsPartsIsNotAcknowledged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := newSwarmWithSmallParts(t), rig.Random(3*rig.TestPart)
		changeBothEnds := sync.OnceFunc(func() { data[0]++; data[len(data)-1]++ })
		inSecondPart := client.WithProgress(func(done, _ int64) {
			if done > rig.TestPart {
				changeBothEnds()
			}
		})
		if _, err := s.Client.Put(t.Context(), bytes.NewReader(data), int64(len(data)), inSecondPart); !errors.Is(err, client.ErrChanged) {
			t.Errorf("the old start with the new end: %v", err)
		}
	})
}

// partsAtOnce is the most parts that a client stores, or saves, at once.
const partsAtOnce = 4

// meteredLink counts a client's bytes. Once they pass a limit it moves no more, as if the client had been killed.
type meteredLink struct {
	sent, received, limit atomic.Int64

	alive context.Context
	kill  func()
}

func meteredClient(s *rig.Swarm) (*client.Client, *meteredLink) {
	link, dial := new(meteredLink), rpctest.Dial(s.T)
	link.limit.Store(math.MaxInt64)
	link.alive, link.kill = context.WithCancel(s.Context())
	return s.ClientWith(s.Operator, nil, client.WithDialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return meteredConn{conn, link}, nil
	})), link
}

func (l *meteredLink) move(count *atomic.Int64, move func([]byte) (int, error), p []byte) (int, error) {
	if l.sent.Load()+l.received.Load() > l.limit.Load() {
		l.kill()
		return 0, net.ErrClosed
	}
	n, err := move(p)
	count.Add(int64(n))
	return n, err
}

type meteredConn struct {
	net.Conn
	link *meteredLink
}

func (c meteredConn) Read(p []byte) (int, error) {
	return c.link.move(&c.link.received, c.Conn.Read, p)
}
func (c meteredConn) Write(p []byte) (int, error) { return c.link.move(&c.link.sent, c.Conn.Write, p) }

func TestAKilledStoreSendsOnlyWhatWasUnsentOrInFlight(t *testing.T) {
	for name, put := range map[string]func(context.Context, *client.Client, []byte, client.PutOption) (client.ContentID, error){
		"file": func(ctx context.Context, c *client.Client, data []byte, opt client.PutOption) (client.ContentID, error) {
			return c.Put(ctx, bytes.NewReader(data), int64(len(data)), opt)
		},
		"stream": func(ctx context.Context, c *client.Client, data []byte, opt client.PutOption) (client.ContentID, error) {
			cid, _, err := c.PutStream(ctx, bytes.NewReader(data), opt)
			return cid, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				const parts, killedAt = 16, 10.5
				s, f := newSwarmWithSmallParts(t), rig.LargeFile(parts*rig.TestPart)
				slots := float64(rig.TestPart * s.Code.N / s.Code.K) // the bytes of one part's
				var acked atomic.Int64
				count := client.WithPartCopies(func(int64, client.Copy) { acked.Add(1) })

				c, link := meteredClient(s)
				link.limit.Store(int64(killedAt * slots))
				_, err := put(link.alive, c, f.Data, count)
				lacking := float64(parts - acked.Load())
				if err == nil || lacking > parts-killedAt+partsAtOnce {
					t.Fatalf("%d parts were stored when %v had been sent: %v", acked.Load(), killedAt, err)
				}

				c, link = meteredClient(s)
				cid, err := put(link.alive, c, f.Data, count)
				if sent := float64(link.sent.Load()) / slots; err != nil || cid != f.Cid || sent > lacking+0.5 {
					t.Errorf("%.2f parts were sent where %v were lacking: %v", sent, lacking, err)
				}
			})
		})
	}
}

func TestAKilledSaveFetchesOnlyWhatWasUnfetchedOrInFlight(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const parts, killedAt = 16, 10.5
		s, f := newSwarmWithSmallParts(t), rig.LargeFile(parts*rig.TestPart)
		putLarge(s, f)
		path := filepath.Join(t.TempDir(), "saved")
		save := func(limit int64) (received float64, lacking int, _ error) {
			c, link := meteredClient(s)
			opened, err := c.Find(link.alive, f.Cid)
			s.Must(err)
			dst, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
			s.Must(err)
			defer dst.Close()
			link.received.Store(0)
			link.limit.Store(limit)
			err = opened.SaveTo(link.alive, dst, nil)
			for at, got := 0, make([]byte, rig.TestPart); at < len(f.Data); at += rig.TestPart {
				if n, _ := dst.ReadAt(got, int64(at)); !bytes.Equal(got[:n], f.Data[at:][:rig.TestPart]) {
					lacking++
				}
			}
			return float64(link.received.Load()) / rig.TestPart, lacking, err
		}
		received, lacking, err := save(killedAt * rig.TestPart)
		if err == nil || float64(lacking) > parts-received+partsAtOnce+0.5 {
			t.Fatalf("%d parts were lacking when %.2f had come: %v", lacking, received, err)
		}
		if received, left, err := save(math.MaxInt64); err != nil || left > 0 || received > float64(lacking)+0.5 {
			t.Errorf("%.2f parts came where %d were lacking, and %d still are: %v", received, lacking, left, err)
		}
	})
}
