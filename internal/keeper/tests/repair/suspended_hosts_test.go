package repair_test

import (
	"context"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestASuspendedHostHasAllItsShelvesMoved(t *testing.T) {
	t.Parallel()
	// The host holds up all reads until it is suspended. No other can take its seats until some graces later.
	seatsLeft := func(t *testing.T, relents bool) error {
		s := rig.NewStored(t)
		rig.Stop(s.Spare...)
		for _, h := range s.Spare {
			s.Await("a spare host to be gone", func() bool { return s.Standing(h) == api.Gone })
		}
		for range 18 { // Each round of checks costs it some.
			s.Put(rig.OwnGroup)
		}
		h, serving := s.Holders[0], make(chan struct{})
		front := s.PutFrontOn(h)
		api.ReadShelf.Handle(front.Server, func(ctx context.Context, c rpc.Caller, req api.ReadRequest, w io.Writer) error {
			select {
			case <-serving:
				return front.Read(ctx, c, req, w)
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		s.Await("the suspension", func() bool { return s.Standing(h) == api.Gone })
		if relents {
			close(serving)
		}
		time.Sleep(3 * s.Deadline.Grace())
		for _, h := range s.Spare {
			s.Start(h)
		}
		time.Sleep(time.Duration(s.Deadline))
		hosts := s.AnyStatus().Hosts
		if i := slices.IndexFunc(hosts, func(r api.HostReport) bool { return r.ID == h.Self.ID() && r.Shelves > 0 }); i >= 0 {
			return fmt.Errorf("a deadline later it is %s, with %d seats", hosts[i].Standing, hosts[i].Shelves)
		}
		return nil
	}
	for name, relents := range map[string]bool{"if it goes on starving its readers": false, "if it serves again": true} { // B3020
		simtest.RunNamed(t, name, func(t *testing.T) {
			if err := seatsLeft(t, relents); err != nil {
				t.Error(err)
			}
		})
	}
}
