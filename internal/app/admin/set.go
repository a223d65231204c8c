package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// announceTimeout is longer than a keeper waits for its hosts to save a set.
const announceTimeout = 20 * time.Second

// ErrNotAnnounced matches a failure to get the newest set to the swarm.
var ErrNotAnnounced = &rpc.Error{Code: rpc.Unavailable, Message: "the swarm has not confirmed the new set", Cause: "not_announced"}

// SetNumber returns the number of the newest set that this folder has signed.
func (n *Network) SetNumber() uint64 { return n.currentSet().Number }

func (n *Network) signedSet() identity.SignedSet {
	if len(n.record.Sets) == 0 {
		return nil
	}
	return n.record.Sets[len(n.record.Sets)-1]
}

func (n *Network) currentSet() identity.Set {
	set, _ := n.signedSet().Open(n.self.Network()) // Open has checked it, and Init begins with none.
	return set
}

// signSet signs the next set, if the last no longer describes the record, which must be valid.
func (n *Network) signSet() {
	last, next := n.currentSet(), n.describeSet()
	if !slices.Equal(next.Keepers, last.Keepers) || next.Members != last.Members || next.Code != last.Code || next.Deadline != last.Deadline ||
		next.Closed != last.Closed || lacksCodes(last, next) || !slices.Equal(next.RevokedInvitations, last.RevokedInvitations) ||
		!slices.Equal(next.Terms, last.Terms) || !next.Sides.Equal(last.Sides) || next.NoSides != last.NoSides || n.lacksChosenScope() ||
		n.changesEpoch(last, next) {
		n.signAfter(last.Number)
	}
}

func lacksCodes(set, of identity.Set) bool {
	return slices.ContainsFunc(of.EarlierCodes, func(code erasure.Code) bool { return !set.HasHadCode(code) })
}

// RecallCodes is [Network.CheckCurrent], and then signs the next set if the newest lacks a code of some earlier one. Release 0.1.0
// left out those of the sets that it overruled.
func (n *Network) RecallCodes(ctx context.Context) error {
	if !lacksCodes(n.currentSet(), n.describeSet()) {
		return n.CheckCurrent(ctx)
	} else if err := n.RequireCurrent(ctx); err != nil {
		return err
	}
	return n.rewrite(n.record)
}

func (n *Network) signAfter(number uint64) {
	set := n.describeSet()
	set.Number, set.Epoch = number+1, n.nextEpoch(n.currentSet(), set)
	n.record.noteFormer(n.currentSet(), set)
	set.Addrs, set.Former = n.record.describeFormer()
	for _, k := range n.record.Keepers[len(set.Addrs):] {
		set.OtherAddrs = append(set.OtherAddrs, k.Addr)
	}
	set.SameMembers = number > 0 && len(set.Former) == 0 && !n.currentSet().MayHaveHadOtherMembers()
	n.record.Sets = append(n.record.Sets, identity.SignSet(n.self, set))
}

func (n *Network) describeSet() identity.Set {
	network, _ := n.record.Settings.Network()
	set := identity.Set{Code: network.Code, Deadline: network.Deadline, Members: n.record.Members}
	set.Closed, set.RevokedInvitations = n.record.Closed, n.record.RevokedInvitations
	set.Sides, set.NoSides = n.record.Sides, n.record.NoSides
	set.Scope, set.Terms = n.record.scope(), n.record.Terms
	set.PartSize = int64(n.record.Settings.PartSize)
	for _, k := range n.record.Keepers {
		set.Keepers = append(set.Keepers, k.ID)
	}
	for _, signed := range n.record.Sets { // Files may have been stored under any of them, overruled or not.
		old, err := signed.Open(n.self.Network())
		for _, code := range append(old.EarlierCodes, old.Code) {
			if err == nil && !set.HasHadCode(code) {
				set.EarlierCodes = append(set.EarlierCodes, code)
			}
		}
	}
	return set
}

// CheckCurrent fails if the swarm obeys a set that another copy of this folder
// signed. The next set from this copy would undo that one's change, and could
// bring back a keeper that it removed. Keepers that do not answer are no error.
func (n *Network) CheckCurrent(ctx context.Context) error {
	return n.checkOwn(n.askForSet(ctx, 0).newest)
}

// ConfirmCurrent is [Network.CheckCurrent], but it also fails if no keeper answers.
func (n *Network) ConfirmCurrent(ctx context.Context) error {
	if s := n.askForSet(ctx, 1); s.hasSet() {
		return n.checkOwn(s.newest)
	}
	return rpc.Errorf(rpc.Unavailable, "no keeper answers, so nothing shows that %s is the newest copy of the network's folder, and an older one could bring "+
		"a removed keeper back. Nothing has changed: start a keeper, or give --offline if you are sure of this copy", n.dir)
}

