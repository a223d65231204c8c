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
