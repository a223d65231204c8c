package quorum

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
)

func TestOnlyALeaderThatHasBeenPromptAndSettledIsReplacedEarly(t *testing.T) {
	const d, ms = settings.DefaultDeadline, time.Millisecond
	var h leaderHistory
	now := time.Now()
	want := func(after string, wait time.Duration, early bool) {
		t.Helper()
		if got, ok := h.pingWait(now, d); ok != early || early && got != wait {
			t.Errorf("after %s it has %v, and may be replaced early: %v", after, got, ok)
		}
	}
	h.noteLeader(now, 1)
	h.noteAnswer(now, 60*ms)
	want("a prompt answer", 500*ms, true)
	h.noteAnswer(now, 300*ms)
	h.noteAnswer(now, 60*ms)
	want("a slow one", 900*ms, true)
	h.noteAnswer(now, 800*ms)
	want("a stall", 0, false)
	now = now.Add(time.Minute)
	want("a minute more", 600*ms, true)
	h.noteLeader(now, 2)
	now = now.Add(d.Grace())
	want("an election", 0, false)
	now = now.Add(time.Second)
	h.noteLeader(now, 2)
	want("a grace with no other", 500*ms, true)
}
