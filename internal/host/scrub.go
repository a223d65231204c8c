package host

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

const (
	// scrubRate is a tenth of what a hard disk reads, and 10 TB a week. A host
	// that needs more to finish in time reads at twice what it needs.
	scrubRate = 16 << 20
	// yieldingRate takes its place in the routine scrub, while others are waiting for the disk. That is a seek every two seconds.
	yieldingRate = 512 << 10
	// steadyRate is the least that a host reads on average, in bytes a second, until a pass is as short as
	// is useful. It is 150 GB a day, or the 55 TB a year that a desktop's hard disk is rated for.
	steadyRate = 150e9 / (24 * 60 * 60)
	// recheckOdds has one damaged shelf read again in six rounds: a deadline.
	recheckOdds = 6

	// maxSuspects may wait to be checked. More are left to the scrub.
	maxSuspects = 64
	// maxOrdered shelves may wait for a scrub that a keeper has ordered, which keeps the host's state small.
	maxOrdered = 1 << 14
	// noSlot is the offset to suspect for a shelf's head or packing list alone.
	noSlot = -1
)

// suspect has a slot checked soon, along with its shelf's head and packing
// list. Any damage then shows in replies to pings. It does not wait.
func (h *Host) suspect(id group.ShelfID, offset int64) {
	select {
	case h.suspects <- slotAt{id, offset}:
	default:
	}
}

func (h *Host) checkSuspects(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case s := <-h.suspects:
			h.examine(ctx, s.shelf, func(sh *shelf.Shelf) error { return sh.Recheck(s.offset) })
		}
	}
}

func (h *Host) isDamaged(id group.ShelfID) bool { return slices.Contains(h.store.Damaged(), id) }

// scrubPass is how long a host that holds so many bytes takes to read them all. Challenges
// miss small damage, so this is how long that can last.
func scrubPass(d settings.Deadline, used int64) time.Duration {
	seconds := min(float64(used)/steadyRate, d.Scrub().Seconds())
	return max(time.Duration(seconds*float64(time.Second)), d.QuickScrub())
}

// scrub reads every shelf once in a pass, spread evenly over it. Now and then
// it goes back to a damaged one, in case the disk's error was a passing one.
func (h *Host) scrub(ctx context.Context) {
	for _, id := range h.state.get().Damaged {
		h.scrubShelf(ctx, id)
	}
	h.damageLoaded.Store(ctx.Err() == nil)

	// Each round reads its share before it pauses, or a host that never runs for a grace would scrub nothing.
	owed, grace, wait := 1.0, h.deadline().Grace, h.firstRound()
	rest := func() { pause.For(ctx, wait); wait = grace() }
	for last := time.Now().Add(-grace()); ctx.Err() == nil; rest() {
		ids, err := h.store.Shelves()
		if err != nil {
			h.log.Warn("cannot list the shelves to check them", "error", err)
		}
		if len(ids) == 0 {
			last = time.Now()
			continue
		}
		owed += float64(len(ids)) * time.Since(last).Seconds() / scrubPass(h.deadline(), h.store.Used()).Seconds()
		last = time.Now()
		saved := last
		for owed = min(owed, float64(len(ids))); owed >= 1 && ctx.Err() == nil; owed-- {
			// Save the place, or a host that is often killed would read the same shelves each time.
			if h.scrubNext(ctx, ids); owed < 2 || time.Since(saved) > h.deadline().Beat() {
				saved = time.Now()
				signal(h.state.urgent)
			}
		}
		if damaged := h.store.Damaged(); len(damaged) > 0 && rand.N(recheckOdds) == 0 {
			h.scrubShelf(ctx, sample(damaged, 1)[0])
		}
	}
}

// sinceScrub answers from memory.
func (h *Host) sinceScrub(_ context.Context, _ rpc.Caller, at api.SlotOnShelf) (time.Duration, error) {
	if age, known := h.store.SinceScrub(at.Shelf, at.Offset); known && !slices.Contains(h.store.DamageOn(at.Shelf), at.Offset) {
		return age, nil
	}
	return 0, rpc.Errorf(rpc.NotFound, "no scrub since this host started has found that slot whole")
}

