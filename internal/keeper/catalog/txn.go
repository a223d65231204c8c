package catalog

import (
	"cmp"
	"context"
	"fmt"

	"go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// txn is some writes, and what must hold for them to be made.
type txn struct {
	conditions []clientv3.Cmp
	writes     []clientv3.Op
	// about is set if it writes to one group alone, and has no condition on another.
	about group.ID
}

func (t *txn) require(conditions ...clientv3.Cmp) { t.conditions = append(t.conditions, conditions...) }
func (t *txn) do(writes ...clientv3.Op)           { t.writes = append(t.writes, writes...) }

var errNoSession = fmt.Errorf("%w: it has no session", ErrNoQuorum)

// transact is how everything is written. plan looks at the mirror and fills in
// a transaction, whose conditions cover all that it saw; it leaves it empty if
// there is nothing to do. When they fail, the mirror was behind: it catches up,
// and plan is called again.
func (c *Catalog) transact(ctx context.Context, plan func(t *txn, session uint64) error) error {
	ctx, cancel := context.WithTimeout(ctx, c.etcdTimeout())
	defer cancel()
	session, _ := c.Session()
	for {
		if current, alive := c.Session(); !alive || current != session {
			return errNoSession
		}
		var t txn
		if err := plan(&t, session); err != nil || len(t.writes) == 0 {
			return err
		} else if leased, _ := c.leasedSession(); leased != session {
			return cmp.Or(c.health.session.get(), errNoSession)
		}
		t.require(clientv3.Compare(clientv3.LeaseValue(keeperKey(c.opts.Self.ID)), "=", int64(session)))
		if done, err := c.send(ctx, t); err != nil || done {
			return err
		}
	}
}

// read returns something of the state.
func read[T any](c *Catalog, get func(*state) T) T {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return get(c.state)
}
