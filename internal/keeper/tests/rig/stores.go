package rig

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/zeebo/blake3"
)

// BeginStore offers a new file. It returns what ends the store, or nil if the keeper is busy.
func (op ByHand) BeginStore(size int) (finish func() (stored bool)) {
	entry, slots := op.S.Encode(Random(size))
	offer, err := op.TryOffer(api.OfferRequest{Files: []slot.Entry{entry}})
	if rpc.CodeOf(err) == rpc.Busy {
		return nil
	}
	op.S.Must(err)
	return func() bool {
		op.Send(offer, slots, 0, 1, 2, 3)
		if _, err := api.BeginCommit.Do(op.S.Context(), op.C, op.S.Keeper.Peer(), offer.ID); err != nil {
			if !offer.Contested || !strings.Contains(err.Error(), "stores that are under way") {
				op.S.Errorf("a store that was sent got %v", err)
			}
			return false
		}
		if !op.Commit(offer).Stored {
			op.S.Error("an admitted store was not committed")
		}
		return true
	}
}

// HoldTickets has an operator take all the tickets that it can get at one keeper, and use none.
func (op ByHand) HoldTickets() {
	for range 40 {
		op.BeginStore(80 << 10)
	}
}

// StoreUpTo stores files one at a time until the keeper is busy, and returns how many it took.
func (op ByHand) StoreUpTo(files int) (stored int) {
	for ; stored < files; stored++ {
		finish := op.BeginStore(80 << 10)
		if finish == nil || !finish() {
			break
		}
	}
	return stored
}

// Encode returns a file's entry, and what each of its hosts is sent.
func (s *Swarm) Encode(data []byte) (slot.Entry, [][]byte) {
	uploads := make([][]byte, s.Code.N)
	head, err := slot.Encode(s.Code, bytes.NewReader(data), int64(len(data)), func(blocks [][]byte) error {
		for i, block := range blocks {
			uploads[i] = append(uploads[i], block...)
		}
		return nil
	})
	s.Must(err)
	for i := range uploads {
		uploads[i] = append(head.Encode(), uploads[i]...)
	}
	return head.Entry, uploads
}

// SpoilSlots overwrites a file's root wherever a shelf has it.
func (s *Swarm) SpoilSlots(e slot.Entry) {
	for _, h := range s.Hosts {
		for _, name := range s.ShelvesOn(h) {
			data, _ := disk.ReadFile(h.Files(), name, math.MaxInt64)
			if at := bytes.LastIndex(data, e.Root[:]); at >= shelf.SlotsAt {
				s.Overwrite(h, name, int64(at), make([]byte, len(e.Root)))
			}
		}
	}
}

// Offer returns a ticket, or word that the file is stored.
func (op ByHand) Offer(req api.OfferRequest) (reply api.OfferReply) {
	op.S.Helper()
	op.S.Await("a ticket", func() bool {
		var err error
		reply, err = op.TryOffer(req)
		return err == nil && !reply.MustWait()
	})
	return reply
}

// These tests are of how charges and quotas reach the witnesses when no store brings them.

func (s *Swarm) SetQuota(bytes int64) error {
	_, err := api.SetQuota.Do(s.Context(), rpctest.Client(s.T, s.Network.Admin), s.Keeper.Peer(), api.Quota{Operator: s.Operator.ID(), Bytes: bytes})
	return err
}

// OwnGroup is the size of a file that gets a group of its own in a new swarm.
const OwnGroup = 3 << 20

func (s *Swarm) Pack(content load.File) rogue.Encoded {
	encoded, err := rogue.Pack(s.Code, content)
	s.Must(err)
	return encoded
}

// PutUnchecked stores some slots as a client would that does not check its encoding.
func (s *Swarm) PutUnchecked(encoded rogue.Encoded) error {
	c := rogue.NewOver(rpctest.Dial(s.T), s.Afresh(s.Operator), []rpc.Peer{s.Keeper.Peer()})
	defer c.Close()
	var ticket rogue.Ticket
	s.Await("a ticket", func() bool {
		var err error
		ticket, err = c.Offer(s.Context(), encoded)
		return err == nil
	})
	if err := c.Send(s.Context(), ticket, encoded, s.Code.N); err != nil {
		return err
	}
	return c.Commit(s.Context(), ticket)
}

// RaiseK signs a set with a larger k, for the keeper's next start.
func (s *Swarm) RaiseK() {
	set, err := s.Set.Open(s.Network.Admin.Network())
	s.Must(err)
	code, err := erasure.NewCode(erasure.ReedSolomon, 5, 8)
	s.Must(err)
	set.Number, set.EarlierCodes, set.Code = set.Number+1, []erasure.Code{s.Code}, code
	s.Set, s.Code = identity.SignSet(s.Network.Admin, set), code
}

func (s *Swarm) NewFile(size int) File {
	data := Random(size)
	entry, _ := s.Encode(data)
	return File{entry.CID, data}
}

func (s *Swarm) WantNoStore() {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), time.Duration(s.Deadline))
	defer cancel()
	if _, err := s.Client.Put(ctx, bytes.NewReader(Random(10)), 10); client.CodeOf(err) != client.Unavailable {
		s.Fatalf("put: %v", err)
	}
	if r := s.AwaitWarning("old keepers"); r.Storing {
		s.Error("status says that stores are taken")
	}
}

const TestPart = 2 * erasure.StripeSize

func LargeFile(size int) File {
	data := Random(size)
	return File{blake3.Sum256(data), data}
}

