package gather

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/latency"
)

const (
	kib  = 1 << 10
	mib  = 1 << 20
	mbit = 1e6 / 8
)

// swarm is one group's hosts on a simulated network, under a fake clock. The
// hosts run the real [Reply] over real slots.
type swarm struct {
	t      testing.TB
	code   erasure.Code
	files  [][]byte
	places group.List
	hosts  []*host
	down   link          // our own
	delay  time.Duration // a round trip
	// roomEvery is how often our own link has room for one more of a rebuild's requests.
	roomEvery time.Duration
	*Gatherer

	mu         sync.Mutex
	roomAt     time.Time
	requests   []api.ReadRequest
	complaints []api.Complaint
}

// host is honest until a test says otherwise.
type host struct {
	full bool // it says that its link is
	api.Source
	self   *identity.Self
	shelf  *memShelf
	up     link
	load   int
	saidUp int64 // its link, by its own word
	dead   bool  // refuses connections
	silent bool  // drops packets
	// lag is added to the round trip of each of its replies.
	lag time.Duration
	// sharesLag is added to that of a reply of shares, as by a queue of rebuilders.
	sharesLag time.Duration
	// turnWait is how long it keeps a request for shares queued, and says so.
	turnWait time.Duration
	// diskWait passes between its answer and the first piece of a long reply.
	diskWait time.Duration
	// lie may change a piece, or return nil to withhold it.
	lie func(req api.ReadRequest, offset, stripe int64, piece []byte) []byte
	// unsigned has a liar keep the signature of the true shares.
	unsigned bool
	// hangAfter is the bytes that it sends in all before it hangs, if positive.
	hangAfter int
	// busyUntil is when it stops saying that it is handing its shelf over.
	busyUntil time.Time

	sent, failed int // under swarm.mu
}

// simulate runs a test under each code, with 24 hosts that hold files of these sizes.
func simulate(t *testing.T, sizes []int, test func(*testing.T, *swarm)) {
	simulateUnder(t, slices.Concat(flatShapes, laneShapes), sizes, test)
}

var (
	// flatShapes keep their blocks end to end. Those of the last are padded, and so end inside a leaf.
	flatShapes = []erasure.Code{{Kind: erasure.ReedSolomon, D: 8}, {Kind: erasure.Regenerating, D: 15}, {Kind: erasure.Regenerating, D: 16}}
	laneShapes = []erasure.Code{{Kind: erasure.Lanes, D: 16}}
)

func simulateUnder(t *testing.T, shapes []erasure.Code, sizes []int, test func(*testing.T, *swarm)) {
	t.Parallel()
	for _, shape := range shapes {
		simulateAlone(t, shape, sizes, test)
	}
}

func simulateAlone(t *testing.T, shape erasure.Code, sizes []int, test func(*testing.T, *swarm)) {
	t.Run(fmt.Sprint(shape.Kind, shape.D), func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			code, err := erasure.Code{Kind: shape.Kind, K: cmp.Or(shape.K, 8), N: cmp.Or(shape.N, 24)}.WithHelpers(shape.D)
			must(t, err)
			s := newSwarm(t, code)
			s.forget()
			for _, size := range sizes {
				s.store(size, nil)
			}
			test(t, s)
			s.settle()
			if n := s.inflow.requests.Load(); n != 0 {
				t.Errorf("%d requests were left running", n)
			}
		})
	})
}

func newSwarm(t testing.TB, code erasure.Code) *swarm {
	s := &swarm{t: t, code: code, delay: time.Millisecond, down: link{rate: 1000 * mbit}}
	for i := range code.N {
		s.addHost(i, &memShelf{index: i})
	}
	return s
}

func (s *swarm) addHost(index int, shelf *memShelf) *host {
	h := &host{shelf: shelf, up: link{rate: 100 * mbit}}
	h.self = identity.NewAnyone(identity.Network{})
	h.Index, h.Peer.ID = index, h.self.ID()
	s.hosts = append(s.hosts, h)
	return h
}

// number returns a host's place in s.hosts.
func (s *swarm) number(id identity.ID) int {
	return slices.IndexFunc(s.hosts, func(h *host) bool { return h.Peer.ID == id })
}

