package catalog

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Generation is a stretch of the catalog's history in which no write was lost, and
// the signed set did not change.
type Generation struct {
	// Number is zero if none has been begun. From its high bits down, it has the number of
	// the set, a count of the generations under that set, and 32 random bits. Hosts order labels
	// by it, so whatever a stolen key brings about is below all that follows its removal.
	Number uint64             `cbor:"1,keyasint"`
	Set    identity.SignedSet `cbor:"2,keyasint"` // which shows that Number was not chosen before the set was signed
	// Continues is zero, unless this one only follows a new set. Then it is the last that began
	// with a recovery scan. That must not begin again, as a removed key's labels can win seats in one.
	Continues uint64       `cbor:"3,keyasint"`
	Resumed   uint64       `cbor:"4,keyasint"` // the generation from whose disks etcd last started, if any
	WentBack  bool         `cbor:"5,keyasint"` // hosts showed a mark that the catalog did not know
	Past      []group.Mark `cbor:"6,keyasint"` // where earlier generations ended, in the order in which that was learned
	Revision  int64        `cbor:"-"`          // how far this one has come
	Restarted group.Mark   `cbor:"7,keyasint"` // where the catalog stood when it last started from disks, until it finds that it is behind
	Wait      Wait         `cbor:"8,keyasint"`
	Word      Word         `cbor:"9,keyasint"`
	// LossMS is when the last generation that may follow lost writes began. FirstLossMS is the same for
	// the first of those that have followed each other closely, so that they cannot hold repairs up in turn.
	LossMS      int64 `cbor:"10,keyasint"`
	FirstLossMS int64 `cbor:"11,keyasint"`
	BehindMS    int64 `cbor:"12,keyasint"` // when the catalog last found that it had gone back, and so may have forgotten the dates of losses
	// Witnesses are the hosts that remember how far the catalog has come: see package witness. Each counts once, whatever its seats.
	Witnesses group.Holders `cbor:"13,keyasint"`
	// Forgotten has the hosts that the newest tally of lost history names, until each has shown its shelves. It outlasts
	// the wait, whose tally the next restart or removal of a keeper replaces.
	Forgotten []identity.ID `cbor:"14,keyasint,omitempty"`
	// History is the whole catalog's: each generation hands it on to the next.
	History  History `cbor:"15,keyasint,omitempty"`
	LastLoss Loss    `cbor:"30,keyasint,omitzero"` // handed on likewise
	// Former has the last list of witnesses, until they have been told that it has changed. A backup from before would ask only them.
	Former   group.Holders `cbor:"32,keyasint,omitempty"`
	ListedMS int64         `cbor:"33,keyasint,omitempty"` // when the witnesses were last chosen, in Unix time
}

// Wait is the time until nearly all hosts have shown their shelves. One begins with
// each generation that may follow lost writes, unless the last is still going on.
type Wait struct {
	Over  bool        `cbor:"1,keyasint"`
	Tally group.Tally `cbor:"2,keyasint"` // the newest from before the wait, by the catalog's own count or from a host
	Began int64       `cbor:"3,keyasint"` // the catalog's revision at the time
	// MayHaveRival means that this catalog has gone back, or has started without most of the last members. The one that it
	// replaces may then still be running, where it cannot be reached.
	MayHaveRival bool `cbor:"4,keyasint"`
}

// FearsRival reports whether too few hosts have been heard to rule a rival out.
func (w Wait) FearsRival() bool { return w.MayHaveRival && !w.Over }

// Memory is what a host remembers of the catalog. Each part may be zero.
type Memory struct {
	Mark          group.Mark
	SignerRemoved bool // of the mark
	Tally         group.Tally
	// Recent means that the host had shown this catalog its shelves before it came by the mark.
	Recent bool
	// Outvoted means that a quorum of the witnesses has shown no sign of a loss.
	Outvoted bool
}

// maxPast keeps the record under 240 KiB, with its lists of hosts. Hosts hear the present mark every few
// beats, and one that was away for this many generations costs only a search
// of the shelves.
const maxPast = 4096

func (g Generation) now() group.Mark { return group.Mark{Generation: g.Number, Revision: g.Revision} }

// Origin returns the number of the last generation that began with a recovery scan. That may be this one.
func (g Generation) Origin() uint64 { return cmp.Or(g.Continues, g.Number) }

// Complete reports whether the catalog waits for no host: its wait is over, or the network is new.
func (g Generation) Complete() bool { return g.Wait.Over || !g.WentBack && g.Wait.Tally.IsZero() }

