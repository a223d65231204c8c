package node

import (
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
)

func TestOnlyAKeepersOwnFailuresCountAgainstIt(t *testing.T) {
	dial := func(errno syscall.Errno) error {
		return &net.OpError{Op: "dial", Err: os.NewSyscallError("socket", errno)}
	}
	for name, c := range map[string]struct {
		results []error
		failing bool
	}{
		"no lists":        {[]error{ErrNoList, ErrNoList, nil}, true},
		"no writes":       {[]error{catalog.ErrNoQuorum}, true},
		"no descriptors":  {[]error{dial(syscall.EMFILE)}, true},
		"one list":        {[]error{ErrNoList, nil, nil}, false},
		"bad hosts":       {[]error{errors.New("the new host did not finish"), dial(syscall.ECONNREFUSED)}, false},
		"nobody's writes": {[]error{catalog.ErrFull}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var f Health
			f.init(settings.DefaultDeadline)
			for _, err := range c.results {
				f.NoteCall(err)
				f.NoteWork(err)
			}
			if err := errors.Join(f.CallError(), f.WorkError()); (err != nil) != c.failing {
				t.Errorf("%s: its problem is %v", name, err)
			}
			time.Sleep(settings.DefaultDeadline.Grace() / 2)
			if err := errors.Join(f.CallError(), f.WorkError()); err != nil {
				t.Errorf("%s: long afterwards its problem is %v", name, err)
			}
		})
	}
}

// B5453. It falls behind only while it has hosts, and that takes it over a deadline.
func TestAKeeperThatWasFarBehindRestsForLongerEachTime(t *testing.T) {
	const d = settings.DefaultDeadline
	var h Health
	h.init(d)
	now := time.Hour
	spend := func(span time.Duration, problem string) {
		for end := now + span; now < end; now += time.Second {
			h.Observe(now, time.Minute, problem)
		}
	}
	for _, c := range []struct{ worked, deadlines time.Duration }{{3, 1}, {3, 2}, {3, 4}, {50, 1}} {
		spend(c.worked*time.Duration(d), "")
		spend(d.Grace()/2, FarBehind)
		if spend(c.deadlines*time.Duration(d)-time.Minute, ""); h.UnfitReason() != FarBehind {
			t.Fatalf("it has not rested for %d deadlines", c.deadlines)
		} else if spend(2*time.Minute, ""); h.UnfitReason() != "" {
			t.Fatalf("it still rests after %d deadlines", c.deadlines)
		}
	}
}
