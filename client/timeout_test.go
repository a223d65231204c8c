package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAVerifyThatRunsOutOfTimeBlamesNeitherFilesNorKeepers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, c := newProvingSwarm(t)
		files := make([]Stored, 2*verifyBatch)
		files[0].CID = s.mustPut(c, randomFile(small))
		for _, host := range s.hosts {
			api.ReadShelf.Handle(host.Server, func(ctx context.Context, _ rpc.Caller, _ api.ReadRequest, _ io.Writer) error {
				<-ctx.Done()
				return ctx.Err()
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		verdicts := slices.Collect(c.Verify(ctx, files, ProofsOnly))
		for _, v := range []Verdict{verdicts[0], verdicts[len(files)-1]} { // One was being read, and one not begun.
			if !errors.Is(v.Err, ErrUnverified) || !errors.Is(v.Err, context.DeadlineExceeded) {
				t.Errorf("got %v", v.Err)
			}
		}
	})
}

func TestAStoreThatRunsOutOfTimeBlamesNoKeeperThatHasJustAnswered(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		c := s.client(patient)
		s.mustPut(c, randomFile(small))
		api.Offer.Handle(s.keepers[0].Server, hang[api.OfferRequest, api.OfferReply])
		for _, try := range []struct {
			limit time.Duration
			want  Code
		}{{c.timing().brief / 2, Busy}, {time.Second, Unavailable}} {
			ctx, cancel := context.WithTimeout(t.Context(), try.limit)
			_, err := put(ctx, c, randomFile(small))
			cancel()
			wantCode(t, err, try.want)
		}
	})
}

func TestAFetchThatHadNoTimeBlamesNoKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		c := s.client(patient)
		cid := s.mustPut(c, randomFile(small))
		ctx, cancel := context.WithTimeout(t.Context(), 0) // as for the rest of a list, once its time is over
		defer cancel()
		_, err := c.Find(ctx, cid)
		if wantCode(t, err, Unavailable); errors.Is(err, ErrNoKeeper) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAFetchBlamesKeepersOnlyOnceTheirAnswerIsOverdue(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		c := s.client(patient)
		cid := s.mustPut(c, randomFile(small))
		if _, err := c.Find(t.Context(), cid); err != nil {
			t.Fatal(err)
		}
		api.Lookup.Handle(s.keepers[0].Server, hang[api.LookupRequest, []api.Whereabouts])
		brief := c.timing().brief
		for i, try := range []struct {
			client *Client
			limit  time.Duration
			blames bool
		}{{c, brief / 2, false}, {c, brief, true}, {c, 0, true}, {s.client(patient), brief / 2, true}} {
			ctx, cancel := context.WithTimeout(t.Context(), try.limit)
			_, err := try.client.Find(ctx, cid)
			cancel()
			if wantCode(t, err, Unavailable); errors.Is(err, ErrNoKeeper) != try.blames {
				t.Errorf("try %d: got %v", i, err)
			}
		}
	})
}
