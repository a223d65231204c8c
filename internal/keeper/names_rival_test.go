package keeper_test

import (
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// replaceKeeperOfName leaves the old keeper with half of the seats, which is too few for it to say not_found.
func replaceKeeperOfName(t *testing.T) (s, first *swarm) {
	s = newSwarm(t)
	s.addHost()
	holders := s.awaitWhole(s.put(1000))
	version := s.write(s.name("n"), contents{"a": "1"})
	s.awaitTallies(int64(s.code.N))
	spare := s.hostsBut(holders...)
	first = s.replaceKeeper(holders[0], holders[1], spare[0], spare[1])
	s.endWait()
	s.awaitGoodHosts()
	s.must(first.denial(s.put(1000)))
	s.resume(version)
	return s, first
}

// B1701.
func TestAReplacedKeeperGivesNoOldVersionForTheLatest(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, first := replaceKeeperOfName(t)
		latest := s.write(s.name("n"), contents{"b": "2"})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if got, err := first.name("n").Snapshot(ctx); err == nil && got.Version() < latest {
			t.Errorf("version %d is acknowledged, and the old keeper gives %d as the latest", latest, got.Version())
		}
	})
}

// B1692. It has run throughout, and sees just what it would if n-k hosts had died.
func TestAKeeperWithHalfOfItsWitnessesGivesNoOldVersionForTheLatest(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmWithoutSides(t, 6, 8)
		version := s.write(s.name("n"), contents{"a": "1"})
		first := s.replaceKeeper(s.hosts[:4]...)
		s.addHosts(4)
		s.endWait()
		s.awaitGoodHosts()
		s.resume(version)
		latest := s.write(s.name("n"), contents{"b": "2"})
		if got, err := first.name("n").Snapshot(client.WithoutRetries(t.Context())); err == nil && got.Version() < latest {
			t.Errorf("version %d is acknowledged, and the old keeper gives %d as the latest", latest, got.Version())
		}
	})
}

func TestOnlyOneOfTwoCatalogsCreatesAKey(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, first := replaceKeeperOfName(t)
		create := func(s *swarm, data string) error {
			change := s.change("lock", data)
			change.If = client.IfAbsent
			_, err := s.apply(s.name("n"), change)
			return err
		}
		s.must(create(s, "new"))
		time.Sleep(3 * s.deadline.Grace())
		if create(first, "old") == nil {
			t.Error("two writers have each created the same key")
		}
	})
}
