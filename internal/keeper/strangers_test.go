package keeper_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

// enrol has a new key join, which answers pings as ping says.
func (s *swarm) enrol(ping func(context.Context, wire.Caller, wire.PingRequest) (wire.Vitals, error)) (*wiretest.Node, *wire.Client) {
	self := s.network.Anyone()
	stranger, c := wiretest.Start(s.T, self), wiretest.Client(s.T, self)
	wire.Ping.Handle(stranger.Server, ping)
	s.join(c, wire.JoinRequest{Addr: stranger.Peer.Addr})
	return stranger, c
}

func answerPing(context.Context, wire.Caller, wire.PingRequest) (wire.Vitals, error) {
	return wire.Vitals{Boot: 1}, nil
}

func TestAHostCanKeepOnlyAFewPingsOpen(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.Deadline(time.Minute)) // a ping may take 21 beats
		var pings, open atomic.Int32
		s.enrol(func(ctx context.Context, _ wire.Caller, _ wire.PingRequest) (wire.Vitals, error) {
			if pings.Add(1)%2 == 0 {
				open.Add(1)
				defer open.Add(-1)
				<-ctx.Done()
			}
			return wire.Vitals{Boot: 1}, nil
		})
		s.await("twelve pings", func() bool { return pings.Load() > 12 })
		if open.Load() > 5 { // one may have just been hung up on
			t.Fatalf("%d pings are open", open.Load())
		}
	})
}

func TestAHugeAnswerToAPingIsNoAnswer(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		stranger, _ := s.enrol(func(_ context.Context, _ wire.Caller, req wire.PingRequest) (wire.Vitals, error) {
			if req.AskMark {
				return wire.Vitals{Boot: 1}, nil
			}
			return wire.Vitals{Boot: 1, Damaged: make([]group.ShelfID, 10_000)}, nil
		})
		s.awaitStatus("the stranger to be gone", func(r wire.SwarmReport) bool {
			return slices.ContainsFunc(r.Hosts, func(h wire.HostReport) bool { return h.ID == stranger.Peer.ID && h.Standing == wire.Gone })
		})
	})
}

func TestAHostCannotRewriteItsRecordWithoutEnd(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		stranger, c := s.enrol(answerPing)
		for i := range 20 {
			_, err := wire.Join.Do(t.Context(), c, s.keeper.peer(), wire.JoinRequest{Addr: stranger.Peer.Addr, Region: fmt.Sprint(i)})
			if wire.CodeOf(err) == wire.Busy && i > 1 {
				return
			}
			s.must(err)
		}
		t.Fatal("it changed its region twenty times")
	})
}

// This runs in real time, for the errors of real TCP and of a real etcd's port.
func TestAJoinTellsNothingOfWhatIsAtAnAddress(t *testing.T) {
	s := newSwarm(t)
	c, closed := wiretest.Client(t, s.network.Anyone()), wiretest.Listen(t)
	closed.Close()
	answers := map[string]bool{}
	for _, addr := range []string{closed.Addr().String(), s.hosts[0].addr, s.members[0].ClientAddr} {
		var err error
		s.await("a call back", func() bool {
			_, err = wire.Join.Do(t.Context(), c, s.keeper.peer(), wire.JoinRequest{Addr: addr})
			return errors.Is(err, wire.ErrNoCallBack)
		})
		answers[strings.ReplaceAll(err.Error(), addr, "")] = true
	}
	if len(answers) != 1 {
		t.Fatalf("the answers differ: %v", answers)
	}
}

func TestOneAddressCannotHaveAKeeperDialWithoutEnd(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		c := wiretest.Client(t, s.network.Anyone())
		for range 2048 {
			if _, err := wire.Join.Do(t.Context(), c, s.keeper.peer(), wire.JoinRequest{Addr: "127.0.0.1:1"}); wire.CodeOf(err) == wire.Busy {
				return
			} else if !errors.Is(err, wire.ErrNoCallBack) {
				t.Fatal(err)
			}
		}
		t.Fatal("it had the keeper dial 2,048 times")
	})
}
