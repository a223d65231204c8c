package keeper

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// answerDuplicate says where the swarm has an offered file and its riders, if one
// of the file's copies is whole. It passes over a copy on a
// host that the client insists on avoiding, or a host that answers keepers alone
// could keep a file from ever being acknowledged.
func (k *Keeper) answerDuplicate(ctx context.Context, operator identity.ID, req wire.OfferRequest, copies []catalog.Found) (wire.OfferReply, bool) {
	avoided := func(host wire.Peer) bool { return req.Insist && slices.Contains(req.Avoid, host.ID) }
	for _, found := range copies {
		if own, ok := k.wholeCopy(ctx, found.Group, group.List{found.Place}, !req.SkipProof); ok && !slices.ContainsFunc(own.Hosts, avoided) {
			riders, others := k.wholeRiders(ctx, operator, req.Riders, !req.SkipProof)
			return wire.OfferReply{Stored: true, Riders: riders, Copies: mergeCopy(others, own)}, true
		}
	}
	return wire.OfferReply{}, false
}

// mergeCopy adds c to some copies, as part of the one in its group if there is one.
func mergeCopy(copies []wire.Copy, c wire.Copy) []wire.Copy {
	at := slices.IndexFunc(copies, func(other wire.Copy) bool { return other.Group == c.Group })
	if at < 0 {
		return append(copies, c)
	}
	copies[at].Places = inOrder(slices.Concat(copies[at].Places, c.Places))
	return copies
}

func inOrder(places group.List) group.List {
	slices.SortFunc(places, func(a, b group.Place) int { return cmp.Compare(a.Offset, b.Offset) })
	return slices.Compact(places)
}

// seemsWhole reports whether nothing is known to be wrong with some files of a group.
// A write-off counts against one, whatever it proves, since it is not fully repaired.
func (k *Keeper) seemsWhole(rec *group.Record, places group.List) bool {
	writtenOff := func(p group.Place) bool { return rec.WriteOffs.Of(p.Offset) != nil }
	return len(rec.Seats) == rec.Code.N && !slices.ContainsFunc(places, writtenOff) && len(repair.Needs(rec, k.view.Load().Holder)) == 0
}

// allWhole reports whether some files of a group prove all their slots just now.
func (k *Keeper) allWhole(ctx context.Context, id group.ID, places group.List) bool {
	_, whole := k.wholeCopy(ctx, id, places, true)
	return whole
}

// wholeCopy returns where some files of a group are, if they seem whole and, if
// asked, prove it.
func (k *Keeper) wholeCopy(ctx context.Context, id group.ID, places group.List, prove bool) (wire.Copy, bool) {
	rec, ok := k.catalog.Group(id)
	if !ok || !k.seemsWhole(rec, places) || prove && k.proveFiles(ctx, rec, places) != nil {
		return wire.Copy{}, false
	}
	return wire.Copy{Group: id, Hosts: k.peersOf(rec), Places: places}, true
}

// wholeRiders returns the indexes of those riders that the swarm has too, and their
// copies. Files that one operator stored together are pushed together by the next,
// so they share groups, and each group takes one challenge.
func (k *Keeper) wholeRiders(ctx context.Context, operator identity.ID, riders []slot.Entry, prove bool) (indexes []int, copies []wire.Copy) {
	byGroup := map[group.ID]map[int]group.Place{}
	for i, e := range riders[:min(len(riders), wire.MaxRiders)] {
		if found := k.copiesOf(e, operator); len(found) > 0 {
			if byGroup[found[0].Group] == nil {
				byGroup[found[0].Group] = map[int]group.Place{}
			}
			byGroup[found[0].Group][i] = found[0].Place
		}
	}
	ctx, cancel := context.WithTimeout(ctx, k.hold())
	defer cancel()
	ids := slices.SortedFunc(maps.Keys(byGroup), func(a, b group.ID) int { return slices.Compare(a[:], b[:]) })
	copies = make([]wire.Copy, len(ids))
	each(len(ids), func(g int) {
		copies[g], _ = k.wholeCopy(ctx, ids[g], inOrder(slices.Collect(maps.Values(byGroup[ids[g]]))), prove)
	})
	copies = slices.DeleteFunc(copies, func(c wire.Copy) bool { return c.Hosts == nil })
	for _, c := range copies {
		indexes = slices.AppendSeq(indexes, maps.Keys(byGroup[c.Group]))
	}
	slices.Sort(indexes)
	return indexes, copies
}
