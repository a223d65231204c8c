package keeper_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of the promise that NAME@N never changes, while hosts keep a version that was never committed.

// wantOnlyByRoot checks that an uncommitted version with the keys "a" and "loser" is refused by its number, and read by its root.
func (s *swarm) wantOnlyByRoot(loser signedVersion) {
	s.Helper()
	byRoot := fmt.Sprintf("@%d.%.16s", loser.head.Param, loser.head.Root)
	_, err := s.name(fmt.Sprint("n@", loser.head.Param)).Snapshot(s.Context())
	if client.CodeOf(err) != client.Unavailable || !strings.Contains(err.Error(), byRoot) {
		s.Errorf("a number that the next write will take: %v", err)
	}
	s.wantContents("n"+byRoot, contents{"a": "", "loser": ""})
}

// B945.
func TestANumberAboveTheHeadIsNotReadAfterAResume(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.write(s.name("n"), contents{"a": ""})
		s.loseCatalogWithout()
		s.resume(1)
		loser := s.sendUncommitted("a", "loser")
		s.awaitStatus("the version to be listed", func(r api.SwarmReport) bool { return r.Files == 3 })
		s.wantOnlyByRoot(loser)
	})
}

// B945.
func TestANumberAboveTheHeadIsNotReadWhileKeepersWaitForHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.write(s.name("n"), contents{"a": ""})
		away := s.holders(s.put(1000))[s.code.K:]
		loser := s.sendUncommitted("a", "loser")
		s.keeper.stop()
		stop(away...)
		s.start(s.keeper)
		time.Sleep(s.deadline.Grace())
		if _, err := s.name("n").Snapshot(t.Context()); !errors.Is(err, api.ErrNamesUnsure) {
			t.Fatalf("the keeper should be waiting for hosts: %v", err)
		}
		s.wantOnlyByRoot(loser)
		s.wantContents("n@1", contents{"a": ""})
	})
}

func TestAVersionThatIsReadWithNoKeeperNeverChanges(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		n := s.name("n")
		s.write(n, contents{"a": ""})
		s.leaveUncommitted("a", "loser")
		time.Sleep(s.deadline.Beat())
		s.keeper.stop()
		pinned, err := s.newReader(s.hosts[0]).OpenName(n.String() + "@2")
		s.must(err)
		_, refusal := pinned.Snapshot(t.Context())

		s.start(s.keeper)
		var changed error
		if s.write(n, contents{"b": ""}) == 2 && refusal == nil {
			changed = errors.New("version 2 was read before the write that became version 2")
		}
		knownbug.Shows(t, "B946", changed)
	})
}
