package keeper

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/wire"
)

// maxCharges bounds what strangers' complaints can add to a host's record.
const maxCharges = 2 * judge.DismissAt

func (k *Keeper) charge(ctx context.Context, accused catalog.Host, c catalog.Charge) error {
	if _, _, ok := k.trialOf(accused, c); !ok {
		return nil
	}
	return k.editCharges(ctx, accused.Num, func(charges []catalog.Charge) []catalog.Charge {
		if len(charges) >= maxCharges || slices.ContainsFunc(charges, func(old catalog.Charge) bool { return old.Group == c.Group }) {
			return charges
		}
		return append(charges, c)
	})
}

func (k *Keeper) withdrawCharge(ctx context.Context, num group.HostNum, c catalog.Charge) error {
	return k.editCharges(ctx, num, func(charges []catalog.Charge) []catalog.Charge {
		return slices.DeleteFunc(charges, func(old catalog.Charge) bool { return old.Undated() == c.Undated() })
	})
}

// editCharges writes only if edit changes something, as most trials leave no trace.
func (k *Keeper) editCharges(ctx context.Context, num group.HostNum, edit func([]catalog.Charge) []catalog.Charge) error {
	if h, _ := k.catalog.Host(num); slices.Equal(h.Charges, edit(slices.Clone(h.Charges))) {
		return nil
	}
	_, err := k.catalog.UpdateHost(ctx, num, func(h *catalog.Host) error {
		h.Charges = edit(h.Charges)
		return nil
	})
	return err
}

// convict records that a host has failed readers on a shelf that it can prove.
// Challenges would show nothing on its other shelves, so some of those are tried
// too. If they go the same way it is as good as gone.
func (k *Keeper) convict(ctx context.Context, num group.HostNum) error {
	now := time.Now()
	h, err := k.catalog.UpdateHost(ctx, num, func(h *catalog.Host) error {
		if !judge.OnProbation(k.deadline, 1, now.Sub(time.UnixMilli(h.ConvictedMS))) {
			h.Convictions = 0
		}
		h.Convictions, h.ConvictedMS = h.Convictions+1, now.UnixMilli()
		if h.Charges = k.topUpCharges(*h); h.Convictions >= judge.DismissAt && h.Standing == wire.Good {
			h.Standing, h.SinceMS, h.Share, h.Charges = wire.Gone, now.UnixMilli(), k.shareHeldBy(num), nil
		}
		return nil
	})
	if err == nil {
		k.log.Warn("host failed its readers", "host", h.Peer.ID.Short(), "convictions", h.Convictions, "standing", h.Standing)
	}
	return err
}

// topUpCharges returns the charges that still stand, with random ones added.
func (k *Keeper) topUpCharges(h catalog.Host) []catalog.Charge {
	stands := func(c catalog.Charge) bool { _, _, ok := k.trialOf(h, c); return ok }
	charges := slices.DeleteFunc(slices.Clone(h.Charges), func(c catalog.Charge) bool { return !stands(c) })
	for c := range k.randomCharges(h) {
		if len(charges) >= judge.DismissAt {
			break
		} else if !slices.ContainsFunc(charges, func(old catalog.Charge) bool { return old.Group == c.Group }) {
			charges = append(charges, c)
		}
	}
	return charges
}

// randomCharges yields, for each of a host's shelves, some stripe that it owes, and its trial.
func (k *Keeper) randomCharges(h catalog.Host) iter.Seq2[catalog.Charge, wire.Trial] {
	return func(yield func(catalog.Charge, wire.Trial) bool) {
		groups := k.catalog.GroupsOf(h.Num)
		for _, i := range secret.Perm(len(groups)) {
			list, _ := k.catalog.Places(groups[i])
			if len(list) == 0 {
				continue
			}
			place := list[secret.IntN(len(list))]
			c := catalog.Charge{Group: groups[i], Offset: place.Offset, Stripe: secret.Int64N(max(1, place.Entry.Layout().Stripes())), MadeMS: time.Now().UnixMilli()}
			if trial, _, stands := k.trialOf(h, c); stands && !yield(c, trial) {
				return
			}
		}
	}
}

// reportCharges counts the charges that have waited too long for a verdict, whatever
// the reason. It goes by the catalog, so any keeper can tell. A retired host's slots
// are counted as lost already.
func (k *Keeper) reportCharges(v *census.View, r *wire.SwarmReport) {
	var oldest time.Duration
	var example *census.Host
	for h := range v.All() {
		if h.Retired() || h.Shelves == 0 {
			continue
		}
		for _, c := range h.Record.Charges {
			if age := time.Since(time.UnixMilli(c.MadeMS)); age > k.deadline.ChargeLimit() {
				r.ChargesOverdue++
				if age > oldest {
					oldest, example = age, h
				}
			}
		}
	}
	if example != nil {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d charges that a host fails its readers are still without a verdict, so some slots may be lost and not counted; the oldest, against host %v, has waited for %v",
			r.ChargesOverdue, example.Record.Peer.ID, inSeconds(oldest.Seconds())))
	}
}
