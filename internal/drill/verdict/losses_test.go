package verdict

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// on reports a 2-of-n file of 100 bytes on these hosts. A host followed by ? is in doubt.
func on(t float64, cid, hosts string) record.Seats {
	s := record.Seats{Span: span(t, t), CID: cid, K: 2, Files: 1, Size: 100}
	for i, host := range strings.Fields(hosts) {
		name, doubted := strings.CutSuffix(host, "?")
		if s.Hosts, s.Proved = append(s.Hosts, name), append(s.Proved, 0); doubted {
			s.Doubted = append(s.Doubted, i)
		}
	}
	return s
}

func wantHealing(t *testing.T, l *Losses, now float64, lost, unhealed, longest int) {
	t.Helper()
	h := l.Healing(at(now))
	if h.Lost != lost || h.Unhealed != unhealed || h.Longest != time.Duration(longest)*time.Second || h.HealedBytes != int64(50*(lost-unhealed)) {
		t.Errorf("at %v s: %+v; want %d lost, %d unhealed, longest %d s", now, h, lost, unhealed, longest)
	}
}

func TestEachSlotHasItsOwnClock(t *testing.T) {
	l := NewLosses(time.Minute)
	l.Observe(on(0, "f", "a b c"))
	l.Depart("a", at(10))
	l.Depart("b", at(40))
	l.Observe(on(45, "f", "a b c")) // The keepers have not noticed.
	wantHealing(t, l, 45, 2, 2, 35)
	l.Observe(on(50, "f", "d e? c")) // e has not been proved.
	wantHealing(t, l, 50, 2, 1, 40)
	l.Observe(on(85, "f", "d e c"))
	wantHealing(t, l, 999, 2, 0, 45)
	if got := l.Healing(at(999)).ByDanger; len(got) != 2 || got[2] != 40*time.Second || got[1] != 45*time.Second {
		t.Errorf("by the slots lacking: %v", got)
	}
	if onto := l.HealedOnto(); len(onto) != 2 || onto["e"][0] != (record.FileSlot{CID: "f", Index: 1}) {
		t.Errorf("healed onto %v", onto)
	}
}

func TestHealingOntoAVictim(t *testing.T) {
	l := NewLosses(time.Minute)
	l.Observe(on(0, "seen", "a x y"))
	l.Observe(on(0, "unseen", "a y x"))
	l.Depart("a", at(10))
	l.Observe(on(20, "seen", "b x y"))
	l.Depart("b", at(30))
	l.Observe(on(31, "unseen", "b y x"))
	wantHealing(t, l, 31, 3, 2, 21)
	l.Observe(on(60, "seen", "c x y"))
	l.Observe(on(60, "unseen", "c y x"))
	wantHealing(t, l, 60, 3, 0, 50)
}

func TestAHealThatThePollSawOnlyAfterItsHostLeft(t *testing.T) {
	for name, c := range map[string]struct {
		hosts         string
		proved        float64
		lost, longest int
	}{
		"proved before it left":         {"b x y", 68, 2, 100},
		"proved after":                  {"b x y", 71, 1, 160},
		"a proof from before the loss":  {"b x y", 9, 1, 160},
		"not held, whatever was proved": {"b? x y", 68, 1, 160},
	} {
		t.Run(name, func(t *testing.T) {
			l := NewLosses(time.Minute)
			l.Observe(on(0, "f", "a x y"))
			l.Depart("a", at(10))
			l.Depart("b", at(70))
			late := on(72, "f", c.hosts)
			late.Proved[0] = at(c.proved)
			l.Observe(late)
			l.Observe(on(170, "f", "c x y"))
			wantHealing(t, l, 999, c.lost, 0, c.longest)
			if onto := l.HealedOnto(); len(onto["b"]) != c.lost-1 || len(onto["c"]) != 1 {
				t.Errorf("the disks to inspect: %v", onto)
			}
		})
	}
}

func TestASlotMovedOffAHostThatStaysIsRobbed(t *testing.T) {
	l := NewLosses(time.Minute)
	l.Observe(on(0, "f", "a b c"))
	l.Depart("d", at(10))
	l.Observe(on(20, "f", "a d c"))
	if !maps.Equal(l.taken, map[string]int{"b": 1}) {
		t.Errorf("robbed: %v", l.taken)
	}
	wantHealing(t, l, 20, 1, 1, 10)
}

func TestASlotMovedInsideTheGraceIsRobbed(t *testing.T) {
	l := NewLosses(time.Minute)
	l.Observe(on(0, "f", "a b c"))
	l.Depart("a", at(10))
	l.Depart("b", at(11))
	l.Observe(on(20, "f", "d e c"))
	if !maps.Equal(l.taken, map[string]int{"b": 1}) {
		t.Errorf("robbed: %v", l.taken)
	}
}

func TestASecondCopyRobsNobody(t *testing.T) {
	l := NewLosses(time.Minute)
	l.Observe(on(0, "f", "a b c"))
	l.Observe(on(1, "f", "d e a"))
	if len(l.taken) > 0 {
		t.Errorf("robbed: %v", l.taken)
	}
}

func TestWaitingFilesComeByGroup(t *testing.T) {
	l := NewLosses(time.Minute)
	for cid, hosts := range map[string]string{"f": "a b c", "g": "a b c", "h": "b a c", "safe": "b c d"} {
		l.Observe(on(0, cid, hosts))
	}
	l.Expect("new")
	l.Expect("safe")
	l.Depart("a", at(1))
	batches, files := l.Waiting(), 0
	for _, b := range batches {
		files += len(b)
	}
	if len(batches) != 3 || files != 4 {
		t.Errorf("waiting: %v", batches)
	}
}
