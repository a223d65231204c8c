package host

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestAListOfALaterVersionIsProvedAndPassedOnButNotRebuilt(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.stock(1000, 2000)
	seal, list := s.LaterSeal(9, []int{0}, 1)
	must(order(r, api.SealShelf, api.SealOrder{Index: s.ID.Index, Seal: seal, List: list}))

	challenge := api.Challenge{Shelf: s.ID, Seed: slot.Seed{1}, List: true}
	if err := group.CheckList(must(seal.Peek()).Contents, challenge.Seed, must(order(r, api.Prove, challenge)).List); err != nil {
		t.Errorf("the list's proof: %v", err)
	}
	if d := must(order(r, api.Describe, s.ID)); !slices.Equal(d.Places, s.List(0)) || !bytes.Equal(d.EncodedList, list) {
		t.Errorf("the shelf says %+v", d)
	}

	next := r.neighbour()
	rebuild := next.rebuildOrder(*s, r.peer)
	rebuild.Seal, rebuild.List = seal, list
	r.want(rpc.Usage, errOf(order(next, api.Rebuild, rebuild)))
}
