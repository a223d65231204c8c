package netns

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// Addrs is a set of IPv4 addresses.
type Addrs []netip.Addr

// Everyone stands for all addresses. So does any other empty set.
var Everyone Addrs

// match returns the nft expression for packets from one set to another.
func match(from, to Addrs) string { return from.match("saddr") + to.match("daddr") }

func (a Addrs) match(field string) string {
	if len(a) == 0 {
		return ""
	}
	texts := make([]string, len(a))
	for i, addr := range a {
		texts[i] = addr.String()
	}
	return fmt.Sprintf("ip %s { %s } ", field, strings.Join(texts, ", "))
}

// Cut is a silent break in the network: no reset, no error, no answer. Cuts
// may overlap, and each is healed on its own.
type Cut struct {
	network *Network
	matches []string
}

// Isolate cuts each of addrs off from all other addresses.
func (n *Network) Isolate(addrs ...netip.Addr) (*Cut, error) {
	var matches []string
	for _, a := range addrs {
		matches = append(matches,
			fmt.Sprintf("ip saddr %s ip daddr != %[1]s ", a),
			fmt.Sprintf("ip daddr %s ip saddr != %[1]s ", a))
	}
	return n.cut(matches...)
}

// Partition drops all packets between a and b.
func (n *Network) Partition(a, b Addrs) (*Cut, error) { return n.cut(match(a, b), match(b, a)) }

// OneWay drops the packets from one set to the other, and lets those back pass.
func (n *Network) OneWay(from, to Addrs) (*Cut, error) { return n.cut(match(from, to)) }

func (n *Network) cut(matches ...string) (*Cut, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	c := &Cut{n, matches}
	return c, n.setCuts(append(n.cuts, c))
}

// Heal ends the cut.
func (c *Cut) Heal() error {
	n := c.network
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.setCuts(slices.DeleteFunc(slices.Clone(n.cuts), func(other *Cut) bool { return other == c }))
}

// HealAll ends every cut.
func (n *Network) HealAll() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.setCuts(nil)
}

// setCuts replaces all rules in one transaction, so no packet slips through.
func (n *Network) setCuts(cuts []*Cut) error {
	var script strings.Builder
	script.WriteString("flush chain ip drill cuts\n")
	for _, c := range cuts {
		for _, m := range c.matches {
			fmt.Fprintf(&script, "add rule ip drill cuts %sdrop\n", m)
		}
	}
	if err := nft(script.String()); err != nil {
		return err
	}
	n.cuts = cuts
	return nil
}

// Counter is the kernel's count of some traffic.
type Counter struct{ name string }

// Count starts to count what one set of addresses sends to another, with
// headers, acknowledgements and retransmissions.
func (n *Network) Count(from, to Addrs) (Counter, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.counters++
	name := fmt.Sprintf("c%d", n.counters)
	return Counter{name}, nft(fmt.Sprintf(
		"add counter ip drill %s\nadd rule ip drill counters %scounter name %[1]s", name, match(from, to)))
}

// Bytes returns the count so far.
func (c Counter) Bytes() (int64, error) {
	out, err := run("", "nft", "--json", "list", "counter", "ip", "drill", c.name)
	if err != nil {
		return 0, err
	}
	var listing struct {
		Nftables []struct{ Counter *struct{ Bytes int64 } }
	}
	if err := json.Unmarshal(out, &listing); err != nil {
		return 0, fmt.Errorf("read nft's counter: %w", err)
	}
	for _, item := range listing.Nftables {
		if item.Counter != nil {
			return item.Counter.Bytes, nil
		}
	}
	return 0, fmt.Errorf("nft has no counter %s", c.name)
}
