package belief

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// Witnesses returns the hosts that remember how far the catalog has come. The caller must not change the list.
func (g Generation) Witnesses() group.Holders { return g.r.Witnesses }

// FormerWitnesses returns the last list, until its hosts have been told that it has changed.
func (g Generation) FormerWitnesses() group.Holders { return g.r.Former }

// FearsRival reports whether too few hosts have been heard to rule out that the catalog which this one replaces is still running.
func (g Generation) FearsRival() bool { return g.r.Wait.MayHaveRival && !g.WaitOver() }

// KnowsRivalsHosts reports whether the wait's tally names any host that such a catalog would go by.
func (g Generation) KnowsRivalsHosts() bool {
	return len(g.r.Wait.Tally.Witnesses)+len(g.r.Wait.Tally.Holders) > 0
}

// ReliesOn reports whether the catalog would take a host's word that it has not gone back. It does not
// once a loss has been counted since it last started from disks.
func (g Generation) ReliesOn(host identity.ID, now time.Time, scanAge time.Duration, d settings.Deadline) bool {
	lossCounted := g.WentBack() || g.WasLost() && g.UnbrokenSinceLoss()
	// It may also have forgotten a rival, unless the last witnesses or the admin have just ruled one out.
	justListed := now.Sub(time.UnixMilli(g.r.ListedMS)).Abs() < d.HeardLately()
	recovering := g.WentBack() || g.WordWanted() && scanAge < time.Duration(d)
	mayHideRival := g.r.Witnesses.Has(host) && !recovering && !g.Unfounded() && !justListed
	return g.r.Wait.Tally.Witnesses.Has(host) && !lossCounted || mayHideRival
}
