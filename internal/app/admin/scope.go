package admin

import (
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Scope returns the scope in the newest set, and whether the admin chose it.
func (n *Network) Scope() (_ identity.Scope, chosen bool) {
	return n.currentSet().Scope, n.record.Private != nil
}

// SetPrivate signs a set that says whether the network is private, unless the newest says so already. The caller announces it.
func (n *Network) SetPrivate(private bool) error {
	r := n.record
	r.Private = &private
	return n.rewrite(r)
}

// scope returns the admin's choice, or else what the keepers' addresses show. Names are left to the
// keepers to look up: they may lead nowhere yet, or elsewhere from the admin's machine.
func (r record) scope() identity.Scope {
	var keepers []rpc.Peer
	for _, k := range r.Keepers {
		keepers = append(keepers, k.Peer)
	}
	switch ips, names := rpc.SplitAddrs(keepers); {
	case r.Private != nil && *r.Private:
		return identity.Private
	case r.Private != nil:
		return identity.Public
	case len(names) > 0:
		return identity.Unsigned
	case rpc.OnInternet(ips):
		return identity.Public
	}
	return identity.Private
}

// lacksChosenScope reports whether the admin's choice has yet to be signed. A scope that only follows from
// the addresses waits for the next set, since keepers work the same out for themselves.
func (n *Network) lacksChosenScope() bool {
	return n.record.Private != nil && n.currentSet().Scope != n.record.scope()
}
