package keeper_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// putName is `put --name n`. It returns how many files were stored, and why the others were not.
func (s *swarm) putName(ctx context.Context, c *client.Client, dir string) (stored int, failures error) {
	var mu sync.Mutex
	job := &bulk.Store{Sink: c}
	job.Report = func(r bulk.Result) error {
		mu.Lock()
		defer mu.Unlock()
		if failures = errors.Join(failures, r.Err); r.Err == nil {
			stored++
		}
		return nil
	}
	name, err := c.OpenName("n")
	if err == nil {
		_, err = job.Publish(ctx, c, name, "", []string{dir})
	}
	return stored, errors.Join(failures, err)
}

func (s *swarm) writeFiles(dir string, files contents) {
	for name, data := range files {
		s.must(os.WriteFile(filepath.Join(dir, name), []byte(data), 0o600))
	}
}

func (s *swarm) putFolder(dir string, files contents) {
	s.writeFiles(dir, files)
	if _, err := s.putName(s.Context(), s.clientOf(s.operator), dir); err != nil {
		s.Error(err)
	}
}

func smallFiles(count int) contents {
	files, data := contents{}, string(random(100_000))
	for i := range count {
		files[fmt.Sprint(i)] = fmt.Sprint(i, data)
	}
	return files
}

// B2000
func TestAFileThatWaitedForItsVersionDoesNotUndoItsLaterBytes(t *testing.T) {
	testAWaitingFile(t, "first")
	testAWaitingFile(t, "newer")
}

func testAWaitingFile(t *testing.T, first string) {
	dir := t.TempDir()
	simtest.RunNamed(t, first, func(t *testing.T) {
		s, large := newSwarm(t), string(random(400_000))
		s.write(s.name("n"), contents{"head": first})
		s.writeFiles(dir, contents{"head": "old", "large": large})
		time.AfterFunc(time.Second, func() {
			s.writeFiles(dir, contents{"head": "newer"})
			s.write(s.name("n"), contents{"head": "newer"})
		})
		slow := s.clientWith(s.operator, nil, client.WithRate(200_000))
		if stored, err := s.putName(t.Context(), slow, dir); stored != 1 || !errors.Is(err, client.ErrChanged) {
			t.Errorf("%d files were stored: %v", stored, err)
		}
		s.wantContents("n", contents{"head": "newer", "large": large})
	})
}

// B2001
func TestAnAbandonedWriteDoesNotUndoAPutOfUnchangedFiles(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s, files := newSwarm(t), contents{"key": "kept"}
		s.putFolder(dir, files)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		abandoned, confirm := s.change("key", "abandoned"), sync.OnceFunc(func() { cancel(); s.putFolder(dir, files) })
		abandoned.If = func(*client.Object) error { confirm(); return nil }
		_, _ = s.name("n").Apply(stillWaiting{ctx}, abandoned)
		if s.wantContents("n", files); s.snapshotOf("n").Version() != 1 {
			t.Error("unchanged files made a version")
		}
		s.write(s.name("n"), contents{"key": "later"})
		stranger, err := s.clientOf(s.network.Operator()).OpenName(s.name("n").String())
		s.must(err)
		if _, err := stranger.Confirm(t.Context()); client.CodeOf(err) != client.Denied {
			t.Errorf("another operator's fence: %v", err)
		}
	})
}

// stillWaiting ends no store, as that of an S3 request does not.
type stillWaiting struct{ context.Context }

func (stillWaiting) Done() <-chan struct{} { return nil }

// B2002
func TestAPutIntoANameGetsOnWithinAShortTimeout(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.writeFiles(dir, smallFiles(100))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if stored, _ := s.putName(ctx, s.clientWith(s.operator, nil, client.WithRate(1_000_000)), dir); stored < 20 {
			t.Errorf("%d files were stored", stored)
		}
	})
}

// B2003
func TestAPutIntoANameStoresWhatTheQuotaHasRoomFor(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.writeFiles(dir, smallFiles(80))
		c := s.clientOf(s.network.Admin.Issue(identity.Operator, identity.Grant{Quota: 6_000_000}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if stored, err := s.putName(ctx, c, dir); stored < 45 || client.CodeOf(err) != client.Denied {
			t.Errorf("%d files of 100 kB were stored: %.200v", stored, err)
		}
	})
}

