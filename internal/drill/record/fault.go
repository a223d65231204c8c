package record

import (
	"cmp"
	"slices"
)

// Fault is something that the drill did. Its span begins before the first step
// of doing it and ends after the last step of undoing it, or never.
type Fault struct {
	Span
	// Firm is when it was surely in force, if doing and undoing it took time.
	Firm Span `json:",omitzero"`
	// BackTo is when the disks were copied, if the nodes have gone back to copies of one moment.
	BackTo  Time     `json:",omitempty"`
	Kind    string   // for people: only the effects bear on the verdict
	Effects []Effect `json:",omitempty"`
	Nodes   []string `json:",omitempty"`
	Groups  []string `json:",omitempty"` // the shelves touched; none means all
	Slots   []Slot   `json:",omitempty"` // the slots destroyed on those shelves; none means all
}

// Effect is what a fault does to its nodes.
type Effect string

// The effects. A fault with none, such as a wrong clock, excuses nothing.
const (
	Down      Effect = "down"      // answers nobody
	Forgets   Effect = "forgets"   // its disk is emptied, or goes back in time
	Isolated  Effect = "isolated"  // a keeper that cannot reach other keepers
	Unreached Effect = "unreached" // a host that no keeper can reach for over a deadline
	Blind     Effect = "blind"     // a keeper that cannot reach most hosts
	Restarts  Effect = "restarts"  // keepers that keep restarting, each time within seconds, which excuses no delay
	Slow      Effect = "slow"      // answers so late that a store may not wait for it
	Full      Effect = "full"      // cannot write to its disk
	Erased    Effect = "erased"    // so much is destroyed that the next challenge must find it
	Rotted    Effect = "rotted"    // some cells are spoiled, so a slot may still pass a proof
	Unrotted  Effect = "unrotted"  // the drill has undone its own damage, so the slots must be whole again
	NoProofs  Effect = "no-proofs" // challenges get wrong answers, or none
	NoReads   Effect = "no-reads"  // readers get wrong bytes, or a trickle
	Dishonest Effect = "dishonest" // the host may be banned, and may lose any shelf
	Feigned   Effect = "feigned"   // the host goes on showing the labels of shelves that it has lost, to a catalog that is lost too
	Misled    Effect = "misled"    // a host takes a stolen key's order about a shelf, which may cost it its seat
	Junk      Effect = "junk"      // such a key has put one file that nobody has in a group's list
	Unwatched Effect = "unwatched" // its watch fails with it, and may miss its last writes
	Leaving   Effect = "leaving"   // a host that has asked for its shelves to be moved
	NoWrites  Effect = "no-writes" // keepers whose catalog refuses writes
	Copied    Effect = "copied"    // keepers of which a second copy runs, with another catalog
	Filled    Effect = "filled"    // the swarm has been given files until it refused them
	Overload  Effect = "overload"  // the swarm is asked for more than it has
)

// Has reports whether the fault has any of the effects.
func (f Fault) Has(effects ...Effect) bool {
	return slices.ContainsFunc(effects, func(e Effect) bool { return slices.Contains(f.Effects, e) })
}

// Sure returns when the fault was surely in force.
func (f Fault) Sure() Span { return cmp.Or(f.Firm, f.Span) }

// Covers reports whether the fault touches its nodes' shelves of a group.
func (f Fault) Covers(group string) bool {
	return len(f.Groups) == 0 || slices.Contains(f.Groups, group)
}

// Hits reports whether the fault touches one slot on its nodes.
func (f Fault) Hits(s Slot) bool {
	return f.Covers(s.Group) && (len(f.Slots) == 0 || slices.Contains(f.Slots, s))
}
