package rig

import (
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// SignAgain has a key put its own label and seal on every shelf of the stored file, as if it had stored that
// file itself. The keeper is stopped.
func (s Stored) SignAgain(key *identity.Self) {
	for i, h := range s.Holders {
		s.AwaitSealed(h, s.ShelfOf(s.F, i))
	}
	id := s.ShelfOf(s.F, 0)
	s.Keeper.Stop()
	for i, h := range s.Holders {
		id.Index = i
		d := s.Describe(h, id)
		label, err := d.Label.Peek()
		s.Must(err)
		label.Mark, label.Order = s.MarkOf(h), label.Order+1
		label.Mark.Revision++
		_, err = AskAsKeeper(s.Swarm, api.OpenShelf, h, identity.Sign(key, label))
		s.Must(err)
		seal := identity.Sign(key, group.Seal{Mark: label.Mark, Group: id.Group, Contents: d.Places.Contents()})
		_, err = AskAsKeeper(s.Swarm, api.SealShelf, h, api.SealOrder{Index: i, Seal: seal, List: d.Places.Encode()})
		s.Must(err)
	}
}

func (s *Swarm) Revoke(keys ...identity.ID) {
	s.Await("the revocation", func() bool { return s.TryToRevoke(keys...) == nil })
}

func (s *Swarm) TryToRevoke(keys ...identity.ID) error {
	list := identity.Sign(s.Network.Admin, identity.Revocations{Keys: keys})
	_, err := api.Revoke.Do(s.Context(), rpctest.Client(s.T, s.Network.Admin), s.Keeper.Peer(), list)
	return err
}

// These tests are of a keeper's key that is revoked while a lost catalog has yet to hear the shelves that it signed.

// AwayFromRemoval has a key sign the file's shelves. Some of their hosts are then off while it is
// removed and the catalog is lost. If no tally is to name them, the catalog is lost again.
func (s Stored) AwayFromRemoval(away []*Node, tallied bool) (key identity.ID) {
	thief := s.Network.Keeper()
	s.SignAgain(thief)
	Stop(away...)
	s.RemoveKey(thief, away...)
	s.LoseCatalogWithout(away...)
	if !tallied {
		time.Sleep(s.Deadline.Grace()) // for the hosts in reach to be given a new tally
		s.LoseCatalogWithout()
	}
	time.Sleep(time.Duration(s.Deadline))
	return thief.ID()
}

func (s *Swarm) CheckRevocable(key identity.ID) error {
	_, err := api.CheckRevocable.Do(s.Context(), rpctest.Client(s.T, s.Network.Admin), s.Keeper.Peer(), key)
	return err
}

// RevokeWhileAway revokes the only key that signed for the file, while no keeper knows of its hosts. They then come back.
func (s Stored) RevokeWhileAway() {
	key := s.AwayFromRemoval(s.Holders, false)
	s.Must(s.CheckRevocable(key))
	s.Revoke(key)
	for _, h := range s.Holders {
		s.Start(h)
	}
}

// Remove announces a second set, without one keeper, to the first keeper alone.
func (s *Swarm) Remove(keeper *identity.Self) {
	s.Announce(s.Network.Set(2, s.Code, quorumtest.Deadline, keeper.ID()))
}

func (s *Swarm) Announce(set identity.SignedSet) {
	admin := rpctest.Client(s.T, s.Network.Admin)
	s.Await("the set to be confirmed", func() bool {
		_, err := api.AnnounceSet.Do(s.Context(), admin, s.Keeper.Peer(), set)
		return err == nil
	})
}

// LeaveWithRevokedLabel returns an error if an empty shelf of an unknown group, under a revoked keeper's label, keeps its host from leaving.
func (s Stored) LeaveWithRevokedLabel() error {
	h, key, shelf := s.Spare[0], s.Network.Keeper(), group.ShelfID{Group: group.NewID()}
	_, err := AskAsKeeper(s.Swarm, api.OpenShelf, h, identity.Sign(key, group.Label{Mark: s.MarkOf(h), Shelf: shelf, Code: s.Code, Host: h.Self.ID()}))
	s.Must(err)
	h.Stop()
	s.RemoveKey(key, h)
	s.Revoke(key.ID())
	h.Leaving = true
	s.Start(h)
	time.Sleep(time.Duration(s.Deadline))
	a, err := api.AccountOf.Do(s.Context(), rpctest.Client(s.T, h.Self), s.Keeper.Peer(), api.AccountRequest{Shelves: []group.ShelfID{shelf}})
	s.Must(err)
	if _, gone := AskAsKeeper(s.Swarm, api.Describe, h, shelf); rpc.CodeOf(gone) != rpc.NotFound && a.Superseded == 0 {
		return rpc.Errorf(rpc.Conflict, "an empty shelf keeps its host from leaving")
	}
	return nil
}
