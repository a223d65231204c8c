package latency

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

var a, b = identity.ID{1}, identity.ID{2}

// miss has some calls wait a second for a peer together, and returns how long it then counts as silent.
func miss(m *Tracker, id identity.ID, calls int) (silence time.Duration) {
	asked := time.Now()
	time.Sleep(time.Second)
	for range calls {
		m.NoteMiss(id, asked)
	}
	for ; m.Silent(id); silence += time.Second {
		time.Sleep(time.Second)
	}
	return silence
}

func TestAPeerThatStaysAwayIsTriedEverMoreSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Tracker
		for _, want := range []time.Duration{5, 10, 20, 40, 80, 80} {
			if got := miss(&m, a, 30); got != want*time.Second {
				t.Errorf("silent for %v, want %d s", got, want)
			}
		}
		m.NoteAnswer(a)
		if got := miss(&m, a, 1); got != MinSilence {
			t.Errorf("after an answer, silent for %v", got)
		}
	})
}

func TestAnAnswerOutweighsAMiss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Tracker
		asked := time.Now()
		m.NoteMiss(b, asked)
		time.Sleep(time.Second)
		m.NoteMiss(a, asked)
		if got := m.SilentPeers(); !slices.Equal(got, []identity.ID{b, a}) {
			t.Errorf("silent: %v", got)
		}
		m.NoteAnswer(a)
		m.NoteMiss(a, asked)
		if m.Silent(a) || !m.AnsweredSince(a, asked) || m.AnsweredSince(b, asked) {
			t.Error("the peer that answered is not told from the one that did not")
		}
	})
}

func TestTheUsualRoundTripIsLearnedAtOnceAndIgnoresAFewLatePeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const near, far = 60 * time.Millisecond, 460 * time.Millisecond
		var m Tracker
		for range 8 {
			for range 4 {
				if m.NoteRoundTrip(a, time.Now().Add(-near)); m.RoundTrip() != near {
					t.Fatalf("the usual round trip is %v", m.RoundTrip())
				}
			}
			m.NoteRoundTrip(b, time.Now().Add(-far))
		}
		if m.RoundTripTo(b) != far || m.RoundTripTo(identity.ID{3}) != near {
			t.Errorf("%v to the late peer, and %v to a stranger", m.RoundTripTo(b), m.RoundTripTo(identity.ID{3}))
		}
		if !m.Overtaken(time.Now().Add(-far)) || m.Overtaken(time.Now().Add(-near)) {
			t.Error("only what was asked before the latest round trip began is overtaken")
		}
	})
}

func TestSlownessFades(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Tracker
		m.NotePace(a, 16)
		m.NotePace(a, 1)
		if time.Sleep(slownessHalfLife); m.Slowness(a) != 1 || m.Slowness(b) != 0 {
			t.Errorf("slowness %v, and %v for a stranger", m.Slowness(a), m.Slowness(b))
		}
	})
}

func TestMemoryIsBounded(t *testing.T) {
	var m Tracker
	for i := range 3 * maxRemembered {
		m.NoteAnswer(identity.ID{byte(i), byte(i >> 8)})
	}
	if len(m.peers) > maxRemembered {
		t.Errorf("%d peers are remembered", len(m.peers))
	}
}
