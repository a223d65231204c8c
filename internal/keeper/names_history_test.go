package keeper_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestANamesHistoryHasEachVersionWithItsDate(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		var want, got []string
		for i := range 15 {
			made := time.Now()
			want = slices.Insert(want, 0, fmt.Sprint(s.write(s.name("n"), contents{"a": fmt.Sprint(i)}), made.Truncate(10*time.Second).UTC()))
			time.Sleep(10*time.Second - time.Since(made.Truncate(10*time.Second)))
		}
		for version, err := range s.snapshotOf("n").History(t.Context()) {
			s.must(err)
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
		s := newSwarm(t)
		s.write(s.name("n"), contents{"a": "1"})
		s.write(s.name("n"), contents{"a": "2"})
		time.Sleep(5 * time.Minute)
		s.write(s.name("n"), contents{"a": "3"})
		s.wantContents("n@2000-01-01", contents{"a": "2"})
		s.wantContents("n@2000-01-02", contents{"a": "3"})
		if _, err := s.name("n@1999-12-31").Snapshot(t.Context()); client.CodeOf(err) != client.NotFound {
			t.Errorf("a day before the first version gave %v", err)
		} else if _, err := s.apply(s.name("n@2000-01-02"), s.change("a", "4")); client.CodeOf(err) != client.Usage {
			t.Errorf("a write to a date gave %v", err)
		} else if _, err := s.name("n@2000-01-01").Highest(t.Context()); err == nil {
			t.Error("the highest version passed for that of a date")
		}
		for _, date := range []string{"2000-02-30", "2000-1-1", "2001-01-01", "0001-01-01"} {
			if _, err := s.client.OpenName("n@" + date); client.CodeOf(err) != client.Usage {
				t.Errorf("%s gave %v", date, err)
			}
		}
	})
}
