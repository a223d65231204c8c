package promises

import (
	"net/netip"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// unpluggedUnderStores has stores meet hosts that no keeper has yet found silent. Each time, in the same instant, one
// host is cut off from all, one from the clients alone, and a third becomes late. The stores are those
// that one-copy, space-back and the draw of hosts are judged by.
func unpluggedUnderStores(s *strike) error {
	const lateBy = 200 * time.Millisecond // each way
	hosts := s.free.take(3, nil)
	defer s.free.giveBack(s.grace(), hosts...)
	if len(hosts) < 3 {
		return errNoTarget
	}
	swarm := s.swarm.(*simulated)
	network, ips := swarm.swarm.Network, addrs(hosts)
	chooser := s.rogue(s.guests.thief)
	defer chooser.Close()
	chooseHosts := func(s *strike) error { return s.misdeed(func() error { return s.chooseHosts(chooser) }) }
	for _, stores := range []func(*strike) error{clientCrowd, clientVanish, chooseHosts} {
		ended := make(chan error, 1)
		var undo []func()
		begin := func() error {
			undo = []func(){network.Cut(ips[:1], nil), network.Cut(ips[1:2], []netip.Addr{swarm.clients.IP()}), network.AddDelay(ips[2], lateBy)}
			go func(s *strike) { ended <- stores(s) }(s.fork())
			return nil
		}
		end := func() error {
			for _, undo := range undo {
				undo()
			}
			return nil
		}
		// The second host goes on serving keepers and other hosts, so it is not down.
		unplugged := func() error { return s.during(s.fault(hosts[:1], record.Down), begin, s.wait(moment), end) }
		if err := s.during(s.fault(hosts[1:2], record.Slow, record.NoReads), unplugged); err != nil {
			return err
		} else if err := <-ended; err != nil {
			return err
		}
		s.sleep(s.grace()) // Or the silences would add up.
	}
	return nil
}
