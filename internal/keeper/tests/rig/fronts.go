package rig

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

func (s *Swarm) RefuseRebuilds(hosts ...*Node) {
	for _, h := range hosts {
		api.Rebuild.Handle(s.PutFrontOn(h).Server, func(context.Context, rpc.Caller, api.RebuildOrder) (rpc.None, error) {
			return rpc.None{}, rpc.Errorf(rpc.Busy, "no room")
		})
	}
}

// Scratch is a slot in memory, for the length of one call.
type Scratch []byte

func (s Scratch) WriteAt(p []byte, at int64) (int, error) { return copy(s[at:], p), nil }

// RemakeSlot fetches a file, and encodes one of its slots again.
func (s *Swarm) RemakeSlot(ctx context.Context, reader *client.Client, cid client.ContentID, index int) (*slot.Stored, error) {
	var data bytes.Buffer
	if err := reader.Get(ctx, cid, &data); err != nil {
		return nil, err
	}
	entry, uploads := s.Encode(data.Bytes())
	upload, made := bytes.NewReader(uploads[index]), make(Scratch, entry.Layout().Span())
	head, err := slot.ReadHead(upload, entry)
	if err == nil {
		err = slot.Write(made, 0, head, index, upload)
	}
	if err != nil {
		return nil, err
	}
	return slot.Open(bytes.NewReader(made), 0)
}

// HoldNothing erases the disk of a holder of a swarm's only file. The host remembers its label and
// list. For each challenge and each read it fetches the file, as any reader may, and encodes it again.
// HoldNothing returns the count of the challenges that it has answered so.
func (s Stored) HoldNothing(index int) (answered *atomic.Int32) {
	h, id, cid := s.Holders[index], s.ShelfOf(s.F, index), s.F.Cid
	s.AwaitSealed(h, id)
	time.Sleep(s.Deadline.Grace()) // for the group to be indexed
	description := s.Describe(h, id)
	holdings, err := AskAsKeeper(s.Swarm, api.Inventory, h, api.InventoryRequest{})
	s.Must(err)
	h.Stop()
	s.Erase(h)

	anonymous := s.Network.Anyone()
	reader, f := s.ClientOf(anonymous), s.PutFrontOn(h)
	remake := func(ctx context.Context) (*slot.Stored, error) { return s.RemakeSlot(ctx, reader, cid, index) }
	answered = new(atomic.Int32)
	prove := func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
		made, err := remake(ctx)
		if err != nil {
			return api.Answer{}, err
		}
		proof, err := made.Prove(c.Seed, 0)
		if err == nil {
			proof = slot.Abridge(c.Form, made.Entry, index, c.Seed, 0, proof)
		}
		answer := api.Answer{Proofs: slices.Repeat([][]byte{proof}, len(c.Offsets))}
		if c.List {
			answer.List = c.ProveList(description.Places.Encode())
		}
		answered.Add(1)
		return answer, err
	}
	api.Prove.Handle(f.Server, prove)
	api.Verify.Handle(f.Server, prove)
	api.ReadShelf.Handle(f.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
		if from.ID == anonymous.ID() {
			return rpc.Errorf(rpc.Unavailable, "ask the others")
		}
		reply := gather.Reply{Self: h.Self, Slot: func(int64) (*slot.Stored, error) { return remake(ctx) }, Failed: func(int64, error) {}}
		return reply.Send(w, req)
	})
	api.Inventory.Handle(f.Server, func(context.Context, rpc.Caller, api.InventoryRequest) ([]api.Holding, error) { return holdings, nil })
	api.Describe.Handle(f.Server, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) { return description, nil })
	return answered
}

// These tests are of what k hosts of a group can do by adding a file to its list.

// Front stands at a host's address, and passes every call on to
// the real host. A test replaces the handlers of those that it lies in.
type Front struct {
	*rpc.Server
	Proxy  *liar.Host
	Real   rpc.Peer
	Client *rpc.Client // with the keeper's key
}

