package quorum_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
)

// B817: nothing could be written until all members had been restarted.
func TestACatalogThatIsFullOfHistoryTakesWritesAgainWithoutARestart(t *testing.T) {
	t.Parallel()
	for _, members := range []int{1, 3} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			t.Parallel()
			c := quorumtest.New(t, members)
			for i := range members {
				c.Configs[i].SetQuota(4 << 20)
			}
			c.Start(c.All()...)
			l, value := newLedger(t, c), strings.Repeat("x", 128<<10)
			for range 2 {
				for full := false; !full; {
					retry(t, "write", func(ctx context.Context) error {
						_, err := l.client.Put(ctx, "filler", value)
						if full = errors.Is(err, rpctypes.ErrNoSpace); full {
							return nil
						}
						return err
					})
				}
				l.write(3)
			}
			l.check(c.All()...)
		})
	}
}

func TestTheAlarmOfAMemberThatIsDownIsLifted(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 3)
	l := newLedger(t, c)
	l.write(1)
	l.check(c.All()...)
	c.Stop(2)
	l.write(1)
	retry(t, "raise the alarm", func(ctx context.Context) error { return c.Nodes[0].RaiseNoSpace(ctx, 2) })
	l.write(1)
	l.check(0, 1)
}