// forget gives the swarm a gatherer that knows nothing, and clears the counts.
func (s *swarm) forget() {
	s.recount()
	s.Gatherer = over(s, new(latency.Tracker), Options{Lender: &lender{free: MaxBorrowed}, Complain: func(c api.Complaint) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.complaints = append(s.complaints, c)
	}})
}

// forgetHosts leaves the gatherer with only what it knows of its own link.
func (s *swarm) forgetHosts() {
	s.peers = new(latency.Tracker)
	s.peers.NoteRoundTrip(identity.ID{}, time.Now().Add(-s.delay))
	s.scores = scores{peers: s.peers, hosts: map[identity.ID]*hostScore{}}
}

func (s *swarm) recount() {
	s.settle()
	s.requests, s.complaints = nil, nil
	for _, h := range s.hosts {
		h.sent = 0
	}
}

// settle waits until every delayed complaint has been made.
func (s *swarm) settle() {
	time.Sleep(3 * complaintDelay)
	synctest.Wait()
}

// store adds a file to every shelf. spoil may change its slots, or its head,
// before the root is computed, as a dishonest operator could.
func (s *swarm) store(size int, spoil func(head *slot.Head, bodies [][]byte)) int {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(len(s.files)), byte(len(s.files) >> 8)}).Read(data)
	bodies := make([][]byte, s.code.N)
	for i := range bodies {
		bodies[i] = make([]byte, 0, slot.Entry{Code: s.code, Size: int64(size)}.Layout().Body())
	}
	head, err := slot.Encode(s.code, bytes.NewReader(data), int64(size), func(blocks [][]byte) error {
		for i, block := range blocks {
			bodies[i] = append(bodies[i], block...)
		}
		return nil
	})
	must(s.t, err)
	if spoil != nil {
		spoil(&head, bodies)
		reroot(&head, bodies)
	}
	place := group.Place{Entry: head.Entry}
	if len(s.places) > 0 {
		place.Offset = s.places[len(s.places)-1].End()
	}
	for i, body := range bodies {
		must(s.t, slot.Write(s.hosts[i].shelf, place.Offset, head, i, bytes.NewReader(body)))
	}
	s.files, s.places = append(s.files, data), append(s.places, place)
	return len(s.files) - 1
}

// reroot commits a head to other bodies, following docs/format.md.
func reroot(head *slot.Head, bodies [][]byte) {
	var roots []byte
	for i, body := range bodies {
		head.Roots[i], _ = head.Layout().SlotRoot(body)
		roots = append(roots, head.Roots[i][:]...)
	}
	claim := head.Entry.Append(nil)[:slot.EntrySize-merkle.HashSize]
	rootsHash, treeHash := merkle.Sum(roots), merkle.Sum(head.Tree)
	head.Root = merkle.Sum(slices.Concat([]byte("holdfast root v1"), claim, rootsHash[:], treeHash[:]))
}

// rot flips a bit in the middle of one block on a shelf, in a leaf that is its own. In a tile it
// flips one in each symbol, whose leaves other blocks share.
func (s *swarm) rot(shelf *memShelf, file int, stripe int64) {
	stored, err := shelf.Slot(s.places[file].Offset)
	must(s.t, err)
	for _, r := range stored.Entry.Layout().BlockRanges(stripe) {
		shelf.bytes[stored.BodyAt()+r.From+r.Len()/2] ^= 1
	}
}

// lose wipes one slot from a shelf.
func (s *swarm) lose(shelf *memShelf, file int) {
	clear(shelf.bytes[s.places[file].Offset:s.places[file].End()])
}

func (s *swarm) sources() (sources []api.Source) {
	for _, h := range s.hosts {
		sources = append(sources, h.Source)
	}
	return sources
}

// sent returns the bytes that some hosts have sent.
func (s *swarm) sent(hosts ...*host) (n int) {
	s.settle()
	for _, h := range hosts {
		n += h.sent
	}
	return n
}

