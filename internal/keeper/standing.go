package keeper

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/wire"
)

// reviewStanding moves a host between good and gone.
func (k *Keeper) reviewStanding(h *host, now judge.Time) {
	w, record := h.watch, h.record
	switch record.Standing {
	case wire.Good, wire.Leaving:
		w.returning = false
		if w.dossier.OutOfReach(now) && w.witness != (identity.ID{}) && record.Keeper != k.id() {
			k.handOver(record, w.witness) // once only, or a host could pass itself round for ever
		} else if w.dossier.Gone(now) {
			since := h.pulse.SilentMS
			if !w.dossier.Silent(now) {
				since = now.Real.Milliseconds() - k.deadline.Grace().Milliseconds()
			}
			k.setStanding(record, wire.Gone, since)
		}
	case wire.Banned:
		w.returning = false // if it is unbanned, it must prove its shelves afresh
	case wire.Gone:
		// Proofs cannot restore one that was dismissed for failing its readers.
		if !w.dossier.Met() || w.dossier.Silent(now) || census.Dismissed(record) {
			return
		}
		if !w.returning {
			w.returning = true
			w.dossier.Returned(now)
			w.nextInventory = 0
		} else if w.dossier.Settled() && !w.dossier.Gone(now) {
			k.setStanding(record, wire.Good, time.Now().UnixMilli())
		}
	}
}

func (k *Keeper) setStanding(h catalog.Host, to wire.Standing, sinceMS int64) {
	k.changeHost(h, func(h *catalog.Host) { h.Standing, h.SinceMS, h.Share = to, sinceMS, k.shareHeldBy(h.Num) }, "host changed standing", "standing", to)
}

func (k *Keeper) handOver(h catalog.Host, to identity.ID) {
	k.changeHost(h, func(h *catalog.Host) { h.Keeper = to }, "host handed to a keeper that can reach it", "keeper", to.Short())
}

// changeHost makes a change that was decided on seen, unless that is out of date.
func (k *Keeper) changeHost(seen catalog.Host, change func(*catalog.Host), what string, details ...any) {
	k.do(standingChore, seen.Num, func(ctx context.Context) error {
		// A verdict that cannot be written now must not land when it is stale.
		ctx, cancel := context.WithTimeout(ctx, k.patience())
		defer cancel()
		_, err := k.catalog.UpdateHost(ctx, seen.Num, func(h *catalog.Host) error {
			if h.Revision != seen.Revision {
				return catalog.ErrConflict
			}
			change(h)
			return nil
		})
		if err == nil {
			k.log.Info(what, slices.Concat([]any{"host", seen.Peer.ID.Short()}, details)...)
		}
		return err
	})
}

// noteStall puts a host on probation, as each shelf given to it would cost another
// grace. That is in its record, for every keeper to see, and once for all the
// shelves that stall together.
func (k *Keeper) noteStall(ctx context.Context, staller catalog.Host) {
	now := time.Now()
	// If this fails, its next stall will do.
	_, _ = k.catalog.UpdateHost(ctx, staller.Num, func(h *catalog.Host) error {
		if h.Peer.ID != staller.Peer.ID || now.Sub(time.UnixMilli(h.StalledMS)) < k.deadline.Grace() {
			return catalog.ErrConflict
		}
		h.StalledMS = now.UnixMilli()
		return nil
	})
}

// onProbation reports whether a host has lately failed its readers or stalled, or
// would be banned but for the pause.
func (k *Keeper) onProbation(h catalog.Host, now time.Time) bool {
	return h.BanWaits || judge.OnProbation(k.deadline, h.Convictions, now.Sub(time.UnixMilli(h.ConvictedMS))) ||
		judge.OnProbation(k.deadline, 1, now.Sub(time.UnixMilli(h.StalledMS)))
}
