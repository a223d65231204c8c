package names_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1456
func TestTheFilesOfOnePackAreRestoredTogether(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, order := rig.NewSwarm(t), ""
		s.Write(s.OpenName("n"), rig.Contents{"a": "1", "c": "2"})
		s.Write(s.OpenName("n"), rig.Contents{"b": "3", "d": "4"})
		items, err := itemsOf(s, t.Context(), "")
		s.Must(err)
		for _, item := range bulk.GroupByPack(items) {
			order += item.Path
		}
		if order != "acbd" {
			t.Errorf("the order is %s", order)
		}
	})
}

// itemsOf returns the files of the name "n" that can be listed, and its gaps.
func itemsOf(s *rig.Swarm, ctx context.Context, prefix string) (items []bulk.Item, _ error) {
	var gaps client.Gaps
	for item, err := range bulk.ItemsOf(ctx, s.Client, s.SnapshotOf("n"), prefix) {
		if s.Must(gaps.Note(err)); err == nil {
			items = append(items, item)
		}
	}
	return items, gaps.Err()
}

// B1522
func TestUnchangedFilesAreNotSentAgainForOneAbsentHost(t *testing.T) {
	for name, size := range map[string]int{"in the version": 1, "packed": 100_000, "large": rig.OwnGroup} {
		for when, noticed := range map[string]bool{"once keepers notice": true, "before": false} {
			simtest.RunNamed(t, name+", "+when, func(t *testing.T) { putAgainWithoutAHost(rig.NewSwarm(t), t.TempDir(), size, noticed) })
		}
	}
}

// putAgainWithoutAHost checks that the second put of some files stores nothing, and that they are acknowledged only once they are whole.
func putAgainWithoutAHost(s *rig.Swarm, dir string, size int, onceNoticed bool) {
	files := rig.Contents{"a": string(rig.Random(size))}
	if size < rig.OwnGroup {
		files["b"], files["c"] = files["a"], files["a"]
	}
	putFolder(s, dir, files)
	holder := holderOfKey(s, "a")
	state := func() string {
		report, err := s.Client.QuickStat(s.Context(), holder.CID)
		s.Must(err)
		return report.State
	}
	time.Sleep(s.Deadline.Grace())
	before := s.AnyStatus().Files
	if stopOneHostOf(s, holder); onceNoticed {
		s.Await("the keeper to notice", func() bool { return state() != "whole" })
	}
	if stored, err := putName(s, s.Context(), s.ClientOf(s.Operator), dir); stored > 0 || !errors.Is(err, bulk.ErrUnderRepair) || client.CodeOf(err) != client.Busy {
		s.Errorf("%d files were acknowledged: %v", stored, err)
	}
	time.Sleep(time.Duration(s.Deadline))
	putFolder(s, dir, files)
	left := state()
	time.Sleep(s.Deadline.Grace())
	if version, copies := s.SnapshotOf("n").Version(), s.AnyStatus().Files-before; version != 1 || copies != 0 || left != "whole" {
		s.Errorf("the file is %s, in version %d with %d new copies", left, version, copies)
	}
}

// B1522. A file must not be acknowledged, or removed, with fewer than n slots.
func TestUnchangedFilesUnderRepairAreKeptAndHoldUpNoOthers(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewPatientSwarm(t), rig.Contents{}
		s.AddHosts(1)
		for i := range 50 { // which is more than the refusals that end a run
			files[fmt.Sprint(i)] = "1"
		}
		putFolder(s, dir, files)
		stopOneHostOf(s, holderOfKey(s, "0"))
		writeFiles(s, dir, rig.Contents{"z": "2"})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began := time.Now()
		job := &bulk.Store{Sink: s.Client, Remove: true, Report: func(r bulk.Result) error {
			if r.Path == "z" && r.Err != nil || r.Path != "z" && !errors.Is(r.Err, bulk.ErrUnderRepair) {
				t.Errorf("%s gave %v", r.Path, r.Err)
			}
			return nil
		}}
		_, err := job.Publish(ctx, s.Client, s.OpenName("n"), "", []string{dir})
		s.Must(err)
		if left, err := os.ReadDir(dir); err != nil || len(left) != len(files) || time.Since(began) > 20*time.Second {
			t.Errorf("%d files are left after %v: %v", len(left), time.Since(began), err)
		}
	})
}

