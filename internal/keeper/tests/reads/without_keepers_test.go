package reads_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAReaderWithNoKeeperFindsHostsThatHaveMoved(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.StopKeeperOnceHostsHaveTheRoster()
		find := func() error {
			_, err := s.NewReader(s.Spare[0]).Find(t.Context(), s.F.Cid)
			return err
		}
		s.Must(find())
		for _, h := range s.Holders {
			ip, _, _ := net.SplitHostPort(h.Addr)
			s.RestartAt(h, net.JoinHostPort(ip, "0"))
		}
		knownbug.Shows(t, "B895", find())
	})
}

func wantReadAtOnce(s *rig.Swarm, c *client.Client, f rig.File) {
	s.Helper()
	var got bytes.Buffer
	if err := c.Get(s.Context(), f.Cid, &got); err != nil || !bytes.Equal(got.Bytes(), f.Data) {
		s.Fatalf("read %d of %d bytes: %v", got.Len(), len(f.Data), err)
	}
}

// B51. The file's group is still open, and the hosts have only what they saved.
func TestAFileCanBeReadWhileEveryKeeperIsDown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f, regular := s.Put(1000), s.NewReader()
		wantReadAtOnce(s, regular, f)
		time.Sleep(s.Deadline.Beat())
		holders := s.Holders(f)
		s.Keeper.Stop()
		for _, h := range s.Hosts {
			s.RestartAt(h, h.Addr)
		}
		rig.Stop(holders[:s.Code.N-s.Code.K]...)

		wantReadAtOnce(s, regular, f)
		reader := s.NewReader(s.HostsBut(holders...)[0])
		wantReadAtOnce(s, reader, f)
		if err := reader.Get(t.Context(), client.ContentID{1}, io.Discard); client.CodeOf(err) != client.Unavailable {
			t.Errorf("a file that was never stored: %v", err)
		}
		if err := s.NewReader().Get(t.Context(), f.Cid, io.Discard); !errors.Is(err, client.ErrNoKeeper) {
			t.Errorf("a reader who knows of no host: %v", err)
		}

		s.Start(s.Keeper)
		for _, h := range holders[:s.Code.N-s.Code.K] {
			s.Start(h)
		}
		s.Await("the reader to go by the keeper again", func() bool {
			return client.CodeOf(reader.Get(t.Context(), client.ContentID{1}, io.Discard)) == client.NotFound
		})
	})
}

func TestAHostThatHasJustJoinedIsOnTheRoster(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.AddWitnesses()
		first := s.Hosts[0]
		rig.Stop(s.Hosts[1:]...)
		for range s.Code.N {
			s.AddHost()
		}
		f := s.Put(1000)
		time.Sleep(s.Deadline.Beat())
		s.Keeper.Stop()
		wantReadAtOnce(s, s.NewReader(first), f)
	})
}

func TestAFileIsReadPastAKeeperThatKnowsNothing(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(1000)
		s.Keeper.Stop()
		empty, _ := s.NewKeeper(s.Keeper.Self)
		empty.Etcd.SetRunning(false)
		empty.Addr, empty.Etcd = s.Keeper.Addr, nil                                                               // so that it stays without a quorum
		empty.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, syscall.EHOSTUNREACH } // or it would ask the hosts
		s.Start(empty)
		reader := s.NewReader(s.Hosts[0])
		s.Must(reader.Ping(t.Context()))
		if err := s.NewReader().Get(t.Context(), f.Cid, io.Discard); client.CodeOf(err) != client.Unavailable {
			t.Fatalf("by that keeper alone: %v", err)
		}
		wantReadAtOnce(s, reader, f)
	})
}

// Readers ask every host unless keepers say this, so it must hold whenever the catalog is well.
func TestOnlyAKeeperWithAQuorumSaysThatItKnowsAll(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		req, asker := api.LookupRequest{CIDs: []client.ContentID{s.Put(1000).Cid}, Fresh: true}, rpctest.Client(t, s.Network.Anyone())
		for _, quorum := range []bool{true, false} {
			s.Keeper.Etcd.SetRunning(quorum)
			if found, err := api.Lookup.Do(t.Context(), asker, s.Keeper.Peer(), req); err != nil || found[0].KnowsAll != quorum {
				t.Errorf("quorum %v: %+v, %v", quorum, found, err)
			}
		}
	})
}

func TestANameIsReadWhileEveryKeeperIsDown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, texts := rig.NewSwarm(t), []string{"first", "second", "third"}
		name, err := s.Client.OpenName("blocks")
		s.Must(err)
		for _, text := range texts {
			content, err := s.Client.Upload(t.Context(), bytes.NewBufferString(text))
			s.Must(err)
			_, err = name.Apply(t.Context(), client.Change{Object: client.Object{Key: "tip", Content: content}})
			s.Must(err)
		}
		time.Sleep(s.Deadline.Beat())
		s.Keeper.Stop()

		wantTip := func(suffix string, open func(*client.Name, context.Context) (*client.Snapshot, error), want string) {
			t.Helper()
			reader := s.NewReader(s.Hosts[0])
			theirs, err := reader.OpenName(name.String() + suffix)
			s.Must(err)
			snapshot, err := open(theirs, t.Context())
			s.Must(err)
			tip, err := snapshot.Stat(t.Context(), "tip")
			s.Must(err)
			var got bytes.Buffer
			if s.Must(reader.CopyContent(t.Context(), tip.Content, &got, 0, tip.Content.Size())); got.String() != want {
				t.Errorf("read %q, want %q", &got, want)
			}
		}
		wantTip("", (*client.Name).Highest, texts[2])
		wantTip("@2", (*client.Name).Snapshot, texts[1])
	})
}
