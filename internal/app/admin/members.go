package admin

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// FindKeeper returns the index of the keeper with a folder name, address or ID.
func (n *Network) FindKeeper(name string) (int, error) {
	var known []string
	for i, k := range n.record.Keepers {
		if k.isNamed(name) {
			return i, nil
		}
		known = append(known, k.folder()+" at "+k.Addr)
	}
	return 0, usagef("%q is none of this network's keepers: %s", name, strings.Join(known, ", "))
}

func (k keeper) isNamed(name string) bool {
	return name == k.folder() || name == k.ID.String() || name == k.ID.Short() || config.WithPort(name, config.KeeperPort) == k.Addr
}

// CheckHandedOver fails if the i-th keeper runs, and may have writes that new members have yet to get from it.
func (n *Network) CheckHandedOver(ctx context.Context, i int) error {
	k := n.record.Keepers[i]
	needed := func(f formerMembers) bool {
		return slices.Contains(f.Keepers, k.Peer) && len(f.Keepers)-1 <= f.Count/2
	}
	if !slices.ContainsFunc(n.record.Former, needed) || anyAnswers(ctx, n, api.Status, n.Invitation().Keepers...) || !anyAnswers(ctx, n, api.Hello, k.Peer) {
		return ctx.Err()
	}
	return rpc.Errorf(rpc.Unavailable, "the members have changed, and have no quorum yet, so %s may have the only copy of the catalog's last writes. "+
		"Nothing has changed: first start the old and new members, or stop this keeper to do without those writes", k.folder())
}

func anyAnswers[Reply any](ctx context.Context, n *Network, call rpc.Call[rpc.None, Reply], keepers ...rpc.Peer) bool {
	return slices.Contains(n.askEach(ctx, keepers, 1, asking(call)), nil)
}

func asking[Reply any](call rpc.Call[rpc.None, Reply]) nodeCall {
	return func(ctx context.Context, c *rpc.Client, keeper rpc.Peer) error {
		_, err := call.Do(ctx, c, keeper, rpc.None{})
		return err
	}
}

// RemoveKeeper takes the i-th keeper out of the network. If that was a member,
// the first plain keeper becomes one, and every keeper's settings change.
//
// It signs the next set, which the caller must announce. The key is not revoked,
// so the labels and seals that it signed still count until others replace them.
func (n *Network) RemoveKeeper(i int) error {
	r := n.record
	member := i < r.Members
	switch {
	case member && r.Members == 1:
		return usagef("%s is the only member, and has the only copy of the catalog: first go to three, with `holdfast keeper add` and `holdfast keeper members`", r.Keepers[i].folder())
	case i == 0 && r.Members == len(r.Keepers): // With fewer members it would still be one.
		return usagef("%s is a member, and no keeper is left to take its place: first run `holdfast keeper add`, and start that keeper", r.Keepers[i].folder())
	case member && r.Members == len(r.Keepers):
		return usagef("%s is a member, and no keeper is left to take its place: first run `holdfast keeper add`, or `holdfast keeper members` to have fewer", r.Keepers[i].folder())
	}
	r = r.withPending(func(p *pending) {
		p.Removed, p.Members = append(p.Removed, removedKeeper{r.Keepers[i], member}), p.Members || member
	})
	r.Keepers = slices.Delete(slices.Clone(r.Keepers), i, i+1)
	return n.rewrite(r)
}

// CheckFewerMembers fails if a count would leave fewer members, most of which do not answer. No later change could go on without them.
func (n *Network) CheckFewerMembers(ctx context.Context, count int) error {
	if count < 1 || count >= n.record.Members {
		return nil
	}
	var silent []string
	staying := n.Invitation().Keepers[:count]
	for i, err := range n.askEach(ctx, staying, count/2+1, asking(api.Hello)) {
		if err != nil {
			silent = append(silent, staying[i].Addr)
		}
	}
	if len(silent) <= count/2 {
		return nil
	}
	return rpc.Errorf(rpc.Unavailable, "the earliest keepers stay as members, and there is no answer from %s, so stores would stop. Nothing has changed: start it, "+
		"or replace it with `holdfast keeper add` and `holdfast keeper remove`, or give --offline if it will be back", strings.Join(silent, " or "))
}

// SetMembers makes the first so many keepers the members. It signs the next set, if that is a change.
func (n *Network) SetMembers(count int) error {
	r := n.record
	if count != r.Members {
		r = r.withPending(func(p *pending) { p.Members = true })
	}
	r.Members = count
	return n.rewrite(r)
}

