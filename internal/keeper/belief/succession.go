package belief

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// These transitions end a generation, and return the next.

// Circumstances is what a new generation takes from the catalog and its keeper.
type Circumstances struct {
	Now      time.Time
	Deadline settings.Deadline
	Trust    *identity.Trust    // gives the newest set; nil means the first
	Tally    func() group.Tally // the catalog's own, which is costly to draw
}

// Begin returns a generation that begins a wait, although nothing shows that the catalog is behind. An empty catalog begins so.
func (g Generation) Begin(c Circumstances) Generation { return g.afterLoss(c, false, Memory{}) }

// Restart is [Generation.Begin] for when etcd has started from disks, which may be old.
func (g Generation) Restart(c Circumstances) Generation {
	next := g.Begin(c)
	next.r.Resumed = g.Number
	return next
}

// FallBehind returns a generation that has gone back in time, and stays behind until [Generation.EndWait].
// The memory is zero, unless it was a host that showed it.
func (g Generation) FallBehind(c Circumstances, m Memory) Generation { return g.afterLoss(c, true, m) }

// FollowSet replaces a generation that is [Generation.Outdated]. No write has been lost, so no wait begins.
// But a key that the set removes may have taken files out of the catalog, so the admin's word is
// suspended until the hosts have shown their shelves again.
func (g Generation) FollowSet(c Circumstances) Generation {
	signed, set := g.newestSet(c.Trust)
	next := g.next(signed, set, Memory{})
	if next.r.Continues = g.Origin(); g.HasWord() && mayHaveRemoved(c.Trust, g.r.Set, signed) {
		next.r.Word, next.r.Wait.Tally = g.r.Word.afterLoss(false, g.Revision), c.Tally()
	}
	return next
}

// afterLoss begins a generation when writes may have been lost.
func (g Generation) afterLoss(c Circumstances, behind bool, m Memory) Generation {
	newLoss := behind && (m.Mark == group.Mark{} && m.Tally.IsZero() || g.showsNewLoss(m))
	now, closely := c.Now, 2*c.Deadline.Grace()
	if !g.r.Wait.Over { // The last scan may have been cut short.
		closely = time.Duration(c.Deadline)
	}
	if now.Sub(time.UnixMilli(g.r.LossMS)).Abs() > closely {
		g.r.FirstLossMS = now.UnixMilli()
	}
	if behind {
		g.r.BehindMS = now.UnixMilli()
	} else if g.Number == 0 {
		g.r.History = Unfounded
	}
	g.r.LossMS, g.r.Word = now.UnixMilli(), g.r.Word.afterLoss(behind, g.Revision)
	if behind && !g.r.Wait.Over && g.r.Restarted != (group.Mark{}) { // Those disks may have been old, and their generation gone on.
		g.r.Past, g.r.Restarted = append(slices.Clone(g.r.Past), wholeOf(g.r.Restarted)), group.Mark{}
	} else if !behind && (g.r.Wait.Over || g.r.WentBack || g.r.Restarted == group.Mark{}) {
		g.r.Restarted = g.now()
	}
	if g.r.WentBack = g.r.WentBack || behind; g.r.Wait.Over && g.lacks(m.Tally) { // It went by an old tally, and ended too soon.
		g.r.Wait.Over, g.r.Wait.Began = false, g.Revision
	} else if g.r.Wait.Over {
		g.r.Wait = Wait{Tally: c.Tally(), Began: g.Revision}
	}
	if g.r.History == Unfounded && m.SignerRemoved { // Its own tally says nothing of the hosts of the keepers that it replaces.
		g.r.Wait.Tally = group.Tally{}
	}
	g.r.Wait.MayHaveRival = g.r.Wait.MayHaveRival || behind || g.leavesQuorum(c.Trust)
	signed, set := g.newestSet(c.Trust)
	next := g.next(signed, set, m)
	if newLoss {
		next.CountLoss(Rebuilt)
	}
	if behind {
		next.noteForgottenTally()
	}
	return next
}

// afterLoss returns the word in a generation that may follow lost writes, or is known to.
func (w Word) afterLoss(behind bool, revision int64) Word {
	if w.State == Given {
		w = Word{State: Suspended, Lapsed: revision}
	}
	if behind {
		w.State = Wanted
	}
	return w
}

// next ends g, and begins a generation under a set. That is above g, and above the
// host's mark, as far as they are of the same set.
func (g Generation) next(signed identity.SignedSet, set uint64, m Memory) Generation {
	var count uint64
	if own, ok := countOf(g.Number, set); ok && g.r.Set.Equal(signed) {
		count = own
	}
	if seen, ok := countOf(m.Mark.Generation, set); ok && seen < maxLeap && !m.SignerRemoved {
		count = max(count, seen)
	}
	count = min(count+1, 1<<countBits-1)

	next := g
	next.Number, next.r.Set, next.r.Continues = firstNumber(set)|count<<randomBits|uint64(rand.Uint32()), signed, 0
	next.r.Past = append(slices.Clone(g.r.Past[max(0, len(g.r.Past)+3-maxPast):]), g.now())
	for _, mark := range []group.Mark{m.Mark, m.Tally.Signed} {
		if mark != (group.Mark{}) && !g.Knows(mark) && !slices.Contains(next.r.Past, wholeOf(mark)) {
			next.r.Past = append(next.r.Past, wholeOf(mark))
		}
	}
	if g.lacks(m.Tally) {
		next.r.Wait.Tally, next.r.Forgotten = m.Tally, m.Tally.Hosts()
		if list := witnessesOf(m.Tally); len(list) > 0 {
			next.r.Witnesses, next.r.Former = list, nil
		}
	}
	return next
}

// noteForgottenTally adds the hosts of the wait's tally to [Record.Forgotten], if that is of lost history.
// It may be the catalog's own, from a restart whose disks have since turned out to be old.
func (g *Generation) noteForgottenTally() {
	if g.Forgot(g.r.Wait.Tally.Signed) {
		news := slices.DeleteFunc(g.r.Wait.Tally.Hosts(), func(id identity.ID) bool { return slices.Contains(g.r.Forgotten, id) })
		g.r.Forgotten = slices.Concat(g.r.Forgotten, news)
	}
}

// witnessesOf allows for the tallies of release 779d6422, whose witnesses were the holders of seats. They are signed, and
// a host may bring one at any time, so they cannot be converted at opening.
func witnessesOf(t group.Tally) group.Holders {
	if len(t.Witnesses) > 0 {
		return t.Witnesses
	}
	return t.Holders
}

// Migrate returns a generation of an earlier release as this one has it. Release 0f04413 recorded no history,
// so the caller works one out from the traces that a loss left in other records, if [Generation.Unrecorded].
func (g Generation) Migrate(traced History) Generation {
	if g.Unrecorded() && g.r.BehindMS != 0 {
		g.r.History = Rebuilt
	} else if g.Unrecorded() && !g.WordWanted() {
		g.r.History = traced
	}
	g.noteForgottenTally() // Release 779d6422 kept no such list.
	return g
}
