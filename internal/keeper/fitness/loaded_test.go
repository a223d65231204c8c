package fitness

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// lateHosts returns a keeper whose hosts all answer pings after some time, and a count of those pings.
func lateHosts(t *testing.T, after func(*keepertest.Swarm) time.Duration, loaded bool) (_ *Service, hosts []catalog.Host, pings *atomic.Int64) {
	s, pings := keepertest.Empty(t), new(atomic.Int64)
	s.Members.Look()
	rebuilder, _ := s.AddHost()
	for range 6 {
		h, server := s.AddHost()
		api.Ping.Handle(server, func(ctx context.Context, _ rpc.Caller, req api.PingRequest) (api.PingReply, error) {
			pings.Add(1)
			pause.For(ctx, after(s))
			return api.PingReply{Padding: req.Padding}, nil
		})
		if hosts = append(hosts, h); loaded {
			s.StartRebuilds(h, rebuilder, 1, 4)
		} else {
			s.StartRebuilds(h, rebuilder, 1, 1)
		}
	}
	return New(s.Base, s.Load, s.Members, nil), hosts, pings
}

// B2842.
func TestLateAnswersOverLinksThatRepairsFillCutNoKeeperOff(t *testing.T) {
	for name, c := range map[string]struct {
		prompts        time.Duration
		loaded, cutOff bool
	}{
		"late under repairs":   {3, true, false},
		"late in the calm":     {3, false, true},
		"silent under repairs": {1000, true, true},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			k, _, _ := lateHosts(t, func(s *keepertest.Swarm) time.Duration { return c.prompts * s.Base.Deadline.Prompt() }, c.loaded)
			if err := k.tryWaking(t.Context()); (err != nil) != c.cutOff {
				t.Errorf("its try to take back its work ended with %v", err)
			}
			go k.CheckLinks(t.Context())
			cutOff := false
			for end := time.Now().Add(k.Deadline.Grace()); time.Now().Before(end); time.Sleep(k.Deadline.Beat()) {
				cutOff = cutOff || k.Health.CutOff.Load()
			}
			if cutOff != c.cutOff {
				t.Errorf("cut off: %v", cutOff)
			}
		})
	}
}

func TestMovesThatKeepFailingDoNotAddATestOfLinksEachToFullOnes(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k, hosts, pings := lateHosts(t, func(*keepertest.Swarm) time.Duration { return 0 }, true)
		for end := time.Now().Add(k.Deadline.Grace()); time.Now().Before(end); time.Sleep(k.Deadline.Beat()) {
			k.Tasks.Start(LinksTask, nil, k.CheckLinks)
		}
		if tests := int(pings.Load()) / len(hosts); tests < 1 || tests > 3 {
			t.Errorf("the links had %d tests in a grace", tests)
		}
	})
}

// B2842: probers reach a host whose pings are only late, which looked as if this keeper alone could not.
func TestLateHeartbeatsOverLinksThatRepairsFillBlindNoKeeper(t *testing.T) {
	for name, loaded := range map[string]bool{"under repairs": true, "in the calm": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			k, hosts, _ := lateHosts(t, func(*keepertest.Swarm) time.Duration { return time.Hour }, loaded)
			each := func(f func(*judge.Host, judge.Time)) {
				for _, h := range hosts {
					k.members.MonitorOf(h.Num).WithHistory(f)
				}
			}
			wait := func() (before judge.Time) {
				each(func(history *judge.Host, now judge.Time) { history.Ping(now); before = now })
				for range 3 {
					time.Sleep(k.Deadline.Beat())
					k.members.AdvanceClock(k.SteadyTime(), true)
				}
				return before
			}
			asked := wait()
			each(func(history *judge.Host, now judge.Time) { history.Heard(now, asked) })
			wait()
			each(func(history *judge.Host, now judge.Time) { history.NoteProbe(now, judge.Reached) })
			v := *k.View()
			v.Session, _ = k.Catalog.Session()
			if k.members.Tick(&v); k.members.Blind() == loaded {
				t.Errorf("the keeper suspects its own network: %v", k.members.Blind())
			}
		})
	}
}
