package lookup

import (
	"slices"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestFalseEntriesNeitherHideAnOldOneNorSwellAnAnswer(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		cid := slot.ContentID{1}
		var stored []group.Spot
		for age, files := range []int{1, group.MaxFiles, group.MaxFiles, group.MaxFiles} {
			list := make(group.List, files)
			rec := &group.Record{ID: group.ID{0: byte(9 - age), 15: byte(age)}, Code: nodetest.TwoOfFour, Stage: group.Indexed, Seats: k.Rec.Seats}
			for i := range list {
				list[i] = group.Place{Offset: int64(i) * keepertest.OneFile[0].End(), Entry: slot.Entry{CID: cid, Size: 1000, Code: nodetest.TwoOfFour}}
				stored = append(stored, group.Spot{Group: rec.ID, Offset: list[i].Offset})
			}
			rec.Contents = list.Contents()
			check(t, k.Catalog.CreateGroup(t.Context(), rec, list))
		}

		var named []group.Spot
		for req, more := (api.LookupRequest{CIDs: []slot.ContentID{cid}}), true; more; more = req.From != nil {
			reply, err := k.Lookup(t.Context(), rpc.Caller{}, req)
			if check(t, err); len(reply[0].Locations) > maxPage {
				t.Fatalf("an answer has %d locations", len(reply[0].Locations))
			}
			for _, loc := range reply[0].Locations {
				named = append(named, group.Spot{Group: loc.Group, Offset: loc.Place.Offset})
			}
			req.From = reply[0].Next
		}
		if !slices.Equal(named, stored) {
			t.Errorf("%d locations were stored and %d named, or not oldest first", len(stored), len(named))
		}

		const batch = 32
		reply, err := k.Lookup(t.Context(), rpc.Caller{}, api.LookupRequest{CIDs: slices.Repeat([]slot.ContentID{cid}, batch)})
		if check(t, err); batch*len(reply[0].Locations) > maxLocations || reply[0].Next == nil {
			t.Errorf("each file of a batch has %d locations, and then %v", len(reply[0].Locations), reply[0].Next)
		}
	})
}

// Repairs stop waiting for hosts long before the last may come back, each with one source of a lost group.
func TestAReaderIsToldThatMoreSourcesMayComeWhileHostsAreAwaited(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		check(t, k.Catalog.AddList(k.Rec.ID, keepertest.OneFile))
		for _, phase := range []view.Phase{view.Waiting, view.Complete} {
			v := *k.View()
			v.Phase = phase
			k.SetView(&v)
			reply, err := k.Lookup(t.Context(), rpc.Caller{}, api.LookupRequest{CIDs: []slot.ContentID{keepertest.OneFile[0].Entry.CID}})
			if check(t, err); reply[0].Incomplete == (phase == view.Complete) {
				t.Errorf("in phase %v, the keeper says that more may come: %v", phase, reply[0].Incomplete)
			}
		}
	})
}

func TestAnAnswerFitsItsLimitHoweverManySourcesAGroupHas(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		cid, list := slot.ContentID{1}, make(group.List, maxPage)
		for i := range list {
			list[i] = group.Place{Offset: int64(i) * keepertest.OneFile[0].End(), Entry: slot.Entry{CID: cid, Size: 1000, Code: nodetest.TwoOfFour}}
		}
		rec := &group.Record{ID: group.NewID(), Code: nodetest.TwoOfFour, Stage: group.Indexed, Seats: slices.Clone(k.Rec.Seats), Contents: list.Contents()}
		const extra = 100
		for i := range extra {
			h, err := k.Catalog.AddHost(t.Context(), catalog.Host{Peer: rpc.Peer{ID: identity.ID{byte(i), 1}, Addr: strings.Repeat("a", 128)}, Standing: api.Good})
			check(t, err)
			seats.AddSource(rec, 0, h.Num, 1)
		}
		check(t, k.Catalog.CreateGroup(t.Context(), rec, list))

		for _, files := range []int{api.MaxLookup, 1} {
			reply, err := k.Lookup(t.Context(), rpc.Caller{}, api.LookupRequest{CIDs: slices.Repeat([]slot.ContentID{cid}, files)})
			if check(t, err); int64(len(codec.MustMarshal(reply))) > api.Lookup.Limit {
				t.Errorf("the answer for %d files has %d bytes", files, len(codec.MustMarshal(reply)))
			} else if named := len(reply[0].Locations[0].Sources); files == 1 && named < extra {
				t.Errorf("the answer for one file names only %d sources", named)
			}
		}
	})
}

func TestALookUpByRootNamesNoOtherAndDeniesNothing(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		check(t, k.Catalog.AddList(k.Rec.ID, keepertest.OneFile))
		entry := keepertest.OneFile[0].Entry
		for root, want := range map[slot.Hash]int{entry.Root: 1, {0xff}: 0} {
			reply, err := k.Lookup(t.Context(), rpc.Caller{}, api.LookupRequest{CIDs: []slot.ContentID{entry.CID}, Root: &root})
			if check(t, err); len(reply[0].Locations) != want || reply[0].Never {
				t.Errorf("under root %v: %+v", root, reply[0])
			}
		}
	})
}
