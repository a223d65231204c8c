package view

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
)

// Keepers that are cut off may be replaced, and cannot learn of it. A host that the new keepers reach refuses the old ones, or
// tells them. So the new keepers store nothing until half of the old ones' witnesses have answered, and so long ago that the
// old keepers' last answers from those hosts no longer count.

// RivalMayDeny reports whether other keepers may be running with enough hosts to deny a file that these acknowledge.
// So they may if no tally says who their witnesses are, as when a removed keeper signed it.
func (v *View) RivalMayDeny() bool {
	return v.RivalMayHaveQuorum() || v.Counted < v.rival.until && !v.Generation.HasWord()
}

// rivalTimer is for the time in which other keepers have lost their hosts to these, and still go by earlier answers.
type rivalTimer struct {
	possible bool          // at the last count
	until    time.Duration // a steady time
}

// TimeRival must follow each count of the hosts. restoring means that this keeper is from a backup, which the catalog has yet to record.
func (v *View) TimeRival(d settings.Deadline, restoring bool) {
	// A host is given our mark with the ping after the first that it answers, or after the next if a generation has begun.
	const beatsToTell = 3
	possible := v.Generation.FearsRival()
	if restoring || possible && !v.rival.possible || v.RivalMayHaveQuorum() {
		v.rival.until = v.Counted + beatsToTell*d.Beat() + d.HeardLately()
	}
	v.rival.possible = possible
}

// RivalMayHaveQuorum reports whether so many witnesses are unheard that other keepers could be working with them.
func (v *View) RivalMayHaveQuorum() bool {
	return v.Generation.FearsRival() && (!v.Generation.KnowsRivalsHosts() || v.missesMostWitnesses())
}

// awaitsWitnesses reports whether a wait must go on although its tally names no seat, as in a swarm that has no file,
// or where no host has brought one.
func (v *View) awaitsWitnesses() bool {
	g := v.Generation
	return g.FearsRival() && len(g.Awaited().Holders) == 0 && (!g.HasTally() || v.missesMostWitnesses())
}

func (v *View) missesMostWitnesses() bool {
	return !v.hasWriteQuorum(func(h *Host) bool { return !h.StatusAt.IsZero() })
}
