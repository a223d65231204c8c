package repair

import (
	"bytes"
	"context"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// A whole shelf counts as lost for the damage to any one of its files.
func TestACopyThatKShelvesProveIsNotRetired(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		var blocks [][]byte
		head, err := slot.Encode(nodetest.TwoOfFour, bytes.NewReader([]byte("file")), 4, func(stripe [][]byte) error {
			for _, block := range stripe {
				blocks = append(blocks, bytes.Clone(block))
			}
			return nil
		})
		check(t, err)
		list, damaged, proving := group.List{{Entry: head.Entry}}, group.NewID(), nodetest.TwoOfFour.K
		var held []group.Seat
		for index, block := range blocks {
			disk := make(keepertest.Disk, slot.Align)
			check(t, slot.Write(disk, 0, head, index, bytes.NewReader(block)))
			h, server := k.AddHost()
			held = append(held, group.Seat{Host: h.Num})
			api.Prove.Handle(server, func(_ context.Context, _ rpc.Caller, q api.Challenge) (api.Answer, error) {
				if q.Shelf.Group == damaged && index >= proving {
					return api.Answer{}, rpc.Errorf(rpc.NotFound, "deleted")
				}
				stored, _ := slot.Open(bytes.NewReader(disk), 0)
				proof, err := stored.Prove(q.Seed, 0)
				return api.Answer{Proofs: [][]byte{proof}}, err
			})
		}
		for _, id := range []group.ID{damaged, group.NewID()} {
			rec := &group.Record{ID: id, Code: nodetest.TwoOfFour, Stage: group.Indexed, Contents: list.Contents(), Seats: held}
			for index := range held {
				if id == damaged {
					seats.Lose(rec, index, 1)
				}
			}
			check(t, k.Catalog.CreateGroup(t.Context(), rec, list))
		}
		for retired := range int64(2) {
			check(t, k.retireDeadCopies(t.Context(), damaged))
			if got := k.Catalog.Totals().RetiredCopies; got != retired {
				t.Fatalf("with %d shelves that prove it, %d copies are retired", proving, got)
			}
			proving--
		}
	})
}
