package intake

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

const slowSeat = 160_000 // bytes a second

func newSendQueue() *sendQueue {
	return &sendQueue{countFor: 10 * time.Second, started: map[*ticket]queued{}}
}

func ticketFor(operator byte, size int64) *ticket {
	code, _ := erasure.NewCode(erasure.ReedSolomon, 8, 24)
	return &ticket{operator: identity.ID{operator}, places: group.List{{Entry: slot.Entry{Size: size, Code: code}}}}
}

func TestAFloodOfTicketsIsGivenOutAtTheStoresShareOfTheLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tickets, size = 100, 256 << 10
		q, began := newSendQueue(), time.Now()
		var stores sync.WaitGroup
		for i := range tickets {
			stores.Go(func() {
				one := ticketFor(byte(i%10), size)
				<-q.join(one, slowSeat)
				time.Sleep(300 * time.Millisecond)
				q.leave(one)
			})
		}
		stores.Wait()
		share := float64(tickets*ticketFor(0, size).places.Span()) / time.Since(began).Seconds() / slowSeat
		if share < 0.95*storeShare || share > 1.05*storeShare {
			t.Errorf("stores took %.2f of the link", share)
		}
	})
}

func TestSlowStoresDoNotPileUpOnTheLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newSendQueue()
		var started atomic.Int64
		var stores sync.WaitGroup
		for i := range 20 {
			stores.Go(func() { <-q.join(ticketFor(byte(i), 64<<20), slowSeat); started.Add(1) })
		}
		if time.Sleep(q.countFor - time.Second); started.Load() != heldPerFree+1 {
			t.Errorf("%d large stores are under way", started.Load())
		}
		stores.Wait() // None ever ends, and they cease to count.
	})
}

func TestAnOperatorThatSendsNothingHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newSendQueue()
		var idle []*ticket
		for range maxTickets / 4 {
			idle = append(idle, ticketFor(1, 256<<20))
			q.join(idle[len(idle)-1], slowSeat)
		}
		for range 50 {
			honest, began := ticketFor(2, 1000), time.Now()
			if <-q.join(honest, slowSeat); time.Since(began) > maxGap {
				t.Fatalf("a store waited for %v", time.Since(began))
			}
			time.Sleep(700 * time.Millisecond)
			q.leave(honest)
		}
		for _, one := range idle {
			q.leave(one)
		}
	})
}

// B1051. Such an operator has nothing under way whenever the next turn is given, and always has the oldest offer.
func TestAnOperatorWhoseTicketsEndAtOnceHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newSendQueue()
		var stores sync.WaitGroup
		for range maxTickets / 4 {
			one := ticketFor(1, 256<<20)
			turn := q.join(one, slowSeat)
			stores.Go(func() { <-turn; q.leave(one) })
		}
		for range 20 {
			honest, began := ticketFor(2, 1000), time.Now()
			if <-q.join(honest, slowSeat); time.Since(began) > 2*maxGap {
				t.Errorf("a store waited for %v", time.Since(began))
			}
			q.leave(honest)
		}
		stores.Wait()
	})
}
