package keeper

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/wire"
)

// reportAges warns when the oldest unproved slot or the oldest loss is past its
// limit. It knows nothing of causes, and so covers those that nobody has thought of.
// Both ages grow by themselves, and only news of finished work lowers them.
func (k *Keeper) reportAges(v *census.View, r *wire.SwarmReport) {
	through, last := v.ProvedThrough()
	if last != nil {
		r.OldestUnproved = (k.steady() - through).Seconds()
	}
	if limit := k.deadline.ProofLimit(); r.OldestUnproved > limit.Seconds() {
		for h := range v.All() {
			if h.Pulse.Proved < v.Counted && k.steady()-h.Pulse.Proved > limit {
				r.HostsOverdue++
			}
		}
		r.Warnings = append(r.Warnings, fmt.Sprintf("proofs are overdue on %d hosts, so a loss there may not be repaired in time; host %v, whose keeper is %s, has had one due for %v",
			r.HostsOverdue, last.Record.Peer.ID.Short(), addrOfKeeper(v, last), inSeconds(r.OldestUnproved)))
	}
	if r.OldestLoss > k.deadline.LossLimit().Seconds() {
		r.Warnings = append(r.Warnings, fmt.Sprintf("the oldest loss is %v old and not yet repaired, and the deadline is %v", inSeconds(r.OldestLoss), time.Duration(k.deadline)))
	}
}

func addrOfKeeper(v *census.View, h *census.Host) string {
	for _, keeper := range v.Keepers {
		if keeper.Peer.ID == h.Keeper {
			return keeper.Peer.Addr
		}
	}
	return "not running"
}

func inSeconds(s float64) time.Duration { return time.Duration(s+0.5) * time.Second }

// undatedLosses gives an age to the seats that nobody is known to have held, as
// after a lost catalog. It runs from when this keeper first saw any.
type undatedLosses struct{ sinceMS atomic.Int64 }

// since takes in whether there are any now, and returns their date or zero.
func (u *undatedLosses) since(some bool, now time.Time) int64 {
	if some {
		u.sinceMS.CompareAndSwap(0, now.UnixMilli())
	} else {
		u.sinceMS.Store(0)
	}
	return u.sinceMS.Load()
}

// noteLoss takes in the date of a loss, if it has one.
func noteLoss(r *wire.SwarmReport, sinceMS int64) {
	if sinceMS > 0 {
		r.OldestLoss = max(r.OldestLoss, time.Since(time.UnixMilli(sinceMS)).Seconds())
	}
}

// countUnwritten adds to a report what is known of a host and is not in the
// catalog: a silence, with or without witnesses, and the losses that its keeper
// could not record.
func (k *Keeper) countUnwritten(h *census.Host, r *wire.SwarmReport) {
	if h.Retired() || h.Shelves == 0 {
		return
	}
	if h.Pulse.Standing == wire.Silent {
		noteLoss(r, h.Pulse.SilentMS)
	}
	noteLoss(r, h.Pulse.Unrecorded.SinceMS)
	if !h.Pulse.Unrecorded.Gone {
		r.SlotsLost += h.Pulse.Unrecorded.Slots
		return
	}
	for _, rec := range k.catalog.RecordsOf(h.Num) {
		if _, ok := holdingOf(rec, h.Num); ok {
			r.SlotsLost += int64(k.contentsOf(rec).Files)
		}
	}
}
