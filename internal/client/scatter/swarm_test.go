package scatter_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/sim"
	"github.com/ferrowood/holdfast/internal/sim/simnet"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

const (
	testK, testN = 4, 12
	mbit         = 125_000 // bytes a second
	mib          = 1 << 20
	// quarterTrip makes round trips of 60 ms.
	quarterTrip = 15 * time.Millisecond
)

// swarm is real nodes in memory. Unless a test adds some, it has just n hosts, so a store fails if it gives up on one.
type swarm struct {
	*sim.Swarm
	t        *testing.T
	operator *identity.Self
	config   string
	files    byte
}

func run(t *testing.T, shape func(*sim.Config), test func(*swarm)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		code, _ := erasure.NewCode(erasure.ReedSolomon, testK, testN)
		c := sim.Config{
			Settings: settings.Network{Code: code, Deadline: settings.DefaultDeadline, ShelfSize: 64 * mib},
			Keepers:  1, Members: 1, Hosts: testN, Link: 100 * mbit, Log: t.Output(),
		}
		if shape != nil {
			shape(&c)
		}
		s := &swarm{Swarm: sim.Start(simtest.Seed(t), c), t: t, config: filepath.Join(t.TempDir(), "operator.toml")}
		defer time.Sleep(2 * time.Minute) // for calls that wait on closed sockets
		defer s.Close()
		s.setDelay(quarterTrip)
		s.operator = s.Admin.Issue(identity.Operator, identity.Grant{Name: "operator"})
		s.must(config.Client{Self: s.operator, Invitation: s.Invitation()}.Save(s.config))
		s.awaitHosts()
		test(s)
	})
}

func (s *swarm) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *swarm) setDelay(delay time.Duration) {
	for _, n := range slices.Concat(s.Keepers, s.Hosts) {
		s.Network.SetDelay(n.Addr.Addr(), delay)
	}
}

func (s *swarm) hostIPs() (ips []netip.Addr) {
	for _, h := range s.Hosts {
		ips = append(ips, h.Addr.Addr())
	}
	return ips
}

// awaitHosts returns once the swarm takes stores, and every host is in good standing.
func (s *swarm) awaitHosts() {
	s.t.Helper()
	c := s.client(100 * mbit)
	defer c.Close()
	for range 120 {
		status, _ := c.Status(s.t.Context())
		if good := slices.DeleteFunc(status.Hosts, func(h api.HostReport) bool { return h.Standing != api.Good }); status.Storing && len(good) == len(s.Hosts) {
			return
		}
		time.Sleep(time.Second)
	}
	s.t.Fatal("not every host is in good standing")
}

// operator is a client on a link of its own.
type operator struct {
	*client.Client
	swarm   *swarm
	sockets *simnet.Sockets
	sent    *atomic.Int64
}

type countedConn struct {
	net.Conn
	sent *atomic.Int64
}

func (c countedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.sent.Add(int64(n))
	return n, err
}

// client returns one that the caller must close.
func (s *swarm) client(link int64, opts ...client.Option) operator {
	o := operator{swarm: s, sockets: s.NewMachine(), sent: new(atomic.Int64)}
	s.Network.Cap(o.sockets.IP(), link)
	s.Network.SetDelay(o.sockets.IP(), quarterTrip)
	var err error
	o.Client, err = client.Open(s.config, append(opts, client.WithDialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := o.sockets.Dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return countedConn{conn, o.sent}, nil
	}))...)
	s.must(err)
	return o
}

func (s *swarm) newFile(size int) []byte {
	s.files++
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{s.files}).Read(data)
	return data
}

// store stores new files side by side, and reads them back. It returns the bytes sent for each of theirs, and how long the stores took.
func (o operator) store(sizes ...int) (cost float64, took time.Duration) {
	s := o.swarm
	s.t.Helper()
	before, began, total := o.sent.Load(), time.Now(), 0
	files, cids, ended := make([][]byte, len(sizes)), make([]client.ContentID, len(sizes)), make(chan error)
	for i, size := range sizes {
		files[i], total = s.newFile(size), total+size
		go func() {
			var err error
			cids[i], err = o.Put(s.t.Context(), bytes.NewReader(files[i]), int64(size))
			ended <- err
		}()
		time.Sleep(time.Microsecond) // They begin in order.
	}
	for range sizes {
		if err := <-ended; err != nil {
			s.t.Error(err)
		}
	}
	cost, took = float64(o.sent.Load()-before)/float64(total), time.Since(began)
	reader := s.client(1000 * mbit)
	defer reader.Close()
	for i, cid := range cids {
		var got bytes.Buffer
		if err := reader.Get(s.t.Context(), cid, &got); err != nil || !bytes.Equal(got.Bytes(), files[i]) {
			s.t.Fatalf("file %d did not come back: %v", i, err)
		}
	}
	s.t.Logf("%.2f bytes for each, in %v", cost, took)
	return cost, took
}

// possess puts liars in front of the first hosts.
func (s *swarm) possess(count int, vice liar.Vice) (masks []*liar.Host, stop func()) {
	ctx, stop := context.WithCancel(s.t.Context())
	for _, n := range s.Hosts[:count] {
		n.Kill()
		n.Port++
		n.Start()
		sockets := n.Sockets()
		mask := liar.New(liar.Config{Self: n.Self, Real: netip.AddrPortFrom(n.Addr.Addr(), n.Port).String(), Dial: sockets.Dial, Callers: []*identity.Self{s.operator, s.Keepers[0].Self}})
		mask.Behave(liar.Conduct{Vice: vice})
		go mask.Serve(ctx, sockets.Listen(n.Addr.Port()))
		masks = append(masks, mask)
	}
	time.Sleep(time.Minute)
	s.awaitHosts()
	return masks, stop
}
