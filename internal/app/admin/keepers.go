package admin

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// MemberPorts is how many ports in a row a member takes: its own, etcd's for
// the other members, and etcd's for all keepers.
const MemberPorts = 3

// usefulMembers is odd, since an even member adds a vote to wait for and no
// failure to survive, and at most five, since every write goes to all.
func usefulMembers(keepers int) int { return min(5, keepers-1+keepers%2) }

// AddKeeper makes the folder of a keeper that is no member, and returns its index.
// It signs the next set, which that keeper brings to the swarm if nobody has before.
func (n *Network) AddKeeper(addr string) (int, error) {
	i, key := len(n.record.Keepers), n.enrol(addr)
	if err := n.record.validate(); err != nil {
		n.record.Keepers = n.record.Keepers[:i]
		return 0, usagef("%v", err)
	}
	n.signSet()
	if err := config.SaveKey(n.KeeperDir(i), key); err != nil {
		return 0, err
	}
	n.record = n.record.withPending(func(p *pending) { p.Added = append(p.Added, n.record.Keepers[i]) })
	return i, n.publish(i)
}

// Change rewrites the settings in every keeper's folder, and signs the next set if
// it would differ. It is for a network whose keepers run from those very folders,
// and are all stopped.
func (n *Network) Change(settings config.Settings) error {
	r := n.record
	if settings.PartSize != r.Settings.PartSize {
		return usagef("the size of parts cannot change, or the files that are in parts could not be read")
	}
	if old := r.Settings; settings.Helpers == 0 && settings.Code == old.Code && settings.K == old.K && settings.N == old.N {
		settings.Helpers = old.Helpers
	}
	r.Settings = settings.Pinned()
	return n.rewrite(r)
}

func (n *Network) enrol(addr string) *identity.Self {
	key := n.self.Issue(identity.Keeper, identity.Grant{FirstSet: n.SetNumber() + 1})
	n.appendKeeper(rpc.Peer{ID: key.ID(), Addr: config.WithPort(addr, config.KeeperPort)})
	return key
}

// appendKeeper records a keeper under the next free folder name.
func (n *Network) appendKeeper(peer rpc.Peer) {
	k := keeper{peer, 1}
	for _, other := range n.record.Keepers {
		k.Number = max(k.Number, other.Number+1)
	}
	for exists(filepath.Join(n.dir, k.folder())) { // A removed keeper's may still be in use.
		k.Number++
	}
	n.record.Keepers = append(n.record.Keepers, k)
}

// keeperConfig returns the settings of the i-th keeper.
func (n *Network) keeperConfig(i int) config.Keeper {
	r := n.record
	k := config.Keeper{Addr: r.Keepers[i].Addr, Set: n.signedSet(), Settings: r.Settings}
	for j, member := range r.Keepers[:r.Members] {
		addrs, _ := r.addrs(j)
		k.Members = append(k.Members, config.Member{ID: member.ID, Addr: addrs[0], PeerAddr: addrs[1], ClientAddr: addrs[2]})
	}
	return k
}

// addrs returns every address that the i-th keeper takes.
func (r record) addrs(i int) (addrs []string, err error) {
	if host, _, err := config.SplitAddr(r.Keepers[i].Addr); err == nil && config.IsWildcard(host) {
		return nil, fmt.Errorf("%s names no machine: give the address at which others reach the keeper", r.Keepers[i].Addr)
	}
	addrs = make([]string, 1, MemberPorts)
	if i < r.Members {
		addrs = addrs[:MemberPorts]
	}
	for port := range addrs {
		if addrs[port], err = config.ShiftPort(r.Keepers[i].Addr, port); err != nil {
			return nil, err
		}
	}
	return addrs, nil
}

func (r record) validate() error {
	if len(r.Keepers) == 0 || len(r.Keepers) > identity.MaxKeepers {
		return fmt.Errorf("a network needs a keeper, and has at most %d", identity.MaxKeepers)
	}
	if r.Members < 1 || r.Members != usefulMembers(r.Members) || r.Members > len(r.Keepers) {
		return fmt.Errorf("%d of %d keepers cannot be the members: choose 1, 3 or 5, and no more than there are", r.Members, len(r.Keepers))
	}
	if err := r.Terms.Validate(); err != nil {
		return err
	}
	taken := map[string]bool{}
	for i := range r.Keepers {
		addrs, err := r.addrs(i)
		if err != nil {
			return err
		}
		for _, addr := range addrs {
			if taken[addr] {
				return fmt.Errorf("two keepers would use %s: a member also takes the two ports after its own", addr)
			}
			taken[addr] = true
		}
	}
	network, err := r.Settings.Network()
	if err != nil {
		return err
	} else if r.NoSides && len(r.Sides) > 0 {
		return errors.New("a network cannot have both sides and no_sides")
	}
	return checkSides(r.Sides, network.Code)
}
