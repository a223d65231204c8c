package netns

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
)

// LastSender returns the one of some addresses whose data last reached another,
// over a connection that is still open.
func (n *Network) LastSender(among Addrs, to netip.Addr) (sender netip.Addr, _ error) {
	out, err := run("", "ss", "--tcp", "--info", "--numeric", "--no-header", "--oneline", "src", to.String())
	if err != nil {
		return sender, err
	}
	leastMS := math.MaxInt
	for line := range strings.Lines(string(out)) {
		var skip, remote string
		fmt.Sscan(line, &skip, &skip, &skip, &skip, &remote)
		peer, _ := netip.ParseAddrPort(remote)
		var quietMS int // ss leaves out a zero
		if _, rest, ok := strings.Cut(line, " lastrcv:"); ok {
			fmt.Sscan(rest, &quietMS)
		}
		if slices.Contains(among, peer.Addr()) && strings.Contains(line, " bytes_received:") && quietMS < leastMS {
			sender, leastMS = peer.Addr(), quietMS
		}
	}
	if !sender.IsValid() {
		return sender, fmt.Errorf("nobody is sending to %s", to)
	}
	return sender, nil
}
