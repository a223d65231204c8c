package names_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAnEmptyFileIsLeftOverTooAndNobodyIsToldToDeleteIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, first := rig.NewSwarm(t), rig.Contents{"CURRENT": "1", "3.log": ""}
		for _, night := range []rig.Contents{first, {"CURRENT": "2"}} {
			s.Must(mirror(s, t.Context(), nil, nil, folderOf(s, night)).err)
		}
		leftOver, err := restoreOver(s, folderOf(s, inFolder("db/", first)), "n", 0)
		if !slices.Equal(leftOver, []string{"db/3.log"}) || err == nil || !strings.Contains(err.Error(), "Move those away") {
			t.Errorf("%q are left over: %v", leftOver, err)
		}
	})
}

func TestAnOwnFileDelaysARestoreLittleWhileTheKeeperIsSilent(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		for _, night := range []string{"1", "2", "3"} {
			s.Must(mirror(s, t.Context(), nil, nil, folderOf(s, rig.Contents{"CURRENT": night})).err)
		}
		s.StopKeeperOnceHostsHaveTheRoster()
		defer s.Listen(s.Keeper).Close() // Nothing accepts.
		took := func(files rig.Contents) time.Duration {
			began := time.Now()
			_, err := restoreOver(s, folderOf(s, files), "n@3", 0)
			s.Must(err)
			return time.Since(began)
		}
		without, with := took(rig.Contents{"db/CURRENT": "1"}), took(rig.Contents{"db/CURRENT": "1", "db/notes": "mine"})
		if with > without+20*time.Second {
			t.Errorf("the restore took %v, and %v with no file of the user's", with, without)
		}
	})
}
