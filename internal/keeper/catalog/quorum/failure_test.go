package quorum_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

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
