package locate_test

import (
	"cmp"
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1426. Neither copy has k good slots, and it takes their slow hosts long to show that. Together they have.
func TestCopiesOnSlowHostsAreReadTogetherAndNotByTurns(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const answerTime = 6 * time.Second
		s := NewSwarm(t, 1, N)
		c, data := s.Client(Patient), RandomFile(Small)
		first := s.Location(s.MustPut(c, data))
		spare := first
		spare.Group = group.NewID()
		s.AnswerWith(func(int, bool) api.Whereabouts { return At(first, spare) })
		for _, host := range s.Hosts {
			good, bad := s.ReadShelf(host, nil), s.ReadShelf(host, func(int64) bool { return true })
			api.ReadShelf.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				serve, index, inSpare := bad, req.Shelf.Index, req.Shelf.Group == spare.Group
				if index < K && (index == 0) == inSpare {
					serve = good
				}
				req.Shelf.Group = first.Group
				if index < K {
					return cmp.Or(Sleep(ctx, answerTime), serve(ctx, from, req, w))
				}
				return serve(ctx, from, req, w)
			})
		}
		began := time.Now()
		if MustGet(t, c, first.Place.Entry.CID, data); time.Since(began) > 3*answerTime {
			t.Errorf("the read took %v", time.Since(began))
		}
	})
}

// B1426. A gateway always has other reads under way, but they are not why hosts say that they lack a block.
func TestOtherReadsDoNotProlongOneWhoseHostsHaveAnswered(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const answerTime = 11 * time.Second
		s := NewSwarm(t, 1, N)
		c := s.Client(Patient)
		busy, damaged := s.MustPut(c, RandomFile(K*4<<20)), s.Location(s.MustPut(c, RandomFile(Small)))
		for _, host := range s.Hosts {
			good, bad := s.ReadShelf(host, nil), s.ReadShelf(host, func(int64) bool { return true })
			api.ReadShelf.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				if !slices.Equal(req.Spans[0].Root[:], damaged.Place.Entry.Root[:8]) {
					return good(ctx, from, req, SlowWriter{Writer: w})
				}
				return cmp.Or(Sleep(ctx, answerTime), bad(ctx, from, req, w))
			})
		}
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- c.Get(ctx, busy, io.Discard) }()
		time.Sleep(time.Second)
		began := time.Now()
		WantCode(t, c.Get(t.Context(), damaged.Place.Entry.CID, io.Discard), client.Unavailable)
		if took := time.Since(began); took > 3*answerTime {
			t.Errorf("the read failed after %v", took)
		}
		stop()
		if <-ended == nil {
			t.Error("the other read had ended too soon to matter")
		}
	})
}
