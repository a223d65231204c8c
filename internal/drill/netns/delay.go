package netns

import (
	"bytes"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"
	"time"
)

const (
	// lanes is how many queues the kernel spreads connections over, each with
	// its own goroutines.
	lanes = 8
	// laneLength is a second of packets at 200 Mbit/s. More wait in the device.
	laneLength = 16 << 10
)

// Begin readies the network for a swarm that has yet to start, with queues of some length and no caps: [Network.CapInstead] adds those.
// A round trip cannot be added later. A host that had timed its keeper without it would take it for a queue, and slow itself down.
func (n *Network) Begin(queue, roundTrip time.Duration) error {
	if err := n.Cap(nil, queue); err != nil || roundTrip == 0 {
		return err
	}
	return n.Delay(roundTrip)
}

// Delay holds every packet between two addresses for half a round trip, between
// its sender's upload and its receiver's download. As with [Network.Cap], which
// must come first, traffic with 127.0.0.1 is left alone. Not every kernel has
// netem, so the packets take a turn through this process, for as long as it runs.
func (n *Network) Delay(roundTrip time.Duration) error {
	for range lanes {
		lane, err := openTunnel("far")
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUnsupported, err)
		}
		go n.delay(lane, roundTrip/2)
	}
	// The kernel must take loopback addresses from a device that is not loopback.
	for setting, value := range map[string]string{"far/route_localnet": "1", "far/accept_local": "1", "far/rp_filter": "0", "all/rp_filter": "0"} {
		if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+setting, []byte(value), 0); err != nil {
			return err
		}
	}
	if err := ip(fmt.Sprintf("link set far mtu %d txqueuelen 10000 up", n.mtu())); err != nil {
		return err
	}
	return tc(`qdisc replace dev far root pfifo limit 10000
		qdisc add dev far ingress
		filter add dev far ingress protocol ip u32 match u32 0 0 action mirred egress redirect dev downlinks
		filter add dev lo ingress prio 1 protocol ip u32 match ip src 127.0.0.1/32 flowid 1:0
		filter add dev lo ingress prio 1 protocol ip u32 match ip dst 127.0.0.1/32 flowid 1:0
		filter add dev lo ingress prio 2 protocol ip u32 match u32 0 0 action mirred egress redirect dev far`)
}

// Late holds all that some addresses send for longer than [Network.Delay] does. It replaces the last call.
func (n *Network) Late(addrs Addrs, by time.Duration) { n.late.Store(&lateness{addrs, by}) }

type lateness struct {
	addrs Addrs
	by    time.Duration
}

type packet struct {
	bytes []byte
	due   time.Time
}

// delay gives each IPv4 packet back to the device, in order, after a time. A
// machine's talk with itself takes none.
func (n *Network) delay(device io.ReadWriter, by time.Duration) {
	line, lateLine := newLine(device), newLine(device)
	defer close(line)
	defer close(lateLine)
	for buf := make([]byte, n.mtu()); ; {
		size, err := device.Read(buf)
		if err != nil {
			return
		}
		from, to := netip.AddrFrom4([4]byte(buf[12:])), netip.AddrFrom4([4]byte(buf[16:]))
		if from == to {
			device.Write(buf[:size])
		} else if late := n.late.Load(); late != nil && slices.Contains(late.addrs, from) {
			lateLine <- packet{bytes.Clone(buf[:size]), time.Now().Add(by + late.by)}
		} else {
			line <- packet{bytes.Clone(buf[:size]), time.Now().Add(by)}
		}
	}
}

// newLine writes packets in order, each when it is due, until it is closed.
func newLine(device io.Writer) chan<- packet {
	line := make(chan packet, laneLength)
	go func() {
		for p := range line {
			time.Sleep(time.Until(p.due))
			device.Write(p.bytes) // One that is refused is a lost packet.
		}
	}()
	return line
}

// SpeakAs gives a source address to programs that choose none, except in their
// talk with 127.0.0.1.
func (n *Network) SpeakAs(addr netip.Addr) error {
	return ip(fmt.Sprintf("route replace local 127.0.0.0/8 dev lo table local src %s", addr))
}
