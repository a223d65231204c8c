package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// MembersChangedError ends a keeper that must be made again, with the members of a newer set.
type MembersChangedError struct{ Set identity.SignedSet }

func (MembersChangedError) Error() string { return "the members have changed" }

// FollowSet takes the present and former members from the newest set, if that says where they are.
// A member that the settings already name keeps the addresses that they give it.
func (c *Config) FollowSet() error {
	set := c.Self.Trust().Set()
	if len(set.Addrs) == 0 {
		return nil
	}
	keepers := make([]quorum.Member, len(set.Addrs))
	for i, addr := range set.Addrs {
		peer, peerErr := config.ShiftPort(addr, 1)
		client, clientErr := config.ShiftPort(addr, 2)
		if err := errors.Join(peerErr, clientErr); err != nil && i < set.Members {
			return fmt.Errorf("set %d: %w", set.Number, err)
		}
		keepers[i] = quorum.Member{Peer: rpc.Peer{ID: set.Keepers[i], Addr: addr}, PeerAddr: peer, ClientAddr: client}
		if at := slices.IndexFunc(c.Members, func(m quorum.Member) bool { return m.Peer.ID == set.Keepers[i] }); at >= 0 {
			keepers[i] = c.Members[at]
		}
	}
	c.Members, c.Former = keepers[:set.Members], nil
	for _, f := range set.Former {
		former := quorum.FormerMembers{Until: f.Until, Count: f.Count}
		for _, i := range f.Left {
			former.Keepers = append(former.Keepers, keepers[i].Peer)
		}
		c.Former = append(c.Former, former)
	}
	return nil
}

// missedChange reports whether [Config.FollowSet] would find a later change of members in a set. The former
// members may then have writes that this keeper's disk lacks, even if the present ones are those that it knows.
func (c *Config) missedChange(set identity.Set) bool {
	var known uint64
	for _, f := range c.Former {
		known = max(known, f.Until)
	}
	return len(set.Addrs) > 0 && slices.ContainsFunc(set.Former, func(f identity.FormerMembers) bool { return f.Until > known })
}

// MembersChanged returns a [MembersChangedError] if a keeper that has left etcd could run under the newest set.
func (c *Config) MembersChanged() error {
	if following := *c; following.FollowSet() != nil || following.CheckSet() != nil {
		return nil
	}
	return MembersChangedError{c.Self.Trust().SignedSet()}
}
