package keeper

import (
	"bytes"
	"context"
	"testing"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// A whole shelf counts as lost for the damage to any one of its files.
func TestACopyThatKShelvesProveIsNotRetired(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		var blocks [][]byte
		head, err := slot.Encode(twoOfFour, bytes.NewReader([]byte("file")), 4, func(stripe [][]byte) error {
			for _, block := range stripe {
				blocks = append(blocks, bytes.Clone(block))
			}
			return nil
		})
		check(t, err)
		list, damaged, proving := group.List{{Entry: head.Entry}}, group.NewID(), twoOfFour.K
		var seats []group.Seat
		for index, block := range blocks {
			disk := make(inMemory, slot.Align)
			check(t, slot.Write(disk, 0, head, index, bytes.NewReader(block)))
			h, server := k.addHost(t)
			seats = append(seats, group.Seat{Host: h.Num})
			wire.Prove.Handle(server, func(_ context.Context, _ wire.Caller, q wire.Challenge) (wire.Answer, error) {
				if q.Shelf.Group == damaged && index >= proving {
					return wire.Answer{}, wire.Errorf(wire.NotFound, "deleted")
				}
				stored, _ := slot.Open(bytes.NewReader(disk), 0)
				proof, err := stored.Prove(q.Seed, 0)
				return wire.Answer{Proofs: [][]byte{proof}}, err
			})
		}
		for _, id := range []group.ID{damaged, group.NewID()} {
			rec := &group.Record{ID: id, Code: twoOfFour, Stage: group.RolledUp, Contents: list.Contents(), Seats: seats}
			for index := range seats {
				if id == damaged {
					repair.Lose(rec, index, 1)
				}
			}
			check(t, k.catalog.CreateGroup(t.Context(), rec, list))
		}
		for retired := range int64(2) {
			check(t, k.retireDeadCopies(t.Context(), damaged))
			if got := k.catalog.Totals().RetiredCopies; got != retired {
				t.Fatalf("with %d shelves that prove it, %d copies are retired", proving, got)
			}
			proving--
		}
	})
}
