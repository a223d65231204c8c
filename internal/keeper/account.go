package keeper

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/wire"
)

// account tells a host how it stands. A volunteer may erase a disk on the
// strength of it, so it says whether the catalog is sure.
func (k *Keeper) account(ctx context.Context, from wire.Caller, req wire.AccountRequest) (wire.Account, error) {
	sure := k.knowsAll(ctx)
	v := k.view.Load()
	h, enrolled := k.catalog.HostByID(from.ID)
	switch {
	case v.Session == 0:
		return wire.Account{}, errNoQuorum
	case !enrolled:
		return wire.Account{}, wire.Errorf(wire.NotFound, "this host has not joined")
	}
	a := wire.Account{
		Standing: h.Standing, Conduct: k.conductOf(h), Seats: k.catalog.ShelfCount(h.Num), Sure: sure, Grace: k.deadline.Grace(),
	}
	if seen := v.Host(h.Num); h.Standing == wire.Good && seen.Record.Standing == wire.Good {
		a.Standing = seen.Standing()
	}
	for _, shelf := range req.Shelves {
		if rec, ok := k.catalog.Group(shelf.Group); ok && v.CountsOn(h.Num, rec, shelf.Index) {
			a.Needed++
		}
	}
	n := 0 // seats in its widest group
	for _, rec := range k.catalog.RecordsOf(h.Num) {
		n = max(n, rec.Code.N)
	}
	if h.Standing == wire.Leaving {
		a.NoHeirs = len(v.Shape()) < n
	} else if v.Holder(h.Num).Shed != 0 {
		a.NoHeirs = len(v.Shape()) <= n // it is one of them
	}
	return a, nil
}

// conductOf leaves out what time has wiped, which the record keeps until the
// next offence.
func (k *Keeper) conductOf(h catalog.Host) wire.Conduct {
	c := wire.Conduct{BanAt: judge.BanAt, DismissAt: judge.DismissAt}
	if h.Standing == wire.Banned || h.BanWaits || time.Since(time.UnixMilli(h.StruckMS)) <= k.deadline.Day() {
		c.Strikes = h.Strikes
	}
	if judge.OnProbation(k.deadline, h.Convictions, time.Since(time.UnixMilli(h.ConvictedMS))) {
		c.Convictions = h.Convictions
	}
	return c
}
