package members

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1941: the keeper's clock was a year fast, and has been put right.
func TestAHostComesOfAgeAndIsForgivenThoughItsDatesAreInTheFuture(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, network := newService(t)
		wrong := time.Now().AddDate(1, 0, 0)
		h := catalog.Host{Peer: rpc.Peer{ID: network.Anyone().ID(), Addr: "127.0.0.1:1"}, Standing: api.Gone, JoinedMS: wrong.UnixMilli()}
		for range judge.DismissAt {
			h.Offences.Add(s.Deadline, judge.FailedRead, wrong)
		}
		h, err := s.Catalog.AddHost(t.Context(), h)
		check(t, err)
		penalisedAfter := func(wait time.Duration) (newcomer, dismissed bool) {
			v := view.View{Self: s.ID()}
			v.Working = append(v.Working, v.Self)
			s.LearnAges(node.Ages{wrong.UnixMilli(): wait})
			for range 2 {
				time.Sleep(time.Second)
				s.shareOut(&v)
			}
			_, dismissed = v.Host(h.Num).Record.Offences.Dismissal(s.Deadline, time.Now())
			return v.Host(h.Num).Newcomer, dismissed
		}
		for _, wait := range []time.Duration{0, s.Deadline.Day() * 3 / 4} {
			if newcomer, dismissed := penalisedAfter(wait); !newcomer || !dismissed {
				t.Errorf("after %v, newcomer: %v, dismissed: %v", wait, newcomer, dismissed)
			}
		}
		if newcomer, dismissed := penalisedAfter(s.Deadline.Day()); newcomer || dismissed {
			t.Errorf("after over a day, newcomer: %v, dismissed: %v", newcomer, dismissed)
		}
	})
}

// B2130.
func TestAHostThatJoinedByASlowClockIsStillANewcomer(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { check(t, joinByASlowClock(t, true)) })
}

func TestAHostThatJoinedByASlowClockIsANewcomerToAKeeperThatDidNotSeeIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { knownbug.Shows(t, "B2130", joinByASlowClock(t, false)) })
}

// joinByASlowClock adds a host at a keeper whose clock has just been put right. It fails if the host counts as old.
func joinByASlowClock(t *testing.T, seen bool) error {
	const behind = 60 * 24 * time.Hour
	s, network := newService(t)
	s.Origin -= behind
	h := catalog.Host{Peer: rpc.Peer{ID: network.Anyone().ID(), Addr: "127.0.0.1:1"}, Standing: api.Gone, JoinedMS: s.SteadyTime().Milliseconds()}
	h, err := s.Catalog.AddHost(t.Context(), h)
	check(t, err)
	if time.Sleep(time.Second); seen { // Fake time cannot be set, so this is what [Service.Note] would have done.
		s.table.hosts[h.Num].enteredAt = s.SteadyTime()
	}
	v := view.View{Self: s.ID()}
	v.Working = append(v.Working, v.Self)
	for range 2 {
		time.Sleep(time.Second)
		s.shareOut(&v)
	}
	if !v.Host(h.Num).Newcomer {
		return errors.New("a host that has just joined counts as old")
	}
	return nil
}
