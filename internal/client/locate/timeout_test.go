package locate_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAFetchThatHadNoTimeBlamesNoKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c := s.Client(Patient)
		cid := s.MustPut(c, RandomFile(Small))
		ctx, cancel := context.WithTimeout(t.Context(), 0) // as for the rest of a list, once its time is over
		defer cancel()
		_, err := c.Find(ctx, cid)
		if WantCode(t, err, client.Unavailable); errors.Is(err, client.ErrNoKeeper) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAFetchBlamesKeepersOnlyOnceTheirAnswerIsOverdue(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c := s.Client(Patient)
		cid := s.MustPut(c, RandomFile(Small))
		if _, err := c.Find(t.Context(), cid); err != nil {
			t.Fatal(err)
		}
		api.Lookup.Handle(s.Keepers[0].Server, Hang[api.LookupRequest, []api.Whereabouts])
		brief := TimingOf(c).Brief
		for i, try := range []struct {
			reader *client.Client
			limit  time.Duration
			blames bool
		}{{c, brief / 2, false}, {c, brief, true}, {c, 0, true}, {s.Client(Patient), brief / 2, true}} {
			ctx, cancel := context.WithTimeout(t.Context(), try.limit)
			_, err := try.reader.Find(ctx, cid)
			cancel()
			if WantCode(t, err, client.Unavailable); errors.Is(err, client.ErrNoKeeper) != try.blames {
				t.Errorf("try %d: got %v", i, err)
			}
		}
	})
}
