package names_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// putName is `put --name n`. It returns how many files were stored, and why the others were not.
func putName(s *rig.Swarm, ctx context.Context, c *client.Client, dir string) (stored int, failures error) {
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

func writeFiles(s *rig.Swarm, dir string, files rig.Contents) {
	for name, data := range files {
		s.Must(os.WriteFile(filepath.Join(dir, name), []byte(data), 0o600))
	}
}

func putFolder(s *rig.Swarm, dir string, files rig.Contents) {
	writeFiles(s, dir, files)
	if _, err := putName(s, s.Context(), s.ClientOf(s.Operator), dir); err != nil {
		s.Error(err)
	}
}

func smallFiles(count int) rig.Contents {
	files, data := rig.Contents{}, string(rig.Random(100_000))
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
		s, large := rig.NewSwarm(t), string(rig.Random(400_000))
		s.Write(s.OpenName("n"), rig.Contents{"head": first})
		writeFiles(s, dir, rig.Contents{"head": "old", "large": large})
		time.AfterFunc(time.Second, func() {
			writeFiles(s, dir, rig.Contents{"head": "newer"})
			s.Write(s.OpenName("n"), rig.Contents{"head": "newer"})
		})
		slow := s.ClientWith(s.Operator, nil, client.WithRate(200_000))
		if stored, err := putName(s, t.Context(), slow, dir); stored != 1 || !errors.Is(err, client.ErrChanged) {
			t.Errorf("%d files were stored: %v", stored, err)
		}
		wantContents(s, "n", rig.Contents{"head": "newer", "large": large})
	})
}

// B2001
func TestAnAbandonedWriteDoesNotUndoAPutOfUnchangedFiles(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), rig.Contents{"key": "kept"}
		putFolder(s, dir, files)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		abandoned, confirm := s.Change("key", "abandoned"), sync.OnceFunc(func() { cancel(); putFolder(s, dir, files) })
		abandoned.If = func(*client.Object) error { confirm(); return nil }
		_, _ = s.OpenName("n").Apply(stillWaiting{ctx}, abandoned)
		if wantContents(s, "n", files); s.SnapshotOf("n").Version() != 1 {
			t.Error("unchanged files made a version")
		}
		s.Write(s.OpenName("n"), rig.Contents{"key": "later"})
		stranger, err := s.ClientOf(s.Network.Operator()).OpenName(s.OpenName("n").String())
		s.Must(err)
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
		s := rig.NewSwarm(t)
		writeFiles(s, dir, smallFiles(100))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if stored, _ := putName(s, ctx, s.ClientWith(s.Operator, nil, client.WithRate(1_000_000)), dir); stored < 20 {
			t.Errorf("%d files were stored", stored)
		}
	})
}

// B2003
func TestAPutIntoANameStoresWhatTheQuotaHasRoomFor(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		writeFiles(s, dir, smallFiles(80))
		c := s.ClientOf(s.Network.Admin.Issue(identity.Operator, identity.Grant{Quota: 6_000_000}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if stored, err := putName(s, ctx, c, dir); stored < 45 || client.CodeOf(err) != client.Denied {
			t.Errorf("%d files of 100 kB were stored: %.200v", stored, err)
		}
	})
}

// B2008
func TestAPutIntoANameMarksADateThatItsKeyHasHadBefore(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		putFolder(s, dir, rig.Contents{"key": "first"})
		putFolder(s, dir, rig.Contents{"key": "second"})
		if object, err := s.SnapshotOf("n").Stat(t.Context(), "key"); err != nil || !object.SharesDate(object.Modified) {
			t.Errorf("it alone is said to have the date %v (%v)", object.Modified, err)
		}
	})
}

