package keeper

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/pause"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

// chargeChore is apart from those of complaints, so that a flood cannot hold these up.
var chargeChore = &chore{"try a charge", 64}

type accusation struct {
	host   group.HostNum
	charge catalog.Charge
}

// startTrials takes up the charges that stand against one of our hosts.
func (k *Keeper) startTrials(h catalog.Host) {
	for _, charge := range h.Charges {
		k.startTrial(chargeChore, h, charge, nil)
	}
}

// startTrial tries a charge, under the ration if it has just come in a complaint.
func (k *Keeper) startTrial(kind *chore, accused catalog.Host, c catalog.Charge, complaint *wire.Complaint) {
	subject := seatOf{c.Group, accused.Num}
	if k.swamped(accused.Num) {
		subject = seatOf{host: accused.Num} // one at a time, as trials load it too
	}
	if time.Since(k.tried.get(accusation{accused.Num, c.Undated()})) < k.deadline.Grace()/2 {
		return
	}
	k.do(kind, subject, func(ctx context.Context) error {
		if _, running := k.trying.LoadOrStore(subject, true); running {
			return nil
		}
		defer k.trying.Delete(subject)
		if complaint != nil {
			return k.tryComplaint(ctx, accused, c, complaint)
		}
		return k.try(ctx, accused, c, nil)
	})
}

// trialOf returns the trial of a charge, unless the host does not owe that stripe.
func (k *Keeper) trialOf(accused catalog.Host, c catalog.Charge) (wire.Trial, holding, bool) {
	rec, ok := k.catalog.Group(c.Group)
	if !ok {
		return wire.Trial{}, holding{}, false
	}
	held, holds := holdingOf(rec, accused.Num)
	list, _ := k.catalog.ListOf(rec)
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
	trial.Evidence = evidence // checked against the host's own proved block
	late := time.AfterFunc(k.deadline.Grace()/6, func() { k.charge(ctx, accused, c) })
	outcome := k.verdictOn(ctx, accused, trial)
	late.Stop()
	if outcome == judge.Void {
		return errors.Join(errMistrial, k.charge(ctx, accused, c))
	}
	k.tried.set(accusation{accused.Num, c.Undated()})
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

// verdictOn rests on what this keeper reads, and on no other host's word. Wrong
// bytes always count, and withheld ones only if the host was there and able to send.
func (k *Keeper) verdictOn(ctx context.Context, accused catalog.Host, trial wire.Trial) judge.Outcome {
	swamped := k.swamped(accused.Num)
	before, there := k.attendanceOf(accused.Num)
	if !there {
		return judge.Void
	}
	outcome := k.readUntilServed(ctx, accused, trial)
	if outcome != judge.Stalled {
		return outcome
	}
	if after, there := k.attendanceOf(accused.Num); !there || after.watch != before.watch || after.unseen-before.unseen > k.deadline.Grace()/3 {
		return judge.Void // silence is judged on its own, and a shorter one leaves time to answer
	}
	if swamped || k.swamped(accused.Num) {
		return judge.Void // the charge stands until the load is gone
	}
	return judge.Stalled
}

// readsPerTrial is the most times that a trial asks a host that refuses at once.
const readsPerTrial = 4

// readUntilServed gives a host the whole of a trial's time to serve, as a
// challenge does, so that one broken connection or a passing refusal costs nothing.
func (k *Keeper) readUntilServed(ctx context.Context, accused catalog.Host, trial wire.Trial) judge.Outcome {
	for began := time.Now(); ; {
		next := time.Now().Add(trial.Within / (readsPerTrial - 1))
		switch k.readAnonymously(ctx, trial) {
		case wire.Served:
			return judge.Passed
		case wire.Wrong:
			return judge.Lied
		case wire.Unreachable:
			return judge.Void
		}
		if time.Since(began) >= trial.Within {
			return judge.Stalled
		}
		if k.admitsLoss(ctx, accused, trial.Group) {
			return judge.Admitted
		}
		if _, _, owed := k.trialOf(accused, catalog.Charge{Group: trial.Group, Offset: trial.Place.Offset, Stripe: trial.Stripe}); !owed {
			return judge.Excused // its loss has been recorded meanwhile
		}
		if !pause.For(ctx, time.Until(next)) {
			return judge.Void
		}
	}
}

// readAnonymously reads as a reader would, under a key that has never been seen,
// since a liar may be good to keepers' keys alone.
func (k *Keeper) readAnonymously(ctx context.Context, trial wire.Trial) wire.Finding {
	client := wire.NewClient(identity.NewAnyone(k.cfg.Self.Trust().Network()), wire.ClientOptions{Dial: k.cfg.Dial, Source: k.cfg.Source, Payer: k.payerOf})
	defer client.Close()
	return gather.New(client, gather.Options{}).Try(ctx, trial)
}

// swamped reports whether a host is slow while it bears load that keepers have ordered:
// in a storm, or because some rebuild has too few quicker sources. It may then have
// nothing to give a reader or a challenge, and to move its shelves would add to the load.
func (k *Keeper) swamped(num group.HostNum) bool {
	v := k.view.Load()
	if h := v.Host(num); !h.Feeble && h.Standing() != wire.Slow {
		return false
	}
	return k.storming() || len(v.Rebuilding) > 0 && slices.ContainsFunc(k.catalog.RecordsOf(num), func(rec *group.Record) bool {
		return v.Rebuilding[rec.ID] && v.Swarm.QuickSources(rec) < rec.Code.D
	})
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
	ctx, cancel := context.WithTimeout(ctx, k.ownUpTime())
	defer cancel()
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
// trial ran into within a few beats, and then the shelf is lost already.
func (k *Keeper) ownsUp(ctx context.Context, accused catalog.Host, id group.ID) bool {
	end := time.Now().Add(k.ownUpTime())
	if k.admitsLoss(ctx, accused, id) {
		return true
	}
	pause.For(ctx, time.Until(end))
	return false
}

func (k *Keeper) ownUpTime() time.Duration { return 3 * k.deadline.Beat() }
