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

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// enrol has a new key join, which answers pings as ping says.
func (s *swarm) enrol(ping func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error)) (*rpctest.Node, *rpc.Client) {
	self := s.network.Anyone()
	stranger, c := rpctest.Start(s.T, self), rpctest.Client(s.T, self)
	api.Ping.Handle(stranger.Server, ping)
	s.join(c, api.JoinRequest{Addr: stranger.Peer.Addr})
	return stranger, c
}

func answerPing(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) {
	return api.PingReply{Boot: 1}, nil
}

func TestAHostCanKeepOnlyAFewPingsOpen(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.Deadline(time.Minute)) // a ping may take 21 beats
		var pings, open atomic.Int32
		s.enrol(func(ctx context.Context, _ rpc.Caller, _ api.PingRequest) (api.PingReply, error) {
			if pings.Add(1)%2 == 0 {
				open.Add(1)
				defer open.Add(-1)
				<-ctx.Done()
			}
			return api.PingReply{Boot: 1}, nil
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
		stranger, _ := s.enrol(func(_ context.Context, _ rpc.Caller, req api.PingRequest) (api.PingReply, error) {
			if req.AskMark {
				return api.PingReply{Boot: 1}, nil
			}
			return api.PingReply{Boot: 1, Damaged: make([]group.ShelfID, 10_000)}, nil
		})
		s.awaitStatus("the stranger to be gone", func(r api.SwarmReport) bool {
			return slices.ContainsFunc(r.Hosts, func(h api.HostReport) bool { return h.ID == stranger.Peer.ID && h.Standing == api.Gone })
		})
	})
}

func TestAHostCannotRewriteItsRecordWithoutEnd(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		stranger, c := s.enrol(answerPing)
		for i := range 20 {
			_, err := api.Join.Do(t.Context(), c, s.keeper.peer(), api.JoinRequest{Addr: stranger.Peer.Addr, Region: fmt.Sprint(i)})
			if rpc.CodeOf(err) == rpc.Busy && i > 1 {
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
	c, closed := rpctest.Client(t, s.network.Anyone()), rpctest.Listen(t)
	closed.Close()
	answers := map[string]bool{}
	for _, addr := range []string{closed.Addr().String(), s.hosts[0].addr, s.members[0].ClientAddr} {
		var err error
		s.await("a call back", func() bool {
			_, err = api.Join.Do(t.Context(), c, s.keeper.peer(), api.JoinRequest{Addr: addr})
			return errors.Is(err, api.ErrNoCallBack)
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
		c := rpctest.Client(t, s.network.Anyone())
		for range 2048 {
			if _, err := api.Join.Do(t.Context(), c, s.keeper.peer(), api.JoinRequest{Addr: "127.0.0.1:1"}); rpc.CodeOf(err) == rpc.Busy {
				return
			} else if !errors.Is(err, api.ErrNoCallBack) {
				t.Fatal(err)
			}
		}
		t.Fatal("it had the keeper dial 2,048 times")
	})
}
