package intake

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/system/pause"
)

// starve reports a shortage again and again, until the function that it returns is called.
func starve(t *testing.T, q *workQueue) (stop func()) {
	ctx, stop := context.WithCancel(t.Context())
	q.noteShortage()
	go func() {
		for pause.For(ctx, shrinkEvery/3) {
			q.noteShortage()
		}
	}()
	return stop
}

// mostAtWork has fifty tickets come at once, each for a tenth of a second of work, and returns how many were ever at work together.
func mostAtWork(q *workQueue) (most int) {
	var mu sync.Mutex
	var stores sync.WaitGroup
	atWork := 0
	add := func(n int) {
		mu.Lock()
		defer mu.Unlock()
		atWork += n
		most = max(most, atWork)
	}
	for i := range 50 {
		stores.Go(func() {
			one := ticketFor(byte(i%5), 64<<10)
			<-q.join(one)
			add(1)
			time.Sleep(100 * time.Millisecond)
			add(-1)
			q.leave(one)
		})
	}
	stores.Wait()
	return most
}

func TestFewTicketsAreAtWorkOnlyWhileProcessorsAreShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q workQueue
		if most := mostAtWork(&q); most != 50 {
			t.Errorf("%d at once before the shortage", most)
		}
		stop := starve(t, &q)
		if most := mostAtWork(&q); most != 1 {
			t.Errorf("%d at once in the shortage", most)
		}
		stop()
		time.Sleep(6 * doubling)
		if most := mostAtWork(&q); most != 50 {
			t.Errorf("%d at once after it", most)
		}
	})
}

func TestInAShortageAnOperatorThatSendsNothingDelaysAnotherByOneTicket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q workQueue
		defer starve(t, &q)()
		for range 100 {
			one := ticketFor(1, 64<<10)
			q.join(one)
			defer q.leave(one)
		}
		for range 10 {
			honest, began := ticketFor(2, 64<<10), time.Now()
			if <-q.join(honest); time.Since(began) > leastWork+2*shrinkEvery {
				t.Fatalf("it waited %v", time.Since(began))
			}
			time.Sleep(50 * time.Millisecond)
			q.leave(honest)
		}
	})
}

func TestOnlyMostOfAGroupsInvitedHostsCanSayThatProcessorsAreShort(t *testing.T) {
	for _, c := range []struct {
		short, guests int
		want          bool
	}{{12, 0, false}, {13, 0, true}, {20, 8, false}, {24, 8, true}, {24, 24, false}} {
		short := make([]bool, 24)
		for i := range c.short {
			short[i] = true
		}
		if got := mostAreShort(short, func(seat int) bool { return seat < c.guests }); got != c.want {
			t.Errorf("%+v: %v", c, got)
		}
	}
}
