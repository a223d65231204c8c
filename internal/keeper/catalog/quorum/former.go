package quorum

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// A majority of the new members need not have the last write of the old ones. So the first founding after a
// change also hears a majority of the old members, and takes the best log of all. An old member that is
// now a plain keeper offers its disk until then. journal/a-change-of-members.md has the reasoning.

// FormerMembers are the members that the network had before some change.
type FormerMembers struct {
	Until   uint64     // the number of the set that made the change
	Count   int        // how many they were
	Keepers []rpc.Peer // those that are still keepers
}

// lastChange returns the number of the set that made the present members, or zero if they are the first.
func (c Config) lastChange() (set uint64) {
	for _, f := range c.Former {
		set = max(set, f.Until)
	}
	return set
}

// WasMember reports whether this keeper was a member before some change, and so may have the best log.
func (c Config) WasMember() bool {
	return slices.ContainsFunc(c.Former, func(f FormerMembers) bool { return isAmong(f.Keepers, rpc.Peer{ID: c.Self.ID()}) })
}

func isAmong(keepers []rpc.Peer, k rpc.Peer) bool {
	return slices.ContainsFunc(keepers, func(other rpc.Peer) bool { return other.ID == k.ID })
}

// lastChange returns the latest change of members that some idle disk is known to have come through.
func (v view) lastChange() (set uint64) {
	for _, s := range v {
		if s.Phase == idle {
			set = max(set, s.Log.Term>>clockBits)
		}
	}
	return set
}

// unheard returns those of the former members that are not idle, if they could have committed a write that no idle one has.
// The view is of keepers. A keeper that has been removed is not waited for, since nothing that it said would count.
func (f FormerMembers) unheard(keepers []rpc.Peer, v view) (addrs []string) {
	heard := 0
	for i, k := range keepers {
		if !isAmong(f.Keepers, k) {
			continue
		} else if v[i].Phase == idle {
			heard++
		} else {
			addrs = append(addrs, k.Addr)
		}
	}
	if heard > f.Count/2 || f.Until <= v.lastChange() {
		return nil
	}
	return addrs
}

// withFormer adds the former members that may have a later log to a view of the members. It leaves out removed keepers.
func (n *Node) withFormer(ctx context.Context, members view) (keepers []rpc.Peer, v view) {
	keepers = n.cfg.peers()
	for _, f := range n.cfg.Former {
		for _, k := range f.Keepers {
			if f.Until > members.lastChange() && !isAmong(keepers, k) && !n.cfg.Self.Trust().Omits(k.ID) {
				keepers = append(keepers, k)
			}
		}
	}
	return keepers, slices.Concat(members, n.askEach(ctx, keepers[len(members):]))
}

// allowForFormer turns a verdict to found into what must be done first, if anything. The view is of keepers, members first.
func (n *Node) allowForFormer(founding verdict, keepers []rpc.Peer, v view) (_ verdict, awaited string) {
	for _, f := range n.cfg.Former {
		if addrs := f.unheard(keepers, v); len(addrs) > 0 && !n.cfg.Restored {
			return verdict{}, strings.Join(addrs, " or ")
		}
	}
	if v.count(func(s status) bool { return s.Phase == idle }) < len(v) {
		founding.haste = patiently
	}
	if best := v.best(); best != n.index {
		return verdict{step: inherit, from: best}, ""
	}
	return founding, ""
}

// noteWait records the addresses of the former members that are awaited, if any.
func (n *Node) noteWait(awaited string) {
	changed := n.awaited != awaited
	n.mu.Lock()
	n.awaited = awaited
	n.mu.Unlock()
	if changed && awaited != "" {
		n.log.Warn("waiting for former members", "why", n.Waiting())
	}
}

// Waiting returns an error that names the former members without which no cluster can be founded, or nil.
func (n *Node) Waiting() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.awaited == "" {
		return nil
	}
	return fmt.Errorf("the members have changed, and the catalog's last writes may be with %s: start those keepers, or if they run, copy their keeper.toml again and restart them. "+
		"If one is gone for good, take it out with `holdfast keeper remove`", n.awaited)
}

// inherit replaces our disk with a former member's better one, and leaves us idle.
func (n *Node) inherit(ctx context.Context, from rpc.Peer, its status) error {
	if err := n.download(ctx, from, copyRequest{Ticket: its.Nonce, Process: n.process}); err != nil {
		return fmt.Errorf("copy the catalog from %s: %w", from.Addr, err)
	} else if err := n.disk.swap(n.damaged); err != nil {
		return err
	}
	n.log.Info("took over a former member's log", "from", from.ID.Short(), "index", its.Log.Index)
	n.becomeIdle(ctx)
	return nil
}

// runFormer offers a former member's disk until the members have a quorum. It then erases
// the disk, which could otherwise pass for the catalog if the members lost theirs.
func (n *Node) runFormer(ctx context.Context) {
	n.becomeIdle(ctx)
	carriedOver := func(s status) bool { return s.Phase == led && s.Change >= n.cfg.lastChange() }
	for exists(n.disk.current()) && pause.For(ctx, n.cfg.Deadline.Election()) {
		if !slices.ContainsFunc(n.askEach(ctx, n.cfg.peers()), carriedOver) {
			continue
		}
		n.leaveCluster()
		if err := errors.Join(n.Failure(), n.disk.erase()); err != nil {
			n.log.Warn("cannot use the catalog that this keeper had as a member", "dir", n.cfg.Dir, "err", err)
		}
		n.becomeIdle(ctx)
		return
	}
}
