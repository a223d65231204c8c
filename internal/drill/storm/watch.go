package storm

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// pollEvery is by how much a heal time may be overstated, beside the poll itself.
func (r *run) pollEvery() time.Duration { return max(r.Deadline/200, 200*time.Millisecond) }

// watch keeps the ledger up to date until done says so. It asks only keepers,
// from an address with no cap, so it takes nothing from the hosts' links.
func (r *run) watch(ctx context.Context, done func() bool) error {
	for {
		r.poll(ctx)
		r.peakMemory.sample(r.swarm)
		if done() {
			return nil
		}
		if err := load.Sleep(ctx, r.pollEvery()); err != nil {
			return err
		}
	}
}

// Memory is the most anonymous bytes that any one process of each role has had.
type Memory struct{ Host, Keeper int64 }

func (m *Memory) sample(s *swarm.Swarm) {
	for _, h := range s.Hosts() {
		m.Host = max(m.Host, h.Memory())
	}
	for _, k := range s.Keepers() {
		m.Keeper = max(m.Keeper, k.Memory())
	}
}

// poll asks about one file of each waiting group, and about the others only if
// that one has moved. A failed poll just leaves the clock running.
func (r *run) poll(ctx context.Context) {
	others := map[string][]string{}
	for _, batch := range r.ledger.waiting() {
		others[batch[0]] = batch[1:]
	}
	moved, _ := r.ask(ctx, slices.Collect(maps.Keys(others)))
	var rest []string
	for _, cid := range moved {
		rest = append(rest, others[cid]...)
	}
	r.ask(ctx, rest)
}

// rollCall asks about every file.
func (r *run) rollCall(ctx context.Context) error {
	_, err := r.ask(ctx, r.ledger.all())
	return err
}

func (r *run) ask(ctx context.Context, cids []string) (moved []string, err error) {
	reports, err := r.swarm.Stat(ctx, cids...)
	now := time.Now()
	for _, report := range reports {
		if r.ledger.observe(now, report) {
			moved = append(moved, report.CID)
		}
	}
	return moved, err
}

// awaitHealing returns once all victims have left and no slot is lost, or it
// is time to give up. It notes in r.waitingFor what it gave up on.
func (r *run) awaitHealing(ctx context.Context, allLeft *atomic.Bool) error {
	start, told := time.Now(), time.Now()
	end := ending{ledger: r.ledger, rollCall: func() error { return r.rollCall(ctx) }}
	r.waitingFor = errors.New("the last hosts to leave")
	return r.watch(ctx, func() bool {
		if allLeft.Load() {
			r.waitingFor = end.pending()
		}
		if r.waitingFor != nil && time.Since(told) >= r.Deadline/6 {
			told = time.Now()
			h := r.ledger.healing(told)
			r.log.Printf("%.2f deadlines in: %d of %d lost slots healed", float64(told.Sub(start))/float64(r.Deadline), h.Lost-h.Unhealed, h.Lost)
			if h.Unhealed == 0 || told.Sub(start) > r.Deadline {
				r.log.Printf("waiting for %v", r.waitingFor)
			}
		}
		return r.waitingFor == nil || time.Since(start) > r.deadlines(r.GiveUp)
	})
}

// confirm checks the keepers' word against the disks: every slot that they
// call healed must lie, intact, on the host that they name.
func (r *run) confirm(ctx context.Context) error {
	healed := r.ledger.healedOnto()
	return load.Each(ctx, slices.Sorted(maps.Keys(healed)), runtime.GOMAXPROCS(0), func(ctx context.Context, _ int, id string) error {
		host := r.swarm.Node(id)
		if host == nil {
			return fmt.Errorf("the keepers name a host %s that is not in the swarm", id)
		}
		stored, err := r.swarm.Inspect(ctx, host)
		intact := map[slotID]bool{}
		for _, s := range stored {
			if s.OK {
				intact[slotID{s.CID, s.Index}] = true
			}
		}
		for _, s := range healed[id] {
			if intact[s] {
				continue
			}
			if err != nil {
				return err
			}
			return fmt.Errorf("slot %d of %s is said to have healed onto %v, but is not intact on its disk", s.index, s.cid, host)
		}
		return nil
	})
}
