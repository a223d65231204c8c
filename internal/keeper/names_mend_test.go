package keeper_test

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
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// planMend plans to fill the gaps of "n" from a version, or if that is zero, to delete them.
func (s *swarm) planMend(from uint64) *client.Mend {
	s.Helper()
	var source *client.Snapshot
	if from > 0 {
		source = s.snapshotOf(fmt.Sprint("n@", from))
	}
	plan, err := s.name("n").PlanMend(s.Context(), "", source)
	s.must(err)
	return plan
}

func (s *swarm) mend(from uint64) {
	s.Helper()
	_, err := s.planMend(from).Apply(s.Context())
	s.must(err)
}

func TestAFilledGapHasTheEarlierKeysUnderTheLaterChanges(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := newSwarm(t), numbered("")
		s.addWitnesses()
		s.write(s.name("n"), contents{"0000": "old", "0001": "replaced later", "0002": "deleted later", "1999": "outside the gap"})
		s.write(s.name("n"), files)
		s.loseLeafOf("n", "0000")
		for _, key := range s.wantGaps("n", 1, files) {
			delete(files, key)
		}
		latest, err := s.apply(s.name("n"), s.change("0001", "new"), deletion("0002"))
		s.must(err)
		if plan := s.planMend(2); !plan.ChangesNothing() || len(plan.Steps[0].Left) != 1 {
			t.Errorf("a version with the same gap gives %+v", plan.Steps)
		}

		plan := s.planMend(1)
		if plan.Version != latest || len(plan.Steps) != 1 || plan.Steps[0].Filled != 1 || s.snapshotOf("n").Version() != latest {
			t.Fatalf("the plan is %+v", plan)
		}
		_, err = plan.Apply(t.Context())
		s.must(err)
		files["0000"], files["0001"] = "old", "new"
		s.wantContents("n", files)
		if object, _ := s.snapshotOf("n").Stat(t.Context(), "0000"); !object.SharesDate(time.Now()) {
			t.Error("a reader of the lost object could be told that it is current")
		}
		s.wantKey(fmt.Sprint("n@", latest), "0000", client.Unavailable)
	})
}

func TestAMendIsRefusedOnceTheNameHasHadAnotherWrite(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := newSwarm(t), numbered("")
		s.addWitnesses()
		s.write(s.name("n"), files)
		s.loseLeafOf("n", "1000")
		plan := s.planMend(0)
		s.write(s.name("n"), contents{"z": ""})
		if _, err := plan.Apply(t.Context()); !errors.Is(err, client.ErrNameChanged) {
			t.Errorf("the mend gave %v", err)
		}
		files["z"] = ""
		for _, key := range s.wantGaps("n", 1, files) {
			delete(files, key)
		}
		s.mend(0)
		s.wantContents("n", files)
	})
}

// B2492
func TestALostTopNodeIsFilledFromAVersionThatHasAGapItself(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := newSwarm(t), numbered("a")
		s.addWitnesses()
		s.write(s.name("n"), files)
		s.write(s.name("n"), numbered("b"))
		path := s.nodesAbove("n", "a0000")
		s.loseNode(path[len(path)-1])
		s.loseNode(path[0])
		s.wantNoResume(s.name("n"))
		s.wantKey("n", "a1999", client.Unavailable)
		later := numbered("c") // These stay in the version itself.
		s.write(s.name("n"), later)

		s.mend(1)
		maps.Copy(files, later)
		if unknown := s.wantGaps("n", 1, files); unknown[0] != "a0000" || len(unknown) > 1000 {
			t.Errorf("%d keys are unknown, from %s", len(unknown), unknown[0])
		}
	})
}

// B2615
func TestAGapNeedsNoResumeBesideAWriterThatRemembersTheLostLeaf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := newSwarm(t), numbered("")
		s.addWitnesses()
		writer := s.name("n")
		s.write(writer, files)
		s.loseLeafOf("n", "0000")
		far, err := s.openClient(s.clientConfig(s.operator), s.dialFrom(hostIP)).OpenName("n")
		s.must(err)
		simtest.Network(t).SetDelay(hostIP, 100*time.Millisecond) // So a write overtakes every try.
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
		s.must(err)
		s.wantGaps("n", 1, files)
	})
}

// B2616
func TestAFileThatWasRenamedIntoAGapIsNeverCalledAbsent(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addWitnesses()
		s.write(s.name("n"), contents{"z": "renamed"})
		renamed, err := s.snapshotOf("n").Stat(t.Context(), "z")
		s.must(err)
		renamed.Key = "0"
		changes := []client.Change{{Object: renamed}, deletion("z")}
		for key, data := range numbered("") {
			changes = append(changes, s.change(key, data))
		}
		_, err = s.name("n").Apply(t.Context(), changes...)
		s.must(err)
		s.loseLeafOf("n", "0000")
		s.wantNoResume(s.name("n"))
		s.wantKey("n", "0", client.Unavailable)
		s.loseCatalogWithout()
		s.awaitSure()
		s.resume(2)
		s.wantKey("n", "0", client.Unavailable)
		s.wantContents("n@1", contents{"z": "renamed"})
	})
}

// B2660
func TestAResumeFromADamagedVersionTakesNothingFromOneThatWasRejected(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := newSwarm(t), numbered("")
		s.addWitnesses()
		s.write(s.name("n"), contents{"a": "the owner's"})
		s.write(s.name("n"), contents{"0": "the thief's", "y": "the thief's"})
		s.loseCatalogWithout()
		s.awaitSure()
		open := s.replaceOperator()
		_, err := open("n@1").Snapshot(t.Context())
		_, first, _ := strings.Cut(fmt.Sprint(err), "can be read as ")
		_, err = open(first).Resume(t.Context())
		s.must(err)
		name := open("n")
		damaged := s.write(name, files)
		s.loseLeafOf(name.String(), "0000")
		s.loseCatalogWithout()
		s.awaitSure()

		_, err = open(fmt.Sprint("n@", damaged)).Resume(t.Context())
		s.must(err)
		files["a"] = "the owner's"
		s.wantGaps(name.String(), 1, files)
		s.wantKey(name.String(), "0", client.Unavailable)
	})
}

func TestTheOwnerChoosesAmongRivalsWhoseChangesAGapHides(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addWitnesses()
		s.write(s.name("n"), numbered(""))
		s.loseLeafOf("n", "0000")
		s.sendUncommitted("x")
		s.sendUncommitted("y")
		time.Sleep(time.Duration(s.deadline))
		s.loseCatalogWithout()
		s.awaitSure()
		r, err := s.name("n").Resume(t.Context())
		_, choices, _ := strings.Cut(fmt.Sprint(err), "`holdfast name resume`: ")
		first, _, several := strings.Cut(choices, " or ")
		if !several {
			t.Fatalf("the resume gave %+v, %v", r, err)
		}
		r, err = s.name(first).Resume(t.Context())
		if s.must(err); r.From != 2 {
			t.Errorf("it went on from %d", r.From)
		}
	})
}
