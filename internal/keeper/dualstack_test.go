package keeper_test

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host"
	"github.com/ferrowood/holdfast/internal/host/nat"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The addresses of a host with both families, and the one that its provider gives it next.
var (
	hostIPv4     = netip.MustParseAddr("192.0.2.1")
	hostNextIPv4 = netip.MustParseAddr("198.51.100.1")
	hostIPv6     = netip.MustParseAddr("2001:db8::1")
)

func hostPortAt(ip netip.Addr) string { return netip.AddrPortFrom(ip, 7500).String() }

// mergedListener accepts the connections of several listeners.
type mergedListener struct {
	net.Listener
	conns chan net.Conn
	all   []net.Listener
}

func mergeListeners(all ...net.Listener) net.Listener {
	m := mergedListener{all[0], make(chan net.Conn, 1024), all}
	var accepting sync.WaitGroup
	for _, l := range all {
		accepting.Go(func() {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				m.conns <- conn
			}
		})
	}
	go func() { accepting.Wait(); close(m.conns) }()
	return m
}

func (m mergedListener) Accept() (net.Conn, error) {
	if conn, open := <-m.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (m mergedListener) Close() error {
	for _, l := range m.all {
		l.Close()
	}
	return nil
}

// dualStack is a swarm in which one holder of a file listens at all three addresses.
type dualStack struct {
	*swarm
	file   file
	holder *node
	claims atomic.Value // the nat.Address that the holder joins with
}

// newDualStack leaves the holder stopped.
func newDualStack(t *testing.T) *dualStack {
	d := &dualStack{swarm: newSwarmWith(t, settings.Deadline(3*time.Minute))}
	d.file = d.put(1000)
	h := d.awaitWhole(d.file)[0]
	h.stop()
	d.holder, h.addr = h, hostPortAt(hostIPv4)
	d.claims.Store(nat.Address{Addr: hostPortAt(hostIPv4), Alt: hostPortAt(hostIPv6)})
	h.run = func(ctx context.Context, l net.Listener) error {
		running, err := host.New(host.Config{
			Self: d.afresh(h.self), FS: h.files(), Keepers: []rpc.Peer{d.keeper.peer()}, Dial: d.dialFrom(netip.MustParseAddr("192.0.2.2")),
			Locate: func(context.Context, netip.Addr, []rpc.Peer) (nat.Address, error) {
				return d.claims.Load().(nat.Address), nil
			},
		})
		if err != nil {
			return err
		}
		return running.Run(ctx, mergeListeners(l, simtest.Sockets(t, hostNextIPv4).Listen(7500), simtest.Sockets(t, hostIPv6).Listen(7500)))
	}
	return d
}

func (d *dualStack) block(ip netip.Addr) (heal func()) {
	return simtest.Network(d.T).Cut(nil, []netip.Addr{ip})
}

// awaitListed waits until readers are told of the holder as want, less its ID.
func (d *dualStack) awaitListed(want rpc.Peer) {
	d.Helper()
	want.ID = d.holder.self.ID()
	reader := rpctest.Client(d.T, d.operator)
	d.await(fmt.Sprintf("the holder to be listed at %q and %q", want.Addr, want.Alt), func() bool {
		found, err := api.Lookup.Do(d.Context(), reader, d.keeper.peer(), api.LookupRequest{CIDs: []slot.ContentID{d.file.cid}})
		return err == nil && slices.ContainsFunc(found[0].Locations, func(l api.Location) bool {
			return slices.ContainsFunc(l.Sources, func(s api.Source) bool { return s.Peer == want })
		})
	})
}

func (d *dualStack) wantSeatKept() {
	d.Helper()
	time.Sleep(time.Duration(d.deadline))
	if !slices.Contains(d.awaitWhole(d.file), d.holder) {
		d.Error("the holder lost its seat")
	}
}

func TestAHostIsListedAtEveryAddressThatAnswers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		d := newDualStack(t)
		openIPv6 := d.block(hostIPv6)
		d.start(d.holder)
		d.awaitListed(rpc.Peer{Addr: hostPortAt(hostIPv4)})

		openIPv6()
		time.Sleep(time.Duration(d.deadline))
		d.awaitListed(rpc.Peer{Addr: hostPortAt(hostIPv4), Alt: hostPortAt(hostIPv6)})

		// IPv6 still works, and must not hide the change.
		changed := time.Now()
		d.block(hostIPv4)
		d.claims.Store(nat.Address{Addr: hostPortAt(hostNextIPv4), Alt: hostPortAt(hostIPv6)})
		d.awaitListed(rpc.Peer{Addr: hostPortAt(hostNextIPv4), Alt: hostPortAt(hostIPv6)})
		if took := time.Since(changed); took > d.deadline.Grace()/2 {
			t.Errorf("the new IPv4 address was listed after %v", took)
		}
		d.wantSeatKept()
	})
}

func TestASeatNeedsIPv4(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		d := newDualStack(t)
		d.start(d.holder)
		d.awaitListed(rpc.Peer{Addr: hostPortAt(hostIPv4), Alt: hostPortAt(hostIPv6)})
		time.Sleep(d.deadline.Grace())
		heal := d.block(hostIPv4)
		both := d.claims.Swap(nat.Address{Addr: hostPortAt(hostIPv6)})
		time.Sleep(d.deadline.Grace() / 2)
		d.claims.Store(both)
		heal()
		d.wantSeatKept()

		heal = d.block(hostIPv4)
		d.await("a warning", func() bool { return strings.Contains(fmt.Sprint(d.anyStatus().Warnings), "only over IPv6") })
		d.awaitWhole(d.file, d.holder)
		d.await("the host to count as leaving", func() bool { return d.standing(d.holder) == api.Leaving })
		heal()
		d.await("the host to be good again", func() bool { return d.standing(d.holder) == api.Good })
	})
}

func TestAHostThatGoesByANameIsListedWithItsScope(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		d, dial := newDualStack(t), rpctest.Dial(t)
		d.keeper.stop()
		d.keeper.dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr == "host.test:7500" { // Resolvers prefer IPv6.
				if addr = hostPortAt(hostIPv6); network == "tcp4" {
					addr = hostPortAt(hostIPv4)
				}
			}
			return dial(ctx, network, addr)
		}
		d.start(d.keeper)
		d.claims.Store(nat.Address{Addr: "host.test:7500"})
		d.start(d.holder)
		d.wantSeatKept()
		d.awaitListed(rpc.Peer{Addr: "host.test:7500", Alt: hostPortAt(hostIPv4), MinScope: rpc.Internet})
	})
}

func TestAHostNeedsNoIPv4IfTheKeepersHaveNone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startUnfoundedSwarm(t, rpctest.NewNetwork(), 4, 0, quorumtest.Deadline, false)
		s.keeper.stop()
		s.keeper.addr = "[fd00::1]:7400"
		s.start(s.keeper)
		for range s.code.N {
			s.addHost() // on the keeper's machine
		}
		s.client = s.clientOf(s.operator)
		time.Sleep(time.Duration(s.deadline))
		for _, h := range s.awaitWhole(s.put(1000)) {
			if standing := s.standing(h); standing != api.Good {
				t.Errorf("the host at %s is %s", h.addr, standing)
			}
		}
	})
}
