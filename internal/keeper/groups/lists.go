package groups

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var listCall = rpc.Call[group.ID, group.List]{Path: "/v1/keepers/list", From: identity.Keeper, Limit: 1 << 20}

func (s *Service) serveList(_ context.Context, _ rpc.Caller, id group.ID) (group.List, error) {
	if list, ok := s.Catalog.Places(id); ok {
		return list, nil
	}
	return nil, rpc.Errorf(rpc.NotFound, "%v", node.ErrNoList)
}

// fetchLists fills the gaps in our index, left by groups that were indexed
// while we were away.
func (s *Service) fetchLists(ctx context.Context) error {
	const workers = 256 // a million lists in 15 minutes, at 200 ms each
	missing := s.Catalog.MissingLists()
	errs := make([]error, min(workers, len(missing)))
	task.Each(len(errs), func(w int) {
		for i := w; i < len(missing) && ctx.Err() == nil; i += workers {
			if !s.FetchList(ctx, missing[i]) {
				errs[w] = fmt.Errorf("cannot fetch or keep the packing list of group %v", missing[i])
			}
		}
	})
	return errors.Join(errs...)
}

// FetchList reports whether the index has a group's list, having got it if need
// be. Work that needs one calls this itself, since an empty index takes minutes to
// fill, and proofs and repairs have none to spare.
//
// It need trust nobody, as the catalog has the list's hash. Hosts are asked
// before keepers, since there are more of them to share the work.
func (s *Service) FetchList(ctx context.Context, id group.ID) bool {
	rec, ok := s.Catalog.Group(id)
	if !ok || !s.Catalog.Lacks(id) {
		return true
	}
	for _, h := range listHolders(s.View(), rec) {
		d, err := node.Ask(ctx, s.Node, s.Deadline.ShortCallTimeout(), api.Describe, h.peer, group.ShelfID{Group: id, Index: h.index})
		if err != nil {
			continue
		}
		// Any other error is our own disk's, and the next host's list would fare no better.
		if err := s.Catalog.AddList(id, d.Places); !errors.Is(err, catalog.ErrConflict) {
			return err == nil
		}
	}
	return slices.ContainsFunc(s.View().Others(), func(keeper rpc.Peer) bool {
		list, err := node.Ask(ctx, s.Node, s.Deadline.ShortCallTimeout(), listCall, keeper, id)
		return err == nil && s.Catalog.AddList(id, list) == nil
	})
}

// listHolder is a host that has a shelf of a group, and so should have its list.
type listHolder struct {
	peer  rpc.Peer
	index int
}

// listHolders returns all that are in reach, the good ones first. The others matter,
// since a host that was gone is good again only after proofs that need the list.
// A keeper with no session cannot tell who is in reach.
func listHolders(v *view.View, rec *group.Record) []listHolder {
	var good, others []listHolder
	for _, i := range node.Rand.Perm(len(rec.Seats)) {
		for _, num := range seats.Holders(rec, i) {
			if h := v.Host(num); h.Standing() == api.Good {
				good = append(good, listHolder{h.Record.Peer, i})
			} else if h.Reachable() || v.Session == 0 && num != group.Vacant && !h.Retired() {
				others = append(others, listHolder{h.Record.Peer, i})
			}
		}
	}
	return append(good, others...)
}

// LostLists returns the groups whose packing lists this keeper lacks, and whose hosts are gone. They may
// list any file, so no keeper denies one.
// It returns none once the admin has ended the wait of a lost catalog, which denies no file anyway.
func (s *Service) LostLists(v *view.View) (lost []group.ID) {
	if g := v.Generation; g.History.Lost() && g.Word.State == catalog.Given {
		return nil
	} else if !s.Catalog.HasListsBut(v.Abandoned) {
		return nil // It is still filling its index.
	}
	return slices.DeleteFunc(s.Catalog.MissingLists(), func(id group.ID) bool {
		_, known := s.Catalog.Group(id)
		return !known
	})
}
