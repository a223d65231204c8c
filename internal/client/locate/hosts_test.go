package locate_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/locate"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

type locateFunc = func(context.Context, rpc.Caller, api.LocateRequest) (api.LocateReply, error)

// rosterSwarm is a swarm whose hosts have a page of the roster, and say what they hold.
type rosterSwarm struct {
	*Swarm
	page      api.RosterPage
	questions atomic.Int32 // that its first host has been asked
}

func startRosterSwarm(t *testing.T, hosts int, others ...rpc.Peer) *rosterSwarm {
	s := &rosterSwarm{Swarm: StartSwarm(t, 1, hosts)}
	s.page.Hosts = append(Peers(s.Hosts), others...)
	for _, host := range s.Hosts {
		api.Locate.Handle(host.Server, s.locate(host))
		s.showPage(host, s.Signer)
	}
	return s
}

func (s *rosterSwarm) showPage(host *rpctest.Node, signer *identity.Self) {
	api.ShowRoster.Handle(host.Server, func(context.Context, rpc.Caller, api.RosterRequest) (api.RosterReply, error) {
		return api.RosterReply{Page: identity.Sign(signer, s.page)}, nil
	})
}

func (s *rosterSwarm) locate(host *rpctest.Node) locateFunc {
	return func(ctx context.Context, _ rpc.Caller, req api.LocateRequest) (api.LocateReply, error) {
		if host == s.Hosts[0] {
			s.questions.Add(1)
		}
		reply, err := api.LocateReply{Pages: []api.PageDigest{s.page.Digest()}}, Sleep(ctx, 200*time.Millisecond)
		defer s.Lock()()
		for cid, copies := range s.Stored {
			for _, loc := range copies {
				for _, source := range loc.Sources {
					if source.Peer.ID == host.Peer.ID && slices.Contains(req.Files, slot.PrefixOf(cid)) {
						reply.Slots = append(reply.Slots, api.HeldSlot{Shelf: source.ShelfOf(loc.Group), Place: loc.Place})
					}
				}
			}
		}
		return reply, err
	}
}

// reader returns a client with the usual timers that knows the first host's address.
func (s *rosterSwarm) reader() *client.Client {
	c := s.ClientAs(s.Network.Anyone(), Patient, client.WithHosts(s.Hosts[0].Peer.Addr))
	wiring.Of(c).Core.TimingOf = core.TimingOf
	return c
}

func wantFileWithin(t *testing.T, limit time.Duration, c *client.Client, cid client.ContentID, want []byte) {
	t.Helper()
	var got bytes.Buffer
	began := time.Now()
	if err := c.Get(t.Context(), cid, &got); err != nil || !bytes.Equal(got.Bytes(), want) || time.Since(began) > limit {
		t.Errorf("read %d of %d bytes in %v: %v", got.Len(), len(want), time.Since(began), err)
	}
}

func TestExpectedFilesShareOneSweepAndOneWaitForSilentKeepers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startRosterSwarm(t, N)
		operator, files := s.Client(Patient), map[client.ContentID][]byte{}
		for i := range 10 {
			data := RandomFile(100 + i)
			files[s.MustPut(operator, data)] = data
		}
		api.Lookup.Handle(s.Keepers[0].Server, func(ctx context.Context, _ rpc.Caller, _ api.LookupRequest) ([]api.Whereabouts, error) {
			return nil, Sleep(ctx, time.Hour)
		})
		c, unknown := s.reader(), client.ContentID{1}
		done, limit := c.Expect(append(slices.Collect(maps.Keys(files)), unknown)), TimingOf(c).Answer+time.Second
		var fetches sync.WaitGroup
		for cid, data := range files {
			left := limit
			fetches.Go(func() { wantFileWithin(t, left, c, cid, data) })
			time.Sleep(time.Second)
			limit -= time.Second
		}
		fetches.Wait()
		time.Sleep(2 * locate.ClaimsLife)
		for cid, data := range files {
			wantFileWithin(t, 100*time.Millisecond, c, cid, data)
		}
		// Other files of a list are given up after an ErrNoKeeper.
		if err := c.Get(client.WithoutRetries(t.Context()), unknown, io.Discard); client.CodeOf(err) != client.Unavailable || errors.Is(err, client.ErrNoKeeper) {
			t.Errorf("a file that no host has: %v", err)
		}
		if done(); s.questions.Load() != 1 || wiring.Of(c).Finder.HostsWereAsked(unknown) {
			t.Errorf("%d sweeps; findings are still held: %v", s.questions.Load(), wiring.Of(c).Finder.HostsWereAsked(unknown))
		}
	})
}

