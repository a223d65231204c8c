package names_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestANamesHistoryHasEachVersionWithItsDate(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		var want, got []string
		for i := range 15 {
			made := time.Now()
			want = slices.Insert(want, 0, fmt.Sprint(s.Write(s.OpenName("n"), rig.Contents{"a": fmt.Sprint(i)}), made.Truncate(10*time.Second).UTC()))
			time.Sleep(10*time.Second - time.Since(made.Truncate(10*time.Second)))
		}
		for version, err := range s.SnapshotOf("n").History(t.Context()) {
			s.Must(err)
			got = append(got, fmt.Sprint(version.Version(), version.Time().Truncate(10*time.Second)))
		}
		if len(got) != 15 || !slices.Equal(got[:14], want[:14]) { // The first began at no round time.
			t.Errorf("the history is %q, want %q", got, want)
		}
	})
}

func TestANameIsReadAsItWasOnADay(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		time.Sleep(24*time.Hour - 5*time.Minute) // Fake time begins on 2000-01-01.
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"a": "1"})
		s.Write(s.OpenName("n"), rig.Contents{"a": "2"})
		time.Sleep(5 * time.Minute)
		s.Write(s.OpenName("n"), rig.Contents{"a": "3"})
		wantContents(s, "n@2000-01-01", rig.Contents{"a": "2"})
		wantContents(s, "n@2000-01-02", rig.Contents{"a": "3"})
		if _, err := s.OpenName("n@1999-12-31").Snapshot(t.Context()); client.CodeOf(err) != client.NotFound {
			t.Errorf("a day before the first version gave %v", err)
		} else if _, err := s.Apply(s.OpenName("n@2000-01-02"), s.Change("a", "4")); client.CodeOf(err) != client.Usage {
			t.Errorf("a write to a date gave %v", err)
		} else if _, err := s.OpenName("n@2000-01-01").Highest(t.Context()); err == nil {
			t.Error("the highest version passed for that of a date")
		}
		for _, date := range []string{"2000-02-30", "2000-1-1", "2001-01-01", "0001-01-01"} {
			if _, err := s.Client.OpenName("n@" + date); client.CodeOf(err) != client.Usage {
				t.Errorf("%s gave %v", date, err)
			}
		}
	})
}

// B2008. These rows have only the fields that release 0.1.0 knows.
func TestADateThatAnOldWriterGaveAKeyTwiceIsKnownToBeShared(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		op, head := s.ByHand(s.Operator), slot.VersionRef{}
		for _, data := range [][]byte{[]byte("first"), []byte("second")} {
			row := listing.Row{Key: "a", ModifiedNS: 1e18, Extents: []listing.Extent{{Length: int64(len(data)), Packed: merkle.Sum(data)}}}
			v := signBytes(s, s.Operator, head.Number+1, head, listing.EncodeVersion(listing.Record{Changes: []listing.Row{row}}, data))
			offer, err := offerVersion(s, s.Operator, v)
			s.Must(err)
			op.Send(offer, v.slots, 0, 1, 2, 3)
			op.Commit(offer)
			head = slot.VersionRef{Number: head.Number + 1, Root: v.head.Root}
		}
		wantContents(s, "n", rig.Contents{"a": "second"})
		object, err := s.SnapshotOf("n").Stat(t.Context(), "a")
		if s.Must(err); !object.SharesDate(object.Modified) {
			t.Error("a reader of the first bytes would be told that they are current")
		}
		s.Write(s.OpenName("n"), rig.Contents{"b": "once"})
		object, err = s.SnapshotOf("n").Stat(t.Context(), "b")
		if s.Must(err); object.SharesDate(object.Modified) {
			t.Error("a key that was written once can get no 304")
		}
	})
}