func (s *Swarm) PutFrontOn(h *Node, operators ...*identity.Self) Front {
	h.Stop()
	ip, _, _ := net.SplitHostPort(h.Addr)
	real := s.Start(&Node{Self: h.Self, Addr: net.JoinHostPort(ip, "0"), Run: h.Run})
	proxy := liar.New(liar.Config{Self: h.Self, Real: real.Addr, Dial: rpctest.Dial(s.T), Callers: append(operators, s.Keeper.Self, s.Operator)})
	s.Start(&Node{Addr: h.Addr, Run: proxy.Serve})
	return Front{proxy.Server(), proxy, real.Peer(), rpctest.Client(s.T, s.Keeper.Self)}
}

func (f Front) Read(ctx context.Context, _ rpc.Caller, req api.ReadRequest, w io.Writer) error {
	reply, err := api.ReadShelf.Do(ctx, f.Client, f.Real, req)
	if err != nil {
		return err
	}
	defer reply.Close()
	_, err = io.Copy(w, reply)
	return err
}

// ClaimEmptyCopy has a host say, some times over, that each of its shelves keeps a copy
// of f with no bytes: once under f's root, and once under another.
func (s *Swarm) ClaimEmptyCopy(f File, h *Node, times int) {
	entry, _ := s.Encode(f.Data)
	entry.Size = 0
	claims := group.List{{Offset: 1 << 30, Entry: entry}, {Offset: 1 << 30, Entry: entry}}
	claims[1].Entry.Root[0]++
	liar := s.PutFrontOn(h)
	api.Inventory.Handle(liar.Server, func(ctx context.Context, _ rpc.Caller, _ api.InventoryRequest) ([]api.Holding, error) {
		holdings, err := api.Inventory.Do(ctx, liar.Client, liar.Real, api.InventoryRequest{})
		for i := range holdings {
			holdings[i].Unlisted = len(claims)
		}
		return holdings, err
	})
	api.Describe.Handle(liar.Server, func(ctx context.Context, _ rpc.Caller, id group.ShelfID) (api.Description, error) {
		d, err := api.Describe.Do(ctx, liar.Client, liar.Real, id)
		d.Unlisted = slices.Repeat(claims, times)
		return d, err
	})
	time.Sleep(2 * time.Duration(s.Deadline)) // for the shelves to be sealed, and an inventory
}

// BlameAllForMismatch commits a ticket whose fingerprints disagree, and gives it back with every host named.
func (op ByHand) BlameAllForMismatch(offer api.OfferReply) {
	op.S.Helper()
	if reply := op.Commit(offer); reply.Mismatch == nil {
		op.S.Fatalf("a commit got %+v", reply)
	}
	req := api.AbandonRequest{Ticket: offer.ID}
	for i := range offer.Hosts {
		req.Failed = append(req.Failed, i)
	}
	_, err := api.Abandon.Do(op.S.Context(), op.C, op.S.Keeper.Peer(), req)
	op.S.Must(err)
}

// RefusePingsOf has a host fail the pings of each keeper for which cut reports true.
func (f Front) RefusePingsOf(cut func(identity.ID) bool) {
	api.Prove.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
		return api.Prove.Do(ctx, f.Client, f.Real, c) // The front lacks a second keeper's key.
	})
	f.OnPing(func(_ context.Context, from rpc.Caller, _ *api.PingReply) error {
		if cut(from.ID) {
			return errors.New("cut")
		}
		return nil
	})
}

// HideFromKeepers leaves a host answering other hosts' echoes, and no keeper's call.
func (s *Swarm) HideFromKeepers(h *Node) {
	h.Stop()
	front := rpctest.StartOn(s.T, h.Self, s.Listen(h), rpc.ServerOptions{})
	api.Echo.Handle(front.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, nil })
}

// WithholdOn has a host serve keepers and other hosts nothing of the reads that withheld accepts.
func (s *Swarm) WithholdOn(h *Node, withheld func(rpc.Caller, api.Span) bool) {
	f := s.PutFrontOn(h)
	api.ReadShelf.Handle(f.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
		for i, span := range req.Spans {
			if from.ID != s.Operator.ID() && withheld(from, span) {
				req.Spans[i].Root = [8]byte{} // so that the real host finds nothing
			}
		}
		return f.Read(ctx, from, req, w)
	})
}

