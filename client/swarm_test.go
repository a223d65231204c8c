package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

const (
	testK, testN = 2, 5
	small        = 100 << 10
	large        = 3<<20 + 12345 // too large to be kept in memory with this code
)

// swarm is real servers that play keepers and hosts. They behave well, until a
// test replaces a handler.
type swarm struct {
	t       testing.TB
	network rpctest.Network
	set     identity.SignedSet
	code    erasure.Code
	signer  *identity.Self
	keepers []*rpctest.Node
	hosts   []*rpctest.Node // the first testN are chosen unless avoided

	lease, silence time.Duration // long, unless the test is about them

	mu       sync.Mutex
	alone    bool
	tickets  map[group.ID]*grant
	slots    map[slotKey]memoryDisk
	stored   map[ContentID][]api.Location
	uploads  map[identity.ID]int
	offers   []api.OfferRequest
	abandons []api.AbandonRequest
	renewals int
}

type grant struct {
	entry slot.Entry
	hosts []rpc.Peer
}

type slotKey struct {
	host  identity.ID
	shelf group.ShelfID
}

type memoryDisk []byte

func (d memoryDisk) WriteAt(p []byte, at int64) (int, error) { return copy(d[at:], p), nil }

func newSwarm(t *testing.T, keepers, hosts int) *swarm {
	simtest.Parallel(t)
	return startSwarm(t, keepers, hosts)
}

func startSwarm(t testing.TB, keepers, hosts int) *swarm {
	code, err := erasure.NewCode(erasure.ReedSolomon, testK, testN)
	if err != nil {
		t.Fatal(err)
	}
	s := &swarm{
		t: t, network: rpctest.NewNetwork(), code: code, lease: patient, silence: patient,
		tickets: map[group.ID]*grant{}, slots: map[slotKey]memoryDisk{},
		stored: map[ContentID][]api.Location{}, uploads: map[identity.ID]int{},
	}
	s.set = s.network.Set(1, code, settings.DefaultDeadline)
	s.signer = s.network.Keeper()
	for range hosts {
		host := rpctest.Start(t, s.network.Anyone())
		api.PutSlot.Handle(host.Server, s.putSlot(host))
		api.Confirm.Handle(host.Server, s.confirm(host))
		api.ReadShelf.Handle(host.Server, s.readShelf(host, nil))
		api.Echo.Handle(host.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, nil })
		s.hosts = append(s.hosts, host)
	}
	for range keepers {
		s.keepers = append(s.keepers, rpctest.Start(t, s.network.Keeper()))
	}
	for _, k := range s.keepers {
		api.Hello.Handle(k.Server, s.hello)
		api.Offer.Handle(k.Server, s.offer)
		api.Renew.Handle(k.Server, s.renew)
		api.BeginCommit.Handle(k.Server, func(context.Context, rpc.Caller, api.TicketID) (rpc.None, error) { return rpc.None{}, nil })
		api.Replace.Handle(k.Server, s.replace)
		api.Commit.Handle(k.Server, s.commit)
		api.Abandon.Handle(k.Server, s.abandon)
		api.Lookup.Handle(k.Server, s.lookup)
	}
	return s
}

// client returns an operator's client that gives up quickly on a
// refusal, and with a host only if the test is about that.
func (s *swarm) client(stallTimeout time.Duration, opts ...Option) *Client {
	return s.clientAs(s.network.Operator(), stallTimeout, opts...)
}

const (
	patient   = time.Minute
	impatient = 400 * time.Millisecond
)

func (s *swarm) clientAs(self *identity.Self, stallTimeout time.Duration, opts ...Option) *Client {
	if _, err := self.Trust().Adopt(s.set); err != nil {
		s.t.Fatal(err)
	}
	c := newClient(self, peers(s.keepers), append(opts, WithDialer(rpctest.Dial(s.t)))...)
	c.timingOf = func(settings.Deadline) timing {
		return timing{
			pause: 2 * time.Millisecond, brief: 100 * time.Millisecond, limit: time.Second,
			slowHost: stallTimeout, silence: s.silence, answer: time.Minute, call: time.Minute, lateHost: time.Minute,
		}
	}
	s.t.Cleanup(func() { c.Close() })
	return c
}

