package members_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// office is a swarm whose keeper has a public address, and shares a private network with some hosts.
type office struct {
	*rig.Swarm
	inside []*rig.Node
	sets   uint64
}

var (
	insideIPs  = []string{"10.0.0.1", "100.64.0.1", "192.168.1.1", "169.254.0.1"}
	outsiderIP = netip.MustParseAddr("203.0.113.1")
)

// newOffice starts as many hosts inside as a file needs. Its set has no scope, as in a network that has been upgraded.
func newOffice(t *testing.T) *office {
	o := &office{Swarm: rig.StartUnfoundedSwarm(t, rpctest.NewNetwork(), 4, 0, quorumtest.Deadline, false), sets: 1}
	o.Keeper.Stop()
	o.Keeper.Addr = "192.0.2.1:7400"
	o.Start(o.Keeper)
	o.Client = o.ClientOf(o.Operator)
	for _, ip := range insideIPs {
		o.inside = append(o.inside, o.addHostAt(netip.MustParseAddr(ip)))
		simtest.Network(t).Cut([]netip.Addr{outsiderIP}, []netip.Addr{netip.MustParseAddr(ip)})
	}
	return o
}

func (o *office) addHostAt(ip netip.Addr) *rig.Node {
	o.PlaceHost = func(h *rig.Node) { h.Addr, h.Source = hostPortAt(ip), ip }
	return o.AddGuest()
}

func (o *office) nextOutsideIP() netip.Addr {
	return netip.AddrFrom4([4]byte{198, 18, byte(len(o.Hosts)), 1})
}

func (o *office) addOutsideHosts(count int) {
	for range count {
		o.addHostAt(o.nextOutsideIP())
	}
}

func (o *office) sign(scope identity.Scope) {
	o.Network.Scope, o.sets = scope, o.sets+1
	o.Announce(o.Network.Set(o.sets, o.Code, o.Deadline))
}

func (o *office) awaitStanding(want api.Standing, hosts ...*rig.Node) {
	o.Helper()
	o.Await("hosts to be "+string(want), func() bool {
		reports := o.AnyStatus().Hosts
		return !slices.ContainsFunc(hosts, func(h *rig.Node) bool {
			return !slices.ContainsFunc(reports, func(r api.HostReport) bool { return r.ID == h.Self.ID() && r.Standing == want })
		})
	})
}

func (o *office) outsider() *client.Client {
	return o.ClientWith(o.Network.Anyone(), nil, client.WithDialer(o.DialFrom(outsiderIP)))
}

func (o *office) wantReadFromOutside(f rig.File) {
	o.Helper()
	var got bytes.Buffer
	if err := o.outsider().Get(o.Context(), f.Cid, &got); err != nil || !bytes.Equal(got.Bytes(), f.Data) {
		o.Errorf("a reader outside got %d bytes: %v", got.Len(), err)
	}
}

func (o *office) wantRefused(data []byte) {
	o.Helper()
	ctx, cancel := context.WithTimeout(o.Context(), time.Duration(o.Deadline))
	defer cancel()
	if _, err := o.Client.Put(ctx, bytes.NewReader(data), int64(len(data))); client.CodeOf(err) != client.Busy {
		o.Errorf("a store that only hosts with private addresses could take gave: %v", err)
	}
}

// B2783.
func TestHostsWithPrivateAddressesGetNoSeatsInAPublicNetwork(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		o := newOffice(t)
		o.inside = append(o.inside, o.addHostAt(netip.MustParseAddr("fd00::1")))
		o.addOutsideHosts(1)
		o.awaitStanding(api.Leaving, o.inside...)
		o.AwaitWarning("5 hosts with 0 seats have private addresses")
		o.wantRefused(rig.Random(1000))
		account, err := api.AccountOf.Do(t.Context(), rpctest.Client(t, o.inside[0].Self), o.Keeper.Peer(), api.AccountRequest{})
		if err != nil || !account.NeedsPublicAddr {
			t.Errorf("the volunteer is told %+v, %v", account, err)
		}

		o.addOutsideHosts(3)
		f := o.Put(1000)
		o.AwaitWhole(f, o.inside...)
		o.wantReadFromOutside(f)
		if status := o.AnyStatus(); rig.Warns(status, "private addresses") {
			t.Errorf("nothing depends on those hosts, yet: %q", status.Warnings)
		}
	})
}

