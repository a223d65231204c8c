package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// errOwnWay is why a folder cannot take a set that may have been signed without knowledge of its own.
var errOwnWay = errors.New("this copy has made changes of its own")

// foreignSet is the newest set that [Network.CatchUp] has found, and the reason that it could not take it.
type foreignSet struct {
	newest *identity.Trust
	reason error
}

// CatchUp takes a newer set that another copy of the folder has signed, so that commands build on it. It asks the folder's
// keepers and hosts. It signs and writes nothing; see [Network.SaveCaughtUp].
//
// Most of that set's members must answer with it, or there could be a newer one yet, and it must undo nothing that this copy
// has done. Otherwise the folder stays as it is, and [Network.CheckCurrent] says why.
func (n *Network) CatchUp(ctx context.Context) (taken bool) {
	s := n.newSurvey()
	if s.askKeepersAndHosts(ctx); !n.isForeign(s.newest) {
		return false
	}
	err := s.askMembers(ctx)
	if err == nil {
		err = n.take(s.newest, s.addrOf)
	}
	if err != nil {
		n.foreign = &foreignSet{s.newest, err}
	}
	return err == nil
}

// SaveCaughtUp writes the set that [Network.CatchUp] has taken into the folder's files. The caller must have locked the folder.
func (n *Network) SaveCaughtUp() error { return n.rewrite(n.record) }

// take makes the record describe the newest set, unless it fails.
func (n *Network) take(newest *identity.Trust, addrOf func(identity.ID) string) error {
	theirs := newest.Set()
	if theirs.Number <= n.SetNumber() || n.Pending() || len(newest.Overruled()) > 0 || n.isUndoneBy(theirs) {
		return errOwnWay
	}
	r, err := n.record.withKeepersOf(theirs, addrOf)
	if err != nil {
		return err
	}
	r.Settings = r.Settings.WithCode(theirs.Code).Pinned()
	r.Settings.Proofs = proofsOf(theirs)
	r.Closed, r.RevokedInvitations, r.Sides, r.NoSides = theirs.Closed, theirs.RevokedInvitations, theirs.Sides, theirs.NoSides
	r.Terms = theirs.Terms
	if theirs.Scope != identity.Unsigned && theirs.Scope != r.scope() {
		r.Private = new(theirs.Scope == identity.Private)
	}
	r.Sets = append(slices.Clone(r.Sets), newest.SignedSet())
	r.Overruled = theirs.Number - 1 // The folder lacks the sets in between.
	if err := r.validate(); err != nil {
		return err
	} else if next := (&Network{self: n.self, record: r}); next.lacksChosenScope() || !sameChoices(next.describeSet(), theirs) {
		return errOwnWay // The next set would change something unasked.
	}
	n.record = r
	return nil
}

// isUndoneBy reports whether a set has a keeper that this folder has removed, honours an invitation that it has revoked, has an epoch that it has ended, or lacks one of its codes.
func (n *Network) isUndoneBy(theirs identity.Set) bool {
	ours := n.describeSet()
	removed := func(id identity.ID) bool { return n.wasKeeper(id) && !slices.Contains(ours.Keepers, id) }
	return slices.ContainsFunc(theirs.Keepers, removed) || slices.ContainsFunc(ours.RevokedInvitations, theirs.Honours) ||
		lacksCodes(theirs, ours) || !theirs.HasHadCode(ours.Code) || n.hasEnded(theirs.Epoch)
}

// sameChoices reports whether two sets differ only in what follows from their history, or from the keepers' addresses.
func sameChoices(a, b identity.Set) bool {
	a.Number, a.EarlierCodes, a.Addrs, a.Former, a.SameMembers, a.Scope = b.Number, b.EarlierCodes, b.Addrs, b.Former, b.SameMembers, b.Scope
	a.Epoch, a.OtherAddrs = b.Epoch, b.OtherAddrs
	return bytes.Equal(codec.MustMarshal(a), codec.MustMarshal(b))
}

// withKeepersOf returns the record with a set's keepers, members and former members.
func (r record) withKeepersOf(set identity.Set, addrOf func(identity.ID) string) (record, error) {
	var keepers []keeper
	for _, id := range set.Keepers {
		k := keeper{Peer: rpc.Peer{ID: id, Addr: addrOf(id)}}
		if k.Addr == "" {
			return r, fmt.Errorf("its keeper %s has not started, so its address is unknown", id.Short())
		} else if i := slices.IndexFunc(r.Keepers, func(own keeper) bool { return own.ID == id }); i >= 0 {
			k.Number = r.Keepers[i].Number
		}
		keepers = append(keepers, k)
	}
	r.Keepers, r.Members, r.Former = keepers, set.Members, nil
	for _, f := range set.Former {
		former := formerMembers{Until: f.Until, Count: f.Count}
		for _, i := range f.Left {
			former.Keepers = append(former.Keepers, keepers[i].Peer)
		}
		r.Former = append(r.Former, former)
	}
	return r, nil
}
