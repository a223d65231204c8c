package storm

import (
	"context"
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/unit"
)

func at(seconds int) time.Time { return time.Unix(int64(seconds), 0) }

// on reports a 2-of-n file of 100 bytes on these hosts. A host followed by ? is suspect.
func on(cid, hosts string) swarm.FileReport {
	r := swarm.FileReport{CID: cid, Size: 100, K: 2}
	for i, host := range strings.Fields(hosts) {
		s := swarm.SlotReport{Index: i, Host: host, State: "held"}
		if name, suspect := strings.CutSuffix(host, "?"); suspect {
			s.Host, s.State = name, "suspect"
		}
		r.Slots, r.N = append(r.Slots, s), i+1
	}
	return r
}

func wantHealing(t *testing.T, l *ledger, now int, lost, unhealed, longest int) {
	t.Helper()
	h := l.healing(at(now))
	if h.Lost != lost || h.Unhealed != unhealed || h.Longest != time.Duration(longest)*time.Second || h.HealedBytes != int64(50*(lost-unhealed)) {
		t.Errorf("at %d s: %+v; want %d lost, %d unhealed, longest %d s", now, h, lost, unhealed, longest)
	}
}

func TestEachSlotHasItsOwnClock(t *testing.T) {
	l := newLedger(time.Minute)
	l.observe(at(0), on("f", "a b c"))
	l.depart("a", at(10))
	l.depart("b", at(40))
	l.observe(at(45), on("f", "a b c")) // The keepers have not noticed.
	wantHealing(t, l, 45, 2, 2, 35)
	l.observe(at(50), on("f", "d e? c")) // e has not been proved.
	wantHealing(t, l, 50, 2, 1, 40)
	l.observe(at(85), on("f", "d e c"))
	wantHealing(t, l, 999, 2, 0, 45)
	if got := l.byDanger(); len(got) != 2 || got[2] != 40*time.Second || got[1] != 45*time.Second {
		t.Errorf("by the slots lacking: %v", got)
	}
	if onto := l.healedOnto(); len(onto) != 2 || onto["e"][0] != (slotID{"f", 1}) {
		t.Errorf("healed onto %v", onto)
	}
}

func TestHealingOntoAVictim(t *testing.T) {
	l := newLedger(time.Minute)
	l.observe(at(0), on("seen", "a x y"))
	l.observe(at(0), on("unseen", "a y x"))
	l.depart("a", at(10))
	l.observe(at(20), on("seen", "b x y"))
	l.depart("b", at(30))
	l.observe(at(31), on("unseen", "b y x"))
	wantHealing(t, l, 31, 3, 2, 21)
	l.observe(at(60), on("seen", "c x y"))
	l.observe(at(60), on("unseen", "c y x"))
	wantHealing(t, l, 60, 3, 0, 50)
}

func TestAHealThatThePollSawOnlyAfterItsHostLeft(t *testing.T) {
	for name, c := range map[string]struct {
		hosts         string
		proved        int
		lost, longest int
	}{
		"proved before it left":         {"b x y", 68, 2, 100},
		"proved after":                  {"b x y", 71, 1, 160},
		"a proof from before the loss":  {"b x y", 9, 1, 160},
		"not held, whatever was proved": {"b? x y", 68, 1, 160},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLedger(time.Minute)
			l.observe(at(0), on("f", "a x y"))
			l.depart("a", at(10))
			l.depart("b", at(70))
			late := on("f", c.hosts)
			late.Slots[0].LastProof = at(c.proved)
			l.observe(at(72), late)
			l.observe(at(170), on("f", "c x y"))
			wantHealing(t, l, 999, c.lost, 0, c.longest)
			if onto := l.healedOnto(); len(onto["b"]) != c.lost-1 || len(onto["c"]) != 1 {
				t.Errorf("the disks to inspect: %v", onto)
			}
		})
	}
}

func TestASlotMovedOffAHostThatStaysIsRobbed(t *testing.T) {
	l := newLedger(time.Minute)
	l.observe(at(0), on("f", "a b liar"))
	l.depart("d", at(10))
	l.observe(at(20), on("f", "a d e"))
	if hosts, slots := l.robbed("liar"); hosts != 1 || slots != 1 {
		t.Errorf("%d hosts robbed of %d slots", hosts, slots)
	}
	wantHealing(t, l, 20, 1, 1, 10)
}

func TestASlotMovedInsideTheGraceIsRobbed(t *testing.T) {
	l := newLedger(time.Minute)
	l.observe(at(0), on("f", "a b c"))
	l.depart("a", at(10))
	l.depart("b", at(11))
	l.observe(at(20), on("f", "d e c"))
	if hosts, slots := l.robbed(); hosts != 1 || slots != 1 || l.takenFrom("b") != 1 {
		t.Errorf("robbed: %v", l.taken)
	}
}

func TestASecondCopyRobsNobody(t *testing.T) {
	l := newLedger(time.Minute)
	l.observe(at(0), on("f", "a b c"))
	l.observe(at(1), on("f", "d e a"))
	if hosts, _ := l.robbed(""); hosts != 0 {
		t.Errorf("%d hosts robbed", hosts)
	}
}

func TestWaitingFilesComeByGroup(t *testing.T) {
	l := newLedger(time.Minute)
	for cid, hosts := range map[string]string{"f": "a b c", "g": "a b c", "h": "b a c", "safe": "b c d"} {
		l.observe(at(0), on(cid, hosts))
	}
	l.expect("new")
	l.expect("safe")
	l.depart("a", at(1))
	batches, files := l.waiting(), 0
	for _, b := range batches {
		files += len(b)
	}
	if len(batches) != 3 || files != 4 {
		t.Errorf("waiting: %v", batches)
	}
}

func TestRequestsCountInTheRightPhase(t *testing.T) {
	took := func(start, end int, err error) request { return request{start: at(start), end: at(end), err: err} }
	refused := errors.New("refused")
	record := traffic{
		fetches:  []request{took(1, 9, nil), took(11, 12, nil), took(19, 25, nil), took(29, 59, refused)},
		stores:   []request{took(11, 12, nil), took(21, 22, nil), took(22, 23, refused), took(29, 31, nil)},
		restores: []request{took(5, 30, context.Canceled), took(5, 6, refused)},
	}
	calm := Service{Fetches: 1, FetchP50: time.Second, FetchP99: time.Second, Offered: 1, Acknowledged: 1}
	if got := record.service(at(10), at(20), false); got != calm {
		t.Errorf("calm: %+v", got)
	}
	storm := Service{Fetches: 2, FetchP50: 6 * time.Second, FetchP99: 30 * time.Second, Offered: 3, Acknowledged: 1}
	if got := record.service(at(20), at(30), true); got != storm {
		t.Errorf("storm: %+v", got)
	}
	if got := record.failedFetches(); len(got) != 2 {
		t.Errorf("failed: %v", got)
	}
}

func TestTrueWeightScalesUpToTheTarget(t *testing.T) {
	p := TrueWeight()
	p.Link, p.Deadline = 100*unit.Mbit, 30*time.Minute
	if perHost := p.slotBytes() / float64(p.Hosts); math.Abs(perHost/150e9-1) > 0.01 {
		t.Errorf("a host holds %.0f bytes, not 150 GB", perHost)
	}
	if err := errors.Join(p.validate(), Quick().validate()); err != nil {
		t.Error(err)
	}
}
