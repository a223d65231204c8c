package keeper_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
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

// stopKeeperOnceHostsHaveTheRoster leaves a swarm in which clients can find hosts only through one another.
func (s *swarm) stopKeeperOnceHostsHaveTheRoster() {
	s.awaitWhole(s.put(1000))
	time.Sleep(s.deadline.Grace())
	s.keeper.stop()
}

// readWithNoKeeper returns the keys of the name "n" at a version such as "@2", or at the highest if that is empty.
func (s *swarm) readWithNoKeeper(version string) (keys string, _ error) {
	n, err := s.newReader(s.hosts...).OpenName(s.name("n").String() + version)
	s.must(err)
	read := n.Highest
	if n.IsPinned() {
		read = n.Snapshot
	}
	snapshot, err := read(s.Context())
	if err != nil {
		return "", err
	}
	for object, err := range snapshot.List(s.Context(), client.ListOptions{}) {
		s.must(err)
		keys += object.Key + " "
	}
	return strings.TrimSpace(keys), nil
}

func (s *swarm) wantWithNoKeeper(version, keys string) {
	s.Helper()
	if got, err := s.readWithNoKeeper(version); got != keys || err != nil {
		s.Errorf("n%s has %q, and should have %q: %v", version, got, keys, err)
	}
}

func (s *swarm) wantOnlyByRootWithNoKeeper(loser signedVersion, keys string) {
	s.Helper()
	byRoot := fmt.Sprintf("@%d.%.16s", loser.head.Param, loser.head.Root)
	if got, err := s.readWithNoKeeper(fmt.Sprint("@", loser.head.Param)); client.CodeOf(err) != client.Unavailable || !strings.Contains(err.Error(), byRoot) {
		s.Errorf("a version that was never committed gave %q, %v", got, err)
	}
	s.wantWithNoKeeper(byRoot, keys)
}

// B946.
func TestAVersionThatIsReadWithNoKeeperNeverChanges(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		n := s.name("n")
		s.write(n, contents{"a": ""})
		loser := s.leaveUncommitted("a", "loser")
		s.stopKeeperOnceHostsHaveTheRoster()
		s.wantOnlyByRootWithNoKeeper(loser, "a loser")
		s.wantWithNoKeeper("", "a")

		s.start(s.keeper)
		s.write(n, contents{"b": ""})
		s.keeper.stop()
		s.wantWithNoKeeper("@2", "a b")
		s.wantWithNoKeeper("", "a b")
	})
}

// B946.
func TestAFirstVersionThatWasNeverCommittedIsReadOnlyByItsRoot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		loser := s.leaveUncommitted("a", "loser")
		away := s.holders(s.put(1000))[s.code.K:]
		s.stopKeeperOnceHostsHaveTheRoster()
		s.wantOnlyByRootWithNoKeeper(loser, "a loser")
		if got, err := s.readWithNoKeeper(""); client.CodeOf(err) != client.Unavailable {
			t.Errorf("the highest version has %q, %v", got, err)
		}

		stop(away...)
		s.start(s.keeper)
		time.Sleep(s.deadline.Grace())
		if _, err := s.name("n").Snapshot(t.Context()); !errors.Is(err, api.ErrNamesUnsure) {
			t.Fatalf("the keeper should be waiting for hosts: %v", err)
		}
		s.wantOnlyByRoot(loser)
	})
}

// B946.
func TestALoserIsNotReadInPlaceOfAWinnerWhoseHostsAreAway(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addWitnesses()
		n := s.name("n")
		s.write(n, contents{"a": ""})
		loser := s.leaveUncommitted("a", "loser")
		time.Sleep(s.deadline.Grace())
		first := slices.Clone(s.hosts)
		stop(first...)
		s.addHosts(5)
		time.Sleep(s.deadline.Grace())
		s.write(n, contents{"b": ""})
		s.write(n, contents{"c": ""})
		s.keeper.stop()
		stop(s.hosts[len(first):]...)
		for _, h := range first {
			s.start(h)
		}
		s.wantOnlyByRootWithNoKeeper(loser, "a loser")
	})
}

func (s *swarm) noteFilesOf(h *node) []string {
	files, err := h.files().List()
	s.must(err)
	return slices.DeleteFunc(slices.Collect(maps.Keys(files)), func(name string) bool { return !strings.HasSuffix(name, ".commits") })
}

func TestTheLatestVersionNeedsNoKeeperOnceAllItsHostsHaveBeenReplaced(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addHosts(3)
		s.write(s.name("n"), contents{"a": ""})
		neighbour := s.put(1000)
		first := s.awaitWhole(neighbour)
		for i, h := range first {
			if len(s.noteFilesOf(h)) != 1 {
				t.Fatal("the file should share the version's hosts")
			}
			h.stop()
			s.awaitWhole(neighbour, first[:i+1]...)
		}
		s.stopKeeperOnceHostsHaveTheRoster()
		s.wantWithNoKeeper("@1", "a")
	})
}

// B1504. The keepers have yet to find the loss, and n other hosts would take the version.
func TestAJoinedContentWithALostPartIsNotWritten(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		s.addHosts(s.code.N)
		s.write(s.name("n"), contents{"a": "sound"})
		change := s.change("a", string(random(ownGroup)))
		for _, h := range s.awaitWhole(file{cid: change.Content.Stored().CID})[1:] {
			h.stop()
			s.erase(h)
			s.start(h)
		}
		change.Content = client.Join(change.Content)
		n, err := s.client.OpenName("n") // by the client that stored it
		s.must(err)
		if _, err := s.apply(n, change); err == nil || !strings.Contains(err.Error(), "cannot be read") {
			t.Errorf("the write: %v", err)
		}
	})
}

// A sample of a GiB would not draw the lost part twenty times.
func TestALargeJoinedContentWithALostPartIsNotWritten(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		s.addHosts(s.code.N)
		change := s.change("a", string(random(ownGroup)))
		for _, h := range s.awaitWhole(file{cid: change.Content.Stored().CID})[1:] {
			h.stop()
			s.erase(h)
			s.start(h)
		}
		sound := s.change("a", string(random(8<<20))).Content
		change.Content = client.Join(append(slices.Repeat([]client.Content{sound}, 2048), change.Content)...)
		n, err := s.client.OpenName("n") // by the client that stored it
		s.must(err)
		for range 20 {
			if _, err := s.apply(n, change); err == nil || !strings.Contains(err.Error(), "cannot be read") {
				t.Fatalf("the write: %v", err)
			}
		}
	})
}
