package admin

import (
	"os"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/internal/config"
)

// FindKeeper returns the index of the keeper with a folder name, address or ID.
func (n *Network) FindKeeper(name string) (int, error) {
	var known []string
	for i, k := range n.record.Keepers {
		if name == k.folder() || name == k.ID.String() || name == k.ID.Short() || config.WithPort(name, config.KeeperPort) == k.Addr {
			return i, nil
		}
		known = append(known, k.folder()+" at "+k.Addr)
	}
	return 0, usagef("%q is none of this network's keepers: %s", name, strings.Join(known, ", "))
}

// RemoveKeeper takes the i-th keeper out of the network. If that was a member,
// the first plain keeper becomes one, and every keeper's settings change.
//
// It signs the next set, which the caller must announce. The key is not revoked,
// so the labels and seals that it signed still count until others replace them.
func (n *Network) RemoveKeeper(i int) error {
	r := n.record
	switch member := i < r.Members; {
	case member && r.Members == 1:
		return usagef("%s is the only member, and has the only copy of the catalog: first go to three, with `holdfast keeper add` and `holdfast keeper members`", r.Keepers[i].folder())
	case member && r.Members == len(r.Keepers):
		return usagef("%s is a member, and no keeper is left to take its place: first run `holdfast keeper add`, or `holdfast keeper members` to have fewer", r.Keepers[i].folder())
	}
	r.Keepers = slices.Delete(slices.Clone(r.Keepers), i, i+1)
	return n.rewrite(r)
}

// SetMembers makes the first so many keepers the members. It signs the next set, if that is a change.
func (n *Network) SetMembers(count int) error {
	r := n.record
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
	for i := range r.Keepers {
		if err := os.MkdirAll(n.KeeperDir(i), 0o700); err != nil {
			return err
		}
		if err := n.keeperConfig(i).Save(n.KeeperDir(i)); err != nil {
			return err
		}
	}
	return n.publish()
}
