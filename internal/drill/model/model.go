// Package model runs the keepers' policies on modelled hosts and links, so that a
// month of 40,000 hosts takes minutes. A seed decides everything.
//
// Packages placement, judge and repair make every decision, on real group
// records. What is modelled is all that lies around them: the hosts and their
// faults (faults.go), their trash and standbys (trash.go, level.go), the links and disks (links.go, disks.go), and the keeper's other tasks between
// one policy and the next (watch.go, keeper.go). It leaves out round trips,
// readers and stores, keepers that fail, holes, complaints and lying helpers. Real storms
// have taken longer, so read its heal times as lower bounds:
// journal/scale-of-the-first-release.md compares them.
package model

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

const (
	// epoch is when a run starts. The policies take a time of zero for "never".
	epoch = 10_000 * 24 * time.Hour
	// calmSteps to a deadline. Storms go beat by beat, and so does the judge
	// always, but a planner's round costs too much to run 500,000 a month.
	calmSteps = 30
	// weighEvery so many steps, every host's weight and the limits are renewed.
	weighEvery = 30
	// giveUp so many deadlines after the last fault, if all is not yet healed.
	giveUp = 48
)

// world is the state of a run.
type world struct {
	Params
	deadline settings.Deadline
	costs    diskCosts
	rng      *rand.Rand
	now, end time.Duration // end is that of the faults
	aged     time.Duration // from when traffic is counted
	agenda   agenda

	// What is so.
	hosts  []*host // by number; nil where there is none
	links  []link  // likewise
	unused []group.HostNum
	absent []uint8 // by group: its shelves that could not be read now
	storm  *storm  // the latest

	// What the keepers believe, and are doing about it.
	groups   []groupState
	holders  []seats.Holder
	swarm    planner.Swarm
	typical  placement.Means
	typicals placement.Typicals
	watched  []*host
	stirred  []*host // those whose statuses have changed since their last ping
	backlog  int     // seats that want a shelf
	capacity int64   // of the links of the hosts that are answering, in bytes a second
	early    bool
	earlyAt  time.Duration // when that was last so
	turns    int           // of levelling
	keepers  []*keeper

	report Report
}

// Run simulates p. It tells progress of the figures so far, once a simulated day.
func Run(ctx context.Context, p Params, progress func(*Report)) (*Report, error) {
	if err := p.validate(); err != nil {
		return nil, err
	}
	w := &world{Params: p, deadline: settings.Deadline(p.Deadline), costs: p.diskCosts(), rng: rand.New(rand.NewPCG(p.Seed, 0)), now: epoch}
	w.end, w.report = epoch+p.days(p.Age+p.Days), newReport(p)
	if w.aged = epoch + p.days(p.Age); p.Age > 0 {
		w.agenda.add(w.aged, w.forgetTraffic)
	}
	if err := w.populate(); err != nil {
		return nil, err
	}
	w.scheduleFaults()

	nextDay, nextTurn, levelling := epoch+p.days(1), epoch, rand.New(rand.NewPCG(p.Seed, math.MaxUint64))
	for steps := 0; w.now < w.end || w.unsettled() && w.now < w.end+giveUp*p.Deadline; steps++ {
		if ctx.Err() != nil {
			return w.tally(), fmt.Errorf("stopped after %.1f days: %w", w.day(), ctx.Err())
		}
		if steps%weighEvery == 0 {
			w.weigh()
		}
		w.step()
		if w.Standbys && w.Level && w.now >= nextTurn {
			nextTurn += w.deadline.Move()
			w.levelSeats(levelling)
		}
		if w.now >= nextDay && progress != nil {
			nextDay += p.days(1)
			progress(w.tally())
		}
	}
	return w.tally(), nil
}

// step lets a little time pass: bytes move, faults strike, the judge looks on,
// and then the keepers seat what is finished and order more.
func (w *world) step() {
	length := w.Deadline / calmSteps
	if w.storm.raging() {
		length = w.deadline.Beat()
	}
	w.carry(length)
	for range max(1, length/w.deadline.Beat()) {
		w.now += min(length, w.deadline.Beat())
		w.agenda.runUntil(w.now)
		w.watchHosts()
	}
	w.eachKeeper((*keeper).collect)
	for _, k := range w.keepers {
		k.settle()
	}
	w.reviewBacklog()
	// In a storm's beat, all keepers plan from the same statuses. A calm step has a dozen beats, and so a status of each host for each keeper.
	raging := w.storm.raging()
	if raging {
		w.eachKeeper((*keeper).dispatch)
	}
	for turn, i := range w.rng.Perm(len(w.keepers)) { // so that none wins every race for a host
		if !raging {
			w.keepers[i].dispatch()
		}
		if w.keepers[i].order(); !raging || turn == len(w.keepers)-1 {
			w.takeStatuses(turn)
		}
	}
	w.reviewStorm()
}

// eachKeeper runs f for all keepers at once. f may change only its keeper and
// that keeper's groups, so that the scheduler cannot decide an outcome.
func (w *world) eachKeeper(f func(*keeper)) {
	var wg sync.WaitGroup
	for _, k := range w.keepers[1:] {
		wg.Go(func() { f(k) })
	}
	f(w.keepers[0])
	wg.Wait()
}

func (w *world) unsettled() bool { return w.backlog > 0 || len(w.watched) > 0 || w.storm.raging() }

func (w *world) wallTime() time.Time { return time.Unix(0, int64(w.now)) }
