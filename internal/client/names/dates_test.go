package names

import (
	"errors"
	"iter"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestADayIsRefusedWhereDatesAreMissingOrOutOfOrder(t *testing.T) {
	const day, refused, undated = 86400, 0, -1
	for _, c := range []struct {
		first uint64
		days  []int64 // of the versions, the oldest first
		asked int64
		want  uint64
	}{
		{1, []int64{1, 2, 2, 4}, 2, 3},
		{1, []int64{1, 2, 2, 4}, 3, 3},
		{1, []int64{1, 2, 3}, 2, 2}, // Midnight belongs to the next day.
		{1, []int64{undated, 2, 4}, 3, 2},
		{1, []int64{undated, 2, 4}, 1, refused},
		{1, []int64{1, 5, 2, 2, 6}, 3, refused},
		{1, []int64{1, 5, 2, 2, 6}, 5, 4},
		{1, []int64{1, 5, 2, 2, 6}, 1, 1},
		{slot.ResumeStep - 1, []int64{1, 4}, 2, refused},
		{slot.ResumeStep - 1, []int64{1, 4}, 4, slot.ResumeStep},
	} {
		var versions []*Version
		var record listing.Record
		for i, d := range c.days {
			if d != undated {
				record = record.DatedAt(d * day)
			}
			versions = append(versions, &Version{Ref: slot.VersionRef{Number: c.first + uint64(i)}, Record: record})
		}
		var newestFirst iter.Seq2[*Version, error] = func(yield func(*Version, error) bool) {
			for i := len(versions) - 1; i >= 0 && yield(versions[i], nil); i-- {
			}
		}
		got, err := (&Name{day: time.Unix(c.asked*day, 0).UTC()}).onDay(newestFirst)
		if c.want == refused && rpc.CodeOf(err) != rpc.Usage || c.want != refused && (err != nil || got.Ref.Number != c.want) {
			t.Errorf("day %d of %v gave %v and %v, want %d", c.asked, c.days, got, err, c.want)
		}
	}
}

func TestADayIsNotSoughtPastAVersionThatCannotBeRead(t *testing.T) {
	away := errors.New("its hosts are away")
	_, err := (&Name{day: time.Unix(0, 0)}).onDay(func(yield func(*Version, error) bool) { yield(nil, away) })
	if err != away {
		t.Errorf("it gave %v", err)
	}
}
