package netns

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/format/unit"
)

// Link is the line of one address. A rate of zero is no limit.
type Link struct {
	Addr     netip.Addr
	Up, Down unit.Rate
}

const (
	// usualMTU is Ethernet's. One of loopback's own 64 KiB packets would fill a slow
	// link for a third of a second, and hide the cost of headers.
	usualMTU = 1500
	// minQueue leaves room for three connections' first windows of ten packets.
	minQueue = 32 * usualMTU
	// tick is the longest that the kernel's timer may be late. A link may catch
	// up by this much in one burst.
	tick = 4 * time.Millisecond
)

func (n *Network) mtu() int { return cmp.Or(n.MTU, usualMTU) }

// Cap limits links. A packet waits for its sender's upload and then for its
// receiver's download, and is dropped if either has more than queue's worth
// waiting. Other addresses stay unlimited, and so does anyone's traffic with
// 127.0.0.1, which is the drill's. Call it once.
func (n *Network) Cap(links []Link, queue time.Duration) error {
	// A device shapes only what it sends, so downloads take a turn through a second one. With one queue, one core would take in every packet.
	if err := ip(fmt.Sprintf(`link set lo mtu %d gso_max_segs 1 txqueuelen 10000
		link add name downlinks numtxqueues 16 mtu %[1]d txqueuelen 10000 type ifb
		link set downlinks up`, n.mtu())); err != nil {
		return err
	}
	n.queue = queue
	return tc(n.shapers(links) + `qdisc add dev lo ingress
		filter add dev lo ingress protocol ip u32 match u32 0 0 action mirred egress redirect dev downlinks`)
}

// CapInstead replaces all the links that [Network.Cap] has limited.
func (n *Network) CapInstead(links []Link) error {
	return tc("qdisc del dev lo root\nqdisc del dev downlinks root\n" + n.shapers(links))
}

// shapers returns the tc script that limits links both ways.
func (n *Network) shapers(links []Link) string {
	up := shaper{device: "lo", field: "src", fieldAt: 12, network: n}
	down := shaper{device: "downlinks", field: "dst", fieldAt: 16, network: n}
	for _, l := range links {
		up.add(l.Addr, l.Up)
		down.add(l.Addr, l.Down)
	}
	n.capped = links
	return up.script() + down.script()
}

// Recap changes the rates of a link that [Network.Cap] has limited both ways,
// like all before it.
func (n *Network) Recap(l Link) error {
	i := slices.IndexFunc(n.capped, func(old Link) bool { return old.Addr == l.Addr })
	if i < 0 {
		return fmt.Errorf("%s has no cap", l.Addr)
	}
	return tc(n.shape("change", "lo", i, l.Up) + n.shape("change", "downlinks", i, l.Down))
}

// Overruns counts the packets that the kernel has lost, not for a cap or a
// cut, but because this machine could not keep up.
func (n *Network) Overruns() (int64, error) {
	out, err := run("", "ip", "-json", "-statistics", "link", "show", "lo")
	if err != nil {
		return 0, err
	}
	var devices [1]struct {
		Stats64 struct{ RX struct{ Dropped int64 } }
	}
	if err := json.Unmarshal(out, &devices); err != nil {
		return 0, fmt.Errorf("read ip's statistics: %w", err)
	}
	return devices[0].Stats64.RX.Dropped, nil
}

// shaper writes the tc script for one direction: a class for each address,
// found through a hash table on the address's last byte. Class 1:0 is htb's
// way round all queues.
type shaper struct {
	device  string
	field   string // of the IP header
	fieldAt int    // its offset
	network *Network
	classes []string
}

func (s *shaper) add(addr netip.Addr, rate unit.Rate) {
	if rate == 0 {
		return
	}
	i := len(s.classes)
	s.classes = append(s.classes, s.network.shape("add", s.device, i, rate)+
		fmt.Sprintf("filter add dev %s parent 1: prio 1 protocol ip u32 ht 2:%x: match ip %s %s/32 flowid 1:%x\n",
			s.device, addr.As4()[3], s.field, addr, i+1))
}

// shape returns the lines that add or change the rate and queue of a device's i-th class.
func (n *Network) shape(verb, device string, i int, rate unit.Rate) string {
	mtu, queue := unit.Size(n.mtu()), n.queue
	burst, limit := rate.In(tick)+2*mtu, max(rate.In(queue), minQueue)
	return fmt.Sprintf("class %s dev %s parent 1: classid 1:%x htb rate %dbit burst %d cburst %[5]d quantum %d\n", verb, device, i+1, rate, burst, mtu) +
		fmt.Sprintf("qdisc %s dev %s parent 1:%x bfifo limit %d\n", verb, device, i+1, limit)
}

func (s *shaper) script() string {
	return fmt.Sprintf(`qdisc add dev %s root handle 1: htb
		filter add dev %[1]s parent 1: prio 1 protocol ip u32 match ip src 127.0.0.1/32 flowid 1:0
		filter add dev %[1]s parent 1: prio 1 protocol ip u32 match ip dst 127.0.0.1/32 flowid 1:0
		filter add dev %[1]s parent 1: prio 1 protocol ip handle 2: u32 divisor 256
		filter add dev %[1]s parent 1: prio 1 protocol ip u32 match u32 0 0 hashkey mask 0xff at %d link 2:
		`, s.device, s.fieldAt) + strings.Join(s.classes, "")
}

// Carried is what one direction of a link has passed and dropped so far.
type Carried struct{ Bytes, Drops int64 }

// Carried returns the counts of each link that [Network.Cap] has limited both ways, like all before it.
func (n *Network) Carried() (up, down map[netip.Addr]Carried, _ error) {
	out, err := run("", "tc", "-json", "-statistics", "qdisc", "show")
	if err != nil {
		return nil, nil, err
	}
	var queues []struct {
		Kind, Dev, Parent string
		Carried
	}
	if err := json.Unmarshal(out, &queues); err != nil {
		return nil, nil, fmt.Errorf("read tc's statistics: %w", err)
	}
	up, down = map[netip.Addr]Carried{}, map[netip.Addr]Carried{}
	for _, q := range queues {
		var class int
		if _, err := fmt.Sscanf(q.Parent, "1:%x", &class); err != nil || q.Kind != "bfifo" || class < 1 || class > len(n.capped) {
			continue
		} else if q.Dev == "lo" {
			up[n.capped[class-1].Addr] = q.Carried
		} else {
			down[n.capped[class-1].Addr] = q.Carried
		}
	}
	return up, down, nil
}