func TestSeatsAtPrivateAddressesAreOnlySourcesOnceTheNetworkIsPublic(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		o := newOffice(t)
		o.awaitStanding(api.Leaving, o.inside...)
		o.sign(identity.Private)
		o.awaitStanding(api.Good, o.inside...)
		f := o.Put(1000)
		o.AwaitWhole(f)

		o.sign(identity.Public)
		o.AwaitWarning("1 stored copies of files have too few slots at public addresses")
		o.wantRefused(f.Data)
		time.Sleep(3 * time.Duration(o.Deadline))
		if report, err := o.Client.Stat(t.Context(), f.Cid); err != nil || report.State != api.FileRepairing {
			t.Errorf("inside, stat says %q: %v", report.State, err)
		}
		if report, err := o.outsider().Stat(t.Context(), f.Cid); report.State != api.FileUnavailable && client.CodeOf(err) != client.Unavailable {
			t.Errorf("outside, stat says %q: %v", report.State, err)
		}
		o.AwaitFile(f)
		if slices.ContainsFunc(o.inside, func(h *rig.Node) bool { return len(o.ShelvesOn(h)) == 0 }) {
			t.Error("a shelf was freed with no successor")
		}

		o.addOutsideHosts(4)
		o.AwaitWhole(f, o.inside...)
		o.wantReadFromOutside(f)
	})
}

func TestASeatFollowsItsHostsAddress(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		o := newOffice(t)
		o.addOutsideHosts(4)
		f := o.Put(1000)
		h := o.AwaitWhole(f, o.inside...)[0]
		moveTo := func(ip netip.Addr) {
			h.Stop()
			h.Addr, h.Source = hostPortAt(ip), ip
			o.Start(h)
		}
		public := h.Source
		moveTo(netip.MustParseAddr("172.16.0.1"))
		o.awaitStanding(api.Leaving, h)
		time.Sleep(time.Duration(o.Deadline))
		if report, err := o.Client.Stat(t.Context(), f.Cid); err != nil || report.State != api.FileRepairing {
			t.Errorf("stat says %q, %v", report.State, err)
		}
		moveTo(public)
		if !slices.Contains(o.AwaitWhole(f, o.inside...), h) {
			t.Error("the host has lost its seat")
		}
	})
}

func TestAFileIsMovedOutOfAPrivateNetwork(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		o := newOffice(t)
		o.awaitStanding(api.Leaving, o.inside...)
		o.sign(identity.Private)
		f := o.Put(1000)
		o.addOutsideHosts(4)
		for _, out := range o.Hosts[len(o.inside):] {
			for _, in := range o.inside {
				simtest.Network(t).Cut([]netip.Addr{out.Source}, []netip.Addr{in.Source})
			}
		}
		o.sign(identity.Public)
		time.Sleep(5 * time.Duration(o.Deadline))
		var stuck error
		if slices.Contains(o.Holders(f), nil) {
			stuck = errors.New("the file still depends on hosts with private addresses")
		}
		knownbug.Shows(t, "B2784", stuck)

		o.AwaitFile(f)
		o.PutData(f.Data)
		o.wantReadFromOutside(f)
	})
}

func TestAHostThatGoesByANameIsJudgedByWhereThatLeads(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		o, dial := newOffice(t), rpctest.Dial(t)
		private, public := netip.MustParseAddr("10.9.9.9"), netip.MustParseAddr("198.51.100.9")
		var leadsTo atomic.Value
		leadsTo.Store(private)
		o.Keeper.Stop()
		o.Keeper.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			return dial(ctx, network, strings.Replace(addr, "host.test", leadsTo.Load().(netip.Addr).String(), 1))
		}
		o.Start(o.Keeper)
		h := o.NewNode(o.Network.Anyone(), hostPortAt(private))
		h.Run = func(ctx context.Context, l net.Listener) error {
			running, err := host.New(host.Config{Self: o.Afresh(h.Self), FS: h.Files(), Addr: "host.test:7500", Keepers: []rpc.Peer{o.Keeper.Peer()}, Dial: o.DialFrom(private)})
			if err != nil {
				return err
			}
			return running.Run(ctx, mergeListeners(l, simtest.Sockets(t, public).Listen(7500)))
		}
		o.awaitStanding(api.Leaving, o.Start(h))
		for _, step := range []struct {
			from, to netip.Addr
			standing api.Standing
		}{{private, public, api.Good}, {public, private, api.Leaving}} {
			leadsTo.Store(step.to)
			heal := simtest.Network(t).Cut([]netip.Addr{simtest.Loopback}, []netip.Addr{step.from}) // or the keeper would keep its connection
			o.awaitStanding(step.standing, h)
			heal()
		}
	})
}

// newPrivateOffice returns a public network whose hosts are all inside. Its file was stored before it was public, and spare has none of it.
func newPrivateOffice(t *testing.T) (o *office, f rig.File, spare *rig.Node) {
	o = newOffice(t)
	o.awaitStanding(api.Leaving, o.inside...)
	o.sign(identity.Private)
	f = o.Put(1000)
	spare = o.addHostAt(netip.MustParseAddr("10.0.0.2"))
	o.awaitStanding(api.Good, spare)
	o.sign(identity.Public)
	o.awaitStanding(api.Leaving, spare)
	return o, f, spare
}

