package catalog

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
)

// generationRecord ties a generation to the cluster in which it began.
type generationRecord struct {
	Generation belief.Generation `cbor:"1,keyasint"`
	Cluster    uint64            `cbor:"2,keyasint"`
	// Ended is the generation before, if that ran in this cluster too. Then it
	// lost nothing, and lasted right up to the write of this record: a revision
	// that the writer, racing other keepers, could not know.
	Ended uint64 `cbor:"3,keyasint"`
	// Format is that of all the catalog's records: see [thisFormat]. Its key is negative, so earlier releases refuse the record, and cannot write over it.
	Format uint `cbor:"-1,keyasint"`
}

// settle returns the record as it reads, having been written at a revision.
func (r generationRecord) settle(written int64) generationRecord {
	if r.Ended != 0 {
		r.Generation.Extend(r.Ended, written-1)
	}
	return r
}

// inherited reports whether the generation began in another cluster, or under an earlier release. Until it
// has been turned, nothing may be concluded from the mirror, nor written.
func (s *state) inherited() bool {
	return s.generation.value.Generation.Number != 0 && s.generation.value.Cluster != s.cluster || s.needsMigration()
}

// Generation returns the present generation.
func (c *Catalog) Generation() belief.Generation { return c.generation().value.Generation }

func (c *Catalog) generation() versioned[generationRecord] {
	return read(c, func(s *state) versioned[generationRecord] {
		g := s.generation
		g.value.Generation.Revision = s.revision
		return g
	})
}

// Mark returns the moment that the mirror has reached, for a keeper to sign.
func (c *Catalog) Mark() group.Mark { return c.Generation().Mark(c.opts.Trust) }

// Outdated reports whether a generation is not one of the newest set.
func (c *Catalog) Outdated(g belief.Generation) bool { return g.Outdated(c.opts.Trust) }

// checkSet must follow the choice of a generation's number. If former members began one under the set that replaced them,
// hosts would take its mark for the latest, and the network's catalog would seem to have gone back.
func (c *Catalog) checkSet() error {
	if c.opts.CheckSet == nil {
		return nil
	}
	return c.opts.CheckSet()
}

// succeed ends the present generation, if next has another.
func (c *Catalog) succeed(ctx context.Context, next func(belief.Generation) (belief.Generation, bool)) error {
	return c.transact(ctx, func(t *txn, _ uint64) error {
		old := c.generation()
		if g, ok := next(old.value.Generation); ok {
			t.require(stillAt(kindGeneration, old.revision))
			t.do(c.putGeneration(g, old.value.Generation.Number))
			return c.checkSet()
		}
		return nil
	})
}

// amend changes a generation's record, if change says so. It is an [ErrConflict] if another has begun since.
func (c *Catalog) amend(ctx context.Context, number uint64, change func(*belief.Generation) bool) error {
	return c.transact(ctx, func(t *txn, _ uint64) error {
		old := c.generation()
		g := old.value.Generation
		if g.Number != number {
			return fmt.Errorf("a new generation has begun: %w", ErrConflict)
		} else if change(&g) {
			t.require(stillAt(kindGeneration, old.revision))
			t.do(c.putGeneration(g, 0))
		}
		return nil
	})
}

func (c *Catalog) putGeneration(g belief.Generation, ended uint64) clientv3.Op {
	cluster := read(c, func(s *state) uint64 { return s.cluster })
	return put(kindGeneration, generationRecord{Generation: g, Cluster: cluster, Ended: ended, Format: thisFormat})
}

// turnGeneration ends a generation that began in another cluster, and every
// session with it. It comes before any session here, because revisions may be
// about to repeat: under the old number they would vouch for lost writes.
func (c *Catalog) turnGeneration(ctx context.Context) error {
	for {
		old := c.generation()
		if !read(c, (*state).inherited) {
			return nil
		}
		g := old.value.Generation
		if old.value.Format < thisFormat {
			migrated, ok, err := c.migrate(ctx, old)
			if err != nil {
				return err
			} else if !ok {
				continue
			}
			g = migrated
		}
		next := g.Restart(c.circumstances())
		if err := c.checkSet(); err != nil {
			return err
		}
		var t txn
		t.require(stillAt(kindGeneration, old.revision))
		t.do(c.putGeneration(next, 0))
		t.do(clientv3.OpDelete(kindKeeper, clientv3.WithPrefix()), clientv3.OpDelete(kindOldSpares, clientv3.WithPrefix()))
		if _, err := c.exchangeInTime(ctx, t); err != nil {
			return err
		}
	}
}

func (c *Catalog) exchangeInTime(ctx context.Context, t txn) (succeeded bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.etcdTimeout())
	defer cancel()
	return c.exchange(ctx, t)
}
