package keeper

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

var (
	trialChore   = &chore{"try a complaint", 32}
	forwardChore = &chore{"pass a complaint on", 32}
)

// complain takes anyone's word against a host, and so proves nothing by it. It
// has the matter tried by hosts, as a liar may be good to keepers alone.
func (k *Keeper) complain(_ context.Context, from wire.Caller, c wire.Complaint) (wire.None, error) {
	accused, ok := k.catalog.HostByID(c.Host)
	if !ok {
		return wire.None{}, nil
	}
	v, subject := k.view.Load(), seatOf{c.Group, accused.Num}
	if time.Since(k.tried.get(subject)) < k.deadline.Grace()/2 {
		return wire.None{}, nil
	}
	// Only its own keeper knows whether the host was there throughout a trial.
	keeper := v.host(accused.Num).keeper
	if keeper == k.id() {
		k.do(trialChore, subject, func(ctx context.Context) error { return k.try(ctx, accused, c) })
	}
	for _, other := range v.others() {
		if other.ID == keeper && from.Role != identity.Keeper {
			k.do(forwardChore, subject, func(ctx context.Context) error {
				_, err := ask(ctx, k, k.patience(), wire.Complain, other, c)
				return err
			})
		}
	}
	return wire.None{}, nil
}

func (k *Keeper) try(ctx context.Context, accused catalog.Host, c wire.Complaint) error {
	rec, ok := k.catalog.Group(c.Group)
	if !ok {
		return nil
	}
	held, holds := holdingOf(rec, accused.Num)
	list, _ := k.catalog.Places(c.Group)
	place, listed := list.At(c.Offset)
	if !holds || !listed || repair.Lacks(rec, held.shelf.Index, c.Offset) || c.Stripe < 0 || c.Stripe >= int64(place.Entry.Layout().Stripes()) {
		return nil
	}
	before, there := k.absence(accused.Num)
	if !there {
		return nil
	}
	defer k.tried.set(seatOf{c.Group, accused.Num})

	wrong, withheld := k.askTriers(ctx, accused, wire.Trial{
		Source: wire.Source{Index: held.shelf.Index, Peer: accused.Peer},
		Group:  c.Group, Place: place, Stripe: c.Stripe, Within: k.deadline.Grace() + 3*k.deadline.Beat(),
	})
	if after, there := k.absence(accused.Num); !there || after != before {
		withheld = 0 // silence is judged on its own
	}
	outcome := judge.Trial(wrong, withheld)
	if !outcome.Loss() {
		return nil
	}
	k.withWatch(accused.Num, nil, func(h *host, now judge.Time) { h.watch.file.Lost(now) })
	return k.recordLoss(ctx, held, outcome)
}

// absence returns how long one of our hosts has been silent in all, and whether
// it is answering now.
func (k *Keeper) absence(num group.HostNum) (total time.Duration, there bool) {
	k.withWatch(num, nil, func(h *host, now judge.Time) {
		total, there = h.watch.file.Absence(now), !h.watch.file.Silent(now)
	})
	return total, there
}

// askTriers counts what random hosts find. One that can say nothing is replaced.
func (k *Keeper) askTriers(ctx context.Context, accused catalog.Host, trial wire.Trial) (wrong, withheld int) {
	triers := k.view.Load().sample(2*judge.Triers, func(h *hostState) bool { return h.Num != accused.Num })
	findings := make([]wire.Finding, judge.Triers)
	each(judge.Triers, func(i int) {
		findings[i] = wire.Unreachable
		for j := i; j < len(triers) && findings[i] == wire.Unreachable; j += judge.Triers {
			if f, err := ask(ctx, k, wire.TrialSteps*trial.Within, wire.Try, triers[j].record.Peer, trial); err == nil {
				findings[i] = f
			}
		}
	})
	for _, f := range findings {
		switch f {
		case wire.Wrong:
			wrong++
		case wire.Withheld:
			withheld++
		}
	}
	return wrong, withheld
}
