package names_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of the promise that NAME@N never changes, while hosts keep a version that was never committed.

// wantOnlyByRoot checks that an uncommitted version with the keys "a" and "loser" is refused by its number, and read by its root.
func wantOnlyByRoot(s *rig.Swarm, loser signedVersion) {
	s.Helper()
	byRoot := fmt.Sprintf("@%d.%.16s", loser.head.Param, loser.head.Root)
	_, err := s.OpenName(fmt.Sprint("n@", loser.head.Param)).Snapshot(s.Context())
	if client.CodeOf(err) != client.Unavailable || !strings.Contains(err.Error(), byRoot) {
		s.Errorf("a number that the next write will take: %v", err)
	}
	wantContents(s, "n"+byRoot, rig.Contents{"a": "", "loser": ""})
}

// B945.
func TestANumberAboveTheHeadIsNotReadAfterAResume(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"a": ""})
		s.LoseCatalogWithout()
		s.Resume(1)
		loser := sendUncommitted(s, "a", "loser")
		s.AwaitStatus("the version to be listed", func(r api.SwarmReport) bool { return r.Files == 3 })
		wantOnlyByRoot(s, loser)
	})
}

// B945.
func TestANumberAboveTheHeadIsNotReadWhileKeepersWaitForHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"a": ""})
		away := s.Holders(s.Put(1000))[s.Code.K:]
		loser := sendUncommitted(s, "a", "loser")
		s.Keeper.Stop()
		rig.Stop(away...)
		s.Start(s.Keeper)
		time.Sleep(s.Deadline.Grace())
		if _, err := s.OpenName("n").Snapshot(t.Context()); !errors.Is(err, api.ErrNamesUnsure) {
			t.Fatalf("the keeper should be waiting for hosts: %v", err)
		}
		wantOnlyByRoot(s, loser)
		wantContents(s, "n@1", rig.Contents{"a": ""})
	})
}

// readWithNoKeeper returns the keys of the name "n" at a version such as "@2", or at the highest if that is empty.
func readWithNoKeeper(s *rig.Swarm, version string) (keys string, _ error) {
	n, err := s.NewReader(s.Hosts...).OpenName(s.OpenName("n").String() + version)
	s.Must(err)
	read := n.Highest
	if n.IsPinned() {
		read = n.Snapshot
	}
	snapshot, err := read(s.Context())
	if err != nil {
		return "", err
	}
	for object, err := range snapshot.List(s.Context(), client.ListOptions{}) {
		s.Must(err)
		keys += object.Key + " "
	}
	return strings.TrimSpace(keys), nil
}

func wantWithNoKeeper(s *rig.Swarm, version, keys string) {
	s.Helper()
	if got, err := readWithNoKeeper(s, version); got != keys || err != nil {
		s.Errorf("n%s has %q, and should have %q: %v", version, got, keys, err)
	}
}

func wantOnlyByRootWithNoKeeper(s *rig.Swarm, loser signedVersion, keys string) {
	s.Helper()
	byRoot := fmt.Sprintf("@%d.%.16s", loser.head.Param, loser.head.Root)
	if got, err := readWithNoKeeper(s, fmt.Sprint("@", loser.head.Param)); client.CodeOf(err) != client.Unavailable || !strings.Contains(err.Error(), byRoot) {
		s.Errorf("a version that was never committed gave %q, %v", got, err)
	}
	wantWithNoKeeper(s, byRoot, keys)
}

// B946.
func TestAVersionThatIsReadWithNoKeeperNeverChanges(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		n := s.OpenName("n")
		s.Write(n, rig.Contents{"a": ""})
		loser := leaveUncommitted(s, "a", "loser")
		s.StopKeeperOnceHostsHaveTheRoster()
		wantOnlyByRootWithNoKeeper(s, loser, "a loser")
		wantWithNoKeeper(s, "", "a")

		s.Start(s.Keeper)
		s.Write(n, rig.Contents{"b": ""})
		s.Keeper.Stop()
		wantWithNoKeeper(s, "@2", "a b")
		wantWithNoKeeper(s, "", "a b")
	})
}

