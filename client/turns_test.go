package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/wire"
)

func TestAFloodOfStoresTakesTurns(t *testing.T) {
	t.Parallel()
	for strained, want := range map[bool]int32{true: fewTurns, false: mostTurns} {
		t.Run(fmt.Sprint("strained=", strained), func(t *testing.T) {
			s := newSwarm(t, 1, testN)
			c := s.client(patient)
			c.turns = newTurns(func() bool { return strained })
			// Commits are held until the client has all the tickets that it may, and a little longer.
			var tickets atomic.Int32
			held, release := context.WithCancel(t.Context())
			defer release()
			wire.Commit.Handle(s.keepers[0].Server, func(ctx context.Context, from wire.Caller, id wire.TicketID) (wire.CommitReply, error) {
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
				// Too large to share a convoy.
				stores.Go(func() { s.mustPut(c, randomFile(testK*convoyBytes/2+int(i))) })
			}
			stores.Wait()
		})
	}
}
