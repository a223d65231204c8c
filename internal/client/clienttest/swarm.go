// Package clienttest is a small swarm for the tests of a client's parts. Those import it with a dot, from outside their packages.
package clienttest

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The swarm's code, and two sizes of file in bytes.
const (
	K, N  = 2, 5
	Small = 100 << 10
	Large = 3<<20 + 12345 // too large to be kept in memory with this code
)

// Swarm is real servers that play keepers and hosts. They behave well, until a
// test replaces a handler.
type Swarm struct {
	T       testing.TB
	Network rpctest.Network
	Set     identity.SignedSet
	Code    erasure.Code
	Signer  *identity.Self
	Keepers []*rpctest.Node
	Hosts   []*rpctest.Node // the first N are chosen unless avoided

	Lease, Silence time.Duration // long, unless the test is about them

	mu       sync.Mutex // for those below; see [Swarm.Lock]
	Alone    bool
	tickets  map[group.ID]*grant
	Slots    map[SlotKey]MemoryDisk
	Stored   map[client.ContentID][]api.Location
	Uploads  map[identity.ID]int
	Offers   []api.OfferRequest
	Abandons []api.AbandonRequest
	Renewals int
}

type grant struct {
	entry slot.Entry
	hosts []rpc.Peer
}

// SlotKey says where a slot is.
type SlotKey struct {
	Host  identity.ID
	Shelf group.ShelfID
}

// MemoryDisk holds one slot.
type MemoryDisk []byte

func (d MemoryDisk) WriteAt(p []byte, offset int64) (int, error) { return copy(d[offset:], p), nil }

// NewSwarm is [StartSwarm] for a test that may run beside others.
func NewSwarm(t *testing.T, keepers, hosts int) *Swarm {
	simtest.Parallel(t)
	return StartSwarm(t, keepers, hosts)
}

// StartSwarm starts servers that stop with the test.
func StartSwarm(t testing.TB, keepers, hosts int) *Swarm {
	code, err := erasure.NewCode(erasure.ReedSolomon, K, N)
	if err != nil {
		t.Fatal(err)
	}
	s := &Swarm{
		T: t, Network: rpctest.NewNetwork(), Code: code, Lease: Patient, Silence: Patient,
		tickets: map[group.ID]*grant{}, Slots: map[SlotKey]MemoryDisk{},
		Stored: map[client.ContentID][]api.Location{}, Uploads: map[identity.ID]int{},
	}
	s.Set = s.Network.Set(1, code, settings.DefaultDeadline)
	s.Signer = s.Network.Keeper()
	for range hosts {
		host := rpctest.Start(t, s.Network.Anyone())
		api.PutSlot.Handle(host.Server, s.PutSlot(host))
		api.Confirm.Handle(host.Server, s.Confirm(host))
		api.ReadShelf.Handle(host.Server, s.ReadShelf(host, nil))
		api.Echo.Handle(host.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, nil })
		s.Hosts = append(s.Hosts, host)
	}
	for range keepers {
		s.Keepers = append(s.Keepers, rpctest.Start(t, s.Network.Keeper()))
	}
	for _, k := range s.Keepers {
		api.Hello.Handle(k.Server, s.Hello)
		api.Offer.Handle(k.Server, s.Offer)
		api.Renew.Handle(k.Server, s.renew)
		api.BeginCommit.Handle(k.Server, func(context.Context, rpc.Caller, api.TicketID) (rpc.None, error) { return rpc.None{}, nil })
		api.Replace.Handle(k.Server, s.Replace)
		api.Commit.Handle(k.Server, s.Commit)
		api.Abandon.Handle(k.Server, s.Abandon)
		api.Lookup.Handle(k.Server, s.Lookup)
	}
	return s
}

// Client returns an operator's client that gives up quickly on a
// refusal, and with a host only if the test is about that.
func (s *Swarm) Client(stallTimeout time.Duration, opts ...client.Option) *client.Client {
	return s.ClientAs(s.Network.Operator(), stallTimeout, opts...)
}

// Timeouts that a test does not reach, and that it does.
const (
	Patient   = time.Minute
	Impatient = 400 * time.Millisecond
)

