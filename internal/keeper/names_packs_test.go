package keeper_test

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
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1456
func TestTheFilesOfOnePackAreRestoredTogether(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, order := newSwarm(t), ""
		s.write(s.name("n"), contents{"a": "1", "c": "2"})
		s.write(s.name("n"), contents{"b": "3", "d": "4"})
		items, err := s.itemsOf(t.Context(), "")
		s.must(err)
		for _, item := range bulk.GroupByPack(items) {
			order += item.Path
		}
		if order != "acbd" {
			t.Errorf("the order is %s", order)
		}
	})
}

// itemsOf returns the files of the name "n" that can be listed, and its gaps.
func (s *swarm) itemsOf(ctx context.Context, prefix string) (items []bulk.Item, _ error) {
	var gaps client.Gaps
	for item, err := range bulk.ItemsOf(ctx, s.client, s.snapshotOf("n"), prefix) {
		if s.must(gaps.Note(err)); err == nil {
			items = append(items, item)
		}
	}
	return items, gaps.Err()
}

// B1522
func TestUnchangedFilesAreNotSentAgainForOneAbsentHost(t *testing.T) {
	for name, size := range map[string]int{"in the version": 1, "packed": 100_000, "large": ownGroup} {
		for when, noticed := range map[string]bool{"once keepers notice": true, "before": false} {
			simtest.RunNamed(t, name+", "+when, func(t *testing.T) { newSwarm(t).putAgainWithoutAHost(t.TempDir(), size, noticed) })
		}
	}
}

// putAgainWithoutAHost checks that the second put of some files stores nothing, and that they are acknowledged only once they are whole.
func (s *swarm) putAgainWithoutAHost(dir string, size int, onceNoticed bool) {
	files := contents{"a": string(random(size))}
	if size < ownGroup {
		files["b"], files["c"] = files["a"], files["a"]
	}
	s.putFolder(dir, files)
	holder := s.holderOfKey("a")
	state := func() string {
		report, err := s.client.QuickStat(s.Context(), holder.CID)
		s.must(err)
		return report.State
	}
	time.Sleep(s.deadline.Grace())
	before := s.anyStatus().Files
	if s.stopOneHostOf(holder); onceNoticed {
		s.await("the keeper to notice", func() bool { return state() != "whole" })
	}
	if stored, err := s.putName(s.Context(), s.clientOf(s.operator), dir); stored > 0 || !errors.Is(err, bulk.ErrUnderRepair) || client.CodeOf(err) != client.Busy {
		s.Errorf("%d files were acknowledged: %v", stored, err)
	}
	time.Sleep(time.Duration(s.deadline))
	s.putFolder(dir, files)
	left := state()
	time.Sleep(s.deadline.Grace())
	if version, copies := s.snapshotOf("n").Version(), s.anyStatus().Files-before; version != 1 || copies != 0 || left != "whole" {
		s.Errorf("the file is %s, in version %d with %d new copies", left, version, copies)
	}
}

// B1522. A file must not be acknowledged, or removed, with fewer than n slots.
func TestUnchangedFilesUnderRepairAreKeptAndHoldUpNoOthers(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s, files := newPatientSwarm(t), contents{}
		s.addHosts(1)
		for i := range 50 { // which is more than the refusals that end a run
			files[fmt.Sprint(i)] = "1"
		}
		s.putFolder(dir, files)
		s.stopOneHostOf(s.holderOfKey("0"))
		s.writeFiles(dir, contents{"z": "2"})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began := time.Now()
		job := &bulk.Store{Sink: s.client, Remove: true, Report: func(r bulk.Result) error {
			if r.Path == "z" && r.Err != nil || r.Path != "z" && !errors.Is(r.Err, bulk.ErrUnderRepair) {
				t.Errorf("%s gave %v", r.Path, r.Err)
			}
			return nil
		}}
		_, err := job.Publish(ctx, s.client, s.name("n"), "", []string{dir})
		s.must(err)
		if left, err := os.ReadDir(dir); err != nil || len(left) != len(files) || time.Since(began) > 20*time.Second {
			t.Errorf("%d files are left after %v: %v", len(left), time.Since(began), err)
		}
	})
}

// writeAndLose gives the name "n" a change whose bytes are then lost, and a head that is not.
func (s *swarm) writeAndLose(change client.Change) {
	name, err := s.client.OpenName("n") // which remembers the version that it has made
	s.must(err)
	lose := func(stored client.Stored) { s.loseNode(client.Holding{Stored: stored}) }
	large := change.Content.Stored()
	if large != (client.Stored{}) {
		lose(large)
	}
	_, err = s.apply(name, change)
	if s.must(err); large == (client.Stored{}) {
		lose(s.holderOfKey(change.Key))
	}
	_, err = s.apply(name, s.change("head", ""))
	s.must(err)
	object, err := s.snapshotOf("n").Stat(s.Context(), change.Key)
	if s.must(err); s.client.CheckEnd(client.WithoutRetries(s.Context()), object.Content) == nil {
		s.Fatal("it can still be read")
	}
}

func TestAnUnchangedFileThatCannotBeReadIsSentAgain(t *testing.T) {
	for _, size := range []int{1, 200_000} {
		simtest.RunNamed(t, fmt.Sprint(size), func(t *testing.T) {
			s, data := newSwarm(t), string(random(size))
			s.writeAndLose(s.change("a", data))
			s.putFolder(t.TempDir(), contents{"a": data})
			s.wantContents("n", contents{"a": data, "head": ""})
		})
	}
}

func (s *swarm) stopOneHostOf(stored client.Stored) { s.hostOfFirstSlot(stored).stop() }

func (s *swarm) hostOfFirstSlot(stored client.Stored) *node {
	report, err := s.client.QuickStat(s.Context(), stored.CID)
	s.must(err)
	return s.hosts[slices.IndexFunc(s.hosts, func(h *node) bool { return h.self.ID() == report.Slots[0].Host })]
}

func (s *swarm) holderOfKey(key string) client.Stored {
	object, err := s.snapshotOf("n").Stat(s.Context(), key)
	s.must(err)
	return object.Content.Pieces()[0].In
}

// B1524
func TestOneSilentHolderLeavesTimeToVerifyAFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(1000)
		silent := s.holders(f)[0]
		silent.stop()
		defer s.listen(silent).Close() // It takes connections, and says nothing.
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		for v := range s.client.Verify(ctx, []client.Stored{{CID: f.cid}}, client.ProofsAndSample) {
			if client.CodeOf(v.Err) != client.Failed || v.Proved != v.N-1 {
				t.Errorf("%d of %d slots were proved: %v", v.Proved, v.N, v.Err)
			}
		}
	})
}

// B1505
func TestACopyDoesNotWaitForASilentHolder(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(200_000)
		s.write(s.name("n"), contents{"a": string(f.data)})
		object, err := s.snapshotOf("n").Stat(t.Context(), "a")
		s.must(err)
		silent := s.holders(f)[0]
		silent.stop()
		defer s.listen(silent).Close()
		began := time.Now()
		_, err = s.name("n").Apply(t.Context(), client.Change{Object: object, If: client.IfAbsent}) // The proofs come before the condition.
		if took := time.Since(began); err != client.ErrKeyExists || took > time.Second {
			t.Errorf("it ended with %v after %v", err, took)
		}
	})
}
