package rig

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

func (s *Swarm) Untrash() {
	order := identity.Sign(s.Network.Admin, api.UntrashOrder{Number: 1})
	_, err := api.Untrash.Do(s.Context(), rpctest.Client(s.T, s.Network.Admin), s.Keeper.Peer(), order)
	s.Must(err)
}

// These tests are of good slots on shelves that have no seat, or are in the trash.

func (s *Swarm) AwaitTrash(shelves int, hosts ...*Node) {
	s.Helper()
	s.Await("the trash", func() bool {
		return !slices.ContainsFunc(hosts, func(h *Node) bool { return len(s.FilesOn(h, ".trash")) != shelves })
	})
}

// HandOver has some holders lose their seats while they are away, and then hand their shelves over.
// It returns the file's holders.
func (s Stored) HandOver(old ...*Node) []*Node {
	Stop(old...)
	holders := s.AwaitWhole(s.F, old...)
	for _, h := range old {
		s.Start(h)
	}
	s.AwaitTrash(1, old...)
	return holders
}

// AgeTrash stops a host, and has what is in its trash seem eight days old at its next start.
func (s *Swarm) AgeTrash(h *Node) {
	h.Stop()
	for _, name := range s.FilesOn(h, ".trash") {
		stem, _, _ := strings.Cut(name, ".")
		s.Must(h.Files().Rename(name, fmt.Sprintf("%s.old.%d.trash", stem, 8*s.Deadline.Day()/time.Second)))
	}
}

// Steal has every holder drop its shelf for a successor that answers for them all, and is then gone.
// It takes a keeper's key and no host.
func (s Stored) Steal(key *identity.Self, id group.ID) {
	thief := rpctest.Start(s.T, s.Network.Anyone())
	asKeeper, slots := rpctest.Client(s.T, key), map[int]*slot.Stored{}
	entry, uploads := s.Encode(s.F.Data)
	for index := range s.Holders {
		upload, disk := bytes.NewReader(uploads[index]), make(keepertest.Disk, entry.Layout().Span())
		head, err := slot.ReadHead(upload, entry)
		s.Must(err)
		s.Must(slot.Write(disk, 0, head, index, upload))
		slots[index], err = slot.Open(bytes.NewReader(disk), 0)
		s.Must(err)
	}
	api.AskOtherShelves.Handle(thief.Server, func(context.Context, rpc.Caller, api.SuccessorRequest) ([]api.OtherSlots, error) { return nil, nil })
	api.AskSuccessor.Handle(thief.Server, func(context.Context, rpc.Caller, api.SuccessorRequest) ([]int64, error) { return nil, nil })
	api.ProveSuccessor.Handle(thief.Server, func(_ context.Context, _ rpc.Caller, req api.SuccessorRequest) (api.Answer, error) {
		drop, _ := req.Drop.Peek()
		proof, err := slots[drop.Label.Shelf.Index].Prove(req.Seed, 0)
		return api.Answer{Proofs: [][]byte{proof}}, err
	})
	for index, h := range s.Holders {
		label, err := s.Describe(h, group.ShelfID{Group: id, Index: index}).Label.Peek()
		s.Must(err)
		_, err = api.DropShelf.Do(s.Context(), asKeeper, h.Peer(), identity.Sign(key, api.Drop{Label: label, Successor: &thief.Peer}))
		s.Must(err)
		s.AwaitTrash(1, h)
	}
}

// These tests are of files that the catalog does not list, and whose last slots are in the trash.

// LeaveOnlyTrash has the first k holders hand their shelves over. It then stops them and all the file's holders.
func (s Stored) LeaveOnlyTrash() (old, holders []*Node) {
	s.AddHosts(s.Code.N)
	old = s.Holders[:s.Code.K]
	for i, h := range old {
		s.AwaitSealed(h, s.ShelfOf(s.F, i))
	}
	holders = s.HandOver(old...)
	Stop(holders...)
	Stop(old...)
	return old, holders
}

// WantTrashNeeded asks in the host's name, as its owner's command does, and as the host does before it frees the shelf.
func (s *Swarm) WantTrashNeeded(h *Node, shelf group.ShelfID) {
	s.Helper()
	s.Await("the catalog to be complete", func() bool {
		account, err := api.AccountOf.Do(s.Context(), rpctest.Client(s.T, h.Self), s.Keeper.Peer(), api.AccountRequest{Trashed: []group.ShelfID{shelf}})
		if err == nil && account.Complete && account.Needed != 1 {
			s.Errorf("the host's account is %+v", account)
		}
		return err == nil && account.Complete
	})
	if need := s.NeedOfTrash(h, shelf); need != api.Needed {
		s.Errorf("the host is told that its shelf has need %d, and so may free it", need)
	}
}

func (s *Swarm) NeedOfTrash(h *Node, shelf group.ShelfID) api.Need {
	s.Helper()
	needs, err := api.AskNeeded.Do(s.Context(), rpctest.Client(s.T, h.Self), s.Keeper.Peer(), []group.ShelfID{shelf})
	s.Must(err)
	return needs[0]
}

func (s *Swarm) IsPurgeable(cid slot.ContentID) bool {
	plan, err := api.ListPurgeable.Do(s.Context(), rpctest.Client(s.T, s.Network.Admin), s.Keeper.Peer(), nil)
	s.Must(err)
	return slices.ContainsFunc(plan.Items, func(item api.Purge) bool {
		return slices.ContainsFunc(item.Slots, func(p group.Place) bool { return p.Entry.CID == cid })
	})
}
