package clienttest

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// Sleep holds up a handler, unless its caller hangs up.
func Sleep(ctx context.Context, d time.Duration) error {
	pause.For(ctx, d)
	return ctx.Err()
}

func Peers(nodes []*rpctest.Node) []rpc.Peer {
	var Peers []rpc.Peer
	for _, n := range nodes {
		Peers = append(Peers, n.Peer)
	}
	return Peers
}

func RandomFile(size int) []byte {
	data := make([]byte, size)
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(size))
	_, _ = rand.NewChaCha8(seed).Read(data)
	return data
}

func Put(ctx context.Context, c *client.Client, data []byte) (client.ContentID, error) {
	return c.Put(ctx, bytes.NewReader(data), int64(len(data)))
}

// MustPut stores data, and checks that the keepers really committed it where the client says.
func (s *Swarm) MustPut(c *client.Client, data []byte) client.ContentID {
	s.T.Helper()
	ctx, cancel := context.WithTimeout(s.T.Context(), Patient)
	defer cancel()
	var acked client.Copy
	cid, err := c.Put(ctx, bytes.NewReader(data), int64(len(data)), client.WithCopy(&acked))
	if err != nil {
		s.T.Fatalf("put: %v", err)
	}
	defer s.Lock()()
	if len(s.Stored[cid]) != 1 {
		s.T.Fatalf("the file was acknowledged with %d committed copies", len(s.Stored[cid]))
	}
	want := CopyAt(s.Stored[cid][0])
	sameHost := func(id identity.ID, p rpc.Peer) bool { return id == p.ID }
	if acked.Group != want.Group || acked.Offset != want.Places[0].Offset || !slices.EqualFunc(acked.Hosts, want.Hosts, sameHost) {
		s.T.Fatalf("the client says %v, and the keeper has %v", acked, want)
	}
	return cid
}

func WantCode(t *testing.T, err error, want client.Code) {
	t.Helper()
	if got := client.CodeOf(err); got != want {
		t.Fatalf("got code %q (%v), want %q", got, err, want)
	}
}

func MustGet(t *testing.T, c *client.Client, cid client.ContentID, want []byte) {
	t.Helper()
	var got bytes.Buffer
	if err := c.Get(t.Context(), cid, &got); err != nil || !bytes.Equal(got.Bytes(), want) {
		t.Errorf("got %d bytes and %v, want the file's %d", got.Len(), err, len(want))
	}
}

// AnswerWith has every keeper answer every look-up through f.
func (s *Swarm) AnswerWith(f func(keeper int, fresh bool) api.Whereabouts) {
	for i, k := range s.Keepers {
		api.Lookup.Handle(k.Server, func(_ context.Context, _ rpc.Caller, req api.LookupRequest) ([]api.Whereabouts, error) {
			return slices.Repeat([]api.Whereabouts{f(i, req.Fresh)}, len(req.CIDs)), nil
		})
	}
}

func (s *Swarm) Location(cid client.ContentID) api.Location {
	defer s.Lock()()
	return s.Stored[cid][0]
}

func At(locations ...api.Location) api.Whereabouts { return api.Whereabouts{Locations: locations} }

func Hang[Req, Reply any](ctx context.Context, _ rpc.Caller, _ Req) (reply Reply, _ error) {
	<-ctx.Done()
	return reply, ctx.Err()
}

// ProveWith has a host answer challenges, for the seed that it makes of theirs.
func (s *Swarm) ProveWith(host *rpctest.Node, seedOf func(slot.Seed) slot.Seed) {
	api.Verify.Handle(host.Server, func(_ context.Context, _ rpc.Caller, q api.Challenge) (a api.Answer, _ error) {
		defer s.Lock()()
		stored, err := slot.Open(bytes.NewReader(s.Slots[SlotKey{host.Peer.ID, q.Shelf}]), 0)
		if err != nil {
			return a, rpc.Errorf(rpc.NotFound, "no such shelf")
		}
		for _, offset := range q.Offsets {
			proof, _ := stored.Prove(seedOf(q.Seed), offset)
			sum := slot.NewFingerprinter(stored.Entry.Code, q.Fingerprint)
			for stripe := int64(0); err == nil && stripe < stored.Entry.Layout().Stripes(); {
				stripe, err = sum.AddRun(stored, stripe, false)
			}
			a.Proofs, a.Fingerprints = append(a.Proofs, proof), append(a.Fingerprints, sum.Sum())
		}
		return a, nil
	})
}

func NewProvingSwarm(t *testing.T) (*Swarm, *client.Client) {
	s := NewSwarm(t, 1, N)
	for _, host := range s.Hosts {
		s.ProveWith(host, func(seed slot.Seed) slot.Seed { return seed })
	}
	c := s.Client(Patient)
	unhurried := TimingOf(c)
	unhurried.Limit = Patient // no host here is silent, and a busy machine must not make one so
	SetTiming(c, unhurried)
	return s, c
}

func VerifyOne(t *testing.T, c *client.Client, cid client.ContentID, depth client.Depth) client.Verdict {
	return slices.Collect(c.Verify(t.Context(), []client.Stored{{CID: cid}}, depth))[0]
}

// Connect returns a client with no config file, and the usual timers.
func Connect(self *identity.Self, keepers []rpc.Peer, opts ...client.Option) *client.Client {
	c := new(client.Client)
	wiring.Connect(c, self, keepers, opts...)
	return c
}

// TimingOf returns a client's timers.
func TimingOf(c *client.Client) core.Timing { return wiring.Of(c).Core.Timing() }

// SetTiming replaces a client's timers, whatever the network's deadline.
func SetTiming(c *client.Client, t core.Timing) {
	wiring.Of(c).Core.TimingOf = func(settings.Deadline) core.Timing { return t }
}

// Idle returns an operator's client that knows no keeper, for a test that makes no call.
func Idle(t testing.TB) *client.Client {
	c := Connect(rpctest.NewNetwork().Operator(), nil)
	t.Cleanup(func() { c.Close() })
	return c
}
