package keeper_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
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
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.must(os.WriteFile(filepath.Join(dir, "a"), []byte("1"), 0o600))
		publish := func() uint64 {
			job := &bulk.Store{Sink: s.client, Report: func(r bulk.Result) error { s.must(r.Err); return nil }}
			version, err := job.Publish(t.Context(), s.client, s.name("n"), "", []string{dir})
			s.must(err)
			return uint64(version)
		}
		first := publish()
		var resent error
		for _, h := range s.hosts {
			h.stop()
			if again := publish(); again != first {
				resent = fmt.Errorf("an unchanged folder made version %d", again)
				break
			}
			s.start(h)
		}
		knownbug.Shows(t, "B1522", resent)
	})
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
