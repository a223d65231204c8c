package members

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// needsIPv4 reports whether a host may only stand in, because it has answered only over IPv6. Whoever can reach a
// keeper must be able to read every file, so that is the case unless no keeper has IPv4 either. Such a host
// counts as leaving: it is still read from and proved, and its shelves move to others.
func (s *Service) needsIPv4(h catalog.Host) bool {
	if h.Family() != rpc.IPv6 {
		return false
	} else if has := s.keepersHaveIPv4.Load(); has != nil {
		return *has
	}
	return h.Standing == api.Leaving // Until this keeper knows, it changes nothing.
}

// pingFamily returns the version of IP to ping a host over. If IPv6 could stand in for an IPv4 address that
// has stopped working, the host would look well, and would never join again with its new address.
func (s *Service) pingFamily(h catalog.Host) rpc.Family {
	if has := s.keepersHaveIPv4.Load(); has != nil && *has && h.Family() == rpc.IPv4 {
		return rpc.IPv4
	}
	return rpc.AnyFamily
}

var lookUpKeepersTask = &task.Kind{Name: "look up the keepers' names", Limit: 1}

// checkKeepersForIPv4 keeps [Service.keepersHaveIPv4] up to date. It looks names up once in a grace.
func (s *Service) checkKeepersForIPv4(v *view.View) {
	ips, names := rpc.SplitAddrs(append(v.Others(), s.Peer()))
	if slices.ContainsFunc(ips, func(ip netip.Addr) bool { return rpc.FamilyOf(ip) == rpc.IPv4 }) {
		s.keepersHaveIPv4.Store(new(true))
		return
	} else if len(names) == 0 {
		s.keepersHaveIPv4.Store(new(false))
		return
	}
	s.Tasks.Start(lookUpKeepersTask, nil, func(ctx context.Context) error {
		has, err := anyHasIPv4(ctx, names, net.DefaultResolver.LookupNetIP, machineHasIPv4())
		if err == nil {
			s.keepersHaveIPv4.Store(&has)
			pause.For(ctx, s.Deadline.Grace())
		}
		return err
	})
}

// lookUpFunc is the type of [net.Resolver.LookupNetIP].
type lookUpFunc func(ctx context.Context, network, name string) ([]netip.Addr, error)

// anyHasIPv4 reports whether one of some names leads to an IPv4 address. It fails if that depends on a name which cannot
// be looked up. A machine's own name often leads to loopback there, and then ownIPv4 answers for it.
func anyHasIPv4(ctx context.Context, names []string, lookUp lookUpFunc, ownIPv4 bool) (_ bool, failed error) {
	for _, name := range names {
		ips, err := lookUp(ctx, "ip", name)
		if slices.ContainsFunc(ips, func(ip netip.Addr) bool { return rpc.FamilyOf(ip) == rpc.IPv4 && (ownIPv4 || !ip.IsLoopback()) }) {
			return true, nil
		}
		failed = errors.Join(failed, err)
	}
	return false, failed
}

// machineHasIPv4 reports whether this machine has an IPv4 address that another could call, or may have.
func machineHasIPv4() bool {
	addrs, err := net.InterfaceAddrs()
	return err != nil || slices.ContainsFunc(addrs, func(addr net.Addr) bool {
		own, _ := netip.ParsePrefix(addr.String())
		return own.Addr().Is4() && rpc.ScopeOf(own.Addr()) >= rpc.PrivateNetwork
	})
}
