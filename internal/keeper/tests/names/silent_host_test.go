package names_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestWithNoKeeperASilentHostThatHoldsNothingDelaysNoName(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		s.Write(s.OpenName("n"), rig.Contents{"a": "1"})
		name := s.OpenName("n").String()
		s.AwaitWhole(s.Put(1000))
		empty := s.AddGuest()
		time.Sleep(2 * s.Deadline.Grace()) // for the hosts to get the roster
		s.Keeper.Stop()
		list := func(limit time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			n, err := s.NewReader(s.Hosts[0]).OpenName(name)
			s.Must(err)
			_, err = n.Highest(ctx)
			return err
		}
		s.Must(list(45 * time.Second))

		empty.Stop()
		s.Start(&rig.Node{Addr: empty.Addr, Run: func(ctx context.Context, l net.Listener) error {
			<-ctx.Done()
			return l.Close()
		}})
		s.Must(list(45 * time.Second))
		if err := list(5 * time.Second); !errors.Is(err, context.DeadlineExceeded) || strings.Contains(err.Error(), "no host") { // B5560
			t.Errorf("a search that timed out gave %v", err)
		}
	})
}