// SayBusy has a host say in every ping that it can take no rebuild.
func (f Front) SayBusy() {
	f.OnPing(func(_ context.Context, _ rpc.Caller, reply *api.PingReply) error {
		reply.Spare = 0
		return nil
	})
}

func (f Front) RefuseRebuilds(err error) {
	api.Rebuild.Handle(f.Server, func(context.Context, rpc.Caller, api.RebuildOrder) (rpc.None, error) { return rpc.None{}, err })
}

// StallAfterNextProof has a host answer one more challenge of a shelf, and returns the time of that once it has come.
func (f Front) StallAfterNextProof(shelf group.ShelfID) *atomic.Pointer[time.Time] {
	var proved atomic.Pointer[time.Time]
	api.Prove.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
		if c.Shelf != shelf || proved.CompareAndSwap(nil, new(time.Now())) {
			return api.Prove.Do(ctx, f.Client, f.Real, c)
		}
		return api.Answer{}, errors.New("not now")
	})
	return &proved
}

// OnPing has f called before each ping is answered, with the reply, which it may change or withhold.
func (f Front) OnPing(edit func(context.Context, rpc.Caller, *api.PingReply) error) {
	for _, call := range []rpc.Call[api.PingRequest, api.PingReply]{api.Ping, api.PingForMark} {
		call.Handle(f.Server, func(ctx context.Context, from rpc.Caller, req api.PingRequest) (api.PingReply, error) {
			reply, err := call.Do(ctx, f.Client, f.Real, req)
			if err == nil {
				err = edit(ctx, from, &reply)
			}
			return reply, err
		})
	}
}

// OnRead has f called before each read is served, which it may delay or refuse.
func (f Front) OnRead(allow func(context.Context, rpc.Caller) error) {
	api.ReadShelf.Handle(f.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
		if err := allow(ctx, from); err != nil {
			return err
		}
		return f.Read(ctx, from, req, w)
	})
}

// RefuseShelves has hosts refuse labels until they are willing, as one does whose disk is read-only.
func (s *Swarm) RefuseShelves(hosts ...*Node) (willing *atomic.Bool) {
	willing = new(atomic.Bool)
	for _, h := range hosts {
		front := s.PutFrontOn(h)
		api.OpenShelf.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, label identity.Signed[group.Label]) (rpc.None, error) {
			if !willing.Load() {
				return rpc.None{}, rpc.Errorf(rpc.Busy, "this host is leaving")
			}
			return api.OpenShelf.Do(ctx, front.Client, front.Real, label)
		})
	}
	return willing
}

// RefuseTrash has hosts refuse to describe their trash until it is readable.
func (s *Swarm) RefuseTrash(hosts ...*Node) (readable *atomic.Bool) {
	readable = new(atomic.Bool)
	for _, h := range hosts {
		front := s.PutFrontOn(h)
		api.DescribeTrashed.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, id group.ShelfID) (api.Description, error) {
			if !readable.Load() {
				return api.Description{}, rpc.Errorf(rpc.Unavailable, "permission denied")
			}
			return api.DescribeTrashed.Do(ctx, front.Client, front.Real, id)
		})
	}
	return readable
}

// FailReads has every read of some hosts' disks fail until they are readable.
func (s *Swarm) FailReads(hosts ...*Node) (readable *atomic.Bool) {
	readable = new(atomic.Bool)
	for _, h := range hosts {
		h.Memory.Files.SetHook(func(op disktest.Op) error {
			if op == disktest.Read && !readable.Load() {
				return syscall.EIO
			}
			return nil
		})
	}
	return readable
}

// CountOrders counts the rebuilds that some hosts are given from now on.
func (s *Swarm) CountOrders(hosts []*Node) *atomic.Int32 {
	var orders atomic.Int32
	for _, h := range hosts {
		f := s.PutFrontOn(h)
		api.Rebuild.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, o api.RebuildOrder) (rpc.None, error) {
			orders.Add(1)
			return api.Rebuild.Do(ctx, f.Client, f.Real, o)
		})
	}
	return &orders
}