// Knows reports whether the catalog has all that had been written by mark, or has searched the shelves for it.
func (g Generation) Knows(mark group.Mark) bool {
	covers := func(end group.Mark) bool { return end.Generation == mark.Generation && mark.Revision <= end.Revision }
	return mark.Generation == g.Number && covers(g.now()) || mark.Generation != g.Number && slices.ContainsFunc(g.Past, covers)
}

// Forgot reports whether the catalog may lack what was written around a mark.
func (g Generation) Forgot(mark group.Mark) bool { return !g.Knows(mark) || g.Knows(wholeOf(mark)) }

// UnbrokenSince reports whether a mark is this catalog's own, and it can have lost no write since.
func (g Generation) UnbrokenSince(mark group.Mark) bool {
	return mark.Generation > g.Resumed && !g.Forgot(mark)
}

// wholeOf stands for all of a lost generation. A scan finds whatever was
// written in it, up to any revision.
func wholeOf(mark group.Mark) group.Mark {
	mark.Revision = math.MaxInt64
	return mark
}

// AccountsFor reports whether a host's memory is no news to the catalog.
func (g Generation) AccountsFor(m Memory) bool {
	return (m.Mark == group.Mark{} || g.Knows(m.Mark) || g.precedesLost(m.Mark)) && !g.lacks(m.Tally)
}

// lacks reports whether a tally is from lost history, and newer than the one that the wait goes or went by.
func (g Generation) lacks(tally group.Tally) bool {
	return !tally.IsZero() && tally.Compare(g.Wait.Tally) > 0 && g.Forgot(tally.Signed)
}

// The parts of a generation's number.
const (
	randomBits = 32
	countBits  = 20
	maxSets    = 1 << (64 - countBits - randomBits) // later ones share the last one's numbers

	// maxLeap is the highest count that a mark can make a catalog go above. Only a stolen key
	// signs a higher one, and to follow it would use up the set's numbers.
	maxLeap = 1 << (countBits - 1)
)

// firstNumber returns the lowest number that a generation can have under a set.
func firstNumber(set uint64) uint64 {
	return (min(max(set, 1), maxSets) - 1) << (countBits + randomBits)
}

// countOf returns a generation's count, if it is of the set.
func countOf(number, set uint64) (count uint64, ok bool) {
	count = (number - firstNumber(set)) >> randomBits
	return count, count < 1<<countBits
}

// next ends g, and begins a generation under a set. That is above g, and above the
// host's mark, as far as they are of the same set.
func (g Generation) next(signed identity.SignedSet, set uint64, m Memory) Generation {
	var count uint64
	if own, ok := countOf(g.Number, set); ok && g.Set.Equal(signed) {
		count = own
	}
	if seen, ok := countOf(m.Mark.Generation, set); ok && seen < maxLeap && !m.SignerRemoved {
		count = max(count, seen)
	}
	count = min(count+1, 1<<countBits-1)

	next := g
	next.Number, next.Set, next.Continues = firstNumber(set)|count<<randomBits|uint64(rand.Uint32()), signed, 0
	next.Past = append(slices.Clone(g.Past[max(0, len(g.Past)+3-maxPast):]), g.now())
	for _, mark := range []group.Mark{m.Mark, m.Tally.Signed} {
		if mark != (group.Mark{}) && !g.Knows(mark) && !slices.Contains(next.Past, wholeOf(mark)) {
			next.Past = append(next.Past, wholeOf(mark))
		}
	}
	if g.lacks(m.Tally) {
		next.Wait.Tally, next.Forgotten = m.Tally, m.Tally.Hosts()
		if list := witnessesOf(m.Tally); len(list) > 0 {
			next.Witnesses, next.Former = list, nil
		}
	}
	return next
}

// noteForgottenTally adds the hosts of the wait's tally to [Generation.Forgotten], if that is of lost history.
// It may be the catalog's own, from a restart whose disks have since turned out to be old.
func (g *Generation) noteForgottenTally() {
	if g.Forgot(g.Wait.Tally.Signed) {
		news := slices.DeleteFunc(g.Wait.Tally.Hosts(), func(id identity.ID) bool { return slices.Contains(g.Forgotten, id) })
		g.Forgotten = slices.Concat(g.Forgotten, news)
	}
}

