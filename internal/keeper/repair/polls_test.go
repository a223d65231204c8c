package repair

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// One of 16 keepers follows 4,750 moves in the target's storm, with a budget of 3,072 calls. This is a fiftieth of that.
func TestMovesLeaveRoomForThePingsOfASlowHost(t *testing.T) {
	t.Run("alone", func(t *testing.T) { pingBesideMoves(t, 0) })
	t.Run("beside other calls that take three quarters of the budget", func(t *testing.T) { pingBesideMoves(t, 45) })
}

func pingBesideMoves(t *testing.T, otherCalls int) {
	simtest.Run(t, func(t *testing.T) {
		const hosts, rebuildTime = 48, 62 * time.Second
		swarm := keepertest.OneGroup(t)
		swarm.Base.OpenFiles = 560
		k := serviceOn(swarm)
		budget := rpc.NewBudget(2*k.MaxLongPolls(), 1<<20, k.Deadline.BudgetWait())
		k.Client = rpc.NewClient(k.Self, rpc.ClientOptions{Dial: k.Dial, Payer: func(to rpc.Peer) rpc.Payer { return rpc.Payer{Budget: budget, Name: to.Addr} }})
		defer k.Client.Close()
		api.Ping.Handle(swarm.Server, func(ctx context.Context, _ rpc.Caller, _ api.PingRequest) (api.PingReply, error) {
			pause.For(ctx, 7*time.Second)
			return api.PingReply{}, ctx.Err()
		})

		var moves sync.WaitGroup
		defer moves.Wait()
		busy, server := swarm.AddHost()
		api.Ping.Handle(server, func(ctx context.Context, _ rpc.Caller, _ api.PingRequest) (api.PingReply, error) {
			pause.For(ctx, time.Second)
			return api.PingReply{}, ctx.Err()
		})
		for range otherCalls {
			moves.Go(func() {
				for began := time.Now(); time.Since(began) < rebuildTime; {
					_, _ = api.Ping.Do(t.Context(), k.Client, busy.Peer, api.PingRequest{})
				}
			})
		}
		for range hosts {
			to, server := swarm.AddHost()
			began := time.Now()
			api.AwaitRebuild.Handle(server, func(ctx context.Context, _ rpc.Caller, req api.RebuildWait) (api.Progress, error) {
				pause.For(ctx, min(req.Wait, rebuildTime-time.Since(began)))
				return api.Progress{Bytes: time.Since(began).Milliseconds(), Done: time.Since(began) >= rebuildTime}, ctx.Err()
			})
			need := seats.Need{Shelf: group.ShelfID{Group: swarm.Rec.ID, Index: 1}, Reason: seats.AtRisk, Bytes: rebuildTime.Milliseconds()}
			for range 2 {
				moves.Go(func() {
					_, err := k.awaitRebuild(t.Context(), &move{Move: &planner.Move{Need: need, To: to.Num, Limit: time.Hour}, to: to})
					if late := time.Since(began) - rebuildTime; err != nil || late > k.Deadline.Beat() {
						t.Errorf("a move ended %v late: %v", late, err)
					}
				})
			}
		}
		for range 6 {
			if _, err := api.Ping.Do(t.Context(), k.Client, swarm.Host.Peer, api.PingRequest{}); err != nil {
				t.Errorf("a slow host's ping: %v", err)
			}
		}
	})
}

func TestAKeeperAwaitsAFewOrdersAtATimeButOnlyForABeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		swarm := keepertest.OneGroup(t)
		swarm.Base.OpenFiles = 200
		k := serviceOn(swarm)
		swarm.FillSeats()
		for range 20 {
			swarm.CreateGroup(group.NewID(), 0, keepertest.OneFile.Contents(), keepertest.OneFile)
			swarm.Edit(func(rec *group.Record) { rec.Seats[1].Host, rec.Seats[2].Host = 2, 3 })
		}
		var orders atomic.Int64
		for range 20 {
			to, server := swarm.AddHost()
			api.Rebuild.Handle(server, func(ctx context.Context, _ rpc.Caller, _ api.RebuildOrder) (rpc.None, error) {
				orders.Add(1)
				<-ctx.Done()
				return rpc.None{}, ctx.Err()
			})
			swarm.Members.MonitorOf(to.Num).Publish(func(p *view.Status) { p.Spare, p.Free = 2, 1<<30 })
		}
		swarm.Recount()
		swarm.EndScan()
		swarm.EditView(func(v *view.View) {
			for i := range v.Swarm.Hosts {
				v.Swarm.Hosts[i].AsOf = time.Now()
			}
		})
		for beats := range 2 {
			for range 3 {
				k.dispatch(k.View(), k.plan(k.View()))
				time.Sleep(k.Deadline.Beat() * 2 / 5)
			}
			if want := (beats + 1) * k.MaxNewOrders(); orders.Load() != int64(want) {
				t.Fatalf("%d orders were sent in %d beats, and not %d", orders.Load(), beats+1, want)
			}
		}
	})
}