func (s *swarm) invitation(keepers ...rpc.Peer) config.Invitation {
	return config.Invitation{Network: s.network.Admin.Network(), Keepers: keepers, Set: s.set}
}

// sleep holds up a handler, unless its caller hangs up.
func sleep(ctx context.Context, d time.Duration) error {
	pause.For(ctx, d)
	return ctx.Err()
}

func peers(nodes []*rpctest.Node) []rpc.Peer {
	var peers []rpc.Peer
	for _, n := range nodes {
		peers = append(peers, n.Peer)
	}
	return peers
}

// ranked returns the keepers in the order in which they are offered cid.
func (s *swarm) ranked(cid ContentID) []*rpctest.Node {
	var nodes []*rpctest.Node
	for _, p := range api.NewKeepers(rpctest.Client(s.t, s.signer), peers(s.keepers)).Ranked(cid[:]) {
		nodes = append(nodes, s.keepers[slices.Index(peers(s.keepers), p)])
	}
	return nodes
}

func (s *swarm) lock() func() {
	s.mu.Lock()
	return s.mu.Unlock
}

func (s *swarm) hello(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
	return api.Welcome{Set: s.set, Keepers: peers(s.keepers)}, nil
}

func (s *swarm) offer(_ context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
	defer s.lock()()
	s.offers = append(s.offers, req)
	for _, loc := range s.stored[req.Files[0].CID] {
		if c := copyAt(loc); !slices.ContainsFunc(c.Hosts, func(p rpc.Peer) bool { return slices.Contains(req.Avoid, p.ID) }) {
			return api.OfferReply{Outcomes: []api.Outcome{api.Stored}, Copies: []api.Copy{c}}, nil
		}
	}
	hosts := slices.DeleteFunc(peers(s.hosts), func(p rpc.Peer) bool { return slices.Contains(req.Avoid, p.ID) })
	if len(hosts) < testN {
		return api.OfferReply{}, rpc.Errorf(rpc.Busy, "only %d hosts", len(hosts))
	}
	id := group.NewID()
	s.tickets[id] = &grant{req.Files[0], slices.Clone(hosts[:testN])}
	return api.OfferReply{
		Outcomes: []api.Outcome{api.Ticketed},
		Ticket:   identity.Sign(s.signer, api.Ticket{Group: id, Places: group.List{{Entry: req.Files[0]}}, Operator: from.ID}),
		ID:       api.TicketID{Group: id}, Hosts: hosts[:testN], Lease: s.lease, Alone: s.alone,
	}, nil
}

func copyAt(loc api.Location) api.Copy {
	c := api.Copy{Group: loc.Group, Places: group.List{loc.Place}}
	for _, source := range loc.Sources {
		c.Hosts = append(c.Hosts, source.Peer)
	}
	return c
}

func (s *swarm) renew(context.Context, rpc.Caller, api.TicketID) (rpc.None, error) {
	defer s.lock()()
	s.renewals++
	return rpc.None{}, nil
}

func (s *swarm) replace(_ context.Context, _ rpc.Caller, req api.ReplaceRequest) (rpc.Peer, error) {
	defer s.lock()()
	g := s.tickets[req.Ticket.Group]
	for _, spare := range peers(s.hosts[testN:]) {
		if !slices.Contains(g.hosts, spare) {
			g.hosts[req.Index] = spare
			return spare, nil
		}
	}
	return rpc.Peer{}, rpc.Errorf(rpc.Busy, "no spare host")
}

func (s *swarm) commit(_ context.Context, _ rpc.Caller, id api.TicketID) (reply api.CommitReply, _ error) {
	defer s.lock()()
	g := s.tickets[id.Group]
	loc := api.Location{Group: id.Group, Place: group.Place{Entry: g.entry}}
	for i, host := range g.hosts {
		if s.slots[slotKey{host.ID, group.ShelfID{Group: id.Group, Index: i}}] == nil {
			reply.Failed = append(reply.Failed, i)
		}
		loc.Sources = append(loc.Sources, api.Source{Index: i, Peer: host})
	}
	if reply.Stored = reply.Failed == nil; reply.Stored {
		s.stored[g.entry.CID] = append(s.stored[g.entry.CID], loc)
	}
	return reply, nil
}

