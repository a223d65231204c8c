package names

import (
	"errors"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestAResumeKeepsToShortNumbersWhileAHostIsNotUpgraded(t *testing.T) {
	for _, c := range []struct {
		protocol    rpc.Protocol
		standing    api.Standing
		found, want uint64
	}{
		{rpc.ThisProtocol, api.Good, 1, slot.MaxNumber},
		{2, api.Good, 1, slot.MaxShortNumber},
		{2, api.Gone, 1, slot.MaxNumber},
		{2, api.Good, slot.MaxShortNumber, slot.MaxNumber},
	} {
		var v view.View
		var h view.Host
		h.Num, h.Record.Standing, h.Status.Version.Protocol = 1, c.standing, c.protocol
		v.Add(h)
		if got := highestStorable(&v, c.found); got != c.want {
			t.Errorf("%+v: %d", c, got)
		}
	}
}

// B1587.
func TestAnOldProgramIsToldToUpgradeOnlyForALongNumber(t *testing.T) {
	for _, number := range []uint64{slot.MaxShortNumber, slot.MaxShortNumber + 1} {
		for _, state := range []api.NameState{
			{Head: slot.VersionRef{Number: number}}, {Loss: &api.NameLoss{ResumeAt: number}}, {Skipped: []api.VersionRange{{Last: number}}},
		} {
			old, now := checkReadable(rpc.Caller{Protocol: 2}, state), checkReadable(rpc.Caller{Protocol: rpc.ThisProtocol}, state)
			if errors.Is(old, rpc.ErrTooOld) != (number > slot.MaxShortNumber) || now != nil {
				t.Errorf("%+v: an old program is told %v, and a new one %v", state, old, now)
			}
		}
	}
}
