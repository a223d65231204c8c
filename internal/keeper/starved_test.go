package keeper

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/strain"
)

// underStrain runs f behind a long run queue. Its test must not be parallel.
func underStrain(f func()) {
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

// fillDocket gives a keeper more challenges and visits than it has room for, none
// of which ever ends. It returns how many of each were started.
func fillDocket(k *Keeper) (hearings, visits int) {
	for range 2 * usualHearings {
		k.summon(summons{hear: func(ctx context.Context, _ *hearing) { <-ctx.Done() }})
	}
	for k.hasRoomFor(visitChore) && k.do(visitChore, visits, func(ctx context.Context) error { <-ctx.Done(); return nil }) {
		visits++
	}
	k.docket.mu.Lock()
	defer k.docket.mu.Unlock()
	return k.docket.inHand, visits
}

func TestAKeeperShedsWorkOnlyWhenItsOwnLoadEndangersItsSession(t *testing.T) {
	for name, c := range map[string]struct{ strained, late, sheds bool }{
		"busy":           {strained: true},
		"in an election": {late: true},
		"starved":        {strained: true, late: true, sheds: true},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunAlone(t, func(t *testing.T) {
				k, _ := bareKeeper(t)
				k.docket.room = usualHearings
				if c.late {
					defer swapInIdleCatalog(t, k)()
				}
				wary := false
				pace := func() {
					for range 100 {
						k.paceHearings()
						wary = wary || k.wary()
					}
				}
				if c.strained {
					underStrain(pace)
				} else {
					pace()
				}
				if rests := k.upkeep(0) > 0; rests != c.sheds {
					t.Errorf("it rests between counts and gossip: %v", rests)
				}
				want := usualHearings
				if c.sheds {
					want = 0
				}
				if hearings, visits := fillDocket(k); hearings != want || visits != max(1, want/2) || wary != c.sheds {
					t.Errorf("it took on %d challenges and %d visits, want %d and %d; wary of callers: %v", hearings, visits, want, max(1, want/2), wary)
				}
			})
		})
	}
}

func TestStallersCannotKeepADocketSmallWhileStrainLasts(t *testing.T) {
	simtest.RunAlone(t, func(t *testing.T) {
		k, _ := bareKeeper(t)
		k.docket.resize(pressure{starved: true})
		fillDocket(k)
		k.docket.backedUp -= 2 * k.deadline.Beat()
		underStrain(func() {
			for range 100 {
				k.paceHearings()
			}
		})
		if hearings, _ := fillDocket(k); hearings < usualHearings {
			t.Errorf("only %d challenges were ever started", hearings)
		}
	})
}

func TestAKeeperStaysStarvedUntilARenewalComes(t *testing.T) {
	simtest.RunAlone(t, func(t *testing.T) {
		k, _ := bareKeeper(t)
		undo := swapInIdleCatalog(t, k)
		underStrain(func() {
			for range 100 {
				k.paceHearings()
			}
		})
		if !k.starved(strain.High()) {
			t.Error("a short run queue was enough")
		}
		if k.wary() {
			t.Error("it is idle, yet slows callers, and one may be the member that its quorum lacks")
		}
		if undo(); k.starved(strain.High()) {
			t.Error("a renewal on time was not enough")
		}
	})
}

func TestAKeeperThatIsStarvedForLongStillHearsAFew(t *testing.T) {
	simtest.RunAlone(t, func(t *testing.T) {
		k, _ := bareKeeper(t)
		defer swapInIdleCatalog(t, k)()
		k.starvedAt.Store(int64(k.steady()))
		k.paceHearings()
		fillDocket(k)
		k.docket.backedUp -= 2 * k.deadline.Beat()
		k.paceHearings()
		if hearings, _ := fillDocket(k); hearings != minHearings {
			t.Errorf("after a beat with none, %d challenges were started", hearings)
		}
	})
}

func TestAKeeperThatWasLatelyStarvedCountsItsHostsLessOften(t *testing.T) {
	simtest.RunAlone(t, func(t *testing.T) {
		k, _ := bareKeeper(t)
		k.deadline = settings.Deadline(time.Hour) // so that two beats are long
		counted := k.look().Counted
		time.Sleep(time.Millisecond) // so that a second count has another date
		k.starvedAt.Store(int64(k.steady()))
		if k.look().Counted != counted {
			t.Error("it counted again at once")
		}
		if k.starvedAt.Store(0); k.look().Counted == counted {
			t.Error("it does not count again when it is over that")
		}
	})
}

func TestAKeeperStartsSlowly(t *testing.T) {
	simtest.RunAlone(t, func(t *testing.T) {
		k, _ := bareKeeper(t)
		if hearings, visits := fillDocket(k); hearings != firstHearings || visits != firstHearings/2 {
			t.Errorf("it began with %d challenges and %d visits", hearings, visits)
		}
	})
}

// swapInIdleCatalog gives a keeper a catalog that renews nothing, until undo is called.
func swapInIdleCatalog(t *testing.T, k *Keeper) (undo func()) {
	idle, err := catalog.Open(t.TempDir(), catalog.Options{Self: k.peer(), Deadline: k.deadline, Log: k.log})
	check(t, err)
	running := k.catalog
	k.catalog = idle
	return func() {
		k.catalog = running
		check(t, idle.Close())
	}
}

func TestAKeeperThatWasStarvedStaysWaryUntilItsRoomIsBack(t *testing.T) {
	simtest.RunAlone(t, func(t *testing.T) {
		k, _ := bareKeeper(t)
		k.docket.resize(pressure{starved: true})
		underStrain(func() {
			if k.paceHearings(); !k.wary() {
				t.Error("a renewal on time was enough to let all callers in")
			}
		})
		for range 100 {
			k.paceHearings()
		}
		underStrain(func() {
			if k.wary() {
				t.Errorf("after a long calm it has room for %d", k.docket.size())
			}
		})
	})
}

// throng is a listener at which somebody is always waiting.
type throng struct{ net.Listener }

func (throng) Accept() (net.Conn, error) { return nil, nil }

func TestTheDoorSlowsCallersAndNeverShuts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for wary, want := range map[bool]time.Duration{false: 0, true: 10 * acceptPause} {
			began := time.Now()
			for range 10 {
				_, _ = door{throng{}, func() bool { return wary }}.Accept()
			}
			if took := time.Since(began); took != want {
				t.Errorf("wary %v: ten callers took %v, want %v", wary, took, want)
			}
		}
	})
}
