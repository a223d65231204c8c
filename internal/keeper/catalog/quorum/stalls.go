package quorum

import "time"

// A member can answer, and yet never do what it says: its disk may hang, or it may be unable to
// call out. So one that keeps us waiting, while its status stays the same, is taken for silent for
// a while. That is as safe as a partition would be, and a majority then goes on without it.
const (
	// stallAfter is in founding waits. A sound founder needs one of them, and a copy one more to fail.
	stallAfter = 3
	// ignoreFor is three times that, so that the others ignore a member at the same time, whenever each began to wait.
	ignoreFor = 3 * stallAfter
	// maxDoublings bounds the time for a copy. Each one that is given up doubles it, since the database may only be large.
	maxDoublings = 5
)

// stalls is for how long each member has kept this one from a quorum.
type stalls struct {
	members   map[int]*stall
	doublings int
}

type stall struct {
	phase          phase
	nonce, cluster uint64
	from           time.Time // when it is taken for silent
	ignored        bool
}

// silence blanks the stalled members in a view, and returns those that were not blanked before.
func (s *stalls) silence(v view, self int, now time.Time, foundingWait time.Duration) (fresh []int) {
	waiting := s.members
	s.members = map[int]*stall{}
	for i, st := range waiting {
		if is := v[i]; is.Phase != st.phase || is.Nonce != st.nonce || is.Cluster != st.cluster || now.Sub(st.from) > ignoreFor*foundingWait {
			delete(waiting, i)
		} else if !now.Before(st.from) {
			if !st.ignored {
				fresh = append(fresh, i)
			}
			if !st.ignored && st.phase == copying {
				s.doublings = min(s.doublings+1, maxDoublings)
			}
			v[i], st.ignored, s.members[i] = status{}, true, st
		}
	}
	for _, i := range v.awaited(self) {
		if s.members[i] = waiting[i]; waiting[i] == nil {
			limit := stallAfter * foundingWait
			if v[i].Phase == copying {
				limit <<= s.doublings
			}
			s.members[i] = &stall{phase: v[i].Phase, nonce: v[i].Nonce, cluster: v[i].Cluster, from: now.Add(limit)}
		}
	}
	return fresh
}

// awaited returns the other members that must do something before this one can go on.
func (v view) awaited(self int) (members []int) {
	verdict := v.decide(self)
	if verdict.step == join || verdict.step == follow {
		return []int{verdict.from}
	} else if verdict.step != wait {
		return nil
	}
	me, idlers := v[self], v.count(func(s status) bool { return s.Phase == idle })
	for i, s := range v {
		starting := s.Phase == copying && (s.invites(me) || me.Phase == leaderless && s.Cluster == me.Cluster)
		founder := me.Phase == idle && idlers >= v.majority() && i == v.best()
		if i != self && (starting || founder) {
			members = append(members, i)
		}
	}
	return members
}