// With no place for a long poll, a poll in each beat would make 25 of a move of two minutes.
func TestAMoveIsPolledByItsPaceAndItsEndIsSeenWithinABeat(t *testing.T) {
	const link, size = 12_500_000, 500_000_000
	for name, c := range map[string]struct {
		rate      int64         // at first, in bytes a second
		fullAfter time.Duration // from then on it has the whole link
		mostPolls int64
	}{
		"steady":                    {link / 3, time.Hour, 9},
		"at full speed":             {link, 0, 6},
		"crawls, and then has all":  {link / 100, 6 * time.Second, 6},
		"speeds up halfway":         {link / 4, 80 * time.Second, 8},
		"waits in its host's queue": {0, 20 * time.Second, 10},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				k := newRig(t)
				k.Service.Deadline, k.polls.limit = settings.Deadline(30*time.Minute), 0
				to, server := k.AddHost()
				k.Members.MonitorOf(to.Num).Publish(func(p *view.Status) { p.Down = link })
				k.Recount()
				began, polls := time.Now(), atomic.Int64{}
				madeBy := func(age time.Duration) int64 {
					return int64(float64(c.rate)*min(age, c.fullAfter).Seconds() + link*max(0, age-c.fullAfter).Seconds())
				}
				api.AwaitRebuild.Handle(server, func(context.Context, rpc.Caller, api.RebuildWait) (api.Progress, error) {
					polls.Add(1)
					made := madeBy(time.Since(began))
					return api.Progress{Bytes: min(made, size), Done: made >= size}, nil
				})
				need := seats.Need{Shelf: group.ShelfID{Group: k.Rec.ID, Index: 1}, Reason: seats.AtRisk, Bytes: size}
				_, err := k.awaitRebuild(t.Context(), &move{Move: &planner.Move{Need: need, To: to.Num, Limit: time.Hour}, to: to})
				if late := madeBy(time.Since(began)-k.Service.Deadline.Beat()) > size; err != nil || late || polls.Load() > c.mostPolls {
					t.Errorf("the end was seen after %v and %d polls: %v", time.Since(began), polls.Load(), err)
				}
			})
		})
	}
}

// B1702
func TestPollsThatHangKeepNoOtherCallWaiting(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		swarm := keepertest.OneGroup(t)
		k := serviceOn(swarm)
		api.Ping.Handle(swarm.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) { return api.PingReply{}, nil })
		api.AwaitRebuild.Handle(swarm.Server, func(ctx context.Context, _ rpc.Caller, _ api.RebuildWait) (api.Progress, error) {
			<-ctx.Done()
			return api.Progress{}, ctx.Err()
		})
		budget := rpc.NewBudget(4, 1<<20, k.Deadline.BudgetWait())
		k.Client = rpc.NewClient(k.Self, rpc.ClientOptions{Dial: k.Dial, Payer: func(to rpc.Peer) rpc.Payer { return rpc.Payer{Budget: budget, Name: to.Addr} }})
		defer k.Client.Close()
		var polls sync.WaitGroup
		defer polls.Wait()
		for range 8 {
			polls.Go(func() {
				_, _, _ = k.pollRebuild(t.Context(), &move{Move: &planner.Move{}, to: swarm.Host}, api.RebuildWait{}, time.Minute)
			})
		}
		time.Sleep(k.Deadline.BudgetWait() / 2)
		began := time.Now()
		if _, err := api.Ping.Do(t.Context(), k.Client, swarm.Host.Peer, api.PingRequest{}); err != nil || time.Since(began) > k.Deadline.BudgetWait()/4 {
			t.Errorf("a call took %v: %v", time.Since(began), err)
		}
	})
}

// B1702
func TestAKeeperThatIsShortOfProcessorPollsSeldomAndStillSeesTheEndInTime(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const size, takes = 1000, 80 * time.Second // so small that its link could end it at any moment
		d := settings.Deadline(30 * time.Minute)
		for gap, most := range map[time.Duration]int{0: 17, d.LongestPollGap(): 6} {
			p, polls := rebuildPace{began: time.Now()}, 1
			for ; p.made < size; polls++ {
				time.Sleep(max(d.Beat(), p.quietFor(size, 12_500_000, gap, d)))
				p.made = int64(size * time.Since(p.began) / takes)
			}
			if late := time.Since(p.began) - takes; polls > most || late > d.Beat() {
				t.Errorf("with a gap of %v, the end was seen %v late, after %d polls", gap, late, polls)
			}
		}
	})
}
