package locate

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestAHostThatClaimsTooMuchDisplacesNoOther(t *testing.T) {
	code, _ := erasure.NewCode(erasure.ReedSolomon, 2, 4)
	held := api.HeldSlot{Place: group.Place{Entry: slot.Entry{CID: slot.ContentID{1}, Size: 1, Code: code}}}
	forged := held
	forged.Place.Entry.Root[0]++
	c, liar := newClaims([]slot.ContentID{{1}}), &rpc.Peer{}
	if !c.add(liar, slices.Repeat([]api.HeldSlot{forged}, c.room)) {
		t.Fatal("there was room for those")
	}
	for i := range code.K {
		held.Shelf.Index = i
		c.add(&rpc.Peer{ID: identity.ID{byte(i + 1)}}, []api.HeldSlot{held})
	}
	if found := c.locations(slot.ContentID{1}, code.K); len(found) != 1 || found[0].Place != held.Place || len(c.byFile[slot.ContentID{1}]) != code.K {
		t.Errorf("%d locations from %d claims", len(found), len(c.byFile[slot.ContentID{1}]))
	}
}
