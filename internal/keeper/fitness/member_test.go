package fitness

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// memberShortOfDescriptors returns a real member that has given up on opening its database.
func memberShortOfDescriptors(t *testing.T) *quorum.Node {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	until := func(what string, done func() bool) {
		for ; !done(); time.Sleep(20 * time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatal("gave up waiting for", what)
			}
		}
	}
	c := quorumtest.Start(t, 1)
	etcd := c.Dial(c.NewKeeper())
	until("a write", func() bool { _, err := etcd.Put(ctx, "key", "value"); return err == nil })
	c.Stop(0)

	cfg := c.Configs[0]
	cfg.Intact = func(_, _ []byte) bool { panic(syscall.EMFILE) }
	member, stop, err := quorumtest.Serve(cfg)
	nodetest.Check(t, err)
	until("the member to fail", func() bool { return member.Failure() != nil })
	nodetest.Check(t, stop())
	return member
}

func TestAKeeperStartsAgainOnceItsEtcdHasRunOutOfDescriptors(t *testing.T) {
	member := memberShortOfDescriptors(t)
	simtest.Run(t, func(t *testing.T) {
		s := keepertest.Empty(t)
		k := New(s.Base, s.Load, s.Members, member)
		ctx, cancel := context.WithTimeout(t.Context(), k.Deadline.Grace())
		defer cancel()
		if err := k.AwaitRestart(ctx); !errors.Is(err, ErrRestart) {
			t.Errorf("after a grace: %v", err)
		}
	})
}

// It starts itself again before it has been unfit for long enough to rest.
func TestAKeeperWhoseEtcdHasJustFailedSaysWhy(t *testing.T) {
	member := memberShortOfDescriptors(t)
	simtest.Run(t, func(t *testing.T) {
		s := keepertest.Empty(t)
		k := New(s.Base, s.Load, s.Members, member)
		if why := k.WhyNoSession(); !strings.Contains(why, member.Failure().Error()) {
			t.Errorf("it says: %s", why)
		}
	})
}
