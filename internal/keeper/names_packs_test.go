package keeper_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1456
func TestTheFilesOfOnePackAreRestoredTogether(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, order := newSwarm(t), ""
		s.write(s.name("n"), contents{"a": "1", "c": "2"})
		s.write(s.name("n"), contents{"b": "3", "d": "4"})
		items, err := bulk.ItemsOf(t.Context(), s.client, s.snapshotOf("n"), "")
		s.must(err)
		for _, item := range bulk.GroupByPack(items) {
			order += item.Path
		}
		if order != "acbd" {
			t.Errorf("the order is %s", order)
		}
	})
}

// B1522
func TestUnchangedFilesAreNotSentAgainForOneAbsentHost(t *testing.T) {
	simtest.RunNamed(t, "packed", func(t *testing.T) { s := newSwarm(t); s.must(s.putAgainWithoutAHost(t.TempDir(), 1, false)) })
	simtest.RunNamed(t, "large", func(t *testing.T) { s := newSwarm(t); s.must(s.putAgainWithoutAHost(t.TempDir(), ownGroup, true)) })
	simtest.RunNamed(t, "large, before keepers notice", func(t *testing.T) {
		knownbug.Shows(t, "B1522", newSwarm(t).putAgainWithoutAHost(t.TempDir(), ownGroup, false))
	})
}

// putAgainWithoutAHost returns an error if the second put of a file stores anything, or leaves it short of slots.
func (s *swarm) putAgainWithoutAHost(dir string, size int, onceNoticed bool) error {
	files := contents{"a": string(random(size))}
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
	s.putFolder(dir, files)
	left := state()
	time.Sleep(s.deadline.Grace())
	if version, copies := s.snapshotOf("n").Version(), s.anyStatus().Files-before; version != 1 || copies != 0 || left != "whole" {
		return fmt.Errorf("the file is %s, in version %d with %d new copies", left, version, copies)
	}
	return nil
}

// B1522. With no repair in time, a file must not be acknowledged with fewer than n slots.
func TestUnchangedFilesAreSentAgainOnceHalfOfTheTimeoutIsOver(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		s.addHosts(1)
		s.putFolder(dir, contents{"a": "1"})
		s.stopOneHostOf(s.holderOfKey("a"))
		s.must(os.WriteFile(filepath.Join(dir, "b"), []byte("2"), 0o600))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began, took := time.Now(), map[string]time.Duration{}
		job := &bulk.Store{Sink: s.client, Report: func(r bulk.Result) error { took[r.Path] = time.Since(began); s.must(r.Err); return nil }}
		_, err := job.Publish(ctx, s.client, s.name("n"), "", []string{dir})
		s.must(err)
		for verdict := range s.client.Verify(ctx, []client.Stored{s.holderOfKey("a")}, client.ProofsOnly) {
			s.must(verdict.Err)
		}
		if took["b"] > 20*time.Second || took["a"] < 20*time.Second {
			t.Errorf("only the unchanged file should wait, but they took %v", took)
		}
	})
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
