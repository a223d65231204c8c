package belief

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// These transitions change a generation within itself. Those with a result report whether the change must be stored.

// Found makes the history [NeverLost], unless it is lost, and gives the admin's word.
func (g *Generation) Found() {
	if !g.WasLost() {
		g.r.History = NeverLost
	}
	g.GiveWord()
}

// GiveWord records that the admin's word holds, which ends the wait.
func (g *Generation) GiveWord() bool {
	news := !g.HasWord()
	g.r.WentBack, g.r.Wait.Over, g.r.Word = false, true, Word{State: Given}
	return news
}

// CountLoss is the one way in which a catalog becomes lost, or is lost again.
func (g *Generation) CountLoss(how History) {
	g.r.History, g.r.LastLoss = g.r.History.after(how), Loss{At: g.now(), Draw: rand.Uint32()}
}

// EndWait records that the catalog is no longer behind, and waits for no more hosts, though some may be unheard.
func (g *Generation) EndWait(unheard group.Holders) bool {
	if g.r.Wait.Over {
		return false
	}
	if g.r.WentBack, g.r.Wait.Over = false, true; !g.HasWord() {
		g.r.Word.Unheard = unheard[:min(len(unheard), group.MaxHolders)]
	}
	return true
}

// NoteShown takes hosts off [Generation.Forgotten].
func (g *Generation) NoteShown(hosts []identity.ID) bool {
	before := len(g.r.Forgotten)
	g.r.Forgotten = slices.DeleteFunc(slices.Clone(g.r.Forgotten), func(id identity.ID) bool { return slices.Contains(hosts, id) })
	return len(g.r.Forgotten) < before
}

// SetWitnesses replaces the witnesses, unless they are no longer the old ones.
func (g *Generation) SetWitnesses(old, next, former group.Holders, now time.Time) bool {
	if !slices.Equal(g.r.Witnesses, old) {
		return false
	}
	g.r.Witnesses, g.r.Former, g.r.ListedMS = next, former, now.UnixMilli()
	return true
}

// Extend records that an earlier generation lasted up to a revision. Copies of g see that too.
func (g *Generation) Extend(earlier uint64, revision int64) {
	for i, end := range g.r.Past {
		if end.Generation == earlier {
			g.r.Past[i].Revision = max(end.Revision, revision)
		}
	}
}
