package intake

import (
	"cmp"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// openGroup is a group that this keeper is putting files in.
type openGroup struct {
	id      group.ID
	session uint64
	term    settings.Term // of all its files, so that they can end together
	size    int64         // at which its shelves are full
	key     placement.Key // that draws its hosts
	keyNum  int           // which of the shared keys that was, if it is for anyone

	alone    bool        // it is for one file, which is large or has asked for that
	file     slot.Entry  // that file
	chosen   bool        // it was opened without hosts that an operator would not have
	operator identity.ID // whose it is, in either case
	noGuests bool        // those hosts include all guests that it can do without

	next      int64 // offset of the next place
	places    int
	tickets   int
	closed    bool // it gives out no more places
	opened    time.Time
	lastUsed  time.Time
	abandoned time.Time // when a ticket first ended without its commit

	uncommitted uncommitted
	parts       map[identity.ID]int // how many places each operator has had for parts

	replacing  pause.Mutex
	passedOver []group.HostNum // for their pings
	refused    []group.HostNum // hosts that it has given up on
}

func (g *openGroup) forAnyone() bool { return !g.alone && !g.chosen }

// crowding returns how many parts that may be of the same file as t's the group has been given. An entry
// does not name its file, so all those of t's operator count.
func (g *openGroup) crowding(t *ticket) int {
	if !t.hasPart() {
		return 0
	}
	return g.parts[t.operator]
}

// betterThan reports whether t should rather go to g than to another group: first for being
// less crowded, so that a large file is served by many hosts, and then for being fuller.
func (g *openGroup) betterThan(other *openGroup, t *ticket) bool {
	return other == nil || cmp.Or(cmp.Compare(other.crowding(t), g.crowding(t)), cmp.Compare(g.next, other.next)) > 0
}

// part returns how much of the group some places take.
func (g *openGroup) part(places group.List) float64 {
	if g.alone && 2*places.Span() >= g.size {
		return 1
	}
	return max(float64(places.Span())/float64(g.size), float64(len(places))/group.MaxFiles)
}

// overdue reports whether a shared group should be sealed although tickets are out,
// so that one operator's renewals cannot keep others' files from being scrubbed.
func (g *openGroup) overdue(now time.Time, d settings.Deadline) bool {
	return !g.alone && now.Sub(g.opened) > d.MaxOpen()
}

// finished reports whether a group should give out no more places. Only a seal gives shelves their packing list,
// and frees the slots of an abandoned store, so not even a steady trickle of stores keeps one open for long.
func (g *openGroup) finished(now time.Time, d settings.Deadline) bool {
	if g.term.IsTemporary() && !g.alone && now.Sub(g.opened) > group.OpenFor(g.term) {
		return true
	}
	return g.closed || now.Sub(g.opened) > d.Day() || !g.alone && !g.abandoned.IsZero() && now.Sub(g.abandoned) > d.KeepAbandoned()
}

func (g *openGroup) idle(now time.Time, d settings.Deadline) bool {
	return g.tickets == 0 && now.Sub(g.lastUsed) > d.Grace()
}

// assign moves a place to the group's end.
func (g *openGroup) assign(p *group.Place) {
	p.Offset = g.next
	g.next, g.places = p.End(), g.places+1
}
