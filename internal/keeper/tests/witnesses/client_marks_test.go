package witnesses_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of the marks by which a client shows a keeper what it has been told.

// backUpAll returns what puts every machine back to this moment, and gives the keeper time to be sure again.
func backUpAll(s *rig.Swarm) (rollBack func()) {
	nodes := append([]*rig.Node{s.Keeper}, s.Hosts...)
	var restores []func()
	for _, n := range nodes {
		restores = append(restores, s.Backup(n))
	}
	return func() {
		rig.Stop(nodes...)
		for _, restore := range restores {
			restore()
		}
		s.StartEach(nodes)
		time.Sleep(time.Duration(s.Deadline))
	}
}

func saveConfig(s *rig.Swarm, keepers ...rpc.Peer) (path string) {
	path = filepath.Join(s.TempDir(), "client.toml")
	s.Must(config.Client{Self: s.Operator, Invitation: config.Invitation{Network: s.Network.Admin.Network(), Keepers: keepers, Set: s.Set}}.Save(path))
	return path
}

// reopen replaces the swarm's client, as the next command would.
func reopen(s *rig.Swarm, path string) {
	s.Must(s.Client.Close())
	c, err := client.Open(path, client.WithDialer(rpctest.Dial(s.T)), client.WithKeepersOnly())
	s.Must(err)
	s.Cleanup(func() { c.Close() })
	s.Client = c
}

// ownName differs from [rig.Swarm.OpenName], which makes a new client.
func ownName(s *rig.Swarm, text string) *client.Name {
	n, err := s.Client.OpenName(text)
	s.Must(err)
	return n
}

func resume(s *rig.Swarm, from uint64) uint64 {
	s.Helper()
	r, err := ownName(s, "n").Resume(s.Context())
	if s.Must(err); !r.Resumed || r.From != from {
		s.Fatalf("%+v, and should have gone on from %d", r, from)
	}
	return r.Version
}

func readName(s *rig.Swarm, c *client.Client, text string) (version uint64, _ error) {
	n, err := c.OpenName(text)
	s.Must(err)
	snapshot, err := n.Snapshot(s.Context())
	if err != nil {
		return 0, err
	}
	return snapshot.Version(), nil
}

func wantNoHead(s *rig.Swarm, c *client.Client, names ...string) {
	s.Helper()
	for _, name := range names {
		if version, err := readName(s, c, name); client.CodeOf(err) != client.Unavailable || !strings.Contains(err.Error(), "lacks writes") {
			s.Errorf("%s is at version %d: %v", name, version, err)
		}
	}
}

func wantHead(s *rig.Swarm, c *client.Client, want uint64) {
	s.Helper()
	if version, err := readName(s, c, "n"); version != want {
		s.Errorf("the name is at version %d, and not %d: %v", version, want, err)
	}
}

func declareLoss(s *rig.Swarm) {
	s.Keeper.Stop()
	s.Keeper.Restored = true
	s.Start(s.Keeper)
	s.AwaitSure()
	s.Keeper.Restored = false
	time.Sleep(time.Duration(s.Deadline))
}

func TestAClientIsNotToldNeverOfItsFileAfterEveryMachineHasGoneBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		path, rollBack := saveConfig(s, s.Keeper.Peer()), backUpAll(s)
		reopen(s, path)
		f := s.Put(1000)
		duplicate := s.ClientOf(s.Operator)
		first := s.Client
		s.Client = duplicate
		s.PutData(f.Data)
		s.Client = first
		rollBack()
		reopen(s, path)
		s.Must(s.Denial(f))
		s.AwaitWarning("lacks writes")
		if names, err := s.Client.Names(s.Context()); client.CodeOf(err) != client.Unavailable {
			t.Errorf("the list of names is %v: %v", names, err)
		}
		if err := duplicate.Get(s.Context(), f.Cid, io.Discard); client.CodeOf(err) != client.Unavailable {
			t.Errorf("for a client that was told that the file was there already: %v", err)
		}

		s.Put(2000) // The old catalog's own mark must not take the place of the one that it lacks.
		reopen(s, path)
		s.WantNoDenial()
		s.Client = s.ClientOf(s.Operator) // One client's word changes no answer to another.
		s.AwaitNotFound()
	})
}

