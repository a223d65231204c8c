package load

import (
	"testing"
	"time"
)

func TestRoomGrowsOnlyForALineAndShrinksUnderLoad(t *testing.T) {
	d, hosts := queue{room: usualPermits}, 0
	after := func(busy bool, want int) {
		t.Helper()
		for range 100 {
			d.resize(pressure{busy: busy, hosts: hosts})
		}
		if d.room != want {
			t.Errorf("room for %d, want %d", d.room, want)
		}
	}
	after(false, usualPermits)
	d.add(0, Challenge{})
	after(false, maxPermits)
	hosts = 8000
	after(true, 1000)
	hosts = 100
	after(true, usualPermits)
}

func TestOnlyALaterAnswerShowsThatAWaitIsTheHosts(t *testing.T) {
	var d queue
	slow := &Permit{began: 10 * time.Second}
	if d.noteAnswer(&Permit{began: 11 * time.Second}); d.overtaken(slow, 5*time.Second) {
		t.Error("overtaken by a challenge of its own age")
	}
	if d.noteAnswer(&Permit{began: 16 * time.Second}); !d.overtaken(slow, 5*time.Second) {
		t.Error("not overtaken by one that began a beat later")
	}
}

func TestChallengesThatGoLastGetOneTurnInSixteenAndAreNoLag(t *testing.T) {
	q := queue{room: 1000}
	for range 10 {
		q.add(0, Challenge{Last: true})
	}
	if lag := q.lag(time.Hour); lag != 0 {
		t.Errorf("the keeper lags by %v", lag)
	}
	for range 2 * (lastEvery - 1) {
		q.add(0, Challenge{})
	}
	var turns []int
	for turn := 1; ; turn++ {
		if c, ok := q.next(0); !ok {
			break
		} else if c.Last {
			turns = append(turns, turn)
		}
	}
	if len(turns) != 10 || turns[0] != lastEvery || turns[1] != 2*lastEvery {
		t.Errorf("they had the turns %v", turns)
	}
}

// B1702: a storm's queue is never empty. The overdue shelves of a few slow hosts made a keeper that kept up seem minutes behind.
func TestAQueueThatIsNeverEmptyIsBehindOnlyIfItIsSlow(t *testing.T) {
	const prompt, start = 10 * time.Second, time.Hour
	for wait, behind := range map[int]bool{3: false, 30: true} {
		q, now := queue{room: maxPermits}, start
		for second := range 200 {
			now += time.Second
			if q.add(now, Challenge{Due: start}); second >= wait {
				q.next(now - prompt)
			}
		}
		if lag := q.lag(now); lag > 90*time.Second != behind || lag < time.Duration(wait-1)*time.Second {
			t.Errorf("challenges wait %d s in the queue, and its lag is %v", wait, lag)
		}
	}
}
