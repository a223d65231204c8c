package quorum

import (
	"cmp"
	"slices"
)

// status is what a member says of itself.
type status struct {
	MembersHash uint64 `cbor:"1,keyasint"`
	Phase       phase  `cbor:"2,keyasint"`
	Process     uint64 `cbor:"8,keyasint"` // random, and new with each start

	// While idle:
	Nonce uint64 `cbor:"3,keyasint"` // names this spell of idleness, in which the disk does not change
	Log   logEnd `cbor:"4,keyasint"`
	Term  uint64 `cbor:"5,keyasint"` // the highest that its disk has seen
	// Awaits names the former members without which it, the founder, can found no cluster.
	Awaits string `cbor:"11,keyasint,omitempty"`

	// Otherwise:
	Cluster uint64   `cbor:"6,keyasint"`
	Invited []uint64 `cbor:"7,keyasint"` // the nonces of those who may follow this founder
	// Change is the number of the set that made its members.
	Change uint64 `cbor:"10,keyasint,omitempty"`
	// MissedLeader is the raft ID of its leader, while that is late for a ping.
	MissedLeader uint64 `cbor:"9,keyasint,omitempty"`
}

type phase uint8

const (
	silent     phase = iota // it did not answer, or has yet to read its disk
	idle                    // it is in no cluster
	copying                 // it is about to have one
	leaderless              // its etcd runs, but knows of no leader
	led                     // its etcd is part of a quorum
)

// logEnd is the last entry of a raft log. It is zero for an empty disk.
type logEnd struct {
	Term  uint64 `cbor:"1,keyasint"`
	Index uint64 `cbor:"2,keyasint"`
}

// compare orders logs as raft does in an election: the best of any majority's
// has every committed write.
func (l logEnd) compare(m logEnd) int {
	return cmp.Or(cmp.Compare(l.Term, m.Term), cmp.Compare(l.Index, m.Index))
}

// verdict is what a member should do next.
type verdict struct {
	step  step
	from  int // the member to copy, for join, follow and inherit
	haste delay
}

type step uint8

const (
	wait step = iota
	join
	follow
	found
	inherit // copy the disk of a former member
	stop    // leave our cluster, and so become idle
)

// delay is how long a verdict must stand before it is acted on.
type delay uint8

const (
	now       delay = iota
	soon            // an election's time, lest one late answer topple a cluster
	patiently       // long enough for the silent to start up
)

// view is every member's status, in the order of Members.
type view []status

// decide is the whole policy.
func (v view) decide(self int) verdict {
	switch v[self].Phase {
	case idle:
		return v.decideIdle(self)
	case leaderless:
		return v.decideLeaderless(self)
	}
	return verdict{}
}

func (v view) decideIdle(self int) verdict {
	// Look from our own index onwards, so that joiners spread over the sources.
	for i := range v {
		if from := (self + i) % len(v); v[from].Phase == led {
			return verdict{step: join, from: from}
		}
	}
	if from := slices.IndexFunc(v, func(s status) bool { return s.invites(v[self]) }); from >= 0 {
		if v[from].Phase == copying {
			return verdict{} // The founder is still starting.
		}
		return verdict{step: follow, from: from}
	}
	switch idlers := v.count(func(s status) bool { return s.Phase == idle }); {
	case idlers < v.majority() || v.best() != self:
		return verdict{}
	case idlers < len(v):
		return verdict{step: found, haste: patiently}
	}
	return verdict{step: found}
}

func (v view) decideLeaderless(self int) verdict {
	cluster := v[self].Cluster
	inside := func(s status) bool {
		invites := func(founder status) bool { return founder.Cluster == cluster && founder.invites(s) }
		return s.Cluster == cluster || slices.ContainsFunc(v, invites)
	}
	var (
		superseded = v.count(func(s status) bool { return s.Phase == led && !inside(s) }) > 0
		leftOut    = v.count(func(s status) bool { return s.Phase == led }) > 0
		voters     = v.count(func(s status) bool { return s.Phase == leaderless && inside(s) })
		insiders   = v.count(inside)
		outsiders  = v.count(func(s status) bool { return s.Phase != silent && !inside(s) })
	)
	switch {
	case superseded:
		return verdict{step: stop}
	case leftOut || voters >= v.majority():
		// Raft should put this right. If not, it is stuck behind connections
		// that a long partition left half dead.
		return verdict{step: stop, haste: patiently}
	case insiders < v.majority() && outsiders > 0:
		// Outsiders cannot join without a quorum, so they need us idle.
		return verdict{step: stop, haste: soon}
	}
	return verdict{}
}

func (s status) invites(guest status) bool {
	return guest.Phase == idle && slices.Contains(s.Invited, guest.Nonce)
}

// best returns the idle member with the best log; of equals, the first.
func (v view) best() int {
	best := -1
	for i, s := range v {
		if s.Phase == idle && (best < 0 || s.Log.compare(v[best].Log) > 0) {
			best = i
		}
	}
	return best
}

// founding returns whom a founder invites, and a term above all of theirs.
func (v view) founding() (nonces []uint64, term uint64) {
	for _, s := range v {
		if s.Phase == idle {
			nonces, term = append(nonces, s.Nonce), max(term, s.Term, s.Log.Term)
		}
	}
	return nonces, term + 1
}

func (v view) majority() int { return len(v)/2 + 1 }

func (v view) count(is func(status) bool) (n int) {
	for _, s := range v {
		if is(s) {
			n++
		}
	}
	return n
}
