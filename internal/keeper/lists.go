package keeper

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

var listCall = wire.Call[group.ID, group.List]{Path: "/v1/keepers/list", From: identity.Keeper, Limit: 1 << 20}

func (k *Keeper) serveList(_ context.Context, _ wire.Caller, id group.ID) (group.List, error) {
	if list, ok := k.catalog.Places(id); ok {
		return list, nil
	}
	return nil, wire.Errorf(wire.NotFound, "%v", errNoList)
}

// fetchLists fills the gaps in our index, left by groups that were rolled up
// while we were away.
func (k *Keeper) fetchLists(ctx context.Context) error {
	const workers = 256 // a million lists in 15 minutes, at 200 ms each
	missing := k.catalog.Unindexed()
	errs := make([]error, min(workers, len(missing)))
	each(len(errs), func(w int) {
		for i := w; i < len(missing) && ctx.Err() == nil; i += workers {
			if !k.fetchList(ctx, missing[i]) {
				errs[w] = fmt.Errorf("cannot fetch or keep the packing list of group %v", missing[i])
			}
		}
	})
	return errors.Join(errs...)
}

// fetchList reports whether the index has a group's list, having got it if need
// be. Work that needs one calls this itself, since an empty index takes minutes to
// fill, and proofs and repairs have none to spare.
//
// It need trust nobody, as the catalog has the list's hash. Hosts are asked
// before keepers, since there are more of them to share the work.
func (k *Keeper) fetchList(ctx context.Context, id group.ID) bool {
	v := k.view.Load()
	rec, ok := k.catalog.Group(id)
	if !ok || !k.catalog.Lacks(id) {
		return true
	}
	for _, h := range listHolders(v, rec) {
		d, err := ask(ctx, k, k.patience()/2, wire.Describe, h.peer, group.ShelfID{Group: id, Index: h.index})
		if err != nil {
			continue
		}
		// Any other error is our own disk's, and the next host's list would fare no better.
		if err := k.catalog.AddList(id, d.Places); !errors.Is(err, catalog.ErrConflict) {
			return err == nil
		}
	}
	return slices.ContainsFunc(v.Others(), func(keeper wire.Peer) bool {
		list, err := ask(ctx, k, k.patience()/2, listCall, keeper, id)
		return err == nil && k.catalog.AddList(id, list) == nil
	})
}

// listHolder is a host that has a shelf of a group, and so should have its list.
type listHolder struct {
	peer  wire.Peer
	index int
}

// listHolders returns all that are in reach, the good ones first. The others matter,
// since a host that was gone is good again only after proofs that need the list.
func listHolders(v *census.View, rec *group.Record) []listHolder {
	var good, others []listHolder
	for _, i := range secret.Perm(len(rec.Seats)) {
		for _, num := range repair.Holders(rec, i) {
			if h := v.Host(num); h.Standing() == wire.Good {
				good = append(good, listHolder{h.Record.Peer, i})
			} else if h.Reachable() {
				others = append(others, listHolder{h.Record.Peer, i})
			}
		}
	}
	return append(good, others...)
}
