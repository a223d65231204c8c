package upload_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAFloodOfStoresTakesTurns(t *testing.T) {
	for overloaded, want := range map[bool]int32{true: upload.MinOpenOffers, false: upload.MaxOpenOffers} {
		simtest.RunNamed(t, fmt.Sprint("overloaded=", overloaded), func(t *testing.T) {
			s := NewSwarm(t, 1, N)
			c := s.Client(Patient)
			wiring.Of(c).Uploader.SetOverloaded(overloaded)
			// Commits are held until the client has all the tickets that it may, and a little longer.
			var tickets atomic.Int32
			held, release := context.WithCancel(t.Context())
			defer release()
			api.Commit.Handle(s.Keepers[0].Server, func(ctx context.Context, from rpc.Caller, id api.TicketID) (api.CommitReply, error) {
				defer tickets.Add(-1)
				if n := tickets.Add(1); n == want {
					time.AfterFunc(Impatient, release)
				} else if n > want {
					t.Errorf("%d tickets at once", n)
				}
				<-held.Done()
				return s.Commit(ctx, from, id)
			})
			var stores sync.WaitGroup
			for i := range want + 4 {
				// Too large to share a batch.
				stores.Go(func() { s.MustPut(c, RandomFile(K*upload.BatchBytes/2+int(i))) })
			}
			stores.Wait()
		})
	}
}

func TestAStoreThatNeverHadItsTurnIsBusy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c, data := s.Client(Patient), RandomFile(Small)
		s.MustPut(c, data)
		for range upload.MaxOpenOffers {
			wiring.Of(c).Uploader.TakeLimiterPlace()
		}
		var stores sync.WaitGroup
		for range 3 { // so that some send a batch, and some join one
			stores.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), Impatient)
				defer cancel()
				if _, err := c.Put(ctx, bytes.NewReader(data), Small); client.CodeOf(err) != client.Busy {
					t.Errorf("with the keeper in good health, got %v: %v", client.CodeOf(err), err)
				}
			})
		}
		stores.Wait()
	})
}

// Stores that began together time out together, and so free their places just as the others give up.
func TestAStoreWhoseTurnComesTooLateIsBusy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c, data := s.Client(Patient), RandomFile(100)
		s.MustPut(c, data)
		for range 200 { // A select picks at random among the cases that are ready.
			for range upload.MaxOpenOffers {
				wiring.Of(c).Uploader.TakeLimiterPlace()
			}
			ctx, cancel := context.WithTimeout(t.Context(), Impatient)
			var others sync.WaitGroup
			others.Go(func() {
				<-ctx.Done()
				for range upload.MaxOpenOffers {
					wiring.Of(c).Uploader.ReleaseLimiterPlace()
				}
			})
			_, err := Put(ctx, c, data)
			cancel()
			others.Wait()
			WantCode(t, err, client.Busy)
		}
	})
}