// accused returns the hosts complained of with a finding, by their number.
func (s *swarm) accused(finding api.Finding) (hosts []int) {
	s.settle()
	for _, c := range s.complaints {
		if c.Finding == finding {
			hosts = append(hosts, s.number(c.Host))
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

var errRefused = errors.New("connection refused")

func (s *swarm) reach(ctx context.Context, h *host) error {
	if h.silent {
		<-ctx.Done()
	}
	if err := sleep(ctx, s.delay+h.lag); err != nil || !h.dead {
		return err
	}
	return errRefused
}

func (*swarm) name() identity.Network { return identity.Network{} }

type whenQueuedKey struct{}

func (*swarm) whenQueued(ctx context.Context, f func()) context.Context {
	return context.WithValue(ctx, whenQueuedKey{}, f)
}

func sayQueued(ctx context.Context) { ctx.Value(whenQueuedKey{}).(func())() }

func (s *swarm) awaitRoom(ctx context.Context, _ int64) (func(), error) {
	s.mu.Lock()
	wait := max(time.Until(s.roomAt), 0) + s.roomEvery
	s.roomAt = time.Now().Add(wait)
	s.mu.Unlock()
	return func() {}, sleep(ctx, wait)
}

func (s *swarm) answers(ctx context.Context, peer rpc.Peer) bool {
	return s.reach(ctx, s.hosts[s.number(peer.ID)]) == nil
}

func (s *swarm) load(ctx context.Context, peer rpc.Peer) (api.Load, error) {
	h := s.hosts[s.number(peer.ID)]
	return h.ownLoad(), s.reach(ctx, h)
}

func (h *host) ownLoad() api.Load {
	if h.full {
		return api.NewLoad(h.load, h.saidUp).Filled()
	}
	return api.NewLoad(h.load, h.saidUp)
}

func (s *swarm) read(ctx context.Context, peer rpc.Peer, req api.ReadRequest) (io.ReadCloser, error) {
	h := s.hosts[s.number(peer.ID)]
	s.mu.Lock()
	s.requests = append(s.requests, req)
	s.mu.Unlock()
	asked, peers := time.Now(), s.peers
	if err := s.reach(ctx, h); err != nil {
		return nil, err
	} else if req.Form == api.Shares && h.sharesLag > 0 && sleep(ctx, h.sharesLag) != nil {
		return nil, ctx.Err()
	}
	if req.Form == api.Shares && h.turnWait > 0 {
		if sayQueued(ctx); sleep(ctx, h.turnWait) != nil {
			return nil, ctx.Err()
		}
	}
	if h.shelf == nil {
		return nil, rpc.Errorf(rpc.NotFound, "no such shelf")
	} else if time.Now().Before(h.busyUntil) {
		return nil, api.ErrHandingOver
	}
	var out flushed
	reply := Reply{Self: h.self, Slot: h.shelf.Slot, Load: h.ownLoad(), Permitted: true, Failed: func(int64, error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		h.failed++
	}}
	if err := reply.Send(&out, req); err != nil {
		return nil, err
	}
	return io.NopCloser(&transfer{ctx: ctx, swarm: s, host: h, peers: peers, asked: asked, left: h.tamper(req, out.Bytes()), first: out.at, diskWait: h.diskWait}), nil
}

// flushed notes how much of a reply was sent ahead of the rest.
type flushed struct {
	bytes.Buffer
	at int
}

func (f *flushed) Flush() error { f.at = f.Len(); return nil }

func (h *host) tamper(req api.ReadRequest, reply []byte) []byte {
	if h.lie == nil {
		return reply
	}
	out, in := slices.Clone(reply[:len(api.Load{})]), bytes.NewReader(reply[len(api.Load{}):])
	receipt := api.Receipt{Index: h.Index, Target: req.Target}
	for _, span := range req.Spans {
		for n := span.From; n < span.To; n++ {
			piece, _ := readPiece(in, mib)
			if piece != nil {
				piece = h.lie(req, span.Offset, n, piece)
			}
			if stored, err := h.shelf.Slot(span.Offset); err == nil && piece != nil {
				receipt.Add(stored.Entry.Root, n, piece)
			}
			out = append(binary.BigEndian.AppendUint32(out, uint32(len(piece))), piece...)
		}
	}
	if req.Form == api.Shares && !h.unsigned {
		copy(reply[len(reply)-api.SignatureSize:], identity.Signature(h.self, receipt))
	}
	return append(out, reply[len(reply)-in.Len():]...)
}

// flipIn returns a lie that spoils every piece of some forms.
func flipIn(forms ...api.Form) func(api.ReadRequest, int64, int64, []byte) []byte {
	return func(req api.ReadRequest, _, _ int64, piece []byte) []byte {
		if slices.Contains(forms, req.Form) {
			piece[len(piece)/2] ^= byte(1 + req.Shelf.Index)
		}
		return piece
	}
}

var allForms = []api.Form{api.Blocks, api.ProvedBlocks, api.Shares, api.Heads}

// transfer moves a reply over the host's link and then ours, in the chunks in
// which a host that paces itself sends it.
type transfer struct {
	ctx           context.Context
	swarm         *swarm
	host          *host
	peers         *latency.Tracker
	asked         time.Time // zero once the reply has begun
	first         int
	diskWait      time.Duration // that is still to come
	left, arrived []byte
}

func (x *transfer) Read(p []byte) (int, error) {
	if len(x.arrived) == 0 && len(x.left) == 0 {
		return 0, io.EOF
	} else if len(x.arrived) == 0 {
		if err := x.move(); err != nil {
			return 0, err
		}
	}
	if !x.asked.IsZero() {
		x.peers.NoteAnswer(x.host.Peer.ID)
		x.peers.NoteRoundTrip(x.host.Peer.ID, x.asked)
		x.asked = time.Time{}
	}
	n := copy(p, x.arrived)
	x.arrived = x.arrived[n:]
	return n, nil
}

func (x *transfer) move() error {
	h, n := x.host, min(len(x.left), burst, max(int(x.host.up.rate), 1))
	if x.first > 0 {
		n, x.first = x.first, 0
	} else if x.diskWait > 0 {
		if err := sleep(x.ctx, x.diskWait); err != nil {
			return err
		}
		x.diskWait = 0
	}
	x.swarm.mu.Lock()
	hangs := h.hangAfter > 0 && h.sent+n > h.hangAfter
	x.swarm.mu.Unlock()
	if hangs {
		<-x.ctx.Done()
	}
	if err := h.up.carry(x.ctx, n); err != nil {
		return err
	}
	x.swarm.mu.Lock()
	h.sent += n
	x.swarm.mu.Unlock()
	x.arrived, x.left = x.left[:n], x.left[n:]
	return x.swarm.down.carry(x.ctx, n)
}

// link carries chunks one after another, at so many bytes a second.
type link struct {
	rate float64
	mu   sync.Mutex
	free time.Time
}

func (l *link) carry(ctx context.Context, n int) error {
	l.mu.Lock()
	turn := time.Duration(float64(n) / l.rate * float64(time.Second))
	wait := max(time.Until(l.free), 0) + turn
	l.free = time.Now().Add(wait)
	l.mu.Unlock()
	err := sleep(ctx, wait)
	if err != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.free = l.free.Add(-turn)
	}
	return err
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// memShelf is a [Shelf] in memory.
type memShelf struct {
	index  int
	broken error        // fails every Restore
	read   atomic.Int64 // bytes

	mu    sync.RWMutex
	bytes []byte
}

func (m *memShelf) WriteAt(p []byte, at int64) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if end := int(at) + len(p); end > cap(m.bytes) {
		m.bytes = append(make([]byte, 0, end+min(3*end, 32*mib)), m.bytes...)
	}
	m.bytes = m.bytes[:max(len(m.bytes), int(at)+len(p))]
	return copy(m.bytes[at:], p), nil
}

func (m *memShelf) ReadAt(p []byte, at int64) (int, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	m.read.Add(int64(len(p)))
	return bytes.NewReader(m.bytes).ReadAt(p, at)
}

func (m *memShelf) Slot(offset int64) (*slot.Stored, error) {
	if offset < 0 {
		return nil, slot.ErrAbsent
	}
	return slot.Open(m, offset)
}

func (m *memShelf) Restore(place group.Place, head slot.Head, write func(io.Writer) error) error {
	var body bytes.Buffer
	if err := errors.Join(write(&body), m.broken); err != nil {
		return err
	}
	if root, _ := head.Layout().SlotRoot(body.Bytes()); root != head.Roots[m.index] {
		return slot.ErrDamaged
	}
	return slot.Write(m, place.Offset, head, m.index, &body)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
