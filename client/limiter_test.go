package client

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAFloodOfStoresTakesTurns(t *testing.T) {
	for overloaded, want := range map[bool]int32{true: minOpenOffers, false: maxOpenOffers} {
		simtest.RunNamed(t, fmt.Sprint("overloaded=", overloaded), func(t *testing.T) {
			s := newSwarm(t, 1, testN)
			c := s.client(patient)
			c.limiter = newTicketLimiter(func() bool { return overloaded })
			// Commits are held until the client has all the tickets that it may, and a little longer.
			var tickets atomic.Int32
			held, release := context.WithCancel(t.Context())
			defer release()
			api.Commit.Handle(s.keepers[0].Server, func(ctx context.Context, from rpc.Caller, id api.TicketID) (api.CommitReply, error) {
				defer tickets.Add(-1)
				if n := tickets.Add(1); n == want {
					time.AfterFunc(impatient, release)
				} else if n > want {
					t.Errorf("%d tickets at once", n)
				}
				<-held.Done()
				return s.commit(ctx, from, id)
			})
			var stores sync.WaitGroup
			for i := range want + 4 {
				// Too large to share a batch.
				stores.Go(func() { s.mustPut(c, randomFile(testK*batchBytes/2+int(i))) })
			}
			stores.Wait()
		})
	}
}

func TestAStoreThatNeverHadItsTurnIsBusy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		c, data := s.client(patient), randomFile(small)
		s.mustPut(c, data)
		for range maxOpenOffers {
			c.limiter.taken <- struct{}{}
		}
		var stores sync.WaitGroup
		for range 3 { // so that some send a batch, and some join one
			stores.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), impatient)
				defer cancel()
				if _, err := c.Put(ctx, bytes.NewReader(data), small); CodeOf(err) != Busy {
					t.Errorf("with the keeper in good health, got %v: %v", CodeOf(err), err)
				}
			})
		}
		stores.Wait()
	})
}

// Stores that began together time out together, and so free their places just as the others give up.
func TestAStoreWhoseTurnComesTooLateIsBusy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		c, data := s.client(patient), randomFile(100)
		s.mustPut(c, data)
		for range 200 { // A select picks at random among the cases that are ready.
			for range maxOpenOffers {
				c.limiter.taken <- struct{}{}
			}
			ctx, cancel := context.WithTimeout(t.Context(), impatient)
			var others sync.WaitGroup
			others.Go(func() {
				<-ctx.Done()
				for range maxOpenOffers {
					c.limiter.release()
				}
			})
			_, err := put(ctx, c, data)
			cancel()
			others.Wait()
			wantCode(t, err, Busy)
		}
	})
}
