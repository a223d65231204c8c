package quorum_test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	bolt "go.etcd.io/bbolt"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// Such a member still has a leader, and still answers from its own database.
func TestAPlainKeeperLeavesAMemberWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 3)
	put := func(client *clientv3.Client) {
		retry(t, "write", func(ctx context.Context) error {
			_, err := client.Put(ctx, "key", "value")
			return err
		})
	}
	newLedger(t, c).check(c.All()...)
	clients := make([]*clientv3.Client, 16) // enough that some use each member
	for i := range clients {
		clients[i] = c.Dial(c.NewKeeper())
		put(clients[i])
	}
	defer c.Nodes[(leaderOf(t, c)+1)%3].HangDisk()()
	for _, client := range clients {
		put(client)
	}
}

// Of equal logs the first founds, and it sees no majority.
func TestTwoMembersGoOnWithoutOneThatCannotCallOut(t *testing.T) {
	t.Parallel()
	c := quorumtest.New(t, 3)
	mute := &c.Configs[0]
	mute.Members = slices.Clone(mute.Members)
	mute.Members[1].Peer.Addr, mute.Members[2].Peer.Addr = "127.0.0.1:1", "127.0.0.1:1"
	c.Start(c.All()...)
	l := newLedger(t, c)
	l.write(1)
	l.check(1, 2)
}

func TestTwoMembersGoOnWithoutOneThatIsStuck(t *testing.T) {
	t.Parallel()
	for _, stuck := range []quorum.Stuck{quorum.StuckWithALeader, quorum.StuckFounding} {
		t.Run(string(stuck), func(t *testing.T) {
			t.Parallel()
			c := quorumtest.New(t, 3)
			cfg := c.Configs[0]
			listener, err := net.Listen("tcp", cfg.Members[0].Peer.Addr)
			if err != nil {
				t.Fatal(err)
			}
			cfg.Client = rpctest.Client(t, cfg.Self)
			stuck.Register(cfg, rpctest.StartOn(t, cfg.Self, listener, rpc.ServerOptions{}).Server)
			c.Start(1, 2)
			l := newLedger(t, c)
			l.write(1)
			l.check(1, 2)
		})
	}
}

// Two processes with one vote could elect two leaders.
func TestAMembersOldMachineIsKeptOutBesideItsReplacement(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 3)
	l := newLedger(t, c)
	l.write(1)
	l.check(c.All()...)

	// It has lost the member's name, so nobody calls it. But it can call.
	old, elsewhere := c.Configs[0], quorumtest.New(t, 1).Configs[0]
	old.Dir, old.Listen, old.Client = elsewhere.Dir, elsewhere.Listen, rpctest.Client(t, old.Self)
	if old.Listen == c.Configs[0].Listen {
		t.Log("this system has only one loopback address")
		return
	}
	node, err := quorum.New(old)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), eventually)
	defer cancel()
	if err := node.Run(ctx); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Errorf("the old machine ends with %v, and its etcd with %v", err, node.Failure())
	}
	l.write(1)
	l.check(c.All()...)
}

func TestALoneMemberKeepsItsDataThroughAReadErrorThatPasses(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 1)
	l := newLedger(t, c)
	l.write(3)
	c.Stop(0)

	var reads atomic.Int64
	c.Configs[0].Intact = func(_, _ []byte) bool {
		if reads.Add(1) <= 2 {
			panic(syscall.EIO)
		}
		return true
	}
	c.Start(0)
	l.write(1)
	l.check(0)
}

func TestALoneMemberKeepsACopyOfWhatItCouldNotRead(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 1)
	l := newLedger(t, c)
	l.write(3)
	c.Stop(0)

	current, damaged := filepath.Join(c.Configs[0].Dir, "current"), filepath.Join(c.Configs[0].Dir, "damaged")
	intact := c.Configs[0].Intact
	c.Configs[0].Intact = func(_, _ []byte) bool { panic(syscall.EIO) }
	c.Start(0)
	retry(t, "the copy", func(context.Context) error { _, err := os.Stat(damaged); return err })
	c.Stop(0)

	if err := errors.Join(os.RemoveAll(current), os.Rename(damaged, current)); err != nil {
		t.Fatal(err)
	}
	c.Configs[0].Intact = intact
	c.Start(0)
	l.write(1)
	l.check(0)
}

// It would take its disk for damaged, and found an empty catalog in its place.
func TestAMemberThatCannotOpenItsDiskKeepsIt(t *testing.T) {
	t.Parallel()
	for name, obstruct := range map[string]func(*quorum.Config) (undo func() error, _ error){
		"no descriptors": func(cfg *quorum.Config) (func() error, error) {
			cfg.Intact = func(_, _ []byte) bool { panic(syscall.EMFILE) }
			return func() error { return nil }, nil
		},
		"no permission": func(cfg *quorum.Config) (func() error, error) { // A file's mode would not stop root.
			cfg.Intact = func(_, _ []byte) bool { panic(syscall.EACCES) }
			return func() error { return nil }, nil
		},
		"a lock": func(cfg *quorum.Config) (func() error, error) {
			db, err := bolt.Open(filepath.Join(cfg.Dir, "current", "member", "snap", "db"), 0o600, nil)
			return db.Close, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := quorumtest.Start(t, 1)
			l := newLedger(t, c)
			l.write(3)
			l.check(0)
			c.Stop(0)

			cfg := c.Configs[0]
			undo, err := obstruct(&cfg)
			if err != nil {
				t.Fatal(err)
			}
			node, stop, err := quorumtest.Serve(cfg)
			if err != nil {
				t.Fatal(err)
			}
			retry(t, "the member to give up", func(context.Context) error {
				if node.Failure() == nil {
					return errors.New("it runs on")
				}
				return nil
			})
			if err := errors.Join(stop(), undo()); err != nil {
				t.Fatal(err)
			}
			c.AwaitPorts(0)
			c.Start(0)
			l.check(0)
		})
	}
}
