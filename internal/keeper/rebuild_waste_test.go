package keeper_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// lostShelf is a swarm on slow links, with many hosts to spare, that has just lost one shelf of its one file.
type lostShelf struct {
	*swarm
	f      file
	dead   *node
	spares []*node
	lostAt time.Time
}

// loseShelf chooses the links so that a rebuild takes at least the given time.
func loseShelf(t *testing.T, rebuild time.Duration) lostShelf {
	const size = 12 << 20 // which is also what a rebuild reads
	s := lostShelf{swarm: startSwarmOf(t, 6, 14, settings.DefaultDeadline, false)}
	s.f = s.put(size)
	holders := s.awaitWhole(s.f)
	s.dead, s.spares = holders[0], s.spareHosts(holders)
	stop(s.hosts...)
	for _, h := range s.hosts {
		h.link = int64(size / rebuild.Seconds())
		s.start(h)
	}
	time.Sleep(s.deadline.Grace())
	s.dead.stop()
	s.lostAt = time.Now()
	return s
}

// rebuilders returns the hosts that have begun on the shelf.
func (s lostShelf) rebuilders() []*node {
	return slices.DeleteFunc(slices.Clone(s.spares), func(h *node) bool { return len(s.shelvesOn(h))+len(s.filesOn(h, ".trash")) == 0 })
}

// awaitRebuilder returns the first of them.
func (s lostShelf) awaitRebuilder() *node {
	s.must(inTime(s.lostAt, func() bool { return len(s.rebuilders()) > 0 }))
	return s.rebuilders()[0]
}

// wantHealedByOne fails the test unless the shelf is healed in time, and no second host ever begins on it.
func (s lostShelf) wantHealedByOne() {
	most := 0
	s.must(inTime(s.lostAt, func() bool {
		most = max(most, len(s.rebuilders()))
		return s.isWholeWithout(s.f, s.dead)
	}))
	if most != 1 {
		s.Errorf("%d hosts began on the shelf", most)
	}
}

// B813: the shelf was thrown away, and rebuilt on another host.
func TestAShelfThatIsFinishedWhileTheCatalogTakesNoWritesGetsItsSeat(t *testing.T) {
	t.Parallel()
	for name, setBroken := range map[string]func(lostShelf, bool){
		"no quorum": func(s lostShelf, broken bool) { s.keeper.etcd.SetRunning(!broken) },
		"no room":   func(s lostShelf, broken bool) { s.standIn.SetFull(broken) },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := loseShelf(t, 30*time.Second)
			s.awaitRebuilder()
			setBroken(s, true)
			time.Sleep(4 * time.Minute)
			setBroken(s, false)
			s.wantHealedByOne()
		})
	}
}