func (s *swarm) abandon(_ context.Context, _ rpc.Caller, req api.AbandonRequest) (rpc.None, error) {
	defer s.lock()()
	s.abandons = append(s.abandons, req)
	return rpc.None{}, nil
}

func (s *swarm) lookup(_ context.Context, _ rpc.Caller, req api.LookupRequest) (found []api.Whereabouts, _ error) {
	defer s.lock()()
	for _, cid := range req.CIDs {
		found = append(found, api.Whereabouts{Locations: s.stored[cid], Never: len(s.stored[cid]) == 0})
	}
	return found, nil
}

type putSlotFunc = func(context.Context, rpc.Caller, api.SlotUpload, io.Reader) (rpc.None, error)

func (s *swarm) putSlot(host *rpctest.Node) putSlotFunc {
	return func(_ context.Context, _ rpc.Caller, req api.SlotUpload, body io.Reader) (none rpc.None, _ error) {
		ticket, err := req.Ticket.Peek()
		if err != nil {
			return none, err
		}
		head, err := slot.ReadHead(body, ticket.Places[0].Entry)
		if err != nil {
			return none, err
		}
		d := make(memoryDisk, head.Layout().Span())
		if err := slot.Write(d, 0, head, req.Index, body); err != nil {
			return none, rpc.Errorf(rpc.Usage, "%v", err)
		}
		defer s.lock()()
		s.uploads[host.Peer.ID]++
		s.slots[slotKey{host.Peer.ID, group.ShelfID{Group: ticket.Group, Index: req.Index}}] = d
		return none, nil
	}
}

// confirm proves the one slot that each shelf here has.
func (s *swarm) confirm(host *rpctest.Node) func(context.Context, rpc.Caller, api.Confirmation) (api.Answer, error) {
	return func(_ context.Context, _ rpc.Caller, q api.Confirmation) (api.Answer, error) {
		defer s.lock()()
		stored, err := slot.Open(bytes.NewReader(s.slots[slotKey{host.Peer.ID, q.Shelf}]), 0)
		if err != nil {
			return api.Answer{}, rpc.Errorf(rpc.NotFound, "no such shelf")
		}
		proof, err := stored.Prove(q.Seed, 0)
		return api.Answer{Proofs: [][]byte{proof}}, err
	}
}

// readShelf serves a host's slots, without the stripes that lacks names.
func (s *swarm) readShelf(host *rpctest.Node, lacks func(stripe int64) bool) func(context.Context, rpc.Caller, api.ReadRequest, io.Writer) error {
	return func(_ context.Context, _ rpc.Caller, req api.ReadRequest, w io.Writer) error {
		unlock := s.lock()
		stored, err := slot.Open(bytes.NewReader(s.slots[slotKey{host.Peer.ID, req.Shelf}]), 0)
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

func randomFile(size int) []byte {
	data := make([]byte, size)
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(size))
	_, _ = rand.NewChaCha8(seed).Read(data)
	return data
}

func put(ctx context.Context, c *Client, data []byte) (ContentID, error) {
	return c.Put(ctx, bytes.NewReader(data), int64(len(data)))
}

// mustPut stores data, and checks that the keepers really committed it where the client says.
func (s *swarm) mustPut(c *Client, data []byte) ContentID {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), patient)
	defer cancel()
	var acked Copy
	cid, err := c.Put(ctx, bytes.NewReader(data), int64(len(data)), WithCopy(&acked))
	if err != nil {
		s.t.Fatalf("put: %v", err)
	}
	defer s.lock()()
	if len(s.stored[cid]) != 1 {
		s.t.Fatalf("the file was acknowledged with %d committed copies", len(s.stored[cid]))
	}
	want := copyAt(s.stored[cid][0])
	sameHost := func(id identity.ID, p rpc.Peer) bool { return id == p.ID }
	if acked.Group != want.Group || acked.Offset != want.Places[0].Offset || !slices.EqualFunc(acked.Hosts, want.Hosts, sameHost) {
		s.t.Fatalf("the client says %v, and the keeper has %v", acked, want)
	}
	return cid
}

func wantCode(t *testing.T, err error, want Code) {
	t.Helper()
	if got := CodeOf(err); got != want {
		t.Fatalf("got code %q (%v), want %q", got, err, want)
	}
}
