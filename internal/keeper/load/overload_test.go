package load

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/cpu"
)

var probeTask = &task.Kind{Name: "probe", Limit: 64}

func newService(t *testing.T) *Service { return New(nodetest.New(t).Open(nil, nil).Node) }

// whileBusy runs f behind a long run queue. Its test must not be parallel.
func whileBusy(f func()) {
	var crowd sync.WaitGroup
	var over atomic.Bool
	defer crowd.Wait()
	defer over.Store(true)
	for range 128 * runtime.GOMAXPROCS(0) {
		crowd.Go(func() {
			for !over.Load() {
				runtime.Gosched()
			}
		})
	}
	f()
}

// fillQueue gives a keeper more challenges and probes than it has room for, none
// of which ever ends. It returns how many of each were started.
func fillQueue(k *Service) (challenges, probes int) {
	for range 2 * usualPermits {
		k.Enqueue(Challenge{Run: func(ctx context.Context, _ *Permit) { <-ctx.Done() }})
	}
	for k.HasRoomFor(probeTask) && k.Tasks.Start(probeTask, probes, func(ctx context.Context) error { <-ctx.Done(); return nil }) {
		probes++
	}
	k.queue.mu.Lock()
	defer k.queue.mu.Unlock()
	return k.queue.running, probes
}

func TestAKeeperShedsWorkOnlyWhenItsOwnLoadEndangersItsSession(t *testing.T) {
	for name, c := range map[string]struct{ busy, late, sheds bool }{
		"busy":           {busy: true},
		"in an election": {late: true},
		"overloaded":     {busy: true, late: true, sheds: true},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunAlone(t, func(t *testing.T) {
				k := newService(t)
				k.queue.room = usualPermits
				if c.late {
					defer swapInIdleCatalog(t, k)()
				}
				slow := false
				pace := func() {
					for range 100 {
						k.Tick()
						slow = slow || k.slowsCallers()
					}
				}
				if c.busy {
					whileBusy(pace)
				} else {
					pace()
				}
				if rests := k.UpkeepInterval(0) > 0; rests != c.sheds {
					t.Errorf("it rests between counts and gossip: %v", rests)
				}
				want := usualPermits
				if c.sheds {
					want = 0
				}
				if challenges, probes := fillQueue(k); challenges != want || probes != max(1, want/2) || slow != c.sheds {
					t.Errorf("it took on %d challenges and %d probes, want %d and %d; slows callers: %v", challenges, probes, want, max(1, want/2), slow)
				}
			})
		})
	}
}

func TestStallersCannotKeepTheQueueSmallWhileTheProcessorIsBusy(t *testing.T) {
	simtest.RunAlone(t, func(t *testing.T) {
		k := newService(t)
		k.queue.resize(pressure{overloaded: true})
		fillQueue(k)
		k.queue.backedUp -= 2 * k.Deadline.Beat()
		whileBusy(func() {
			for range 100 {
				k.Tick()
			}
		})
		if challenges, _ := fillQueue(k); challenges < usualPermits {
			t.Errorf("only %d challenges were ever started", challenges)
		}
	})
}

func TestAKeeperStaysOverloadedUntilARenewalComes(t *testing.T) {
	simtest.RunAlone(t, func(t *testing.T) {
		k := newService(t)
		undo := swapInIdleCatalog(t, k)
		whileBusy(func() {
			for range 100 {
				k.Tick()
			}
		})
		if !k.overloaded(cpu.Overloaded()) {
			t.Error("a short run queue was enough")
		}
		if k.slowsCallers() {
			t.Error("it is idle, yet slows callers, and one may be the member that its quorum lacks")
		}
		if undo(); k.overloaded(cpu.Overloaded()) {
			t.Error("a renewal on time was not enough")
		}
	})
}

func TestAKeeperThatIsOverloadedForLongStillChallengesAFew(t *testing.T) {
	simtest.RunAlone(t, func(t *testing.T) {
		k := newService(t)
		defer swapInIdleCatalog(t, k)()
		k.overloadedAt.Store(int64(k.SteadyTime()))
		k.Tick()
		fillQueue(k)
		k.queue.backedUp -= 2 * k.Deadline.Beat()
		k.Tick()
		if challenges, _ := fillQueue(k); challenges != MinPermits {
			t.Errorf("after a beat with none, %d challenges were started", challenges)
		}
	})
}

func TestAKeeperStartsSlowly(t *testing.T) {
	simtest.RunAlone(t, func(t *testing.T) {
		k := newService(t)
		if challenges, probes := fillQueue(k); challenges != firstPermits || probes != firstPermits/2 {
			t.Errorf("it began with %d challenges and %d probes", challenges, probes)
		}
	})
}

// swapInIdleCatalog gives a keeper a catalog that renews nothing, until undo is called.
func swapInIdleCatalog(t *testing.T, k *Service) (undo func()) {
	idle, err := catalog.Open(t.TempDir(), catalog.Options{Self: k.Peer(), Deadline: k.Deadline, Log: k.Log})
	nodetest.Check(t, err)
	running := k.Catalog
	k.Catalog = idle
	return func() {
		k.Catalog = running
		nodetest.Check(t, idle.Close())
	}
}

func TestAKeeperThatWasOverloadedSlowsCallersUntilItsRoomIsBack(t *testing.T) {
	simtest.RunAlone(t, func(t *testing.T) {
		k := newService(t)
		k.queue.resize(pressure{overloaded: true})
		whileBusy(func() {
			if k.Tick(); !k.slowsCallers() {
				t.Error("a renewal on time was enough to let all callers in")
			}
		})
		for range 100 {
			k.Tick()
		}
		whileBusy(func() {
			if k.slowsCallers() {
				t.Errorf("after a long calm it has room for %d", k.queue.size())
			}
		})
	})
}

// busyListener is a listener at which somebody is always waiting.
type busyListener struct{ net.Listener }

func (busyListener) Accept() (net.Conn, error) { return nil, nil }

func TestTheListenerSlowsCallersAndNeverShuts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for slow, want := range map[bool]time.Duration{false: 0, true: 10 * acceptPause} {
			began := time.Now()
			for range 10 {
				_, _ = slowListener{busyListener{}, func() bool { return slow }}.Accept()
			}
			if took := time.Since(began); took != want {
				t.Errorf("slow %v: ten callers took %v, want %v", slow, took, want)
			}
		}
	})
}

// B1702
func TestPollsAreSpacedOutOnlyWhileTheProcessorIsShort(t *testing.T) {
	simtest.RunAlone(t, func(t *testing.T) {
		k := newService(t)
		ticks := func() {
			for range 200 {
				k.Tick()
			}
		}
		if whileBusy(ticks); k.PollGap() < k.Deadline.LongestPollGap()/2 {
			t.Errorf("a busy keeper leaves only %v between polls", k.PollGap())
		}
		if ticks(); k.PollGap() > k.Deadline.Beat() {
			t.Errorf("an idle keeper leaves %v between polls", k.PollGap())
		}
	})
}
