package catalog

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/group"
)

// Generation is a stretch of the catalog's history in which no write was lost.
type Generation struct {
	Number   uint64       // zero if none has been begun
	Behind   bool         // hosts showed a mark that the catalog did not know
	Past     []group.Mark // where each earlier generation ended, oldest first
	Revision int64        `cbor:"-"` // how far this one has come
	Wait     Wait
	// InWait has the generations that were begun during Wait. Of one that may have lost
	// writes, it has the last revision that the catalog knows; of the others, the highest there is.
	InWait []group.Mark
}

// Wait is what the hosts have to show before the catalog can be taken to know of
// every file. One begins with a generation, unless the last is still going on.
type Wait struct {
	Over  bool
	Seats int64 // the most that the catalog, or any mark up to Through, has counted
	// Through is the highest generation from before the wait. See [Generation.Awaits].
	Through uint64
	Began   int64 // the catalog's revision at the time
}

// Awaits reports whether a mark, or a shelf that was ordered at it, counts towards the wait.
// What the catalog remembers doing during the wait says nothing of the hosts that are
// missing, even if a late or forged mark has since put Through above it.
func (g Generation) Awaits(mark group.Mark) bool {
	return mark.Generation <= g.Wait.Through && !covers(g.InWait, mark)
}

// covers reports whether a mark is no later than the end of its generation, among some ends.
func covers(ends []group.Mark, mark group.Mark) bool {
	return slices.ContainsFunc(ends, func(end group.Mark) bool {
		return end.Generation == mark.Generation && mark.Revision <= end.Revision
	})
}

// Raises reports whether a mark counts more seats than are being waited for.
func (g Generation) Raises(mark group.Mark) bool {
	return !g.Wait.Over && g.Awaits(mark) && mark.Seats > g.Wait.Seats
}

// EndedEarly reports whether a wait is over, and a mark shows that it went by far too
// few seats, as when the only hosts that it heard had old marks. The margin of a tenth
// keeps a host with many saved marks from beginning one wait after another.
func (w Wait) EndedEarly(mark group.Mark) bool {
	return w.Over && mark.Generation <= w.Through && mark.Seats > w.Seats+w.Seats/10
}

// maxPast keeps the record under 100 KiB. Hosts hear the present mark every few
// beats, and one that was away for this many generations costs only a search
// of the shelves.
const maxPast = 4096

// maxInWait is how many of a wait's own generations are remembered. The oldest are forgotten.
const maxInWait = 256

// Knows reports whether the catalog has all that had been written by mark.
func (g Generation) Knows(mark group.Mark) bool {
	if mark.Generation == g.Number {
		return mark.Revision <= g.Revision
	}
	return covers(g.Past, mark)
}

// generationsPerSet is how many generations a catalog will leap over for each set that
// the network's key has signed. Only a stolen key signs a mark beyond that, and to follow
// it could use up the numbers: hosts would then refuse every later label as too old.
// Removing the key takes a new set, which again leaves room above all that it brought about.
const generationsPerSet = 1 << 18

// reach returns the highest generation that a mark can make a catalog go above.
func reach(set uint64) uint64 { return min(max(set, 1)*generationsPerSet, 1<<31) << 32 }

// next ends g, and begins a generation that is above it, and above all that it absorbs
// up to reach. seats is the catalog's own count.
func (g Generation) next(behind bool, absorb []group.Mark, seats int64, reach uint64) Generation {
	wait, inWait := g.Wait, slices.Clone(g.InWait[max(0, len(g.InWait)-maxInWait+1):])
	if wait.Over {
		wait, inWait = Wait{Seats: seats, Through: g.Number, Began: g.Revision}, nil
	}
	ends := append(slices.Clone(g.Past), group.Mark{Generation: g.Number, Revision: g.Revision})
	for _, mark := range absorb {
		wait.Seats, wait.Through = max(wait.Seats, mark.Seats), max(wait.Through, mark.Generation)
		same := func(m group.Mark) bool { return m.Generation == mark.Generation }
		if own, end := slices.IndexFunc(inWait, same), slices.IndexFunc(ends, same); own >= 0 && end >= 0 {
			inWait[own].Revision = min(inWait[own].Revision, ends[end].Revision)
		}
	}
	past := slices.Concat(ends, absorb)
	slices.SortFunc(past, func(a, b group.Mark) int {
		return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(b.Revision, a.Revision))
	})
	past = slices.CompactFunc(past, func(a, b group.Mark) bool { return a.Generation == b.Generation })
	beyond := sort.Search(len(past), func(i int) bool { return past[i].Generation > max(g.Number, reach) })
	count := past[beyond-1].Generation>>32 + 1
	past = past[:min(len(past), beyond+maxPast/2)] // Forged marks must leave room for true ones.
	number := count<<32 | uint64(rand.Uint32())
	inWait = append(inWait, group.Mark{Generation: number, Revision: math.MaxInt64})
	return Generation{Number: number, Behind: behind, Past: past[max(0, len(past)-maxPast):], Wait: wait, InWait: inWait}
}

