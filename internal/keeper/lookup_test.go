package keeper

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestAnOldViewHidesNoHostFromAReader(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		newcomer, err := k.catalog.AddHost(t.Context(), catalog.Host{Peer: wire.Peer{ID: identity.ID{2}, Addr: "newcomer.test:1"}, Standing: wire.Good})
		check(t, err)
		moved, err := k.catalog.UpdateHost(t.Context(), k.host.Num, func(h *catalog.Host) error { h.Peer.Addr = "moved.test:1"; return nil })
		check(t, err)
		rec := &group.Record{Seats: []group.Seat{{Host: moved.Num}, {Host: newcomer.Num}, {}}}
		for fresh, first := range map[bool]wire.Peer{false: k.host.Peer, true: moved.Peer} {
			if got := k.sources(k.view.Load(), rec, fresh); len(got) != 2 || got[0].Peer != first || got[1].Peer != newcomer.Peer {
				t.Errorf("fresh is %v, and the sources are %v", fresh, got)
			}
		}
	})
}

func TestFalseEntriesNeitherHideAnOldOneNorSwellAnAnswer(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		cid := slot.ContentID{1}
		var stored []group.Spot
		for age, files := range []int{1, group.MaxFiles, group.MaxFiles, group.MaxFiles} {
			list := make(group.List, files)
			rec := &group.Record{ID: group.ID{0: byte(9 - age), 15: byte(age)}, Code: twoOfFour, Stage: group.RolledUp, Seats: k.rec.Seats}
			for i := range list {
				list[i] = group.Place{Offset: int64(i) * oneFile[0].End(), Entry: slot.Entry{CID: cid, Size: 1000, Code: twoOfFour}}
				stored = append(stored, group.Spot{Group: rec.ID, Offset: list[i].Offset})
			}
			rec.Contents = list.Contents()
			check(t, k.catalog.CreateGroup(t.Context(), rec, list))
		}

		var named []group.Spot
		for req, more := (wire.LookupRequest{CIDs: []slot.ContentID{cid}}), true; more; more = req.From != nil {
			reply, err := k.lookup(t.Context(), wire.Caller{}, req)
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
		reply, err := k.lookup(t.Context(), wire.Caller{}, wire.LookupRequest{CIDs: slices.Repeat([]slot.ContentID{cid}, batch)})
		if check(t, err); batch*len(reply[0].Locations) > maxLocations || reply[0].Next == nil {
			t.Errorf("each file of a batch has %d locations, and then %v", len(reply[0].Locations), reply[0].Next)
		}
	})
}
