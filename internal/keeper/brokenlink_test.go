package keeper_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// firstOf reports whether a host or group goes to k, and to neither the swarm's keeper nor any of the others.
func (s *swarm) firstOf(key []byte, k *node, others ...*node) bool {
	ids := []identity.ID{s.keeper.self.ID(), k.self.ID()}
	for _, other := range others {
		ids = append(ids, other.self.ID())
	}
	return identity.First(key, ids) == k.self.ID()
}

// addHostOf starts a host at hostIP that k will look after.
func (s *swarm) addHostOf(k *node, others ...*node) *node {
	for {
		self := s.network.Anyone()
		if id := self.ID(); s.firstOf(id[:], k, others...) {
			h := s.startHost(self)
			s.hosts = append(s.hosts, h)
			s.moveTo(h, hostIP)
			s.awaitGoodHosts()
			return h
		}
	}
}

func TestAGoneHostThatReturnsBehindABrokenLinkIsGoodAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 4, 3, settings.DefaultDeadline, false)
		h := s.addHostOf(s.addKeeperAt(keeperIP))
		f := s.put(ownGroup)
		s.awaitIndexed(f)
		h.stop()
		s.must(inTime(time.Now(), func() bool { return s.standing(h) == api.Gone }))
		s.cutLink(keeperIP, hostIP)
		s.start(h)
		time.Sleep(2 * s.deadline.Grace())
		if got := s.standing(h); got != api.Good || !s.isWholeWithout(f) {
			t.Errorf("the host is %s, or its slot does not count", got)
		}
	})
}

// addFileOf stores files until one is in a group that k looks after, and returns that one with its holders.
func (s *swarm) addFileOf(k *node, others ...*node) (file, []*node) {
	for {
		f := s.put(ownGroup)
		if id := s.shelfOf(f, 0).Group; s.firstOf(id[:], k, others...) {
			holders, _, _ := s.awaitIndexed(f)
			return f, holders
		}
	}
}

func TestAShelfIsRebuiltOnAHostWhoseKeeperIsOutOfReachToo(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, siteIP := startSwarmOf(t, 4, 4, settings.DefaultDeadline, false), keeperIP.Next()
		k, atSite := s.addKeeperAt(keeperIP), s.addKeeperAt(siteIP)
		f, holders := s.addFileOf(k, atSite)
		s.addHostOf(atSite, k)
		s.cutLink(keeperIP, siteIP)
		s.cutLink(keeperIP, hostIP)
		time.Sleep(s.deadline.Grace())
		holders[0].stop()
		s.must(s.refilledInTime(f, time.Now(), holders[0]))
	})
}

func TestAShelfIsRebuiltOnAHostThatOnlyARestingKeeperReaches(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		k := s.addKeeperAt(keeperIP)
		f, holders := s.addFileOf(k)
		s.addHostOf(k)
		s.makeRest(s.keeper)
		s.cutLink(keeperIP, hostIP)
		time.Sleep(s.deadline.Grace())
		holders[0].stop()
		s.must(s.refilledInTime(f, time.Now(), holders[0]))
	})
}