// NoteShown takes hosts off a generation's [Generation.Forgotten]. It is an [ErrConflict] if another has begun since.
func (c *Catalog) NoteShown(ctx context.Context, number uint64, hosts []identity.ID) error {
	return c.amend(ctx, number, func(g *Generation) bool {
		before := len(g.Forgotten)
		g.Forgotten = slices.DeleteFunc(slices.Clone(g.Forgotten), func(id identity.ID) bool { return slices.Contains(hosts, id) })
		return len(g.Forgotten) < before
	})
}

// newestSet returns the newest signed set and its number. That may be the generation's,
// if another keeper heard of it first. A false one there changes nothing.
func (c *Catalog) newestSet(g Generation) (identity.SignedSet, uint64) {
	trust := c.opts.Trust
	if trust == nil {
		return nil, 0
	}
	_, _ = trust.Adopt(g.Set)
	for {
		if signed, number := trust.SignedSet(), trust.Set().Number; signed.Equal(trust.SignedSet()) {
			return signed, number
		}
	}
}

// next is [Generation.next] under the newest set.
func (c *Catalog) next(g Generation, m Memory) Generation {
	signed, set := c.newestSet(g)
	return g.next(signed, set, m)
}

// nextAfterLoss is [Catalog.next] for when writes may have been lost.
func (c *Catalog) nextAfterLoss(g Generation, behind bool, m Memory) Generation {
	newLoss := behind && (m.Mark == group.Mark{} && m.Tally.IsZero() || g.showsNewLoss(m))
	now, closely := time.Now(), 2*c.opts.Deadline.Grace()
	if !g.Wait.Over { // The last scan may have been cut short.
		closely = time.Duration(c.opts.Deadline)
	}
	if now.Sub(time.UnixMilli(g.LossMS)).Abs() > closely {
		g.FirstLossMS = now.UnixMilli()
	}
	if behind {
		g.BehindMS = now.UnixMilli()
	} else if g.Number == 0 {
		g.History = Unfounded
	}
	g.LossMS, g.Word = now.UnixMilli(), g.Word.afterLoss(behind, g.Revision)
	if behind && !g.Wait.Over && g.Restarted != (group.Mark{}) { // Those disks may have been old, and their generation gone on.
		g.Past, g.Restarted = append(slices.Clone(g.Past), wholeOf(g.Restarted)), group.Mark{}
	} else if !behind && (g.Wait.Over || g.WentBack || g.Restarted == group.Mark{}) {
		g.Restarted = g.now()
	}
	if g.WentBack = g.WentBack || behind; g.Wait.Over && g.lacks(m.Tally) { // It went by an old tally, and ended too soon.
		g.Wait.Over, g.Wait.Began = false, g.Revision
	} else if g.Wait.Over {
		g.Wait = Wait{Tally: c.Tally(), Began: g.Revision}
	}
	if g.History == Unfounded && m.SignerRemoved { // Its own tally says nothing of the hosts of the keepers that it replaces.
		g.Wait.Tally = group.Tally{}
	}
	g.Wait.MayHaveRival = g.Wait.MayHaveRival || behind || c.leavesQuorum(g)
	next := c.next(g, m)
	if newLoss {
		next.countLoss(Rebuilt)
	}
	if behind {
		next.noteForgottenTally()
	}
	return next
}

// leavesQuorum is [identity.Set.LeavesQuorum] for the newest set, since that of a generation. An empty catalog has none.
func (c *Catalog) leavesQuorum(g Generation) bool {
	if c.opts.Trust == nil {
		return false
	}
	since, _ := g.Set.Open(c.opts.Trust.Network())
	return c.Outdated(g) && c.opts.Trust.Set().LeavesQuorum(since)
}