func (o *office) hasShelves(h *rig.Node) bool {
	return slices.ContainsFunc(o.AnyStatus().Hosts, func(r api.HostReport) bool { return r.ID == h.Self.ID() && r.Shelves > 0 })
}

// B2881. The keeper is alone, so only hosts inside can confirm the silence.
func TestALostSlotIsRebuiltAtAPrivateAddressIfNoOtherHostCanTakeIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		o, f, spare := newPrivateOffice(t)
		if time.Sleep(time.Duration(o.Deadline)); o.hasShelves(spare) {
			t.Fatal("a good shelf has moved to a private address")
		}
		lost := o.inside[0]
		lost.Stop()
		if time.Sleep(time.Duration(o.Deadline)); o.Standing(lost) != api.Gone || !o.hasShelves(spare) {
			t.Fatalf("after a deadline the holder is %s, and the idle host has its seat: %v", o.Standing(lost), o.hasShelves(spare))
		}
		if report, err := o.Client.Stat(t.Context(), f.Cid); err != nil || report.State != api.FileRepairing {
			t.Errorf("stat says %q, %v", report.State, err)
		}
		o.wantRefused(f.Data)
		o.wantRefused(rig.Random(1000))

		o.Start(lost)
		if time.Sleep(3 * time.Duration(o.Deadline)); len(o.ShelvesOn(lost)) == 0 {
			t.Error("a shelf was freed for a successor at a private address")
		}

		o.addOutsideHosts(4)
		o.AwaitWhole(f, append(o.inside, spare)...)
		o.wantReadFromOutside(f)
		o.AwaitTrash(1, lost, spare)
	})
}

func TestAHostAtAPrivateAddressMendsItsOwnShelf(t *testing.T) {
	for name, damage := range map[string]func(*office, rig.File, *rig.Node){
		"deleted": func(o *office, _ rig.File, h *rig.Node) {
			h.Stop()
			o.DeleteShelves(h)
			o.Start(h)
		},
		"rotted": func(o *office, f rig.File, h *rig.Node) {
			entry, _ := o.Encode(f.Data)
			o.RotByteAt(h, entry, 0)
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			o, f, spare := newPrivateOffice(t)
			spare.Stop()
			time.Sleep(time.Duration(o.Deadline))
			damage(o, f, o.inside[0])
			time.Sleep(2 * time.Duration(o.Deadline))
			rig.Stop(o.inside[2:]...)
			o.WantReadNow(f)
		})
	}
}

func TestAPrivateAddressIsTheLastResortOfARepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		o := newOffice(t)
		o.addOutsideHosts(5)
		o.awaitStanding(api.Good, o.Hosts[len(o.inside):]...)
		f := o.Put(1000)
		first := o.AwaitWhole(f, o.inside...)[0]
		first.Stop()
		second := o.AwaitWhole(f, append(o.inside, first)...)[0]
		if slices.ContainsFunc(o.inside, func(h *rig.Node) bool { return len(o.ShelvesOn(h))+len(o.FilesOn(h, ".trash")) > 0 }) {
			t.Fatal("a shelf went to a private address, though a host outside had room")
		}

		for _, h := range o.inside {
			h.Stop()
			h.Leaving = true
			o.Start(h)
		}
		second.Stop()
		if time.Sleep(2 * time.Duration(o.Deadline)); slices.ContainsFunc(o.inside, o.hasShelves) {
			t.Fatal("a shelf went to a host that has asked to leave")
		}
		stays := o.inside[0]
		stays.Stop()
		stays.Leaving = false
		o.Start(stays)
		o.Await("the host that stays to stand in", func() bool { return o.hasShelves(stays) })
	})
}

// The hosts outside have room, but cannot read the slots inside.
func TestALostSlotIsRebuiltInsideIfNoHostOutsideCanReadTheOthers(t *testing.T) {
	for _, outside := range []int{1, 4, 30} {
		simtest.RunNamed(t, fmt.Sprint(outside, " outside"), func(t *testing.T) {
			o, f, spare := newPrivateOffice(t)
			for range outside {
				for _, in := range append(o.inside, spare) {
					simtest.Network(t).Cut([]netip.Addr{o.nextOutsideIP()}, []netip.Addr{in.Source})
				}
				o.addOutsideHosts(1)
			}
			time.Sleep(2 * time.Duration(o.Deadline))
			o.inside[0].Stop()
			if time.Sleep(time.Duration(o.Deadline)); !o.hasShelves(spare) {
				t.Fatal("the slot is still lost, though a host that could rebuild it is idle")
			}
			rig.Stop(o.inside[2:]...)
			o.WantReadNow(f)
		})
	}
}
