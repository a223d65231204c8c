package quorum_test

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"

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
