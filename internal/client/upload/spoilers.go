package upload

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
)

// A host that fails the client's challenge spoils a try, and the other hosts keep the slots that they have
// proved. So a host that has done that is challenged before the others, and not again under that ticket.
// If it fails again, the try leaves no copy.

// splitBySuspicion returns the challenges of a copy's hosts that have lately spoiled a try, and those of the others.
func (d *delivery) splitBySuspicion(sent api.Copy) (suspects, others map[int]api.Confirmation) {
	suspects, others = map[int]api.Confirmation{}, challengesOf(sent, true)
	spoilers := d.bad.list(hostSpoiled)
	maps.DeleteFunc(others, func(i int, q api.Confirmation) bool {
		suspect := slices.Contains(spoilers, sent.Hosts[i].ID)
		if suspect {
			suspects[i] = q
		}
		return suspect
	})
	return suspects, others
}

// confirmSuspects challenges fewer than k hosts at a time, and stops at a failure. Otherwise k could pass beside one that fails, and keep a copy.
func (d *delivery) confirmSuspects(ctx context.Context, sent api.Copy, patience time.Duration, suspects map[int]api.Confirmation) map[int]error {
	for indexes := range slices.Chunk(slices.Sorted(maps.Keys(suspects)), max(1, d.files[0].entry.Code.K-1)) {
		asked := map[int]api.Confirmation{}
		for _, i := range indexes {
			asked[i] = suspects[i]
		}
		if failed := d.confirmSent(ctx, sent, patience, asked); len(failed) > 0 {
			return failed
		}
	}
	return nil
}

// confirmSent puts some challenges to the hosts that have just been sent their slots, and remembers those that fail.
func (d *delivery) confirmSent(ctx context.Context, sent api.Copy, patience time.Duration, asked map[int]api.Confirmation) map[int]error {
	failed := map[int]error{}
	if d.confirmRound(ctx, sent, true, patience, asked, failed); ctx.Err() == nil {
		for _, i := range d.hostsAtFault(failed) {
			d.bad.note(sent.Hosts[i].ID, hostSpoiled, d.afterDeadline())
		}
	}
	return failed
}