// Level returns the nodes of f's tree that lie above so many bytes each.
func (f File) Level(size int) (nodes []byte) {
	for part := range slices.Chunk(f.Data, size) {
		node := merkle.Node(part, int64(len(nodes)/merkle.HashSize*size))
		nodes = append(nodes, node[:]...)
	}
	return nodes
}

func (s *Swarm) PackAs(entry slot.Entry, data []byte) rogue.Encoded {
	entry.Code, entry.Size = s.Code, int64(len(data))
	encoded, err := rogue.PackAs(entry, bytes.NewReader(data))
	s.Must(err)
	return encoded
}

func (s *Swarm) PackLevel(f File, size int) rogue.Encoded {
	return s.PackAs(slot.ListOfParts(TestPart), f.Level(size))
}

// StoreAsIs has another operator store some entries as they are.
func (s *Swarm) StoreAsIs(all ...rogue.Encoded) {
	s.Helper()
	c := rogue.NewOver(rpctest.Dial(s.T), s.Network.Operator(), []rpc.Peer{s.Keeper.Peer()})
	defer c.Close()
	for _, encoded := range all {
		s.Await("an entry to be acknowledged", func() bool {
			ticket, err := c.Offer(s.Context(), encoded)
			return err == nil && c.Send(s.Context(), ticket, encoded, s.Code.N) == nil && c.Commit(s.Context(), ticket) == nil
		})
	}
}

// Offer gets a ticket for a file, and sends nothing.
func (s *Swarm) Offer(data []byte) (f File, offer api.OfferReply) {
	entry, _ := s.Encode(data)
	c := rpctest.Client(s.T, s.Operator)
	s.Await("a ticket", func() bool {
		var err error
		offer, err = api.Offer.Do(s.Context(), c, s.Keeper.Peer(), api.OfferRequest{Files: []slot.Entry{entry}})
		return err == nil && !offer.MustWait()
	})
	return File{entry.CID, data}, offer
}

func (s *Swarm) Upload(f File, ticket identity.Signed[api.Ticket], hosts []rpc.Peer, indexes ...int) {
	_, slots := s.Encode(f.Data)
	c := rpctest.Client(s.T, s.Operator)
	for _, i := range indexes {
		_, err := api.PutSlot.Do(s.Context(), c, hosts[i], api.SlotUpload{Ticket: ticket, Index: i}, bytes.NewReader(slots[i]), int64(len(slots[i])))
		s.Must(err)
	}
}

// FailToCommit has the slots that were sent proved, which makes their hosts keep them.
func (s *Swarm) FailToCommit(offer api.OfferReply) {
	reply, err := api.Commit.Do(s.Context(), rpctest.Client(s.T, s.Operator), s.Keeper.Peer(), offer.ID)
	if s.Must(err); reply.Stored {
		s.Fatal("a store with missing slots was acknowledged")
	}
}

func (s *Swarm) PutAgain(f File) {
	_, err := s.Client.Put(s.Context(), bytes.NewReader(f.Data), int64(len(f.Data)))
	s.Must(err)
}

// StoreFalseCopy stores f with one byte changed, under f's content ID and tree.
func (s *Swarm) StoreFalseCopy(f File) {
	p, err := rogue.FalseCopy(s.Code, f.Data, erasure.StripeSize)
	s.Must(err)
	forger := rogue.NewOver(rpctest.Dial(s.T), s.Network.Operator(), []rpc.Peer{s.Keeper.Peer()})
	defer forger.Close()
	s.Await("the false copy to be stored", func() bool { return forger.Store(s.Context(), p) == nil })
}

// PutMiscoded sends a file whose slots are noise from the given index on. The commit is refused, but
// the hosts keep what they have proved, so the file is listed once its group is sealed.
func (s *Swarm) PutMiscoded(content load.File, from int) File {
	s.Helper()
	encoded := s.Pack(content).Falsify(from)
	if err := s.PutUnchecked(encoded); !errors.Is(err, rogue.ErrMismatch) {
		s.Fatalf("the commit of a miscoded file: %v", err)
	}
	return File{Cid: encoded.CID}
}

func (s *Swarm) WantNoAcknowledgement() error {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), time.Duration(s.Deadline))
	defer cancel()
	_, err := s.Client.Put(ctx, bytes.NewReader(Random(10)), 10)
	if client.CodeOf(err) != client.Unavailable {
		s.Fatalf("put: %v", err)
	}
	return err
}

// These tests are of the wait for hosts, and of the admin's word that ends it.

// MakeLarge stops the keeper, and tells the hosts that those without the file have a hundred seats each.
func (s Stored) MakeLarge(witnesses ...*Node) {
	s.Keeper.Stop()
	mark, seats := s.MarkOf(s.Spare[0]), map[identity.ID]int64{}
	for _, h := range s.Hosts {
		if seats[h.Self.ID()] = 100; slices.Contains(s.Holders, h) {
			seats[h.Self.ID()] = 1
		}
	}
	votes := map[identity.ID]int64{}
	for _, h := range witnesses {
		votes[h.Self.ID()] = 1
	}
	tally := api.SignedTally(identity.Sign(s.Keeper.Self,
		group.Tally{Signed: mark, Complete: mark, MostSeats: 1000, Holders: group.DrawHolders(seats), Witnesses: group.DrawHolders(votes)}))
	for _, h := range slices.Concat(s.Hosts, witnesses) {
		s.Tell(h, api.News{Mark: identity.Sign(s.Keeper.Self, mark), Tally: &tally})
	}
}
