package keeper

import (
	"context"
	"errors"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/pause"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

var (
	trialChore = &chore{"try a complaint", 32}
	// Apart from the others, so that a flood of complaints cannot hold these up.
	chargeChore  = &chore{"try a charge", 64}
	forwardChore = &chore{"pass a complaint on", 32}
)

type accusation struct {
	host   group.HostNum
	charge catalog.Charge
}

// complain takes anyone's word against a host, and so proves nothing by it. It
// has the matter tried by hosts, as a liar may be good to keepers alone.
func (k *Keeper) complain(_ context.Context, from wire.Caller, c wire.Complaint) (wire.None, error) {
	v := k.view.Load()
	if v.Session == 0 {
		return wire.None{}, errNoQuorum
	}
	accused, ok := k.catalog.HostByID(c.Host)
	if !ok {
		return wire.None{}, nil
	}
	// Only its own keeper knows whether the host was there throughout a trial.
	keeper, charge := v.Host(accused.Num).Keeper, catalog.Charge{Group: c.Group, Offset: c.Offset, Stripe: c.Stripe}
	if keeper == k.id() {
		k.startTrial(trialChore, accused, charge, c.Evidence)
	}
	for _, other := range v.Others() {
		if other.ID == keeper && from.Role != identity.Keeper {
			k.do(forwardChore, seatOf{c.Group, accused.Num}, func(ctx context.Context) error {
				if _, err := ask(ctx, k, k.patience()/2, wire.Complain, other, c); err != nil {
					return k.charge(ctx, accused, charge) // for whoever takes over
				}
				return nil
			})
		}
	}
	return wire.None{}, nil
}

// startTrials takes up the charges that stand against one of our hosts.
func (k *Keeper) startTrials(h catalog.Host) {
	for _, charge := range h.Charges {
		k.startTrial(chargeChore, h, charge, nil)
	}
}

func (k *Keeper) startTrial(kind *chore, accused catalog.Host, c catalog.Charge, evidence *wire.Evidence) {
	subject := seatOf{c.Group, accused.Num}
	if k.swamped(accused.Num) {
		subject = seatOf{host: accused.Num} // one at a time, as trials load it too
	}
	if time.Since(k.tried.get(accusation{accused.Num, c})) < k.deadline.Grace()/2 {
		return
	}
	k.do(kind, subject, func(ctx context.Context) error {
		if _, running := k.trying.LoadOrStore(subject, true); running {
			return nil
		}
		defer k.trying.Delete(subject)
		return k.try(ctx, accused, c, evidence)
	})
}

// trialOf returns the trial of a charge, unless the host does not owe that stripe.
func (k *Keeper) trialOf(accused catalog.Host, c catalog.Charge) (wire.Trial, holding, bool) {
	rec, ok := k.catalog.Group(c.Group)
	if !ok {
		return wire.Trial{}, holding{}, false
	}
	held, holds := holdingOf(rec, accused.Num)
	list, _ := k.catalog.Places(c.Group)
	place, listed := list.At(c.Offset)
	if !holds || !listed || repair.Lacks(rec, held.shelf.Index, c.Offset) || c.Stripe < 0 || c.Stripe >= place.Entry.Layout().Stripes() {
		return wire.Trial{}, holding{}, false
	}
	return wire.Trial{
		Source: wire.Source{Index: held.shelf.Index, Peer: accused.Peer},
		Group:  c.Group, Place: place, Stripe: c.Stripe, Within: k.deadline.Grace() + 3*k.deadline.Beat(),
	}, held, true
}

var errMistrial = errors.New("the trial could not be judged")

// try sees a charge through. One that takes long, or cannot be judged now, is
// written down, so that it outlives this keeper and the host's absence.
func (k *Keeper) try(ctx context.Context, accused catalog.Host, c catalog.Charge, evidence *wire.Evidence) error {
	if !k.fetchList(ctx, c.Group) { // or the charge would seem to name no file
		return errNoList
	}
	before, known := k.catalog.Group(c.Group)
	trial, held, ok := k.trialOf(accused, c)
	if !known || !ok {
		return k.withdrawCharge(ctx, accused.Num, c)
	}
	trial.Evidence = evidence // for the triers to check: that takes a block of the file
	late := time.AfterFunc(k.deadline.Grace()/6, func() { k.charge(ctx, accused, c) })
	outcome := k.sendTriers(ctx, accused, trial)
	late.Stop()
	if outcome == judge.Void {
		return errors.Join(errMistrial, k.charge(ctx, accused, c))
	}
	k.tried.set(accusation{accused.Num, c})
	if outcome == judge.Stalled && k.ownsUp(ctx, accused, c.Group) {
		outcome = judge.Admitted
	}
	// A hole that cannot be filled is mended more often than a trial can end, and
	// that must not put its holder beyond trying.
	if after, ok := k.catalog.Group(c.Group); ok && outcome != judge.Admitted && repair.Unmended(before, after, held.shelf.Index) {
		held.seat = after.Seats[held.shelf.Index]
	}
	if outcome.Loss() {
		k.withWatch(accused.Num, nil, func(h *host, now judge.Time) { h.watch.dossier.Lost(now) })
		if err := k.recordLoss(ctx, held, outcome); err == nil && outcome != judge.Admitted {
			return k.convict(ctx, accused.Num)
		} else if err != nil && !errors.Is(err, catalog.ErrConflict) {
			return err
		}
	}
	return k.withdrawCharge(ctx, accused.Num, c)
}

// sendTriers has random hosts read from the accused. One that can say nothing is replaced.
func (k *Keeper) sendTriers(ctx context.Context, accused catalog.Host, trial wire.Trial) judge.Outcome {
	swamped := k.swamped(accused.Num)
	before, there := k.attendanceOf(accused.Num)
	if !there {
		return judge.Void
	}
	triers := k.view.Load().Sample(secret, 2*judge.Triers, func(h *census.Host) bool { return h.Num != accused.Num && !h.Feeble })
	findings := make([]wire.Finding, judge.Triers)
	each(judge.Triers, func(i int) {
		findings[i] = wire.Unreachable
		for j := i; j < len(triers) && findings[i] == wire.Unreachable; j += judge.Triers {
			findings[i] = k.sendTrier(ctx, triers[j].Record, trial)
		}
	})
	count := map[wire.Finding]int{}
	for _, f := range findings {
		count[f]++
	}
	if after, there := k.attendanceOf(accused.Num); !there || after.watch != before.watch || after.unseen-before.unseen > k.deadline.Grace()/3 {
		count[wire.Withheld] = 0 // silence is judged on its own, and a shorter one leaves time to answer
	}
	if swamped || k.swamped(accused.Num) {
		count[wire.Withheld] = 0 // the charge stands until the storm is over
	}
	return judge.Trial(count[wire.Served], count[wire.Withheld], count[wire.Wrong])
}

// sendTrier does without a trier that goes silent for long itself. When it woke,
// or was back, its time would be up, and it would blame the accused.
func (k *Keeper) sendTrier(ctx context.Context, trier catalog.Host, trial wire.Trial) wire.Finding {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	k.chores.spawn(func(context.Context) {
		defer cancel()
		for silence := time.Duration(0); silence <= k.deadline.Grace()/3 && pause.For(ctx, k.tick()); {
			if !k.view.Load().Host(trier.Num).Reachable() {
				silence += k.tick()
			}
		}
	})
	finding, err := ask(ctx, k, wire.TrialSteps*trial.Within, wire.Try, trier.Peer, trial)
	if err != nil {
		return wire.Unreachable
	}
	return finding
}

// swamped reports whether a host is slow while a storm is on. It may then have
// nothing to give a trier, and to move its shelves would feed the storm.
func (k *Keeper) swamped(num group.HostNum) bool {
	h := k.view.Load().Host(num)
	return (h.Feeble || h.Standing() == wire.Slow) && k.storming()
}

func (k *Keeper) storming() bool {
	return k.steady()-time.Duration(k.mover.stormed.Load()) < k.deadline.Grace()
}

// attendance is how long a host may have been away, in all: while it was silent,
// and while this keeper was unfit to tell. Only two of one watch can be compared.
type attendance struct {
	watch  *watch
	unseen time.Duration
}

// attendanceOf also reports whether the host is ours, and answering now.
func (k *Keeper) attendanceOf(num group.HostNum) (a attendance, there bool) {
	k.withWatch(num, nil, func(h *host, now judge.Time) {
		unfit := max(now.Real, k.steady()) - now.Fair // just after a pause, the clock has yet to tick
		a, there = attendance{h.watch, h.watch.dossier.Absence(now) + unfit}, !h.watch.dossier.Silent(now)
	})
	return a, there
}

// admitsLoss challenges a host's shelf as it is now, which may have been mended
// or lost since its trial began.
func (k *Keeper) admitsLoss(ctx context.Context, h catalog.Host, id group.ID) bool {
	rec, ok := k.catalog.Group(id)
	if !ok {
		return false
	}
	held, ok := holdingOf(rec, h.Num)
	if !ok {
		return false
	}
	q, ok := k.questionFor(rec, held.shelf.Index, h.Peer)
	return ok && k.attempt(ctx, held, q).Slots == judge.Admitted
}

// ownsUp tells a host that has lost what it withheld from one that keeps it
// back. An honest one admits it when challenged, or reports the damage that the
// triers ran into within a few beats, and then the shelf is lost already.
func (k *Keeper) ownsUp(ctx context.Context, accused catalog.Host, id group.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, 3*k.deadline.Beat())
	defer cancel()
	if k.admitsLoss(ctx, accused, id) {
		return true
	}
	<-ctx.Done()
	return false
}