func TestAFloodOfMissesCostsEachHostAQuestionASecond(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startRosterSwarm(t, 2)
		s.Keepers[0].Stop()
		c, began := s.reader(), time.Now()
		var callers sync.WaitGroup
		for i := range 200 {
			callers.Go(func() {
				if err := c.Get(t.Context(), client.ContentID{byte(i)}, io.Discard); client.CodeOf(err) != client.Unavailable {
					t.Error(err)
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		callers.Wait()
		if asked := s.questions.Load(); asked == 0 || asked > locate.SweepBurst+int32(time.Since(began)/locate.SweepInterval) {
			t.Errorf("%d questions in %v", asked, time.Since(began))
		}
	})
}

func TestHostsAreAskedOnlyIfTheKeepersMayNotKnowAll(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := startRosterSwarm(t, N), RandomFile(100)
		cid := s.MustPut(s.Client(Patient), data)
		stale := s.Location(cid)
		stale.Sources = stale.Sources[:K-1]
		for _, said := range []api.Whereabouts{{Never: true}, {Loss: "lost", KnowsAll: true}, {KnowsAll: true}, {Locations: []api.Location{stale}, KnowsAll: true}} {
			s.AnswerWith(func(int, bool) api.Whereabouts { return said })
			if err := s.reader().Get(t.Context(), cid, io.Discard); err == nil || s.questions.Load() > 0 {
				t.Fatalf("%+v: %d questions, and %v", said, s.questions.Load(), err)
			}
		}
		for _, said := range []api.Whereabouts{{}, {Loss: "lost"}, {Incomplete: true}, At(stale)} {
			s.AnswerWith(func(int, bool) api.Whereabouts { return said })
			wantFileWithin(t, time.Second, s.reader(), cid, data)
		}
	})
}

func TestLyingHostsNeitherHideAFileNorHoldAReaderForEver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		silent := rpc.Peer{ID: identity.ID{1}, Addr: rpctest.Listen(t).Addr().String()}
		s, data := startRosterSwarm(t, 2*N+1, silent), RandomFile(100)
		genuine := s.Location(s.MustPut(s.Client(Patient), data))
		cid, forged := genuine.Place.Entry.CID, genuine.Place
		forged.Entry.Root[0]++
		// They outnumber the file's hosts, answer first, always have more to tell, and never serve.
		for i, liar := range s.Hosts[N:] {
			api.Locate.Handle(liar.Server, func(ctx context.Context, _ rpc.Caller, req api.LocateRequest) (_ api.LocateReply, err error) {
				if req.From != nil {
					err = Sleep(ctx, 5*time.Second)
				}
				held := api.HeldSlot{Shelf: group.ShelfID{Index: i % N}, Place: forged}
				return api.LocateReply{Slots: []api.HeldSlot{held}, Next: &api.LocateCursor{}}, err
			})
			api.ReadShelf.Handle(liar.Server, func(ctx context.Context, _ rpc.Caller, _ api.ReadRequest, _ io.Writer) error {
				return Sleep(ctx, time.Hour)
			})
		}
		s.Keepers[0].Stop()
		wantFileWithin(t, 10*time.Second, s.reader(), cid, data)
		began := time.Now()
		if WantCode(t, s.reader().Get(t.Context(), client.ContentID{1}, io.Discard), client.Unavailable); time.Since(began) > time.Minute {
			t.Errorf("a miss took %v", time.Since(began))
		}
	})
}

