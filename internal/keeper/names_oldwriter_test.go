package keeper_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B2008. These rows have only the fields that release 0.1.0 knows.
func TestADateThatAnOldWriterGaveAKeyTwiceIsKnownToBeShared(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		op, head := s.byHand(s.operator), slot.VersionRef{}
		for _, data := range [][]byte{[]byte("first"), []byte("second")} {
			row := listing.Row{Key: "a", ModifiedNS: 1e18, Extents: []listing.Extent{{Length: int64(len(data)), Packed: merkle.Sum(data)}}}
			v := s.signBytes(s.operator, head.Number+1, head, listing.EncodeVersion(listing.Record{Changes: []listing.Row{row}}, data))
			offer, err := s.offerVersion(s.operator, v)
			s.must(err)
			op.send(offer, v.slots, 0, 1, 2, 3)
			op.commit(offer)
			head = slot.VersionRef{Number: head.Number + 1, Root: v.head.Root}
		}
		s.wantContents("n", contents{"a": "second"})
		object, err := s.snapshotOf("n").Stat(t.Context(), "a")
		if s.must(err); !object.SharesDate(object.Modified) {
			t.Error("a reader of the first bytes would be told that they are current")
		}
		s.write(s.name("n"), contents{"b": "once"})
		object, err = s.snapshotOf("n").Stat(t.Context(), "b")
		if s.must(err); object.SharesDate(object.Modified) {
			t.Error("a key that was written once can get no 304")
		}
	})
}
