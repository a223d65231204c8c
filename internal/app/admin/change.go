package admin

import (
	"os"
	"path/filepath"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A change of keepers has four steps, and its command may be killed after any of them:
//  1. The record is saved. The change has now happened.
//  2. The files that carry its set to other machines are written.
//  3. The swarm is told.
//  4. The admin is told, with what to do on the keepers' machines.
//
// The record says what is left, so that any later command can finish the change.

// pending is the changes of keepers that the admin has yet to be told of.
type pending struct {
	Added   []keeper        `toml:"added,omitempty"`
	Removed []removedKeeper `toml:"removed,omitempty"`
	Members bool            `toml:"members,omitempty"` // they have changed
}

type removedKeeper struct {
	Keeper keeper `toml:"keeper"`
	Member bool   `toml:"member"`
}

// RemovedKeeper is a keeper as it was before its removal.
type RemovedKeeper struct {
	rpc.Peer
	Dir    string
	Member bool
}

// withPending returns the record with one more change that is pending.
func (r record) withPending(note func(*pending)) record {
	var p pending
	if r.Pending != nil {
		p = *r.Pending
	}
	note(&p)
	r.Pending = &p
	return r
}

// Pending reports whether a change of keepers has yet to be announced and shown to the admin.
func (n *Network) Pending() bool { return n.record.Pending != nil }

// MembersChanged reports whether a pending change has changed the members.
func (n *Network) MembersChanged() bool { return n.Pending() && n.record.Pending.Members }

// PendingRemoval returns the keeper with a folder name, address or ID, if a pending change has removed it.
func (n *Network) PendingRemoval(name string) (RemovedKeeper, bool) {
	for _, r := range n.pendingRemovals() {
		if r.Keeper.isNamed(name) {
			return RemovedKeeper{r.Keeper.Peer, filepath.Join(n.dir, r.Keeper.folder()), r.Member}, true
		}
	}
	return RemovedKeeper{}, false
}

func (n *Network) pendingRemovals() []removedKeeper {
	if !n.Pending() {
		return nil
	}
	return n.record.Pending.Removed
}

// PendingAddition returns the index of the keeper at an address, if a pending change has added it.
func (n *Network) PendingAddition(addr string) (int, bool) {
	if n.Pending() {
		for _, k := range n.record.Pending.Added {
			if i, err := n.FindKeeper(k.ID.String()); err == nil && k.isNamed(addr) {
				return i, true
			}
		}
	}
	return 0, false
}

// EndChange records that the admin has been told of the pending changes.
func (n *Network) EndChange() error {
	if !n.Pending() {
		return nil
	}
	n.record.Pending = nil
	return n.saveRecord()
}

// publish saves the record, and then writes the invitations and the settings of some keepers. The record goes first, since
// a host or keeper brings the set in those files to the swarm, and a set that is not recorded seems to be another folder's.
func (n *Network) publish(keepers ...int) error {
	n.record.Unwritten = true
	if err := n.saveRecord(); err != nil {
		return err
	}
	for _, i := range keepers {
		if err := os.MkdirAll(n.KeeperDir(i), 0o700); err != nil {
			return err
		}
		if err := n.keeperConfig(i).Save(n.KeeperDir(i)); err != nil {
			return err
		} else if err := n.writeSecrets(i); err != nil {
			return err
		}
	}
	if err := n.writeInvitations(); err != nil {
		return err
	}
	n.record.Unwritten = false
	return n.saveRecord()
}

// FinishWrites writes the files that a command did not get to, if any. The caller must have locked the folder.
func (n *Network) FinishWrites() error {
	if err := n.writeObserver(); err != nil || !n.record.Unwritten {
		return err
	}
	n.resumed = true
	return n.rewrite(n.record)
}

const recordComment = "A Holdfast network. Its key is beside this file: keep both safe, and a copy too."

func (n *Network) saveRecord() error {
	return config.Save(recordFile(n.dir), recordComment, n.record)
}
