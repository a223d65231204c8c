package members_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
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
	*rig.Swarm
	file   rig.File
	holder *rig.Node
	claims atomic.Value // the nat.Address that the holder joins with
}

// newDualStack leaves the holder stopped.
func newDualStack(t *testing.T) *dualStack {
	d := &dualStack{Swarm: rig.NewSwarmWith(t, settings.Deadline(3*time.Minute))}
	d.file = d.Put(1000)
	h := d.AwaitWhole(d.file)[0]
	h.Stop()
	d.holder, h.Addr = h, hostPortAt(hostIPv4)
	d.claims.Store(nat.Address{Addr: hostPortAt(hostIPv4), Alt: hostPortAt(hostIPv6)})
	h.Run = func(ctx context.Context, l net.Listener) error {
		running, err := host.New(host.Config{
			Self: d.Afresh(h.Self), FS: h.Files(), Keepers: []rpc.Peer{d.Keeper.Peer()}, Dial: d.DialFrom(netip.MustParseAddr("192.0.2.2")),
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
	want.ID = d.holder.Self.ID()
	reader := rpctest.Client(d.T, d.Operator)
	d.Await(fmt.Sprintf("the holder to be listed at %q and %q", want.Addr, want.Alt), func() bool {
		found, err := api.Lookup.Do(d.Context(), reader, d.Keeper.Peer(), api.LookupRequest{CIDs: []slot.ContentID{d.file.Cid}})
		return err == nil && slices.ContainsFunc(found[0].Locations, func(l api.Location) bool {
			return slices.ContainsFunc(l.Sources, func(s api.Source) bool { return s.Peer == want })
		})
	})
}

func (d *dualStack) wantSeatKept() {
	d.Helper()
	time.Sleep(time.Duration(d.Deadline))
	if !slices.Contains(d.AwaitWhole(d.file), d.holder) {
		d.Error("the holder lost its seat")
	}
}

func TestAHostIsListedAtEveryAddressThatAnswers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		d := newDualStack(t)
		openIPv6 := d.block(hostIPv6)
		d.Start(d.holder)
		d.awaitListed(rpc.Peer{Addr: hostPortAt(hostIPv4)})

		openIPv6()
		time.Sleep(time.Duration(d.Deadline))
		d.awaitListed(rpc.Peer{Addr: hostPortAt(hostIPv4), Alt: hostPortAt(hostIPv6)})

		// IPv6 still works, and must not hide the change.
		changed := time.Now()
		d.block(hostIPv4)
		d.claims.Store(nat.Address{Addr: hostPortAt(hostNextIPv4), Alt: hostPortAt(hostIPv6)})
		d.awaitListed(rpc.Peer{Addr: hostPortAt(hostNextIPv4), Alt: hostPortAt(hostIPv6)})
		if took := time.Since(changed); took > d.Deadline.Grace()/2 {
			t.Errorf("the new IPv4 address was listed after %v", took)
		}
		d.wantSeatKept()
	})
}

func TestASeatNeedsIPv4(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		d := newDualStack(t)
		d.Start(d.holder)
		d.awaitListed(rpc.Peer{Addr: hostPortAt(hostIPv4), Alt: hostPortAt(hostIPv6)})
		time.Sleep(d.Deadline.Grace())
		heal := d.block(hostIPv4)
		both := d.claims.Swap(nat.Address{Addr: hostPortAt(hostIPv6)})
		time.Sleep(d.Deadline.Grace() / 2)
		d.claims.Store(both)
		heal()
		d.wantSeatKept()

		heal = d.block(hostIPv4)
		d.Await("a warning", func() bool { return strings.Contains(fmt.Sprint(d.AnyStatus().Warnings), "only over IPv6") })
		d.AwaitWhole(d.file, d.holder)
		d.Await("the host to count as leaving", func() bool { return d.Standing(d.holder) == api.Leaving })
		heal()
		d.Await("the host to be good again", func() bool { return d.Standing(d.holder) == api.Good })
	})
}

func TestAHostThatGoesByANameIsListedWithItsScope(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		d, dial := newDualStack(t), rpctest.Dial(t)
		d.Keeper.Stop()
		d.Keeper.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr == "host.test:7500" { // Resolvers prefer IPv6.
				if addr = hostPortAt(hostIPv6); network == "tcp4" {
					addr = hostPortAt(hostIPv4)
				}
			}
			return dial(ctx, network, addr)
		}
		d.Start(d.Keeper)
		d.claims.Store(nat.Address{Addr: "host.test:7500"})
		d.Start(d.holder)
		d.wantSeatKept()
		d.awaitListed(rpc.Peer{Addr: "host.test:7500", Alt: hostPortAt(hostIPv4), MinScope: rpc.Internet})
	})
}

func TestAHostNeedsNoIPv4IfTheKeepersHaveNone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartUnfoundedSwarm(t, rpctest.NewNetwork(), 4, 0, quorumtest.Deadline, false)
		s.Keeper.Stop()
		s.Keeper.Addr = "[fd00::1]:7400"
		s.Start(s.Keeper)
		for range s.Code.N {
			s.AddHost() // on the keeper's machine
		}
		s.Client = s.ClientOf(s.Operator)
		time.Sleep(time.Duration(s.Deadline))
		for _, h := range s.AwaitWhole(s.Put(1000)) {
			if standing := s.Standing(h); standing != api.Good {
				t.Errorf("the host at %s is %s", h.Addr, standing)
			}
		}
	})
}
