package names_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// planMend plans to fill the gaps of "n" from a version, or if that is zero, to delete them.
func planMend(s *rig.Swarm, from uint64) *client.Mend {
	s.Helper()
	var source *client.Snapshot
	if from > 0 {
		source = s.SnapshotOf(fmt.Sprint("n@", from))
	}
	plan, err := s.OpenName("n").PlanMend(s.Context(), "", source)
	s.Must(err)
	return plan
}

func mend(s *rig.Swarm, from uint64) {
	s.Helper()
	_, err := planMend(s, from).Apply(s.Context())
	s.Must(err)
}

func TestAFilledGapHasTheEarlierKeysUnderTheLaterChanges(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), numbered("")
		s.AddWitnesses()
		s.Write(s.OpenName("n"), rig.Contents{"0000": "old", "0001": "replaced later", "0002": "deleted later", "1999": "outside the gap"})
		s.Write(s.OpenName("n"), files)
		loseLeafOf(s, "n", "0000")
		for _, key := range wantGaps(s, "n", 1, files) {
			delete(files, key)
		}
		latest, err := s.Apply(s.OpenName("n"), s.Change("0001", "new"), deletion("0002"))
		s.Must(err)
		if plan := planMend(s, 2); !plan.ChangesNothing() || len(plan.Steps[0].Left) != 1 {
			t.Errorf("a version with the same gap gives %+v", plan.Steps)
		}

		plan := planMend(s, 1)
		if plan.Version != latest || len(plan.Steps) != 1 || plan.Steps[0].Filled != 1 || s.SnapshotOf("n").Version() != latest {
			t.Fatalf("the plan is %+v", plan)
		}
		_, err = plan.Apply(t.Context())
		s.Must(err)
		files["0000"], files["0001"] = "old", "new"
		wantContents(s, "n", files)
		if object, _ := s.SnapshotOf("n").Stat(t.Context(), "0000"); !object.SharesDate(time.Now()) {
			t.Error("a reader of the lost object could be told that it is current")
		}
		wantKey(s, fmt.Sprint("n@", latest), "0000", client.Unavailable)
	})
}

func TestAMendIsRefusedOnceTheNameHasHadAnotherWrite(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), numbered("")
		s.AddWitnesses()
		s.Write(s.OpenName("n"), files)
		loseLeafOf(s, "n", "1000")
		plan := planMend(s, 0)
		s.Write(s.OpenName("n"), rig.Contents{"z": ""})
		if _, err := plan.Apply(t.Context()); !errors.Is(err, client.ErrNameChanged) {
			t.Errorf("the mend gave %v", err)
		}
		files["z"] = ""
		for _, key := range wantGaps(s, "n", 1, files) {
			delete(files, key)
		}
		mend(s, 0)
		wantContents(s, "n", files)
	})
}

// B2492
func TestALostTopNodeIsFilledFromAVersionThatHasAGapItself(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), numbered("a")
		s.AddWitnesses()
		s.Write(s.OpenName("n"), files)
		s.Write(s.OpenName("n"), numbered("b"))
		path := nodesAbove(s, "n", "a0000")
		loseNode(s, path[len(path)-1])
		loseNode(s, path[0])
		wantNoResume(s, s.OpenName("n"))
		wantKey(s, "n", "a1999", client.Unavailable)
		later := numbered("c") // These stay in the version itself.
		s.Write(s.OpenName("n"), later)

		mend(s, 1)
		maps.Copy(files, later)
		if unknown := wantGaps(s, "n", 1, files); unknown[0] != "a0000" || len(unknown) > 1000 {
			t.Errorf("%d keys are unknown, from %s", len(unknown), unknown[0])
		}
	})
}

// B2615
func TestAGapNeedsNoResumeBesideAWriterThatRemembersTheLostLeaf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), numbered("")
		s.AddWitnesses()
		writer := s.OpenName("n")
		s.Write(writer, files)
		loseLeafOf(s, "n", "0000")
		far, err := openClient(s, clientConfig(s, s.Operator), s.DialFrom(rig.HostIP)).OpenName("n")
		s.Must(err)
		simtest.Network(t).SetDelay(rig.HostIP, 100*time.Millisecond) // So a write overtakes every try.
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		var writing sync.WaitGroup
		writing.Go(func() {
			for i := 0; pause.For(ctx, 500*time.Millisecond); i++ {
				key := fmt.Sprint("z", i)
				if _, err := writer.Apply(t.Context(), client.Change{Object: client.Object{Key: key}}); err != nil {
					t.Error(err)
				}
				files[key] = ""
			}
		})
		_, err = far.Resume(ctx)
		cancel()
		writing.Wait()
		s.Must(err)
		wantGaps(s, "n", 1, files)
	})
}

// B2616
func TestAFileThatWasRenamedIntoAGapIsNeverCalledAbsent(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.AddWitnesses()
		s.Write(s.OpenName("n"), rig.Contents{"z": "renamed"})
		renamed, err := s.SnapshotOf("n").Stat(t.Context(), "z")
		s.Must(err)
		renamed.Key = "0"
		changes := []client.Change{{Object: renamed}, deletion("z")}
		for key, data := range numbered("") {
			changes = append(changes, s.Change(key, data))
		}
		_, err = s.OpenName("n").Apply(t.Context(), changes...)
		s.Must(err)
		loseLeafOf(s, "n", "0000")
		wantNoResume(s, s.OpenName("n"))
		wantKey(s, "n", "0", client.Unavailable)
		s.LoseCatalogWithout()
		s.AwaitSure()
		s.Resume(2)
		wantKey(s, "n", "0", client.Unavailable)
		wantContents(s, "n@1", rig.Contents{"z": "renamed"})
	})
}

// B2660
func TestAResumeFromADamagedVersionTakesNothingFromOneThatWasRejected(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), numbered("")
		s.AddWitnesses()
		s.Write(s.OpenName("n"), rig.Contents{"a": "the owner's"})
		s.Write(s.OpenName("n"), rig.Contents{"0": "the thief's", "y": "the thief's"})
		s.LoseCatalogWithout()
		s.AwaitSure()
		open := replaceOperator(s)
		_, err := open("n@1").Snapshot(t.Context())
		_, first, _ := strings.Cut(fmt.Sprint(err), "can be read as ")
		_, err = open(first).Resume(t.Context())
		s.Must(err)
		name := open("n")
		damaged := s.Write(name, files)
		loseLeafOf(s, name.String(), "0000")
		s.LoseCatalogWithout()
		s.AwaitSure()

		_, err = open(fmt.Sprint("n@", damaged)).Resume(t.Context())
		s.Must(err)
		files["a"] = "the owner's"
		wantGaps(s, name.String(), 1, files)
		wantKey(s, name.String(), "0", client.Unavailable)
	})
}

func TestTheOwnerChoosesAmongRivalsWhoseChangesAGapHides(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.AddWitnesses()
		s.Write(s.OpenName("n"), numbered(""))
		loseLeafOf(s, "n", "0000")
		sendUncommitted(s, "x")
		sendUncommitted(s, "y")
		time.Sleep(time.Duration(s.Deadline))
		s.LoseCatalogWithout()
		s.AwaitSure()
		r, err := s.OpenName("n").Resume(t.Context())
		_, choices, _ := strings.Cut(fmt.Sprint(err), "`holdfast name resume`: ")
		first, _, several := strings.Cut(choices, " or ")
		if !several {
			t.Fatalf("the resume gave %+v, %v", r, err)
		}
		r, err = s.OpenName(first).Resume(t.Context())
		if s.Must(err); r.From != 2 {
			t.Errorf("it went on from %d", r.From)
		}
	})
}