func TestPlacesOfAbandonedStoresHideNoSlot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		for _, tries := range []int{4, 5, 70, 200} {
			s, data := startRosterSwarm(t, N), RandomFile(Large)
			genuine := s.Location(s.MustPut(s.Client(Patient), data))
			for i, host := range s.Hosts {
				api.Locate.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.LocateRequest) (api.LocateReply, error) {
					reply, err := s.locate(host)(ctx, from, req)
					for try := range tries {
						reply.Slots = slices.Insert(reply.Slots, 0, api.HeldSlot{Shelf: group.ShelfID{Group: group.ID{byte(try)}, Index: i}, Place: genuine.Place})
					}
					return reply, err
				})
			}
			s.Keepers[0].Stop()
			wantFileWithin(t, 10*time.Second, s.reader(), genuine.Place.Entry.CID, data)
		}
	})
}

func TestAPageThatNoKeeperSignedIsNotFollowed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startRosterSwarm(t, N)
		cid := s.MustPut(s.Client(Patient), RandomFile(100))
		s.Keepers[0].Stop()
		s.showPage(s.Hosts[0], s.Network.Operator())
		if err := s.reader().Get(t.Context(), cid, io.Discard); !strings.Contains(fmt.Sprint(err), "the 1 hosts") {
			t.Error(err)
		}
	})
}

func TestAHostOnTheInternetLeadsAReaderToNoPrivateAddress(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const first, second, keeper = "192.0.2.1:7500", "192.0.2.2:7500", "192.0.2.3:7400"
		s := startRosterSwarm(t, 2, rpc.Peer{Addr: "10.0.0.1:7500"}, rpc.Peer{Addr: second, Alt: "[fd00::1]:7500"})
		dialled := map[string]bool{}
		dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
			unlock := s.Lock()
			dialled[addr] = true
			if unlock(); addr != first {
				return nil, errors.New("no route")
			}
			conn, err := rpctest.Dial(t)(ctx, network, s.Hosts[0].Peer.Addr)
			return connTo{conn, net.TCPAddrFromAddrPort(netip.MustParseAddrPort(first))}, err
		}
		self := s.Network.Anyone()
		if _, err := self.Trust().Adopt(s.Set); err != nil {
			t.Fatal(err)
		}
		c := Connect(self, []rpc.Peer{{ID: s.Keepers[0].Peer.ID, Addr: keeper}}, client.WithDialer(dial), client.WithHosts(first))
		WantCode(t, c.Get(t.Context(), client.ContentID{1}, io.Discard), client.Unavailable)
		c.Close()
		defer s.Lock()()
		if got := slices.Sorted(maps.Keys(dialled)); !slices.Equal(got, []string{first, second, keeper}) {
			t.Errorf("it dialled %v", got)
		}
	})
}

type connTo struct {
	net.Conn
	remote net.Addr
}

func (c connTo) RemoteAddr() net.Addr { return c.remote }

func TestAFetchWithADeadlineSweepsAgainAndHearsSlowHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startRosterSwarm(t, N)
		cid, back := s.MustPut(s.Client(Patient), RandomFile(100)), time.Now().Add(time.Minute)
		s.Keepers[0].Stop()
		for _, host := range s.Hosts[1:] {
			api.Locate.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.LocateRequest) (api.LocateReply, error) {
				if time.Now().Before(back) {
					return api.LocateReply{}, rpc.Errorf(client.Unavailable, "not yet")
				}
				if err := Sleep(ctx, 25*time.Second); err != nil {
					return api.LocateReply{}, err
				}
				return s.locate(host)(ctx, from, req)
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		if WantCode(t, s.reader().Get(ctx, cid, io.Discard), ""); s.questions.Load() > 12 {
			t.Errorf("that took %d sweeps", s.questions.Load())
		}
	})
}
