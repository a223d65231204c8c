package members

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// needsPublicAddr reports whether a host may only stand in, because it was reached at a private address, and the
// network is public. Like one that [Service.needsIPv4], it counts as leaving. See journal/hosts-at-private-addresses.md.
func (s *Service) needsPublicAddr(h catalog.Host) bool {
	scope := s.Self.Trust().Set().Scope
	if scope == identity.Private || !h.Private() {
		return false
	} else if scope == identity.Public {
		return true
	} else if seen := s.keepersScope.Load(); seen != nil {
		return seen.public
	}
	return h.Standing == api.Leaving // Until this keeper knows, it changes nothing.
}

// outOfReach reports whether some readers could not call a host, though the keepers can.
func (s *Service) outOfReach(h catalog.Host) bool { return s.needsIPv4(h) || s.needsPublicAddr(h) }

// keepersScope is what the keepers' addresses show of a network whose set has no scope.
type keepersScope struct {
	public bool
	byName bool
}

// OnlySeemsPrivate reports whether the network is taken for private because of where the keepers' names lead from here.
// From outside they may lead to public addresses.
func (s *Service) OnlySeemsPrivate() bool {
	seen := s.keepersScope.Load()
	return s.Self.Trust().Set().Scope == identity.Unsigned && seen != nil && seen.byName && !seen.public
}

var lookUpScopeTask = &task.Kind{Name: "look up whether the keepers are public", Limit: 1}

// checkKeepersScope keeps [Service.keepersScope] up to date. It looks names up once in a grace.
func (s *Service) checkKeepersScope(v *view.View) {
	if s.Self.Trust().Set().Scope != identity.Unsigned {
		return
	}
	keepers := append(v.Others(), s.Peer())
	for _, m := range s.Members { // The answer must not change because the public one is down.
		keepers = append(keepers, m.Peer)
	}
	ips, names := rpc.SplitAddrs(keepers)
	if len(names) == 0 {
		s.keepersScope.Store(&keepersScope{public: rpc.OnInternet(ips)})
		return
	}
	s.Tasks.Start(lookUpScopeTask, nil, func(ctx context.Context) error {
		public, err := anyIsPublic(ctx, ips, slices.Compact(slices.Sorted(slices.Values(names))), net.DefaultResolver.LookupNetIP)
		if err == nil {
			s.keepersScope.Store(&keepersScope{public: public, byName: true})
			pause.For(ctx, s.Deadline.Grace())
		}
		return err
	})
}

// anyIsPublic is [rpc.OnInternet] for some addresses and names. It fails if the answer depends on a name which cannot be looked up.
func anyIsPublic(ctx context.Context, ips []netip.Addr, names []string, lookUp lookUpFunc) (_ bool, failed error) {
	for _, name := range names {
		found, err := lookUp(ctx, "ip", name)
		ips, failed = append(ips, found...), errors.Join(failed, err)
	}
	if rpc.OnInternet(ips) {
		return true, nil
	}
	return false, failed
}
