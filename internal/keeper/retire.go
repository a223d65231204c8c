package keeper

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/repair"
)

var retireChore = &chore{"retire dead copies", 8}

// startRetiring looks, twice in a grace, into each group that may have a lost file,
// or a partial one that its holders have had time to fill in.
func (k *Keeper) startRetiring(needs []repair.Need) {
	for _, need := range needs {
		id := need.Shelf.Group
		if need.Margin >= 0 && !k.staysPartial(need) || time.Since(k.retiring.get(id)) < k.deadline.Grace()/2 {
			continue
		}
		if k.begin(retireChore, id, func(ctx context.Context) error {
			defer k.retiring.set(id)
			return k.retireDeadCopies(ctx, id)
		}) == crowdedOut {
			return
		}
	}
}

func (k *Keeper) staysPartial(need repair.Need) bool {
	if need.Reason != repair.Holed || time.Since(time.UnixMilli(need.SinceMS)) < 2*k.deadline.Grace() {
		return false
	}
	rec, ok := k.catalog.Group(need.Shelf.Group)
	return ok && repair.OnlyPartialHoles(rec, need.Shelf.Index)
}

// retireDeadCopies stops the repair of a group's lost files that have been stored
// again. The other copy must have the same root, and prove all its slots now: anyone
// can store a false file under the same content ID. Nor may an operator have chosen its hosts.
// A shelf is lost for the damage to any one file, so the old copy is challenged too.
func (k *Keeper) retireDeadCopies(ctx context.Context, id group.ID) error {
	rec, known := k.catalog.Group(id)
	list, listed := k.catalog.Places(id)
	if !known || !listed {
		return errNoList
	}
	var offs []group.WriteOff
	for _, p := range repair.Retirable(rec, list, repair.Needs(rec, k.view.Load().Holder)) {
		proving, cancel := context.WithTimeout(ctx, k.patience())
		if slices.ContainsFunc(k.copiesOf(p.Entry, identity.ID{}), func(c catalog.Found) bool { return k.allWhole(proving, c.Group, group.List{c.Place}) }) &&
			(repair.PartialWithHoles(rec, p.Offset) || !k.provesK(ctx, rec, p)) {
			offs = append(offs, group.WriteOff{Offset: p.Offset, Cause: group.Retired, Slots: group.AllIndexes(rec.Code.N)})
		}
		cancel()
	}
	if err := k.writeOff(ctx, rec, offs); err != nil || len(offs) == 0 {
		return err
	}
	k.log.Info("dead copies retired", "group", id, "files", len(offs))
	return nil
}

// provesK reports whether enough of a group's shelves prove a file to rebuild the rest.
func (k *Keeper) provesK(ctx context.Context, rec *group.Record, p group.Place) bool {
	return len(rec.Seats)-len(k.proveFiles(ctx, rec, group.List{p})) >= rec.Code.K
}
