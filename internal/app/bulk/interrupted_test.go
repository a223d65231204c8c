package bulk

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestAFullDiskKeepsWhatHasBeenFetched(t *testing.T) {
	m, dir := &memory{reach: worthResuming, failure: syscall.ENOSPC}, t.TempDir()
	content := strings.Repeat("x", worthResuming+100)
	item := Item{Path: "large", CID: m.add(content)}
	restore(t, m, dir, item)
	m.failure = nil
	m.fetched.Store(0)
	restore(t, m, dir, item)
	if wantTree(t, dir, tree{"large": content}); m.fetched.Load() > worthResuming/2 {
		t.Errorf("the second run fetched %d bytes", m.fetched.Load())
	}
}

// The files are too young, so one that is examined says that.
func TestAnInterruptedStoreExaminesNoMoreFiles(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	dir := tree{"a": "1"}.write(t)
	var last error
	job := &Store{Sink: &memory{}, Remove: true, MinAge: time.Hour, Report: func(r Result) error { last = r.Err; return nil }}
	job.Run(ctx, []string{within(dir, "a")})
	if wantTree(t, dir, tree{"a": "1"}); !errors.Is(last, context.Canceled) {
		t.Errorf("it reported %v", last)
	}
}