func (c *Catalog) next(g Generation, behind bool, absorb []group.Mark) Generation {
	var set uint64
	if c.opts.Trust != nil {
		set = c.opts.Trust.Set().Number
	}
	return g.next(behind, absorb, c.Totals().Seats, reach(set))
}

// generationRecord ties a generation to the cluster in which it began.
type generationRecord struct {
	Generation
	Cluster uint64
	// Ended is the generation before, if that ran in this cluster too. Then it
	// lost nothing, and lasted right up to the write of this record: a revision
	// that the writer, racing other keepers, could not know.
	Ended uint64
}

// settle returns the record as it reads, having been written at a revision.
func (r generationRecord) settle(written int64) generationRecord {
	for i, end := range r.Past {
		if r.Ended != 0 && end.Generation == r.Ended {
			r.Past[i].Revision = max(end.Revision, written-1)
		}
	}
	return r
}

// inherited reports whether the generation began in another cluster. Until it
// has been turned, nothing may be concluded from the mirror, nor written.
func (s *state) inherited() bool {
	return s.generation.value.Number != 0 && s.generation.value.Cluster != s.cluster
}

// Generation returns the present generation.
func (c *Catalog) Generation() Generation { return c.generation().value.Generation }

func (c *Catalog) generation() versioned[generationRecord] {
	return read(c, func(s *state) versioned[generationRecord] {
		g := s.generation
		g.value.Revision = s.revision
		return g
	})
}

// Mark returns the moment that the mirror has reached. During a wait it passes on the
// count of seats that is waited for, in case the catalog is lost again.
func (c *Catalog) Mark() group.Mark {
	g := c.Generation()
	mark := group.Mark{Generation: g.Number, Revision: g.Revision, Seats: c.Totals().Seats}
	if !g.Wait.Over {
		mark.Seats = max(mark.Seats, g.Wait.Seats)
	}
	return mark
}

// NewGeneration ends the present generation and begins another, which also
// knows the marks that it absorbs, and stays behind until [Catalog.EndWait].
// It is not needed after etcd has been founded
// anew: the first keeper to arrive there turns the generation by itself.
func (c *Catalog) NewGeneration(ctx context.Context, behind bool, absorb ...group.Mark) error {
	return c.transact(ctx, func(t *txn, _ uint64) error {
		old := c.generation()
		t.require(stillAt(kindGeneration, old.revision))
		t.do(c.putGeneration(c.next(old.value.Generation, behind || old.value.Behind, absorb), old.value.Number))
		return nil
	})
}

// EndWait records that a generation is no longer behind, and waits for no more
// hosts. It is an [ErrConflict] if another has begun since.
func (c *Catalog) EndWait(ctx context.Context, number uint64) error {
	return c.amendGeneration(ctx, func(g *Generation) error {
		if g.Number != number {
			return fmt.Errorf("a new generation has begun: %w", ErrConflict)
		}
		g.Behind, g.Wait.Over = false, true
		return nil
	})
}

// RaiseWait has the wait go by a mark's count of seats, if the mark [Generation.Raises] it.
func (c *Catalog) RaiseWait(ctx context.Context, mark group.Mark) error {
	return c.amendGeneration(ctx, func(g *Generation) error {
		if g.Raises(mark) {
			g.Wait.Seats = mark.Seats
		}
		return nil
	})
}

func (c *Catalog) amendGeneration(ctx context.Context, change func(*Generation) error) error {
	return c.transact(ctx, func(t *txn, _ uint64) error {
		old := c.generation()
		g := old.value.Generation
		if err := change(&g); err != nil || g.Wait == old.value.Wait {
			return err
		}
		t.require(stillAt(kindGeneration, old.revision))
		t.do(c.putGeneration(g, 0))
		return nil
	})
}

func (c *Catalog) putGeneration(g Generation, ended uint64) clientv3.Op {
	cluster := read(c, func(s *state) uint64 { return s.cluster })
	return put(kindGeneration, generationRecord{Generation: g, Cluster: cluster, Ended: ended})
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
		var t txn
		t.require(stillAt(kindGeneration, old.revision))
		t.do(c.putGeneration(c.next(old.value.Generation, old.value.Behind, nil), 0))
		t.do(clientv3.OpDelete(kindKeeper, clientv3.WithPrefix()))
		if _, err := c.exchange(ctx, t); err != nil {
			return err
		}
	}
}
