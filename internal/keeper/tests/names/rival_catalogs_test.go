package names_test

import (
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// replaceKeeperOfName leaves the old keeper with half of the seats, which is too few for it to say not_found.
func replaceKeeperOfName(t *testing.T) (s, first *rig.Swarm) {
	s = rig.NewSwarm(t)
	s.AddHost()
	holders := s.AwaitWhole(s.Put(1000))
	version := s.Write(s.OpenName("n"), rig.Contents{"a": "1"})
	s.AwaitTallies(int64(s.Code.N))
	spare := s.HostsBut(holders...)
	first = s.ReplaceKeeper(holders[0], holders[1], spare[0], spare[1])
	s.EndWait()
	s.AwaitGoodHosts()
	s.Must(first.Denial(s.Put(1000)))
	s.Resume(version)
	return s, first
}

// B1701.
func TestAReplacedKeeperGivesNoOldVersionForTheLatest(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, first := replaceKeeperOfName(t)
		latest := s.Write(s.OpenName("n"), rig.Contents{"b": "2"})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if got, err := first.OpenName("n").Snapshot(ctx); err == nil && got.Version() < latest {
			t.Errorf("version %d is acknowledged, and the old keeper gives %d as the latest", latest, got.Version())
		}
	})
}

// B1692. It has run throughout, and sees just what it would if n-k hosts had died.
func TestAKeeperWithHalfOfItsWitnessesGivesNoOldVersionForTheLatest(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmWithoutSides(t, 6, 8)
		version := s.Write(s.OpenName("n"), rig.Contents{"a": "1"})
		first := s.ReplaceKeeper(s.Hosts[:4]...)
		s.AddHosts(4)
		s.EndWait()
		s.AwaitGoodHosts()
		s.Resume(version)
		latest := s.Write(s.OpenName("n"), rig.Contents{"b": "2"})
		if got, err := first.OpenName("n").Snapshot(client.WithoutRetries(t.Context())); err == nil && got.Version() < latest {
			t.Errorf("version %d is acknowledged, and the old keeper gives %d as the latest", latest, got.Version())
		}
	})
}

func TestOnlyOneOfTwoCatalogsCreatesAKey(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, first := replaceKeeperOfName(t)
		create := func(s *rig.Swarm, data string) error {
			change := s.Change("lock", data)
			change.If = client.IfAbsent
			_, err := s.Apply(s.OpenName("n"), change)
			return err
		}
		s.Must(create(s, "new"))
		time.Sleep(3 * s.Deadline.Grace())
		if create(first, "old") == nil {
			t.Error("two writers have each created the same key")
		}
	})
}
