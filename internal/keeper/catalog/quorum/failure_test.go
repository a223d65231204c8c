package quorum_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	bolt "go.etcd.io/bbolt"

	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
)

func TestAMemberOutlivesItsEtcdAndTheOthersGoOn(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 3)
	l := newLedger(t, c)
	l.write(1)
	l.check(c.All()...)

	c.Nodes[0].FailToWrite(syscall.ENOSPC)
	retry(t, "the member to say why it has failed", func(context.Context) error {
		if err := c.Nodes[0].Failure(); !errors.Is(err, syscall.ENOSPC) {
			return fmt.Errorf("it says %v", err)
		}
		return nil
	})
	l.write(10)
	l.check(1, 2)
}

// Its keeper would else end, where it could answer look-ups from its saved catalog.
func TestAMemberThatCannotWriteAsItStartsFailsWithoutEndingItsKeeper(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 1)
	c.Stop(0)
	c.AwaitPorts(0)
	cfg := c.Configs[0]
	keys := filepath.Join(cfg.Dir, "keeper.pem")
	if err := errors.Join(os.Remove(keys), os.Mkdir(keys, 0o700)); err != nil { // A file's mode would not stop root.
		t.Fatal(err)
	}
	node, err := quorum.New(cfg)
	if err != nil {
		t.Fatal(err)
	} else if err := node.Run(t.Context()); err != nil || node.Failure() == nil {
		t.Errorf("it ended with %v, and its failure is %v", err, node.Failure())
	}
}

// etcd opens its database in a goroutine of its own, where a panic would end the keeper.
func TestAnEtcdThatFailsAsItStartsLosesItsDiskOnlyIfThatIsDamaged(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		spoil  func(database string) error
		leftIn string
	}{
		"the system refuses": {func(database string) error { return errors.Join(os.Remove(database), os.Mkdir(database, 0o700)) }, "current"},
		"a member's record is noise": {func(database string) error {
			db, err := bolt.Open(database, 0o600, nil)
			if err != nil {
				return err
			}
			return errors.Join(db.Update(func(tx *bolt.Tx) error { return tx.Bucket([]byte("members")).Put([]byte("?"), []byte("?")) }), db.Close())
		}, "damaged"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := quorumtest.Start(t, 1)
			newLedger(t, cluster).write(1)
			cluster.Stop(0)
			cfg := cluster.Configs[0]
			staged := filepath.Join(cfg.Dir, "staged")
			node, err := quorum.New(cfg)
			if err := errors.Join(err, os.Rename(filepath.Join(cfg.Dir, "current"), staged), c.spoil(filepath.Join(staged, "member", "snap", "db"))); err != nil {
				t.Fatal(err)
			}
			if err := node.StartStaged(); err == nil {
				t.Error("etcd started")
			} else if _, missing := os.Stat(filepath.Join(cfg.Dir, c.leftIn, "member")); missing != nil {
				t.Errorf("after %v: %v", err, missing)
			}
		})
	}
}
