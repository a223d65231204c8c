package rig

import (
	"errors"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// InTime returns an error unless something happens within the deadline of a loss.
func InTime(lost time.Time, happened func() bool) error {
	for ; time.Since(lost) <= TrueDeadline; time.Sleep(10 * time.Second) {
		if happened() {
			return nil
		}
	}
	return errors.New("the slot is still lost after a deadline")
}

func (s *Swarm) RefilledInTime(f File, lost time.Time, without ...*Node) error {
	return InTime(lost, func() bool { return s.IsWholeWithout(f, without...) })
}

// StandbysOf returns how many standbys the keeper tells a host that it has.
func (s *Swarm) StandbysOf(h *Node) int {
	account, err := api.AccountOf.Do(s.Context(), rpctest.Client(s.T, h.Self), s.Keeper.Peer(), api.AccountRequest{})
	s.Must(err)
	return account.Standbys
}

// CoverFor has the first seat's holder be away until another has the seat, and waits until its shelf is in its trash.
func (s Stored) CoverFor() (standby, cover *Node) {
	standby = s.Holders[0]
	standby.Stop()
	cover = s.AwaitWhole(s.F, standby)[0]
	s.Start(standby)
	s.AwaitTrash(1, standby)
	return standby, cover
}

// Replace stops the first seat's holder, and returns the next one, which must come within the deadline.
func (s Stored) Replace(holder *Node) *Node {
	s.Helper()
	holder.Stop()
	began := time.Now()
	next := s.AwaitWhole(s.F, holder)[0]
	if took := time.Since(began); took > time.Duration(s.Deadline) {
		s.Errorf("the repair took %v", took)
	}
	return next
}

// CopyAsThief has a key order a copy of the first seat's shelf on a host that has none.
func (s Stored) CopyAsThief(thief *identity.Self) (own *Node, id group.ShelfID) {
	own, id = s.Spare[0], s.ShelfOf(s.F, 0)
	s.AwaitSealed(s.Holders[0], id)
	_, err := AskAsKeeper(s.Swarm, api.OpenShelf, own, identity.Sign(thief, group.Label{Mark: s.MarkOf(own), Shelf: id, Code: s.Code, Host: own.Self.ID(), Assigned: true}))
	s.Must(err)
	_, err = AskAsKeeper(s.Swarm, api.CopySlots, own, api.CopyOrder{Shelf: id, Places: s.Describe(s.Holders[0], id).Places, From: s.Holders[0].Peer()})
	s.Must(err)
	s.AwaitTrash(1, own)
	return own, id
}

// InTime fails if some steps take over a deadline.
func (s *Swarm) InTime(what string, steps func()) {
	s.Helper()
	began := time.Now()
	if steps(); time.Since(began) > time.Duration(s.Deadline) {
		s.Errorf("%s took %v", what, time.Since(began))
	}
}
