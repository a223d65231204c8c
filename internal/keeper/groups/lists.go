package groups

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// listsCall returns the encoded packing lists of some groups, in order. One that the keeper lacks is empty, and the
// reply stops early once it has maxListBytes.
var listsCall = rpc.Call[[]group.ID, [][]byte]{Path: "/v1/keepers/lists", From: identity.Keeper, Limit: maxListBytes + 2*group.MaxListSize}

const (
	listsAtOnce  = 128
	maxListBytes = 1 << 20
)

func (s *Service) serveLists(_ context.Context, _ rpc.Caller, ids []group.ID) (lists [][]byte, _ error) {
	size := 0
	for _, id := range ids[:min(len(ids), listsAtOnce)] {
		list, _ := s.Catalog.Places(id)
		lists = append(lists, list.Encode())
		if size += len(list) * group.PlaceSize; size >= maxListBytes {
			break
		}
	}
	return lists, nil
}

// fetchLists fills the gaps in our index, left by groups that were indexed while we were away, or that another
// keeper has recovered. A list from a host costs a handshake, so many lists are first asked of the keepers.
func (s *Service) fetchLists(ctx context.Context) error {
	const keepersAtOnce, hostsAtOnce = 8, 256 // The hosts alone give a million lists in 15 minutes, at 200 ms each.
	missing, fetch := s.Catalog.MissingLists(), s.FetchList
	if len(missing) >= listsAtOnce {
		var failed sync.Map
		_ = task.EachOf(slices.Collect(slices.Chunk(missing, listsAtOnce)), keepersAtOnce, func(ids []group.ID) error {
			s.fetchFromKeepers(ctx, ids, &failed)
			return nil
		})
		missing, fetch = slices.DeleteFunc(missing, func(id group.ID) bool { return !s.Catalog.Lacks(id) }), s.fetchFromHosts
	}
	errs := make([]error, min(hostsAtOnce, len(missing)))
	task.Each(len(errs), func(w int) {
		for i := w; i < len(missing) && ctx.Err() == nil; i += hostsAtOnce {
			if !fetch(ctx, missing[i]) {
				errs[w] = fmt.Errorf("cannot fetch or keep the packing list of group %v", missing[i])
			}
		}
	})
	return errors.Join(errs...)
}

// fetchFromKeepers asks the other keepers, in a random order, for those of some lists that are still missing.
// It passes over the keepers in failed, and adds those that do not answer.
func (s *Service) fetchFromKeepers(ctx context.Context, ids []group.ID, failed *sync.Map) {
	keepers := s.View().Others()
	node.Rand.Shuffle(len(keepers), func(i, j int) { keepers[i], keepers[j] = keepers[j], keepers[i] })
	for _, keeper := range keepers {
		wanted := slices.DeleteFunc(slices.Clone(ids), func(id group.ID) bool { return !s.Catalog.Lacks(id) })
		for _, skip := failed.Load(keeper); len(wanted) > 0 && !skip; _, skip = failed.Load(keeper) {
			lists, err := node.Ask(ctx, s.Node, s.Deadline.ShortCallTimeout(), listsCall, keeper, wanted)
			if err != nil || len(lists) == 0 || len(lists) > len(wanted) {
				failed.Store(keeper, true)
				break
			}
			var found []catalog.Listed
			for i, encoded := range lists {
				if list, err := group.DecodeList(encoded); err == nil && len(list) > 0 {
					found = append(found, catalog.Listed{Group: wanted[i], List: list})
				}
			}
			_ = s.Catalog.AddLists(found...) // Any that it refuses stay missing.
			wanted = wanted[len(lists):]
		}
	}
}

// FetchList reports whether the index has a group's list, having got it if need
// be. Work that needs one calls this itself, since an empty index takes minutes to
// fill, and proofs and repairs have none to spare.
//
// It need trust nobody, as the catalog has the list's hash. Hosts are asked
// before keepers, since there are more of them to share the work.
func (s *Service) FetchList(ctx context.Context, id group.ID) bool {
	if s.fetchFromHosts(ctx, id) {
		return true
	}
	s.fetchFromKeepers(ctx, []group.ID{id}, new(sync.Map))
	return !s.Catalog.Lacks(id)
}

func (s *Service) fetchFromHosts(ctx context.Context, id group.ID) bool {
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
	return false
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
	if v.Generation.State() == belief.Lost {
		return nil
	} else if !s.Catalog.HasListsBut(v.Abandoned) {
		return nil // It is still filling its index.
	}
	return slices.DeleteFunc(s.Catalog.MissingLists(), func(id group.ID) bool {
		_, known := s.Catalog.Group(id)
		return !known
	})
}
