package keeper

import (
	"context"
	"errors"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/pause"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

var (
	trialChore = &chore{"try a complaint", 32}
	// Apart from the others, so that a flood of complaints cannot hold these up.
	chargeChore  = &chore{"try a charge", 64}
	forwardChore = &chore{"pass a complaint on", 32}
)

// Complaints are anonymous, and a trial reads about a megabyte. These bound what
// false ones can cost: a host 3 MB in a grace, and a keeper 5 MB a second.
const (
	trialsPerHost   = 4  // in a grace; more than it takes to ban or dismiss one
	trialsPerKeeper = 32 // in a beat
)

// complaintRation limits the trials that complaints start. Those that follow a
// visit or a conviction have limits of their own.
type complaintRation struct {
	byHost *ration[group.HostNum]
	inAll  *ration[struct{}]
}

func newComplaintRation(d settings.Deadline) complaintRation {
	return complaintRation{newRation[group.HostNum](trialsPerHost, d.Grace()), newRation[struct{}](trialsPerKeeper, d.Beat())}
}

func (r complaintRation) take(accused group.HostNum, now time.Time) bool {
	if !r.byHost.take(accused, now) {
		return false
	} else if !r.inAll.take(struct{}{}, now) {
		r.byHost.refund(accused)
		return false
	}
	return true
}

func (r complaintRation) refund(accused group.HostNum) {
	r.byHost.refund(accused)
	r.inAll.refund(struct{}{})
}

type accusation struct {
	host   group.HostNum
	charge catalog.Charge
}

// complain takes anyone's word against a host, and so proves nothing by it. It
// only has the host's keeper read that stripe for itself.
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
		if kind == trialChore {
			return k.tryComplaint(ctx, accused, c, evidence)
		}
		return k.try(ctx, accused, c, evidence)
	})
}

// tryComplaint drops a complaint that is over the ration. Only a trial that leaves
// the host its shelf uses that up, so a liar is tried as fast as it is accused.
func (k *Keeper) tryComplaint(ctx context.Context, accused catalog.Host, c catalog.Charge, evidence *wire.Evidence) error {
	if !k.complaints.take(accused.Num, time.Now()) {
		return nil
	}
	err := k.try(ctx, accused, c, evidence)
	if _, _, owed := k.trialOf(accused, c); !owed {
		k.complaints.refund(accused.Num)
	}
	return err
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
		return judge.Void // the charge stands until the storm is over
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

// swamped reports whether a host is slow while a storm is on. It may then have
// nothing to give a reader, and to move its shelves would feed the storm.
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
