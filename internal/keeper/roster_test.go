package keeper_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// newReader returns a client that has only the guests' invitation, which names no host, and the addresses of some.
func (s *swarm) newReader(through ...*node) *client.Client {
	path := filepath.Join(s.TempDir(), "guest-invitation.txt")
	s.must(config.Invitation{Network: s.network.Admin.Network(), Keepers: []rpc.Peer{s.keeper.peer()}, Set: s.set}.Save(path))
	opts := []client.Option{client.WithDialer(rpctest.Dial(s.T))}
	for _, h := range through {
		opts = append(opts, client.WithHosts(h.addr))
	}
	c, err := client.Open(path, opts...)
	s.must(err)
	s.Cleanup(func() { c.Close() })
	return c
}

func (s *swarm) wantReadAtOnce(c *client.Client, f file) {
	s.Helper()
	var got bytes.Buffer
	if err := c.Get(s.Context(), f.cid, &got); err != nil || !bytes.Equal(got.Bytes(), f.data) {
		s.Fatalf("read %d of %d bytes: %v", got.Len(), len(f.data), err)
	}
}

// B51. The file's group is still open, and the hosts have only what they saved.
func TestAFileCanBeReadWhileEveryKeeperIsDown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f, regular := s.put(1000), s.newReader()
		s.wantReadAtOnce(regular, f)
		time.Sleep(s.deadline.Beat())
		holders := s.holders(f)
		s.keeper.stop()
		for _, h := range s.hosts {
			s.restartAt(h, h.addr)
		}
		stop(holders[:s.code.N-s.code.K]...)

		s.wantReadAtOnce(regular, f)
		reader := s.newReader(s.hostsBut(holders...)[0])
		s.wantReadAtOnce(reader, f)
		if err := reader.Get(t.Context(), client.ContentID{1}, io.Discard); client.CodeOf(err) != client.Unavailable {
			t.Errorf("a file that was never stored: %v", err)
		}
		if err := s.newReader().Get(t.Context(), f.cid, io.Discard); !errors.Is(err, client.ErrNoKeeper) {
			t.Errorf("a reader who knows of no host: %v", err)
		}

		s.start(s.keeper)
		for _, h := range holders[:s.code.N-s.code.K] {
			s.start(h)
		}
		s.await("the reader to go by the keeper again", func() bool {
			return client.CodeOf(reader.Get(t.Context(), client.ContentID{1}, io.Discard)) == client.NotFound
		})
	})
}

func TestAHostThatHasJustJoinedIsOnTheRoster(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addWitnesses()
		first := s.hosts[0]
		stop(s.hosts[1:]...)
		for range s.code.N {
			s.addHost()
		}
		f := s.put(1000)
		time.Sleep(s.deadline.Beat())
		s.keeper.stop()
		s.wantReadAtOnce(s.newReader(first), f)
	})
}

func TestAFileIsReadPastAKeeperThatKnowsNothing(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(1000)
		s.keeper.stop()
		empty, _ := s.newKeeper(s.keeper.self)
		empty.etcd.SetRunning(false)
		empty.addr, empty.etcd = s.keeper.addr, nil // so that it stays without a quorum
		s.start(empty)
		reader := s.newReader(s.hosts[0])
		s.must(reader.Ping(t.Context()))
		if err := s.newReader().Get(t.Context(), f.cid, io.Discard); client.CodeOf(err) != client.Unavailable {
			t.Fatalf("by that keeper alone: %v", err)
		}
		s.wantReadAtOnce(reader, f)
	})
}

// Readers ask every host unless keepers say this, so it must hold whenever the catalog is well.
func TestOnlyAKeeperWithAQuorumSaysThatItKnowsAll(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		req, asker := api.LookupRequest{CIDs: []client.ContentID{s.put(1000).cid}, Fresh: true}, rpctest.Client(t, s.network.Anyone())
		for _, quorum := range []bool{true, false} {
			s.keeper.etcd.SetRunning(quorum)
			if found, err := api.Lookup.Do(t.Context(), asker, s.keeper.peer(), req); err != nil || found[0].KnowsAll != quorum {
				t.Errorf("quorum %v: %+v, %v", quorum, found, err)
			}
		}
	})
}

func TestANameIsReadWhileEveryKeeperIsDown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, texts := newSwarm(t), []string{"first", "second", "third"}
		name, err := s.client.OpenName("blocks")
		s.must(err)
		for _, text := range texts {
			content, err := s.client.Upload(t.Context(), bytes.NewBufferString(text))
			s.must(err)
			_, err = name.Apply(t.Context(), client.Change{Object: client.Object{Key: "tip", Content: content}})
			s.must(err)
		}
		time.Sleep(s.deadline.Beat())
		s.keeper.stop()

		wantTip := func(suffix string, open func(*client.Name, context.Context) (*client.Snapshot, error), want string) {
			t.Helper()
			reader := s.newReader(s.hosts[0])
			theirs, err := reader.OpenName(name.String() + suffix)
			s.must(err)
			snapshot, err := open(theirs, t.Context())
			s.must(err)
			tip, err := snapshot.Stat(t.Context(), "tip")
			s.must(err)
			var got bytes.Buffer
			if s.must(reader.CopyContent(t.Context(), tip.Content, &got, 0, tip.Content.Size())); got.String() != want {
				t.Errorf("read %q, want %q", &got, want)
			}
		}
		wantTip("", (*client.Name).Highest, texts[2])
		wantTip("@2", (*client.Name).Snapshot, texts[1])
	})
}