func (s *Swarm) ClientAs(self *identity.Self, stallTimeout time.Duration, opts ...client.Option) *client.Client {
	if _, err := self.Trust().Adopt(s.Set); err != nil {
		s.T.Fatal(err)
	}
	c := Connect(self, Peers(s.Keepers), append(opts, client.WithDialer(rpctest.Dial(s.T)))...)
	wiring.Of(c).Core.TimingOf = func(settings.Deadline) core.Timing {
		return core.Timing{
			Pause: 2 * time.Millisecond, Brief: 100 * time.Millisecond, Limit: time.Second,
			SlowHost: stallTimeout, Silence: s.Silence, Answer: time.Minute, Call: time.Minute, LateHost: time.Minute,
		}
	}
	s.T.Cleanup(func() { c.Close() })
	return c
}

func (s *Swarm) Invitation(keepers ...rpc.Peer) config.Invitation {
	return config.Invitation{Network: s.Network.Admin.Network(), Keepers: keepers, Set: s.Set}
}

// Ranked returns the keepers in the order in which they are offered cid.
func (s *Swarm) Ranked(cid client.ContentID) []*rpctest.Node {
	var nodes []*rpctest.Node
	for _, p := range api.NewKeepers(rpctest.Client(s.T, s.Signer), Peers(s.Keepers)).Ranked(cid[:]) {
		nodes = append(nodes, s.Keepers[slices.Index(Peers(s.Keepers), p)])
	}
	return nodes
}

// Lock returns the function that unlocks.
func (s *Swarm) Lock() func() {
	s.mu.Lock()
	return s.mu.Unlock
}

func (s *Swarm) Hello(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
	return api.Welcome{Set: s.Set, Keepers: Peers(s.Keepers)}, nil
}

func (s *Swarm) Offer(_ context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
	defer s.Lock()()
	s.Offers = append(s.Offers, req)
	for _, loc := range s.Stored[req.Files[0].CID] {
		if c := CopyAt(loc); !slices.ContainsFunc(c.Hosts, func(p rpc.Peer) bool { return slices.Contains(req.Avoid, p.ID) }) {
			return api.OfferReply{Outcomes: []api.Outcome{api.Stored}, Copies: []api.Copy{c}}, nil
		}
	}
	hosts := slices.DeleteFunc(Peers(s.Hosts), func(p rpc.Peer) bool { return slices.Contains(req.Avoid, p.ID) })
	if len(hosts) < N {
		return api.OfferReply{}, rpc.Errorf(rpc.Busy, "only %d hosts", len(hosts))
	}
	id := group.NewID()
	s.tickets[id] = &grant{req.Files[0], slices.Clone(hosts[:N])}
	return api.OfferReply{
		Outcomes: []api.Outcome{api.Ticketed},
		Ticket:   identity.Sign(s.Signer, api.Ticket{Group: id, Places: group.List{{Entry: req.Files[0]}}, Operator: from.ID}),
		ID:       api.TicketID{Group: id}, Hosts: hosts[:N], Lease: s.Lease, Alone: s.Alone,
	}, nil
}

func CopyAt(loc api.Location) api.Copy {
	c := api.Copy{Group: loc.Group, Places: group.List{loc.Place}}
	for _, source := range loc.Sources {
		c.Hosts = append(c.Hosts, source.Peer)
	}
	return c
}

func (s *Swarm) renew(context.Context, rpc.Caller, api.TicketID) (rpc.None, error) {
	defer s.Lock()()
	s.Renewals++
	return rpc.None{}, nil
}

func (s *Swarm) Replace(_ context.Context, _ rpc.Caller, req api.ReplaceRequest) (rpc.Peer, error) {
	defer s.Lock()()
	g := s.tickets[req.Ticket.Group]
	for _, spare := range Peers(s.Hosts[N:]) {
		if !slices.Contains(g.hosts, spare) {
			g.hosts[req.Index] = spare
			return spare, nil
		}
	}
	return rpc.Peer{}, rpc.Errorf(rpc.Busy, "no spare host")
}

func (s *Swarm) Commit(_ context.Context, _ rpc.Caller, id api.TicketID) (reply api.CommitReply, _ error) {
	defer s.Lock()()
	g := s.tickets[id.Group]
	loc := api.Location{Group: id.Group, Place: group.Place{Entry: g.entry}}
	for i, host := range g.hosts {
		if s.Slots[SlotKey{host.ID, group.ShelfID{Group: id.Group, Index: i}}] == nil {
			reply.Failed = append(reply.Failed, i)
		}
		loc.Sources = append(loc.Sources, api.Source{Index: i, Peer: host})
	}
	if reply.Stored = reply.Failed == nil; reply.Stored {
		s.Stored[g.entry.CID] = append(s.Stored[g.entry.CID], loc)
	}
	return reply, nil
}

