// Package storm measures heal time: it fills a swarm, slows its links, takes
// hosts away while operators keep working, and times each lost slot until a
// new host holds it.
package storm

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// Each choice has a random stream of its own, so that changing one parameter
// leaves the rest of a seed's storm as it was.
const (
	fillStream uint64 = iota
	slowStream
	victimStream
	liarStream
	fetchStream
	storeStream
	restoreStream // and up, one for each restore
)

type run struct {
	Params
	log     *log.Logger
	network *netns.Network

	files        []load.File // acknowledged before the calm
	swarm        *swarm.Swarm
	restorers    []*load.Gateway
	slow         []*swarm.Node
	victims      []*swarm.Node
	liar         string // its ID, if there is one
	beginLying   func()
	lies         atomic.Int64
	betweenHosts netns.Counter

	ledger     *ledger
	traffic    traffic
	peakMemory Memory
	waitingFor error // nil once the storm has ended
}

func (r *run) rand(stream uint64) *rand.Rand { return load.NewRand(r.Seed, stream) }

// Run plays one storm. If the storm itself was played, there is a report, even
// beside an error that says what the swarm did wrong.
func Run(ctx context.Context, p Params, network *netns.Network, log *log.Logger) (_ *Report, err error) {
	if err := p.validate(); err != nil {
		return nil, err
	}
	if p.Dir == "" {
		if p.Dir, err = os.MkdirTemp("", "drill-"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(p.Dir)
	}
	r := &run{Params: p, log: log, network: network, ledger: newLedger(p.Deadline)}
	m, err := r.filled(ctx)
	if err != nil {
		return nil, err
	}
	r.files = m.Files

	told := p.Link
	if p.Unconfigured {
		told = 0
	}
	log.Printf("starting again on links of %v", p.Link)
	if r.swarm, err = swarm.Start(ctx, p.swarm(told)); err != nil {
		return nil, err
	}
	defer func() {
		m.Files = append(m.Files, r.traffic.acknowledged()...)
		err = errors.Join(err, r.swarm.Close(), m.save(p.Dir))
	}()
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	if p.Liar {
		stop, err := r.corrupt(ctx)
		if err != nil {
			return nil, fmt.Errorf("make a host lie: %w", err)
		}
		defer stop()
	}
	report, err := r.measure(ctx)
	if err != nil {
		return nil, err
	}
	log.Print("checking the hosts' disks")
	return report, r.judge(ctx, report)
}

func (r *run) prepare(ctx context.Context) (err error) {
	if err := r.capLinks(ctx); err != nil {
		return err
	}
	if err := r.settle(ctx); err != nil {
		return err
	}
	r.victims, err = r.chooseVictims()
	return err
}

// measure plays the traffic through a warm-up, the calm and the storm.
func (r *run) measure(ctx context.Context) (*Report, error) {
	report := &Report{Params: r.Params, Left: len(r.victims), Held: r.ledger.total()}
	playing, stop := context.WithCancel(ctx)
	var operators sync.WaitGroup
	operators.Go(func() { r.play(playing) })
	defer operators.Wait()
	defer stop()

	r.log.Printf("warming up, then calm for %v", r.deadlines(r.Calm).Round(time.Second))
	// At first connections are being made, and a restore reads megabytes ahead.
	warm, err := r.pass(ctx, r.deadlines(r.Calm)/2)
	if err != nil {
		return nil, err
	}
	calm, err := r.pass(ctx, r.deadlines(r.Calm))
	if err != nil {
		return nil, err
	}
	r.peakMemory = Memory{}
	healed, err := r.storm(ctx)
	if err != nil {
		return nil, err
	}
	stop()
	operators.Wait()

	report.Healing, report.ByDanger = r.ledger.healing(healed.at), r.ledger.byDanger()
	report.Calm, report.Storm = r.traffic.service(warm.at, calm.at, false), r.traffic.service(calm.at, healed.at, true)
	report.Calm.Restore, report.Storm.Restore = r.slowestRestore(warm, calm), r.slowestRestore(calm, healed)
	report.Overruns = healed.overruns - warm.overruns
	report.FailedFetches = r.traffic.failedFetches()
	report.Span, report.CPU = healed.at.Sub(calm.at), healed.cpu-calm.cpu
	report.Wire, report.PeakMemory = healed.wire-calm.wire, r.peakMemory
	return report, nil
}

func (r *run) pass(ctx context.Context, d time.Duration) (reading, error) {
	start := time.Now()
	if err := r.watch(ctx, func() bool { return time.Since(start) >= d }); err != nil {
		return reading{}, err
	}
	return r.read()
}

func (r *run) storm(ctx context.Context) (reading, error) {
	if r.Liar {
		r.beginLying()
	}
	var allLeft atomic.Bool
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error {
		defer allLeft.Store(true)
		return r.leave(ctx)
	})
	g.Go(func() error { return r.awaitHealing(ctx, &allLeft) })
	if err := g.Wait(); err != nil {
		return reading{}, err
	}
	return r.read()
}

// reading is the running totals at the edge of a phase.
type reading struct {
	at       time.Time
	cpu      time.Duration
	wire     int64
	overruns int64
	restored []int64 // by each operator
}

func (r *run) read() (now reading, err error) {
	now.cpu = r.swarm.CPU()
	if now.overruns, err = r.network.Overruns(); err != nil {
		return now, err
	}
	now.wire, err = r.betweenHosts.Bytes()
	now.at = time.Now()
	for _, operator := range r.restorers {
		now.restored = append(now.restored, operator.Fetched())
	}
	return now, err
}

func (r *run) slowestRestore(from, to reading) float64 {
	least := math.Inf(1)
	for i := range r.restorers {
		least = min(least, float64(to.restored[i]-from.restored[i]))
	}
	return least / float64(r.Link.In(to.at.Sub(from.at)))
}

// judge counts the harm done to honest hosts, and returns whatever makes the
// figures worthless. A figure that is merely bad is no error.
func (r *run) judge(ctx context.Context, report *Report) error {
	status, err := r.swarm.Status(ctx)
	errs := []error{err, r.rollCall(ctx), r.confirm(ctx), r.traffic.wrongBytes()}
	report.Banned = len(slices.DeleteFunc(status.Standing("banned"), func(id string) bool { return id == r.liar }))
	report.RobbedHosts, report.RobbedSlots = r.ledger.robbed(r.liar)
	report.Lies, report.LiarBanned = r.lies.Load(), slices.Contains(status.Standing("banned"), r.liar)
	if report.Lost == 0 {
		errs = append(errs, errors.New("the hosts that left held nothing"))
	}
	if report.Unhealed > 0 {
		errs = append(errs, fmt.Errorf("gave up on %d slots after %v deadlines", report.Unhealed, r.GiveUp))
	}
	if r.waitingFor != nil {
		errs = append(errs, fmt.Errorf("the storm did not end: it was waiting for %w", r.waitingFor))
	}
	for _, n := range r.swarm.Nodes {
		if slots := r.ledger.takenFrom(n.ID); slots > 0 && n.ID != r.liar {
			r.log.Printf("%v was robbed of %d slots (slow: %v, left: %v)", n, slots, slices.Contains(r.slow, n), slices.Contains(r.victims, n))
		}
		if !n.Running() && !slices.Contains(r.victims, n) {
			errs = append(errs, fmt.Errorf("%v died of itself; run with --dir to keep its log", n))
		}
	}
	return errors.Join(errs...)
}
