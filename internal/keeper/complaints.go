package keeper

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

var (
	anonymousChore = &chore{"try an anonymous complaint", 32}
	complaintChore = &chore{"try a complaint", 32}
	forwardChore   = &chore{"pass a complaint on", 32}
)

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
	if from.Role != identity.Keeper {
		c.By = k.complainant(from, accused)
	}
	// Only its own keeper knows whether the host was there throughout a trial.
	keeper, charge := v.Host(accused.Num).Keeper, catalog.Charge{Group: c.Group, Offset: c.Offset, Stripe: c.Stripe, MadeMS: time.Now().UnixMilli()}
	if keeper == k.id() {
		kind := anonymousChore
		if c.By != nil {
			kind = complaintChore
		}
		k.startTrial(kind, accused, charge, &c)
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

// complainant returns a caller's key if that is not free to make: an operator's, or
// that of a host with seats, other than the accused. Anyone else is anonymous.
func (k *Keeper) complainant(from wire.Caller, accused catalog.Host) *identity.ID {
	h, enrolled := k.catalog.HostByID(from.ID)
	if from.Role == identity.Operator || enrolled && h.Num != accused.Num && k.catalog.ShelfCount(h.Num) > 0 {
		return &from.ID
	}
	return nil
}

// tryComplaint drops a complaint that is over the ration. Only a trial that leaves
// the host its shelf uses that up, so a liar is tried as fast as it is accused.
func (k *Keeper) tryComplaint(ctx context.Context, accused catalog.Host, charge catalog.Charge, c *wire.Complaint) error {
	refund, ok := k.complaints.take(accused.Num, c.By, time.Now())
	if !ok {
		return nil
	}
	err := k.try(ctx, accused, charge, c.Evidence)
	if _, _, owed := k.trialOf(accused, charge); !owed {
		refund()
	}
	return err
}

// A trial reads under a megabyte, so false complaints of each kind can cost a host
// about 3 MB in a grace, and a keeper 5 MB a second.
const (
	trialsPerHost   = 4  // in a grace; more than it takes to ban or dismiss one
	trialsPerKeeper = 32 // in a beat
)

// complaintRation limits the trials that complaints start. Known complainants have
// a part of their own, or a liar could use it all up with anonymous complaints of a
// shelf that it serves well. Each has one trial of a host in that part, in a grace.
type complaintRation struct {
	anonymous, known trialRation
	byComplainant    *ration[complaintBy]
}

type complaintBy struct {
	complainant identity.ID
	accused     group.HostNum
}

func newComplaintRation(d settings.Deadline) complaintRation {
	return complaintRation{newTrialRation(d), newTrialRation(d), newRation[complaintBy](1, d.Grace())}
}

// take reports whether a complaint may be tried, and returns what gives that back.
func (r complaintRation) take(accused group.HostNum, by *identity.ID, now time.Time) (refund func(), ok bool) {
	if by != nil {
		if key := (complaintBy{*by, accused}); r.byComplainant.take(key, now) {
			if r.known.take(accused, now) {
				return func() { r.known.refund(accused); r.byComplainant.refund(key) }, true
			}
			r.byComplainant.refund(key)
		}
	}
	return func() { r.anonymous.refund(accused) }, r.anonymous.take(accused, now)
}

// trialRation limits trials for each accused host, and in all.
type trialRation struct {
	byHost *ration[group.HostNum]
	inAll  *ration[struct{}]
}

func newTrialRation(d settings.Deadline) trialRation {
	return trialRation{newRation[group.HostNum](trialsPerHost, d.Grace()), newRation[struct{}](trialsPerKeeper, d.Beat())}
}

func (r trialRation) take(accused group.HostNum, now time.Time) bool {
	if !r.byHost.take(accused, now) {
		return false
	} else if !r.inAll.take(struct{}{}, now) {
		r.byHost.refund(accused)
		return false
	}
	return true
}

func (r trialRation) refund(accused group.HostNum) {
	r.byHost.refund(accused)
	r.inAll.refund(struct{}{})
}
