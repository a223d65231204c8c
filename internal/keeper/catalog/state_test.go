package catalog

import (
	"log/slog"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
)

// The same keys and values come from etcd and from our own disk.
func FuzzApply(f *testing.F) {
	id := group.ID{1}
	rec := group.Record{ID: id, Seats: []group.Seat{{Host: 1}, {Host: 2}}}
	for key, value := range map[string]any{
		groupKey(id):                            rec,
		hostKey(1):                              Host{Num: 1},
		keeperKey(identity.ID{2}):               Keeper{Session: 3},
		usageKey(identity.ID{3}, identity.ID{}): 4,
		kindGeneration:                          generationRecord{Generation: belief.Of(2, belief.Record{Past: []group.Mark{{Generation: 1}}}), Ended: 1},
		kindRevocations:                         identity.Revoked{{}},
	} {
		f.Add(key, codec.MustMarshal(value))
	}
	code, _ := erasure.NewCode(erasure.ReedSolomon, 1, 2)
	f.Add(entriesKey(id, 0), group.List{{Entry: slot.Entry{Size: 1, Code: code}}}.Encode())
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		c := &Catalog{state: newState()}
		c.state.apply([]change{{key: groupKey(id), value: codec.MustMarshal(rec), revision: 1}, {key: key, value: value, revision: 2}}, slog.New(slog.DiscardHandler))
		c.Totals()
		for rec := range c.Groups() {
			for _, seat := range rec.Seats {
				if seat.Host != group.Vacant && c.ShelfCount(seat.Host) == 0 {
					t.Fatalf("host %d has a seat but no shelf", seat.Host)
				}
			}
		}
	})
}