// writeAndLose gives the name "n" a change whose bytes are then lost, and a head that is not.
func writeAndLose(s *rig.Swarm, change client.Change) {
	name, err := s.Client.OpenName("n") // which remembers the version that it has made
	s.Must(err)
	lose := func(stored client.Stored) { loseNode(s, client.Holding{Stored: stored}) }
	large := change.Content.Stored()
	if large != (client.Stored{}) {
		lose(large)
	}
	_, err = s.Apply(name, change)
	if s.Must(err); large == (client.Stored{}) {
		lose(holderOfKey(s, change.Key))
	}
	_, err = s.Apply(name, s.Change("head", ""))
	s.Must(err)
	object, err := s.SnapshotOf("n").Stat(s.Context(), change.Key)
	if s.Must(err); s.Client.CheckEnd(client.WithoutRetries(s.Context()), object.Content) == nil {
		s.Fatal("it can still be read")
	}
}

func TestAnUnchangedFileThatCannotBeReadIsSentAgain(t *testing.T) {
	for _, size := range []int{1, 200_000} {
		simtest.RunNamed(t, fmt.Sprint(size), func(t *testing.T) {
			s, data := rig.NewSwarm(t), string(rig.Random(size))
			writeAndLose(s, s.Change("a", data))
			putFolder(s, t.TempDir(), rig.Contents{"a": data})
			wantContents(s, "n", rig.Contents{"a": data, "head": ""})
		})
	}
}

func stopOneHostOf(s *rig.Swarm, stored client.Stored) { hostOfFirstSlot(s, stored).Stop() }

func hostOfFirstSlot(s *rig.Swarm, stored client.Stored) *rig.Node {
	report, err := s.Client.QuickStat(s.Context(), stored.CID)
	s.Must(err)
	return s.Hosts[slices.IndexFunc(s.Hosts, func(h *rig.Node) bool { return h.Self.ID() == report.Slots[0].Host })]
}

func holderOfKey(s *rig.Swarm, key string) client.Stored {
	object, err := s.SnapshotOf("n").Stat(s.Context(), key)
	s.Must(err)
	return object.Content.Pieces()[0].In
}

// B1524
func TestOneSilentHolderLeavesTimeToVerifyAFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(1000)
		silent := s.Holders(f)[0]
		silent.Stop()
		defer s.Listen(silent).Close() // It takes connections, and says nothing.
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		for v := range s.Client.Verify(ctx, []client.Stored{{CID: f.Cid}}, client.ProofsAndSample) {
			if client.CodeOf(v.Err) != client.Failed || v.Proved != v.N-1 {
				t.Errorf("%d of %d slots were proved: %v", v.Proved, v.N, v.Err)
			}
		}
	})
}

// B1505
func TestACopyDoesNotWaitForASilentHolder(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(200_000)
		s.Write(s.OpenName("n"), rig.Contents{"a": string(f.Data)})
		object, err := s.SnapshotOf("n").Stat(t.Context(), "a")
		s.Must(err)
		silent := s.Holders(f)[0]
		silent.Stop()
		defer s.Listen(silent).Close()
		began := time.Now()
		_, err = s.OpenName("n").Apply(t.Context(), client.Change{Object: object, If: client.IfAbsent}) // The proofs come before the condition.
		if took := time.Since(began); err != client.ErrKeyExists || took > time.Second {
			t.Errorf("it ended with %v after %v", err, took)
		}
	})
}
