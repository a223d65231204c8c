package judge

import (
	"math"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// An Offence is a kind of failure that a keeper has seen for itself. The values are
// indexes into [Offences], which the catalog stores, so new ones go last.
type Offence uint8

// The offences.
const (
	Lie         Offence = iota // bytes that fail the root
	FailedRead                 // an episode in which shelves that pass challenges are withheld from readers, or one that is served wrongly
	Stall                      // no answer to a challenge in a whole grace, from a host that answers pings
	LostShelf                  // for any reason. Counted in the keeper's memory only, as a bad disk loses hundreds at once
	FailedShelf                // each shelf of those episodes
	Starving                   // it has gone on failing its readers, on several shelves
	Unexcused                  // it has done so while no repair filled its link
	offenceKinds
)

func (o Offence) String() string {
	return [...]string{"lie", "failed read", "stall", "lost shelf", "failed shelf", "run of failed reads", "run of failed reads"}[o]
}

// A Penalty is what its offences cost a host, beyond the shelves that it has failed.
type Penalty uint8

// The penalties, mildest first.
const (
	NoPenalty  Penalty = iota
	LastChoice         // the host gets new shelves only when no other can take them
	Suspension         // all its shelves move, unless it is excused and serves them first, and it may not join again for a short time. Then it is the last choice
	Dismissal          // all its shelves move, and it may not join again for now
	Ban                // all its shelves move, and it may never join again
)

const (
	// BanAt lies are not an accident. Bad memory can spoil a proof that its host has checked, but seldom.
	BanAt = 3
	// DismissAt failed reads earn no ban, since a flood can make an honest host fail its readers.
	DismissAt = 3
	// SuspendAt failed shelves show that the fault is the host's, and not that of one shelf.
	SuspendAt = 3
)

// A rule says that from count offences of a kind on, a host has a penalty. Both
// times run from the last such offence.
type rule struct {
	offence Offence
	count   int
	counts  window // for how long the next offence adds to this count
	penalty Penalty
	lasts   window
}

type window func(settings.Deadline) time.Duration

var day, probation window = settings.Deadline.Day, settings.Deadline.Probation

// rules has each kind's rows by rising count. The last row that a host has reached applies.
var rules = []rule{
	{Lie, 1, day, NoPenalty, day},
	{Lie, BanAt, forever, Ban, forever},
	{FailedRead, 1, probation, LastChoice, probation},
	{FailedRead, DismissAt, day, Dismissal, day},
	{FailedShelf, 1, probation, NoPenalty, probation},
	{Starving, 1, day, Suspension, probation},
	{Starving, 2, day, Dismissal, day},
	{Unexcused, 1, probation, NoPenalty, probation},
	{Stall, 1, probation, LastChoice, probation},
	{LostShelf, 1, oneDeadline, NoPenalty, oneDeadline},
	{LostShelf, 3, oneDeadline, LastChoice, oneDeadline},
}

func forever(settings.Deadline) time.Duration       { return math.MaxInt64 }
func oneDeadline(d settings.Deadline) time.Duration { return time.Duration(d) }

// Offences is a host's latest offences, by kind.
type Offences [offenceKinds]struct {
	Count int           `cbor:"1,keyasint,omitempty"` // as of the last one; see [Offences.Recent]
	Last  group.Instant `cbor:"3,keyasint,omitempty"` // Key 2 was its date
}

// Add records an offence, and returns the penalty for that kind.
func (o *Offences) Add(d settings.Deadline, kind Offence, now group.Instant) Penalty {
	count, _ := o.apply(d, kind, now)
	o[kind].Count, o[kind].Last = count+1, now
	_, penalty := o.apply(d, kind, now)
	return penalty
}

// Recent returns how many offences of a kind still count.
func (o *Offences) Recent(d settings.Deadline, kind Offence, now group.Instant) int {
	count, _ := o.apply(d, kind, now)
	return count
}

// Penalty returns the heaviest penalty in force.
func (o *Offences) Penalty(d settings.Deadline, now group.Instant) (heaviest Penalty) {
	for kind := range offenceKinds {
		_, penalty := o.apply(d, kind, now)
		heaviest = max(heaviest, penalty)
	}
	return heaviest
}

// Dismissal returns the kind of offence for which a host is still dismissed, if any.
func (o *Offences) Dismissal(d settings.Deadline, now group.Instant) (_ Offence, dismissed bool) {
	for kind := range offenceKinds {
		if _, penalty := o.apply(d, kind, now); penalty == Dismissal {
			return kind, true
		}
	}
	return 0, false
}

// Earned reports whether an offence at or after some time earned a penalty, which may have run out since.
func (o *Offences) Earned(penalty Penalty, since group.Instant) bool {
	for kind := range offenceKinds {
		if r, ok := o.reached(kind); ok && r.penalty == penalty && o[kind].Last >= since {
			return true
		}
	}
	return false
}

func (o *Offences) reached(kind Offence) (rule, bool) {
	for _, r := range slices.Backward(rules) {
		if r.offence == kind && o[kind].Count >= r.count {
			return r, true
		}
	}
	return rule{}, false
}

func (o *Offences) apply(d settings.Deadline, kind Offence, now group.Instant) (count int, penalty Penalty) {
	r, ok := o.reached(kind)
	age := now.Sub(o[kind].Last)
	if ok && age <= r.counts(d) {
		count = o[kind].Count
	}
	if ok && age <= r.lasts(d) {
		penalty = r.penalty
	} else if count > 0 && r.penalty == Suspension { // Or a host that serves nobody would be given new files every hour.
		penalty = LastChoice
	}
	return count, penalty
}