func TestAClientIsGivenNoOldHeadUntilALossIsDeclaredAndTheNameResumed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		head, reader := s.Write(ownName(s, "n"), rig.Contents{"a": "1"}), s.ClientOf(s.Operator)
		for range 3 { // From the second time on, the backup has a loss of its own.
			rollBack := backUpAll(s)
			wantHead(s, reader, s.Write(ownName(s, "n"), rig.Contents{"a": string(rig.Random(10))}))
			s.Write(ownName(s, "new"), rig.Contents{"a": "1"})
			rollBack()
			wantNoHead(s, s.Client, "n", "new")
			wantNoHead(s, reader, "n")
			if _, err := s.Apply(ownName(s, "n"), s.Change("b", "1")); client.CodeOf(err) != client.Unavailable {
				t.Errorf("a write on the old version: %v", err)
			}

			declareLoss(s)
			head = resume(s, head)
			wantHead(s, reader, head)
			_, err := ownName(s, "new").Resume(s.Context())
			s.Must(err)
		}
	})
}

func TestABackupsOwnLossDoesNotReplaceAMarkFromAfterALaterOne(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(ownName(s, "n"), rig.Contents{"a": "1"})
		declareLoss(s)
		head, rollBack := resume(s, 1), backUpAll(s)
		declareLoss(s)
		resume(s, head)
		rollBack()
		wantNoHead(s, s.Client, "n")
	})
}

func TestRestartsAndNewSetsKeepAMarkValid(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		second := s.AddKeeper()
		s.Write(ownName(s, "n"), rig.Contents{"a": "1"})
		second.Stop()
		s.Remove(second.Self)
		s.RestartAndSettle()
		s.AwaitNotFound()
		wantHead(s, s.Client, 1)
	})
}

func TestAClientThatCannotSaveItsMarksKeepsThemInMemory(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		path, rollBack := saveConfig(s, s.Keeper.Peer()), backUpAll(s)
		s.Must(os.Mkdir(config.MarksFile(path), 0o700))
		reopen(s, path)
		s.Put(1000)
		rollBack()
		s.WantNoDenial()
		if left, _ := filepath.Glob(config.MarksFile(path) + ".*"); len(left) > 0 {
			t.Errorf("it has left %v", left)
		}
	})
}

// The thief's mark names an honest keeper, and claims the latest loss that there can be.
func TestAStolenKeysFalseMarkEndsWithItsRevocation(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(ownName(s, "n"), rig.Contents{"a": "1"})
		thief, last := s.NewNode(s.Network.Keeper(), "127.0.0.1:0"), group.Mark{Generation: 1<<64 - 1, Revision: 1<<63 - 1}
		server := rpc.NewServer(thief.Self, rpc.ServerOptions{})
		api.Status.Handle(server, func(ctx context.Context, _ rpc.Caller, _ rpc.None) (api.SwarmReport, error) {
			rpc.SetCookie(ctx, api.NewMark{Mark: api.ClientMark{Mark: last, Loss: last, BehindMS: last.Revision, Keeper: s.Keeper.Self.ID()}})
			return api.SwarmReport{}, nil
		})
		thief.Run = server.Serve
		s.Start(thief)
		path := saveConfig(s, thief.Peer(), s.Keeper.Peer())
		reopen(s, path)
		_, err := api.Status.Do(s.Context(), wiring.Of(s.Client).Core.RPC, thief.Peer(), rpc.None{})
		s.Must(err)
		thief.Stop()
		reopen(s, path)
		wantNoHead(s, s.Client, "n")

		s.Remove(thief.Self)
		time.Sleep(time.Duration(s.Deadline))
		s.Revoke(thief.Self.ID())
		time.Sleep(time.Duration(s.Deadline))
		wantHead(s, s.Client, 1)
		s.AwaitNotFound()
	})
}

// The client has stored on the new keeper, and then reaches only the old one, with a config that knows of no change.
func TestAReplacedKeeperDeniesNoFileToTheClientThatStoredIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, first := replaceKeeperOfMostSeats(t)
		s.EndWait()
		newer, older := saveConfig(s, s.Keeper.Peer()), saveConfig(first, first.Keeper.Peer())
		reopen(s, newer)
		f := s.Put(1000)
		reopen(s, newer)
		s.Must(os.Rename(config.MarksFile(newer), config.MarksFile(older)))
		reopen(first, older)
		s.Must(first.Denial(f))
	})
}