func (s *Swarm) Abandon(_ context.Context, _ rpc.Caller, req api.AbandonRequest) (rpc.None, error) {
	defer s.Lock()()
	s.Abandons = append(s.Abandons, req)
	return rpc.None{}, nil
}

func (s *Swarm) Lookup(_ context.Context, _ rpc.Caller, req api.LookupRequest) (found []api.Whereabouts, _ error) {
	defer s.Lock()()
	for _, cid := range req.CIDs {
		found = append(found, api.Whereabouts{Locations: s.Stored[cid], Never: len(s.Stored[cid]) == 0})
	}
	return found, nil
}

type PutSlotFunc = func(context.Context, rpc.Caller, api.SlotUpload, io.Reader) (rpc.None, error)

func (s *Swarm) PutSlot(host *rpctest.Node) PutSlotFunc {
	return func(_ context.Context, _ rpc.Caller, req api.SlotUpload, body io.Reader) (none rpc.None, _ error) {
		ticket, err := req.Ticket.Peek()
		if err != nil {
			return none, err
		}
		head, err := slot.ReadHead(body, ticket.Places[0].Entry)
		if err != nil {
			return none, err
		}
		d := make(MemoryDisk, head.Layout().Span())
		if err := slot.Write(d, 0, head, req.Index, body); err != nil {
			return none, rpc.Errorf(rpc.Usage, "%v", err)
		}
		defer s.Lock()()
		s.Uploads[host.Peer.ID]++
		s.Slots[SlotKey{host.Peer.ID, group.ShelfID{Group: ticket.Group, Index: req.Index}}] = d
		return none, nil
	}
}

// Confirm proves the one slot that each shelf here has.
func (s *Swarm) Confirm(host *rpctest.Node) func(context.Context, rpc.Caller, api.Confirmation) (api.Answer, error) {
	return func(_ context.Context, _ rpc.Caller, q api.Confirmation) (api.Answer, error) {
		defer s.Lock()()
		stored, err := slot.Open(bytes.NewReader(s.Slots[SlotKey{host.Peer.ID, q.Shelf}]), 0)
		if err != nil {
			return api.Answer{}, rpc.Errorf(rpc.NotFound, "no such shelf")
		}
		proof, err := stored.Prove(q.Seed, 0)
		return api.Answer{Proofs: [][]byte{proof}}, err
	}
}

// ReadShelf serves a host's slots, without the stripes that lacks names.
func (s *Swarm) ReadShelf(host *rpctest.Node, lacks func(stripe int64) bool) func(context.Context, rpc.Caller, api.ReadRequest, io.Writer) error {
	return func(_ context.Context, _ rpc.Caller, req api.ReadRequest, w io.Writer) error {
		unlock := s.Lock()
		stored, err := slot.Open(bytes.NewReader(s.Slots[SlotKey{host.Peer.ID, req.Shelf}]), 0)
		unlock()
		if err != nil {
			return rpc.Errorf(rpc.NotFound, "no such shelf")
		}
		reply := make([]byte, len(api.Load{}))
		for _, span := range req.Spans {
			for i := span.From; i < span.To; i++ {
				var piece []byte
				if req.Form == api.Heads || lacks == nil || !lacks(i) {
					piece = pieceOf(stored, req.Form, i)
				}
				reply = append(binary.BigEndian.AppendUint32(reply, uint32(len(piece))), piece...)
			}
		}
		_, err = w.Write(reply)
		return err
	}
}

func pieceOf(stored *slot.Stored, form api.Form, stripe int64) []byte {
	var piece bytes.Buffer
	switch form {
	case api.Heads:
		head, _ := stored.Head()
		return head.Encode()
	case api.ProvedBlocks:
		_ = stored.WriteProved(&piece, stripe, stripe+1)
	default:
		from, to := stored.Entry.Layout().BodyRange(stripe, stripe+1)
		_, _ = piece.ReadFrom(io.NewSectionReader(stored.Body(), from, to-from))
	}
	return piece.Bytes()
}
