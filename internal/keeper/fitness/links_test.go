package fitness

import (
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestWhichLinksCutAKeeperOff(t *testing.T) {
	const hosts = 7
	for _, c := range []struct {
		name    string
		broken  int // links
		carries int // the bytes of a reply that a broken link lets through
		cutOff  bool
	}{
		{"under a third are down", 2, 0, false},
		{"over a third are down", 3, 0, true},
		{"all carry a heartbeat and no proof", hosts, 16 << 10, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s := keepertest.Empty(t)
				s.Members.Look()
				for i := range hosts {
					_, server := s.AddHost()
					api.Ping.Handle(server, func(ctx context.Context, _ rpc.Caller, req api.PingRequest) (api.PingReply, error) {
						if i < c.broken && len(req.Padding) > c.carries {
							<-ctx.Done()
						}
						return api.PingReply{Padding: req.Padding}, nil
					})
				}
				k := New(s.Base, s.Load, s.Members, nil)
				go k.CheckLinks(t.Context())
				time.Sleep(k.Deadline.Prompt() * 3 / 2)
				if cutOff := k.Health.CutOff.Load(); cutOff != c.cutOff {
					t.Errorf("cut off: %v", cutOff)
				}
			})
		})
	}
}

func TestAFewHostsCannotKeepAKeeperRestingWhileNoOtherWorks(t *testing.T) {
	const hosts = 12
	for _, c := range []struct {
		name           string
		broken         int // links
		allRest, wakes bool
	}{
		{"another keeper works", 2, false, false},
		{"all keepers rest", 2, true, true},
		{"all rest, and this one is cut off", 5, true, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s := keepertest.Empty(t)
				s.Members.Look()
				for i := range hosts {
					_, server := s.AddHost()
					api.Ping.Handle(server, func(ctx context.Context, _ rpc.Caller, req api.PingRequest) (api.PingReply, error) {
						if i < c.broken && len(req.Padding) > 0 {
							<-ctx.Done()
						}
						return api.PingReply{Padding: req.Padding}, nil
					})
				}
				s.EditView(func(v *view.View) {
					if v.Working = []identity.ID{{1}}; c.allRest {
						v.Working = append(v.Working, v.Self)
					}
				})
				if err := New(s.Base, s.Load, s.Members, nil).tryWaking(t.Context()); (err == nil) != c.wakes {
					t.Errorf("its try to take back its work ended with %v", err)
				}
			})
		})
	}
}