// RequireCurrent is [Network.ConfirmCurrent] for a command that can do nothing without the keepers.
func (n *Network) RequireCurrent(ctx context.Context) error {
	if s := n.askForSet(ctx, 1); s.hasSet() {
		return n.checkOwn(s.newest)
	}
	return api.ErrNoKeeper
}

func (n *Network) checkOwn(newest *identity.Trust) error {
	if !n.isForeign(newest) {
		return nil
	}
	why := "has yet to take it: run this again, or"
	if n.foreign != nil {
		why = fmt.Sprintf("cannot take it, since %v. Mend that if you can, or", n.foreign.reason)
	}
	return usagef("the swarm obeys a set that another copy of %s signed, and this one %s use that copy. "+
		"As a last resort, `holdfast keeper announce --overrule` makes this one's keepers the network's", n.dir, why)
}

func (n *Network) isForeign(newest *identity.Trust) bool {
	return slices.ContainsFunc(newest.Set().RevokedInvitations, n.currentSet().Honours) ||
		newest.Set().Number > n.record.Overruled && !slices.ContainsFunc(n.record.Sets, newest.SignedSet().Equal)
}

// Overrule signs this folder's keepers and settings again, under a higher number
// than any that the keepers know of. The network stays closed if the other copy closed it, keeps that one's sides, with its code if they need it, and what that revoked stays revoked.
// Unless the admin accepts that, it refuses to go on without most of the members that may have the catalog.
func (n *Network) Overrule(ctx context.Context, acceptLoss bool) error {
	newest := n.askForSet(ctx, 1).newest
	if !n.isForeign(newest) {
		return nil
	}
	n.record.Overruled = newest.Set().Number
	n.record.Closed = n.record.Closed || newest.Set().Closed
	if sides := newest.Set().Sides; len(sides) > 0 {
		n.record.Sides, n.record.NoSides = sides, false
		if checkSides(sides, n.describeSet().Code) != nil {
			n.record.Settings = n.record.Settings.WithCode(newest.Set().Code).Pinned()
		}
	}
	n.record.revoke(newest.Set().RevokedInvitations...)
	last := max(n.record.Overruled, n.SetNumber())
	n.keepMembersOf(newest.Set())
	n.record.Sets = append(n.record.Sets, newest.SignedSet()) // to know its codes and its keepers' keys again
	n.signAfter(last)
	ours, theirs := n.currentSet(), newest.Set()
	if ours.LeavesQuorum(theirs) && !acceptLoss {
		return usagef("the catalog's last writes may be with members of set %d that this copy cannot keep: it has removed them, or does not know where they are, "+
			"or has other keepers at their addresses. Without them the catalog may be lost: files stay readable, but not_found ends for good, and names must be resumed. "+
			"Nothing has changed. Make this copy's keepers the members from the copy that signed that set, or give --yes to go on", theirs.Number)
	}
	return n.rewrite(n.record.withPending(func(p *pending) {
		p.Members = p.Members || !slices.Equal(ours.Keepers[:ours.Members], theirs.Keepers[:theirs.Members])
	}))
}

// Announce tries until a keeper confirms that hosts have saved the newest set, or
// ctx ends. Keepers that have just been removed are told too, so that they can
// pass it on to clients whose configs name no other.
func (n *Network) Announce(ctx context.Context) error {
	var removed []rpc.Peer
	for _, r := range n.pendingRemovals() {
		removed = append(removed, r.Keeper.Peer)
	}
	n.announceTo(ctx, othersTimeout, removed)
	for {
		err := n.AnnounceOnce(ctx)
		if !errors.Is(err, ErrNotAnnounced) || !pause.For(ctx, retryInterval) {
			return err
		}
	}
}

// AnnounceOnce is one try of [Network.Announce]. It tells every keeper, since any
// one of them might confirm falsely.
func (n *Network) AnnounceOnce(ctx context.Context) error {
	errs := n.announceTo(ctx, announceTimeout, n.Invitation().Keepers)
	if slices.ContainsFunc(errs, func(err error) bool { return rpc.CodeOf(err) == rpc.Conflict }) {
		if err := n.CheckCurrent(ctx); err != nil {
			return err
		}
	}
	if slices.Contains(errs, nil) {
		return nil
	}
	return fmt.Errorf("%w: %v", ErrNotAnnounced, errs[0])
}

func (n *Network) announceTo(ctx context.Context, timeout time.Duration, keepers []rpc.Peer) []error {
	return n.callEach(ctx, timeout, keepers, func(ctx context.Context, c *rpc.Client, keeper rpc.Peer) error {
		_, err := api.AnnounceSet.Do(ctx, c, keeper, n.signedSet())
		return cmp.Or(err, n.giveSecrets(ctx, c, keeper)) // A keeper with no quorum takes the set all the same.
	})
}