// orderScrub saves the order with the host's state, since a keeper gives it only once.
func (h *Host) orderScrub(_ context.Context, _ rpc.Caller, id group.ShelfID) (rpc.None, error) {
	if !h.store.Has(id) {
		return rpc.None{}, refusal(shelf.ErrMissing)
	}
	h.state.update(func(r *state) {
		// The first may be half read, so it can be ordered again.
		if slices.Contains(r.Ordered[min(1, len(r.Ordered)):], id) || len(r.Ordered) >= maxOrdered {
			return
		}
		r.Ordered = append(r.Ordered, id)
		signal(h.state.urgent)
		signal(h.scrubDue)
	})
	return rpc.None{}, nil
}

// scrubAsOrdered reads one shelf at a time, at the pace of the scrub.
func (h *Host) scrubAsOrdered(ctx context.Context) {
	for ctx.Err() == nil {
		if ordered := h.state.get().Ordered; len(ordered) == 0 {
			select {
			case <-ctx.Done():
			case <-h.scrubDue:
			}
		} else if h.scrubShelf(ctx, ordered[0]); ctx.Err() == nil {
			h.state.update(func(r *state) { r.Ordered = r.Ordered[1:] })
			signal(h.state.urgent)
		}
	}
}

// scrubNext scrubs the shelf that follows the last one, going round.
func (h *Host) scrubNext(ctx context.Context, ids []group.ShelfID) {
	i, found := slices.BinarySearchFunc(ids, h.state.get().Scrubbed, group.ShelfID.Compare)
	if found {
		i++
	}
	id := ids[i%len(ids)]
	if h.scrubWhileBusyAt(ctx, id, yieldingRate); ctx.Err() == nil {
		h.state.update(func(r *state) { r.Scrubbed = id })
	}
}

// scrubShelf is for a shelf that is under suspicion. It does not give way, since the deadline may be running.
func (h *Host) scrubShelf(ctx context.Context, id group.ShelfID) {
	h.scrubWhileBusyAt(ctx, id, scrubRate)
}

func (h *Host) scrubWhileBusyAt(ctx context.Context, id group.ShelfID, busyRate float64) {
	needed := 2 * float64(h.store.Used()) / h.deadline().Scrub().Seconds()
	due := time.Now()
	pace := func(n int) error {
		rate := max(scrubRate, needed)
		if h.disk.busy() {
			rate = max(busyRate, needed)
		}
		due = due.Add(time.Duration(float64(n) / rate * float64(time.Second)))
		pause.For(ctx, time.Until(due))
		return ctx.Err()
	}
	h.examine(ctx, id, func(sh *shelf.Shelf) error {
		sh.Schedule(h.disk.scrubs)
		return sh.Scrub(pace)
	})
}

// examine runs a check on a shelf, and logs what it finds.
func (h *Host) examine(ctx context.Context, id group.ShelfID, check func(*shelf.Shelf) error) {
	defer h.watchForDamage(id)()
	sh, err := h.store.Examine(id)
	if err == nil {
		err = check(sh)
		sh.Close()
	}
	if err != nil && !shelf.IsLoss(err) && !errors.Is(err, ctx.Err()) {
		h.log.Warn("cannot check a shelf", "group", id.Group, "index", id.Index, "error", err)
	}
}

// watchForDamage returns a function to call after a check, which logs and saves
// that a shelf is damaged if that is news.
func (h *Host) watchForDamage(id group.ShelfID) func() {
	known := h.isDamaged(id)
	return func() {
		if !known && h.isDamaged(id) {
			h.log.Warn("a shelf is damaged; the keepers will have it repaired", "group", id.Group, "index", id.Index)
			signal(h.state.urgent)
		}
	}
}