// B946.
func TestAFirstVersionThatWasNeverCommittedIsReadOnlyByItsRoot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		loser := leaveUncommitted(s, "a", "loser")
		away := s.Holders(s.Put(1000))[s.Code.K:]
		s.StopKeeperOnceHostsHaveTheRoster()
		wantOnlyByRootWithNoKeeper(s, loser, "a loser")
		if got, err := readWithNoKeeper(s, ""); client.CodeOf(err) != client.Unavailable {
			t.Errorf("the highest version has %q, %v", got, err)
		}

		rig.Stop(away...)
		s.Start(s.Keeper)
		time.Sleep(s.Deadline.Grace())
		if _, err := s.OpenName("n").Snapshot(t.Context()); !errors.Is(err, api.ErrNamesUnsure) {
			t.Fatalf("the keeper should be waiting for hosts: %v", err)
		}
		wantOnlyByRoot(s, loser)
	})
}

// B946.
func TestALoserIsNotReadInPlaceOfAWinnerWhoseHostsAreAway(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.AddWitnesses()
		n := s.OpenName("n")
		s.Write(n, rig.Contents{"a": ""})
		loser := leaveUncommitted(s, "a", "loser")
		time.Sleep(s.Deadline.Grace())
		first := slices.Clone(s.Hosts)
		rig.Stop(first...)
		s.AddHosts(5)
		time.Sleep(s.Deadline.Grace())
		s.Write(n, rig.Contents{"b": ""})
		s.Write(n, rig.Contents{"c": ""})
		s.Keeper.Stop()
		rig.Stop(s.Hosts[len(first):]...)
		for _, h := range first {
			s.Start(h)
		}
		wantOnlyByRootWithNoKeeper(s, loser, "a loser")
	})
}

func TestTheLatestVersionNeedsNoKeeperOnceAllItsHostsHaveBeenReplaced(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.AddHosts(3)
		s.Write(s.OpenName("n"), rig.Contents{"a": ""})
		neighbour := s.Put(1000)
		first := s.AwaitWhole(neighbour)
		for i, h := range first {
			if len(s.NoteFilesOf(h)) != 1 {
				t.Fatal("the file should share the version's hosts")
			}
			h.Stop()
			s.AwaitWhole(neighbour, first[:i+1]...)
		}
		s.StopKeeperOnceHostsHaveTheRoster()
		wantWithNoKeeper(s, "@1", "a")
	})
}

// B1504. The keepers have yet to find the loss, and n other hosts would take the version.
func TestAJoinedContentWithALostPartIsNotWritten(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		s.AddHosts(s.Code.N)
		s.Write(s.OpenName("n"), rig.Contents{"a": "sound"})
		change := s.Change("a", string(rig.Random(rig.OwnGroup)))
		for _, h := range s.AwaitWhole(rig.File{Cid: change.Content.Stored().CID})[1:] {
			h.Stop()
			s.Erase(h)
			s.Start(h)
		}
		change.Content = client.Join(change.Content)
		n, err := s.Client.OpenName("n") // by the client that stored it
		s.Must(err)
		if _, err := s.Apply(n, change); err == nil || !strings.Contains(err.Error(), "cannot be read") {
			t.Errorf("the write: %v", err)
		}
	})
}

// A sample of a GiB would not draw the lost part twenty times.
func TestALargeJoinedContentWithALostPartIsNotWritten(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		s.AddHosts(s.Code.N)
		change := s.Change("a", string(rig.Random(rig.OwnGroup)))
		for _, h := range s.AwaitWhole(rig.File{Cid: change.Content.Stored().CID})[1:] {
			h.Stop()
			s.Erase(h)
			s.Start(h)
		}
		sound := s.Change("a", string(rig.Random(8<<20))).Content
		change.Content = client.Join(append(slices.Repeat([]client.Content{sound}, 2048), change.Content)...)
		n, err := s.Client.OpenName("n") // by the client that stored it
		s.Must(err)
		for range 20 {
			if _, err := s.Apply(n, change); err == nil || !strings.Contains(err.Error(), "cannot be read") {
				t.Fatalf("the write: %v", err)
			}
		}
	})
}
