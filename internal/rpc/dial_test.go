package rpc_test

import (
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestADeadAddressCostsNoLongWait(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		f := newFixture(t, rpc.ServerOptions{})
		const soon = 100 * time.Millisecond
		for how, c := range map[string]struct {
			dead   string
			within time.Duration
		}{
			"refuses":         {"127.0.0.1:1", soon},
			"is another node": {rpctest.Start(t, f.network.Anyone()).Peer.Addr, soon},
			"drops packets":   {"[2001:db8::1]:1", 250*time.Millisecond + soon},
			"says nothing":    {rpctest.Listen(t).Addr().String(), 2*time.Second + soon},
		} {
			for to, within := range map[rpc.Peer]time.Duration{
				{ID: f.Peer.ID, Addr: c.dead, Alt: f.Peer.Addr}: c.within,
				{ID: f.Peer.ID, Addr: f.Peer.Addr, Alt: c.dead}: soon,
			} {
				began := time.Now()
				if _, err := whoami.Do(t.Context(), f.client, to, rpc.None{}); err != nil || time.Since(began) > within {
					t.Errorf("%s %s, and a call to %v took %v: %v", c.dead, how, to, time.Since(began), err)
				}
				if err := f.client.CheckPort(t.Context(), to); err != nil {
					t.Errorf("%s %s: %v", c.dead, how, err)
				}
			}
		}
		if _, err := whoami.Do(t.Context(), f.client, rpc.Peer{ID: f.Peer.ID, Addr: "127.0.0.1:1", Alt: "127.0.0.1:2"}, rpc.None{}); err == nil {
			t.Error("a call to two dead addresses succeeded")
		}
	})
}

func TestACallOverOneFamilyTakesNoConnectionOfTheOther(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		f := newFixture(t, rpc.ServerOptions{})
		for _, family := range []rpc.Family{rpc.AnyFamily, rpc.IPv4, rpc.IPv6} {
			if _, err := whoami.Do(rpc.WithFamily(t.Context(), family), f.client, f.Peer, rpc.None{}); (err != nil) != (family == rpc.IPv6) {
				t.Errorf("over family %q: %v", family, err)
			}
		}
		if n := f.accepted.Load(); n != 1 {
			t.Errorf("%d connections were made", n)
		}
	})
}

func TestASourceAddressBindsOnlyItsOwnFamily(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	client := rpc.NewClient(f.network.Anyone(), rpc.ClientOptions{Source: netip.IPv6Loopback()})
	defer client.Close()
	if _, err := whoami.Do(t.Context(), client, f.Peer, rpc.None{}); err != nil {
		t.Error(err)
	}
}

func TestTheScopeIsCheckedAtEveryDial(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	_, port, _ := net.SplitHostPort(f.Peer.Addr)
	to := rpc.Peer{ID: f.Peer.ID, Addr: "localhost:" + port, Alt: f.Peer.Addr, MinScope: rpc.PrivateNetwork}
	_, called := whoami.Do(t.Context(), f.client, to, rpc.None{})
	for _, err := range []error{called, f.client.CheckPort(t.Context(), to)} {
		if err == nil || !strings.Contains(err.Error(), "more private") || f.accepted.Load() > 0 {
			t.Errorf("loopback had %d connections: %v", f.accepted.Load(), err)
		}
	}
	to.MinScope = rpc.ThisMachine
	if _, err := whoami.Do(t.Context(), f.client, to, rpc.None{}); err != nil {
		t.Error(err)
	}
}