// formerMembers are the members that a network had before some change, from which the new ones get the catalog.
type formerMembers struct {
	Until   uint64     `toml:"until_set"`
	Count   int        `toml:"count"`
	Keepers []rpc.Peer `toml:"keepers"` // those that are still keepers
}

// noteFormer records the members of the last set, if the next has others. It forgets keepers that have been removed.
func (r *record) noteFormer(last, next identity.Set) {
	var all []formerMembers
	add := func(until uint64, count int, was func(rpc.Peer) bool) {
		f := formerMembers{Until: until, Count: count}
		for _, k := range r.Keepers {
			if was(k.Peer) {
				f.Keepers = append(f.Keepers, k.Peer)
			}
		}
		// Whoever must hear the earlier of two equal lists must hear the later too.
		all = slices.DeleteFunc(all, func(old formerMembers) bool { return old.Count == count && slices.Equal(old.Keepers, f.Keepers) })
		if count > 0 { // Even if none is left: see [identity.Set.LeavesQuorum].
			all = append(all, f)
		}
	}
	for _, f := range r.Former {
		add(f.Until, f.Count, func(k rpc.Peer) bool {
			return slices.ContainsFunc(f.Keepers, func(old rpc.Peer) bool { return old.ID == k.ID })
		})
	}
	if old := last.Keepers[:last.Members]; !slices.Equal(old, next.Keepers[:next.Members]) {
		add(next.Number, len(old), func(k rpc.Peer) bool { return slices.Contains(old, k.ID) })
	}
	r.Former = all
}

// keepMembersOf takes over the former members of a set that is being overruled. Where this folder knows no majority of those,
// or of its members, the rest stay as plain keepers: they may have the catalog's last writes, and a removed keeper is not heard.
// One that this folder has removed stays out even so, as its key may be stolen. The set must not be in the record yet.
func (n *Network) keepMembersOf(theirs identity.Set) {
	isKnown := func(i uint) bool {
		return slices.ContainsFunc(n.record.Keepers, func(k keeper) bool { return k.ID == theirs.Keepers[i] })
	}
	wasKeeper := func(i uint) bool {
		return slices.ContainsFunc(n.record.Sets, func(signed identity.SignedSet) bool {
			set, _ := signed.Open(n.self.Network())
			return slices.Contains(set.Keepers, theirs.Keepers[i])
		})
	}
	keep := func(members []uint, count int) {
		unknown := slices.DeleteFunc(slices.Clone(members), isKnown)
		if len(members)-len(unknown) > count/2 {
			return
		}
		for _, i := range slices.DeleteFunc(unknown, wasKeeper) {
			before := n.record.Keepers
			if n.appendKeeper(rpc.Peer{ID: theirs.Keepers[i], Addr: theirs.Addrs[i]}); n.record.validate() != nil {
				n.record.Keepers = before // It has the address of one of this folder's keepers.
			}
		}
	}
	var members []uint
	for i := range min(theirs.Members, len(theirs.Addrs)) {
		members = append(members, uint(i))
	}
	keep(members, theirs.Members)
	for _, f := range theirs.Former {
		keep(f.Left, f.Count)
		former := formerMembers{Until: f.Until, Count: f.Count}
		for _, i := range f.Left {
			former.Keepers = append(former.Keepers, rpc.Peer{ID: theirs.Keepers[i], Addr: theirs.Addrs[i]})
		}
		n.record.Former = append(n.record.Former, former)
	}
	slices.SortStableFunc(n.record.Former, func(a, b formerMembers) int { return cmp.Compare(a.Until, b.Until) })
}

// describeFormer returns what a set must say for keepers to follow a change of members by themselves.
func (r record) describeFormer() (addrs []string, all []identity.FormerMembers) {
	named := 0
	for _, f := range r.Former {
		former := identity.FormerMembers{Until: f.Until, Count: f.Count}
		for i, k := range r.Keepers {
			if slices.Contains(f.Keepers, k.Peer) {
				former.Left, named = append(former.Left, uint(i)), max(named, r.Members, i+1)
			}
		}
		all = append(all, former)
	}
	for _, k := range r.Keepers[:named] {
		addrs = append(addrs, k.Addr)
	}
	return addrs, all
}

// rewrite makes r the record, and writes its set and each keeper's settings. A
// folder that has been moved to its machine is made again, without its key.
func (n *Network) rewrite(r record) error {
	if err := r.validate(); err != nil {
		return usagef("%v", err)
	}
	n.record = r
	n.signSet()
	all := make([]int, len(r.Keepers))
	for i := range all {
		all[i] = i
	}
	return n.publish(all...)
}
