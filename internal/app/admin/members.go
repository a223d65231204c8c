package admin

import (
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/internal/config"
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
	case member && r.Members == len(r.Keepers):
		return usagef("%s is a member, and no keeper is left to take its place: first run `holdfast keeper add`, or `holdfast keeper members` to have fewer", r.Keepers[i].folder())
	}
	r = r.withPending(func(p *pending) {
		p.Removed, p.Members = append(p.Removed, removedKeeper{r.Keepers[i], member}), p.Members || member
	})
	r.Keepers = slices.Delete(slices.Clone(r.Keepers), i, i+1)
	return n.rewrite(r)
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