// B2008
func TestAPutIntoANameMarksADateThatItsKeyHasHadBefore(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		s.putFolder(dir, contents{"key": "first"})
		s.putFolder(dir, contents{"key": "second"})
		if object, err := s.snapshotOf("n").Stat(t.Context(), "key"); err != nil || !object.SharesDate(object.Modified) {
			t.Errorf("it alone is said to have the date %v (%v)", object.Modified, err)
		}
	})
}

// B2192
func TestAPutIntoANameDatesAFileFromBeforeItWasRead(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.writeFiles(dir, contents{"head": "old", "large": string(random(400_000))})
		rewritten := time.Now().Add(time.Second)
		_, err := s.putName(t.Context(), s.clientWith(s.operator, nil, client.WithRate(200_000)), dir)
		s.must(err)
		if object, err := s.snapshotOf("n").Stat(t.Context(), "head"); err != nil || object.Modified.After(rewritten) {
			t.Errorf("it is dated %v (%v), so a sync would miss a rewrite at %v", object.Modified, err, rewritten)
		}
	})
}

// B2193
func TestAPutIntoANameKeepsRoomToNameWhatItStores(t *testing.T) {
	for quota := int64(3_000_000); quota < 3_150_000; quota += 10_000 {
		dir := t.TempDir()
		simtest.RunNamed(t, fmt.Sprint(quota), func(t *testing.T) {
			s := newSwarm(t)
			for i := range 30 {
				s.writeFiles(dir, contents{fmt.Sprintf("%0250d", i): string(random(135_000))})
			}
			c := s.clientOf(s.network.Admin.Issue(identity.Operator, identity.Grant{Quota: quota}))
			if stored, err := s.putName(t.Context(), c, dir); stored < 16 || client.CodeOf(err) != client.Denied {
				t.Errorf("%d files of 135 kB were stored: %.200v", stored, err)
			}
		})
	}
}

// B2194
func TestAPutIntoANameKnowsAFileThatWasUploadedInParts(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s, first := newSwarm(t), string(random(200_000))
		change := s.change("a", first)
		change.Content = client.Join(change.Content, s.change("a", "last").Content)
		_, err := s.apply(s.name("n"), change)
		s.must(err)
		if s.putFolder(dir, contents{"a": first + "last"}); s.snapshotOf("n").Version() != 1 {
			t.Error("an unchanged file made a version")
		}
		job := &bulk.Store{Sink: s.client, Remove: true, Report: func(r bulk.Result) error { return r.Err }}
		_, err = job.Publish(t.Context(), s.client, s.name("n"), "", []string{dir})
		s.must(err)
		object, err := s.snapshotOf("n").Stat(t.Context(), "a")
		if left, _ := os.ReadDir(dir); err != nil || object.Parts != 2 || len(left) > 0 {
			t.Errorf("after a put that removes it, it has %d parts (%v), and the folder has %v", object.Parts, err, left)
		}
	})
}

// B2195
func TestAPutThatBeginsWhileTheKeeperRestartsKnowsItsUnchangedFiles(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.putFolder(dir, smallFiles(1)) // With more, fake time would stop while one waits on a lock for the proof of their pack.
		s.keeper.stop()
		time.AfterFunc(5*time.Second, func() { s.start(s.keeper) })
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Minute)
		defer cancel()
		if _, err := s.putName(ctx, s.clientOf(s.operator), dir); err != nil || s.snapshotOf("n").Version() != 1 {
			t.Errorf("the name is at version %d: %v", s.snapshotOf("n").Version(), err)
		}
	})
}

// B2199
func TestAPipedFileIsNotPutOffForARepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := newSwarm(t), contents{"a": "state"}
		s.write(s.name("n"), files)
		s.stopOneHostOf(s.holderOfKey("a"))
		job := &bulk.Store{Sink: s.client, Stdin: strings.NewReader("state"), Report: func(r bulk.Result) error { s.must(r.Err); return nil }}
		_, err := job.Publish(t.Context(), s.client, s.name("n"), "a", []string{bulk.Stdin})
		s.must(err)
		s.wantContents("n", files)
	})
}

// B2200
func TestAnUnchangedLargeFileIsNotDownloaded(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.putFolder(dir, contents{"a": string(random(250_000))})
		c := s.clientOf(s.operator)
		if _, err := s.putName(t.Context(), c, dir); err != nil || c.Received() > 200_000 {
			t.Errorf("%d bytes came: %v", c.Received(), err)
		}
	})
}
