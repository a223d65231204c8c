package keeper

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestWorkGoesToTheKeepersThatCanDoIt(t *testing.T) {
	// A keeper is fit, resting or unsteady.
	for states, want := range map[string]string{
		"fff": "012", "frf": "02", "rrf": "2", "rrr": "012", "r": "0",
		"ffu": "01", "fu": "0", "u": "0", "rru": "2", "fuu": "012", "rfu": "1", "": "",
	} {
		var keepers []catalog.Keeper
		for i, state := range states {
			keeper := catalog.Keeper{Peer: wire.Peer{ID: identity.ID{byte(i)}}, Unsteady: state == 'u'}
			if state == 'r' {
				keeper.Resting = "its disk is full"
			}
			keepers = append(keepers, keeper)
		}
		got := ""
		for _, id := range working(keepers) {
			got += fmt.Sprint(id[0])
		}
		if got != want {
			t.Errorf("of %q, keepers %q work; want %q", states, got, want)
		}
	}
}

func TestOnlyAKeepersOwnFailuresCountAgainstIt(t *testing.T) {
	dial := func(errno syscall.Errno) error {
		return &net.OpError{Op: "dial", Err: os.NewSyscallError("socket", errno)}
	}
	for name, c := range map[string]struct {
		results []error
		failing bool
	}{
		"no lists":        {[]error{errNoList, errNoList, nil}, true},
		"no writes":       {[]error{catalog.ErrNoQuorum}, true},
		"no descriptors":  {[]error{dial(syscall.EMFILE)}, true},
		"one list":        {[]error{errNoList, nil, nil}, false},
		"bad hosts":       {[]error{errAbandoned, dial(syscall.ECONNREFUSED)}, false},
		"nobody's writes": {[]error{catalog.ErrFull}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var f fitness
			f.init(settings.DefaultDeadline)
			for _, err := range c.results {
				f.noteCall(err)
				f.noteWork(err)
			}
			if err := errors.Join(f.callError(), f.workError()); (err != nil) != c.failing {
				t.Errorf("%s: its trouble is %v", name, err)
			}
			time.Sleep(settings.DefaultDeadline.Grace() / 2)
			if err := errors.Join(f.callError(), f.workError()); err != nil {
				t.Errorf("%s: long afterwards its trouble is %v", name, err)
			}
		})
	}
}

func TestAKindOfChoreThatOnlyFailsIsWarnedOfOnceInEachStretch(t *testing.T) {
	var c chores
	c.init(t.Context())
	var warned []int
	for second := range 40 {
		err := errNoList
		if second == 8 {
			err = nil
		}
		if c.keepsFailing(indexChore, err, time.Unix(int64(second), 0), 10*time.Second) {
			warned = append(warned, second)
		}
	}
	if want := []int{20, 31}; !slices.Equal(warned, want) {
		t.Errorf("warned at %v, want %v", warned, want)
	}
}
