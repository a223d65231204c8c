package rig

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// SplitCopies leaves each of two copies of a file with one slot, and the two with different indexes.
// It returns the hosts that it has stopped.
func SplitCopies(t *testing.T) (s *Swarm, f File, stopped []*Node) {
	s = NewSwarm(t)
	s.AddHost()
	s.AwaitGoodHosts()
	s.AddWitnesses()
	f = s.Put(1000)
	first := s.AwaitWhole(f)
	// The second copy goes to the other four hosts.
	Stop(first...)
	s.AwaitStatus("the first copy to be lost", func(r api.SwarmReport) bool { return r.SlotsLost == 4 })
	s.Put(2000) // so that the copies have different offsets
	s.PutAgain(f)
	second := s.AwaitWhole(f)
	Stop(second[1:]...)
	s.Start(first[1])
	return s, f, slices.Concat(first[:1], first[2:], second[1:])
}

// SlotOn returns a copy of a host's slot of a file, and the name of its shelf.
func (s *Swarm) SlotOn(h *Node, e slot.Entry) (name string, _ *slot.Stored) {
	s.Helper()
	for _, name := range s.ShelvesOn(h) {
		data, _ := disk.ReadFile(h.Files(), name, math.MaxInt64)
		for at := int64(shelf.SlotsAt); at < int64(len(data)); at += slot.Align {
			if stored, err := slot.Open(bytes.NewReader(data), at); err == nil && stored.Entry == e {
				return name, stored
			}
		}
	}
	s.Fatal("the host has no slot of the file")
	return "", nil
}

// RotByteAt changes one byte of the body of a host's slot of a file.
func (s *Swarm) RotByteAt(h *Node, e slot.Entry, at int64) {
	s.Helper()
	name, stored := s.SlotOn(h, e)
	var old [1]byte
	_, err := stored.Body().ReadAt(old[:], at)
	s.Must(err)
	s.Overwrite(h, name, stored.BodyAt()+at, []byte{^old[0]})
}

// Corrupt puts a liar at a host's address, with the real host behind it.
func (s *Swarm) Corrupt(h *Node, conduct liar.Conduct) { s.PutFrontOn(h).Proxy.Behave(conduct) }

// Plant has the first k holders of a group keep a file that nobody offered. They need
// no ticket to write to their own disks, but here one is the shortest way.
func (s *Swarm) Plant(f File, id group.ID, offset int64, holders []*Node) {
	entry, _ := s.Encode(f.Data)
	place, c := group.Place{Offset: offset, Entry: entry}, rpctest.Client(s.T, s.Operator)
	ticket := identity.Sign(s.Keeper.Self, api.Ticket{Group: id, Places: group.List{place}, Operator: s.Operator.ID()})
	for i, h := range holders[:s.Code.K] {
		s.Upload(f, ticket, slices.Repeat([]rpc.Peer{h.Peer()}, s.Code.N), i)
		_, err := api.Confirm.Do(s.Context(), c, h.Peer(), api.Confirmation{Shelf: group.ShelfID{Group: id, Index: i}, Places: group.List{place}})
		s.Must(err)
	}
}

// LeaveStrays has a key leave a shelf of the file's group on every free host. The key is then removed, and the first seat is lost.
func (s Stored) LeaveStrays(index int, code erasure.Code, withJunk bool) {
	id, thief := s.ShelfOf(s.F, 0), s.Network.Keeper()
	s.AwaitSealed(s.Holders[0], id)
	Stop(s.Keeper, s.Holders[0])
	id.Index = index
	for _, h := range s.Spare {
		_, err := AskAsKeeper(s.Swarm, api.OpenShelf, h, identity.Sign(thief, group.Label{Shelf: id, Code: code, Host: h.Self.ID()}))
		s.Must(err)
		if withJunk {
			s.PlantOn(h, id, thief)
		}
	}
	s.RemoveKey(thief, s.Holders[0])
	s.Start(s.Keeper)
}

// BlockRepair has a key leave the same junk on every free host, where the file's first slot must go, and under a label
// that claims to be from lost history. The key is then removed, and the first seat is lost.
func (s Stored) BlockRepair() (junk File) {
	id, thief, junk := s.ShelfOf(s.F, 0), s.Network.Keeper(), s.NewFile(1000)
	s.AwaitSealed(s.Holders[0], id)
	Stop(s.Keeper, s.Holders[0])
	for _, h := range s.Spare {
		_, err := AskAsKeeper(s.Swarm, api.OpenShelf, h, identity.Sign(thief, group.Label{Mark: group.Mark{Generation: 1}, Shelf: id, Code: s.Code, Host: h.Self.ID()}))
		s.Must(err)
		s.PlantAt(h, id, thief, junk, 0)
	}
	s.RemoveKey(thief, s.Holders[0])
	s.Start(s.Keeper)
	s.AwaitWarning("not yet repaired")
	if s.StillLost() == nil {
		s.Fatal("the junk holds up no repair")
	}
	return junk
}

// PlantOn has a host keep a slot of junk at the start of a shelf, on a ticket that a key signs.
func (s *Swarm) PlantOn(h *Node, id group.ShelfID, key *identity.Self) {
	s.PlantAt(h, id, key, s.NewFile(1000), 0)
}

func (s *Swarm) PlantAt(h *Node, id group.ShelfID, key *identity.Self, junk File, offset int64) group.Place {
	entry, _ := s.Encode(junk.Data)
	places := group.List{{Offset: offset, Entry: entry}}
	ticket := identity.Sign(key, api.Ticket{Group: id.Group, Places: places, Operator: s.Operator.ID()})
	s.Upload(junk, ticket, slices.Repeat([]rpc.Peer{h.Peer()}, s.Code.N), id.Index)
	_, err := api.Confirm.Do(s.Context(), rpctest.Client(s.T, s.Operator), h.Peer(), api.Confirmation{Shelf: id, Places: places})
	s.Must(err)
	return places[0]
}

// AddJunk has a key seal one honest shelf with 255 more rows, all of one file that nobody has. The
// key is removed once the catalog has listed them, and a holder of the true file then leaves.
func (s Stored) AddJunk(size int64) {
	s.LengthenList(func(_ *identity.Self, list group.List) group.List {
		for len(list) < 256 {
			list = append(list, group.Place{Offset: list.Contents().End, Entry: slot.Entry{Size: size, Code: s.Code}})
		}
		return list
	})
}