// generationRecord ties a generation to the cluster in which it began.
type generationRecord struct {
	Generation `cbor:"1,keyasint"`
	Cluster    uint64 `cbor:"2,keyasint"`
	// Ended is the generation before, if that ran in this cluster too. Then it
	// lost nothing, and lasted right up to the write of this record: a revision
	// that the writer, racing other keepers, could not know.
	Ended uint64 `cbor:"3,keyasint"`
	// Format is that of all the catalog's records: see [thisFormat]. Its key is negative, so earlier releases refuse the record, and cannot write over it.
	Format uint `cbor:"-1,keyasint"`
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

// inherited reports whether the generation began in another cluster, or under an earlier release. Until it
// has been turned, nothing may be concluded from the mirror, nor written.
func (s *state) inherited() bool {
	return s.generation.value.Number != 0 && s.generation.value.Cluster != s.cluster || s.needsMigration()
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

// Mark returns the moment that the mirror has reached, for a keeper to sign. It has no
// generation of a set that is yet to come, or the key that wrote that could outlast its removal.
func (c *Catalog) Mark() group.Mark {
	g := c.Generation()
	_, set := c.newestSet(g)
	return group.Mark{Generation: min(g.Number, firstNumber(set)|(1<<(countBits+randomBits)-1)), Revision: g.Revision}
}

// NewGeneration begins a generation, and a wait with it. If it is behind, it stays so until
// [Catalog.EndWait]. It is not needed after etcd has been founded anew: the first
// keeper to arrive there turns the generation by itself.
func (c *Catalog) NewGeneration(ctx context.Context, behind bool) error {
	return c.succeed(ctx, func(g Generation) (Generation, bool) { return c.nextAfterLoss(g, behind, Memory{}), true })
}

// CatchUp begins a generation that is behind, unless the present one [Generation.AccountsFor] a host's memory.
func (c *Catalog) CatchUp(ctx context.Context, m Memory) error {
	return c.succeed(ctx, func(g Generation) (Generation, bool) { return c.nextAfterLoss(g, true, m), !g.AccountsFor(m) })
}

// Outdated reports whether a generation is not one of the newest set.
func (c *Catalog) Outdated(g Generation) bool {
	signed, set := c.newestSet(g)
	_, ok := countOf(g.Number, set)
	return !ok || !g.Set.Equal(signed)
}

// FollowSet replaces a generation that is [Catalog.Outdated]. No write has been lost, so no wait begins.
// But a key that the set removes may have taken files out of the catalog, so the admin's word is
// suspended until the hosts have shown their shelves again.
func (c *Catalog) FollowSet(ctx context.Context) error {
	return c.succeed(ctx, func(g Generation) (Generation, bool) {
		next := c.next(g, Memory{})
		if next.Continues = g.Origin(); g.Word.State == Given && c.mayHaveRemoved(g.Set, next.Set) {
			next.Word, next.Wait.Tally = g.Word.afterLoss(false, g.Revision), c.Tally()
		}
		return next, c.Outdated(g)
	})
}

// mayHaveRemoved is false only if one set directly follows another, and has all its keepers.
func (c *Catalog) mayHaveRemoved(before, after identity.SignedSet) bool {
	if c.opts.Trust == nil {
		return false
	}
	old, err := before.Open(c.opts.Trust.Network())
	set, _ := after.Open(c.opts.Trust.Network())
	removed := func(keeper identity.ID) bool { return !slices.Contains(set.Keepers, keeper) }
	return err != nil || set.Number != old.Number+1 || slices.ContainsFunc(old.Keepers, removed)
}

// checkSet must follow the choice of a generation's number. If former members began one under the set that replaced them,
// hosts would take its mark for the latest, and the network's catalog would seem to have gone back.
func (c *Catalog) checkSet() error {
	if c.opts.CheckSet == nil {
		return nil
	}
	return c.opts.CheckSet()
}

// succeed ends the present generation, if next has another.
func (c *Catalog) succeed(ctx context.Context, next func(Generation) (Generation, bool)) error {
	return c.transact(ctx, func(t *txn, _ uint64) error {
		old := c.generation()
		if g, ok := next(old.value.Generation); ok {
			t.require(stillAt(kindGeneration, old.revision))
			t.do(c.putGeneration(g, old.value.Number))
			return c.checkSet()
		}
		return nil
	})
}

// EndWait records that a generation is no longer behind, and waits for no more
// hosts, though some may be unheard. It is an [ErrConflict] if another has begun since.
func (c *Catalog) EndWait(ctx context.Context, number uint64, unheard ...group.Holder) error {
	return c.amend(ctx, number, func(g *Generation) bool {
		if g.Wait.Over {
			return false
		}
		if g.WentBack, g.Wait.Over = false, true; g.Word.State != Given {
			g.Word.Unheard = unheard[:min(len(unheard), group.MaxHolders)]
		}
		return true
	})
}

// amend changes a generation's record, if change says so. It is an [ErrConflict] if another has begun since.
func (c *Catalog) amend(ctx context.Context, number uint64, change func(*Generation) bool) error {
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

func (c *Catalog) putGeneration(g Generation, ended uint64) clientv3.Op {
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
		next := c.nextAfterLoss(g, false, Memory{})
		next.Resumed = old.value.Number
		if err := c.checkSet(); err != nil {
			return err
		}
		var t txn
		t.require(stillAt(kindGeneration, old.revision))
		t.do(c.putGeneration(next, 0))
		t.do(clientv3.OpDelete(kindKeeper, clientv3.WithPrefix()))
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