// B2192
func TestAPutIntoANameDatesAFileFromBeforeItWasRead(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		writeFiles(s, dir, rig.Contents{"head": "old", "large": string(rig.Random(400_000))})
		rewritten := time.Now().Add(time.Second)
		_, err := putName(s, t.Context(), s.ClientWith(s.Operator, nil, client.WithRate(200_000)), dir)
		s.Must(err)
		if object, err := s.SnapshotOf("n").Stat(t.Context(), "head"); err != nil || object.Modified.After(rewritten) {
			t.Errorf("it is dated %v (%v), so a sync would miss a rewrite at %v", object.Modified, err, rewritten)
		}
	})
}

// B2193
func TestAPutIntoANameKeepsRoomToNameWhatItStores(t *testing.T) {
	for quota := int64(3_000_000); quota < 3_150_000; quota += 10_000 {
		dir := t.TempDir()
		simtest.RunNamed(t, fmt.Sprint(quota), func(t *testing.T) {
			s := rig.NewSwarm(t)
			for i := range 30 {
				writeFiles(s, dir, rig.Contents{fmt.Sprintf("%0250d", i): string(rig.Random(135_000))})
			}
			c := s.ClientOf(s.Network.Admin.Issue(identity.Operator, identity.Grant{Quota: quota}))
			if stored, err := putName(s, t.Context(), c, dir); stored < 16 || client.CodeOf(err) != client.Denied {
				t.Errorf("%d files of 135 kB were stored: %.200v", stored, err)
			}
		})
	}
}

// B2194
func TestAPutIntoANameKnowsAFileThatWasUploadedInParts(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s, first := rig.NewSwarm(t), string(rig.Random(200_000))
		change := s.Change("a", first)
		change.Content = client.Join(change.Content, s.Change("a", "last").Content)
		_, err := s.Apply(s.OpenName("n"), change)
		s.Must(err)
		if putFolder(s, dir, rig.Contents{"a": first + "last"}); s.SnapshotOf("n").Version() != 1 {
			t.Error("an unchanged file made a version")
		}
		job := &bulk.Store{Sink: s.Client, Remove: true, Report: func(r bulk.Result) error { return r.Err }}
		_, err = job.Publish(t.Context(), s.Client, s.OpenName("n"), "", []string{dir})
		s.Must(err)
		object, err := s.SnapshotOf("n").Stat(t.Context(), "a")
		if left, _ := os.ReadDir(dir); err != nil || object.Parts != 2 || len(left) > 0 {
			t.Errorf("after a put that removes it, it has %d parts (%v), and the folder has %v", object.Parts, err, left)
		}
	})
}

// B2195
func TestAPutThatBeginsWhileTheKeeperRestartsKnowsItsUnchangedFiles(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		putFolder(s, dir, smallFiles(1)) // With more, fake time would stop while one waits on a lock for the proof of their pack.
		s.Keeper.Stop()
		time.AfterFunc(5*time.Second, func() { s.Start(s.Keeper) })
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Minute)
		defer cancel()
		if _, err := putName(s, ctx, s.ClientOf(s.Operator), dir); err != nil || s.SnapshotOf("n").Version() != 1 {
			t.Errorf("the name is at version %d: %v", s.SnapshotOf("n").Version(), err)
		}
	})
}

// B2199
func TestAPipedFileIsNotPutOffForARepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), rig.Contents{"a": "state"}
		s.Write(s.OpenName("n"), files)
		stopOneHostOf(s, holderOfKey(s, "a"))
		job := &bulk.Store{Sink: s.Client, Stdin: strings.NewReader("state"), Report: func(r bulk.Result) error { s.Must(r.Err); return nil }}
		_, err := job.Publish(t.Context(), s.Client, s.OpenName("n"), "a", []string{bulk.Stdin})
		s.Must(err)
		wantContents(s, "n", files)
	})
}

// B2200
func TestAnUnchangedLargeFileIsNotDownloaded(t *testing.T) {
	dir := t.TempDir()
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		putFolder(s, dir, rig.Contents{"a": string(rig.Random(250_000))})
		c := s.ClientOf(s.Operator)
		if _, err := putName(s, t.Context(), c, dir); err != nil || c.Received() > 200_000 {
			t.Errorf("%d bytes came: %v", c.Received(), err)
		}
	})
}
