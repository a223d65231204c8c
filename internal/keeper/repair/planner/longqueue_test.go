package planner

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// In a large storm some host's status nearly always shows an order that no need in the queue takes up.
func TestARoundThatCanDrawNoMoreHostsLeavesTheRestOfItsQueueUnread(t *testing.T) {
	const groups = 200
	looks := func(orders ...Order) int {
		w := newWorld(26, groups)
		for seated := range 25 {
			w.hosts[seated].Spare = 0
		}
		w.hosts[25].Orders = orders
		if moves := w.dispatch(); len(moves) != 4 {
			t.Fatalf("two hosts with room for two each got %d moves", len(moves))
		}
		return w.looks
	}
	if plain := looks(); plain > groups/10 {
		t.Fatalf("with no old order, the round read %d of %d groups", plain, groups)
	}
	if n := looks(Order{Shelf: group.ShelfID{Index: 5}, Version: 1 << 20}); n > groups/10 {
		t.Errorf("one order that is not in the queue had the round read %d groups", n)
	}
}
