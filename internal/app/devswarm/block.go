package devswarm

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"

	"github.com/ferrowood/holdfast/internal/app/admin"
)

// A block has 16 subnets of 250 addresses. The first is for the gateway and
// the keepers, and the rest are for hosts.
const (
	subnets    = 16
	perSubnet  = 250
	maxKeepers = 64
	maxHosts   = (subnets - 1) * perSubnet
)

// The first port is drawn from a range that leaves room for every host below
// 32768, where systems begin to hand out ports for outgoing connections. One
// of those could otherwise take the port of a node that is down.
const (
	lowestPort  = 10000
	highestPort = 28000
)

// Block is the addresses of one swarm. It is drawn at random from 70 million,
// so swarms that know nothing of each other can run side by side.
type Block struct {
	// First is the gateway's address. If it is on 127.0.0.1, the system has no
	// other loopback address, and nodes differ by port instead.
	First netip.AddrPort `toml:"first"`
}

var localhost = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// chooseBlock returns a block in which a swarm of this shape can listen.
func chooseBlock(o Options) (b Block, err error) {
	manyAddresses := canListen(netip.MustParseAddrPort("127.1.0.1:0")) == nil
	for range 100 {
		ip := localhost
		if manyAddresses {
			// 127.0 and 127.255 are left to other programs.
			ip = netip.AddrFrom4([4]byte{127, byte(1 + rand.N(254)), byte(subnets * rand.N(256/subnets)), 1})
		}
		b.First = netip.AddrPortFrom(ip, uint16(lowestPort+rand.N(highestPort-lowestPort)))
		if err = b.checkFree(o); err == nil {
			return b, nil
		}
	}
	return Block{}, fmt.Errorf("find free loopback addresses: %w", err)
}

func (b Block) checkFree(o Options) error {
	for _, addr := range b.addrs(o.Keepers, o.Hosts) {
		if err := canListen(addr); err != nil {
			return err
		}
	}
	return nil
}

// addrs returns every address that a swarm listens on.
func (b Block) addrs(keepers, hosts int) []netip.AddrPort {
	addrs := []netip.AddrPort{b.gateway()}
	for i := range keepers {
		for port := range uint16(admin.MemberPorts) {
			addrs = append(addrs, netip.AddrPortFrom(b.keeper(i).Addr(), b.keeper(i).Port()+port))
		}
	}
	for i := range hosts {
		addrs = append(addrs, b.host(i))
	}
	return addrs
}

func canListen(addr netip.AddrPort) error {
	listener, err := net.Listen("tcp", addr.String())
	if err != nil {
		return err
	}
	return listener.Close()
}

func (b Block) gateway() netip.AddrPort     { return b.First }
func (b Block) keeper(i int) netip.AddrPort { return b.nth(1+i, 1+i*admin.MemberPorts) }
func (b Block) host(i int) netip.AddrPort   { return b.nth(perSubnet+i, perSubnet+i) }

// nth returns the block's n-th address or, if it has but one, its port-th port.
func (b Block) nth(n, port int) netip.AddrPort {
	if b.First.Addr() == localhost {
		return netip.AddrPortFrom(localhost, b.First.Port()+uint16(port))
	}
	ip := b.First.Addr().As4()
	ip[2] += byte(n / perSubnet)
	ip[3] += byte(n % perSubnet)
	return netip.AddrPortFrom(netip.AddrFrom4(ip), b.First.Port())
}
