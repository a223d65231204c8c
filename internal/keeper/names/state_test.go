package names

import (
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
