package planner

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// A search that finds no host is a miss. A round can afford only so many, or a few idle hosts that suit no group would
// be tried for each of a storm's million needs. But the needs that miss stay at the head of the queue, and must not
// keep those behind them from ever being searched. So a round has three budgets, and charges each search to one:
//   - waiting: needs that last missed because a suitable host was busy. These are searched in every round, the most
//     urgent first, so that they get the hosts that come free.
//   - fresh: needs that have not missed, have changed since, or whose busy host is now idle. The round ends when this is spent.
//   - retry: all others, such as seats that no host can take. Each is searched once in a sweep, which lasts for as
//     many rounds as that takes.
//
// journal/no-need-waits-for-one-that-cannot-be-met.md has the designs that lost.

// The unit of a budget is a look at one host, and maxSearch of them take a few milliseconds.
const (
	maxSearch  = 1 << 18
	searchCost = 64  // of a failed draw, besides the hosts looked at
	setupCost  = 256 // of a search that needs no draw to fail
)

// budget is what some of a round's misses have cost.
type budget int

func (b budget) spent() bool { return b > maxSearch }

type budgets struct{ waiting, fresh, retry budget }

// miss is what is kept of a need's last search for a first move, if that failed.
type miss struct {
	sweep  int           // in which it failed; zero if it did not
	awaits group.HostNum // a busy host that might have done; or Vacant
}

// sweeps counts the passes of the retry budget over the queue.
type sweeps struct {
	number int       // from one
	cutAt  time.Time // when the present one first spent a round's budget; zero if it has not
}

// budgetFor returns the budget to which a search for a need is charged, or nil if it must wait for a later round.
// h is nil if the need has no history.
func (r *round) budgetFor(need seats.Need, h *history) *budget {
	if h == nil || h.missed.sweep == 0 || h.need != need || r.inherited[need.Shelf] != group.Vacant {
		return &r.budgets.fresh
	}
	switch awaits := h.missed.awaits; {
	case awaits != group.Vacant && !r.budgets.waiting.spent():
		return &r.budgets.waiting
	case awaits != group.Vacant && r.isIdle(r.host(awaits).Host):
		return &r.budgets.fresh
	case h.missed.sweep != r.sweeps.number && !r.budgets.retry.spent():
		return &r.budgets.retry
	}
	return nil
}

// charge records what a search has cost, and whether it missed. One that failed at no cost may as well be made in every round.
func (s *search) charge(to *budget, found bool) {
	*to += s.cost
	missed := !found && s.cost > 0
	switch {
	case s.extra && missed:
		s.extraMissedAt = s.now
	case s.extra:
		s.extraMissedAt = time.Time{}
	case missed:
		s.missed = miss{sweep: s.sweeps.number, awaits: s.awaits}
	default:
		s.missed = miss{}
	}
}

// endSweep begins a new sweep if the round has finished the present one. A round that ran out of hosts did not reach
// the end of its queue, and in a storm none does. So a sweep also ends after a move's time, or urgent needs that it
// has passed would wait for all of the storm.
func (r *round) endSweep(reachedEnd bool) {
	if !r.budgets.retry.spent() && (reachedEnd || r.now.Sub(r.sweeps.cutAt) > r.deadline.Move()) {
		r.sweeps = sweeps{number: r.sweeps.number + 1}
	} else if r.sweeps.cutAt.IsZero() {
		r.sweeps.cutAt = r.now
	}
}
