package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Groups are never merged, so at this rate a small swarm's hosts have more shelves than an
// inventory can name within some years.
func TestATrickleOfSmallFilesSharesAGroup(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		var groups []group.ID
		for range 12 {
			groups = append(groups, s.ShelfOf(s.Put(1000), 0).Group)
			time.Sleep(2 * s.Deadline.Grace())
		}
		if late := slices.Compact(groups[4:]); len(late) > 1 {
			t.Errorf("after the first four, 8 small files that were stored two graces apart are in %d groups", len(late))
		}
	})
}

func TestTheFirstFilesOfATrickleShareAGroup(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		first := s.ShelfOf(s.Put(1000), 0).Group
		time.Sleep(2 * s.Deadline.Grace())
		var err error
		if second := s.ShelfOf(s.Put(1000), 0).Group; second != first {
			err = fmt.Errorf("two small files, stored two graces apart, are in the groups %v and %v", first, second)
		}
		knownbug.Shows(t, "B39", err)
	})
}

// Only a seal frees what was sent and never proved, and a trickle keeps a group open.
func TestTheSlotsOfAVanishedClientAreFreedBesideATrickle(t *testing.T) {
	t.Parallel()
	for name, graces := range map[string]float64{"with pauses": 2, "steady": 0.5} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s := rig.NewSwarmWith(t, settings.Deadline(time.Minute))
				trickle := func() {
					for end := time.Now().Add(2 * time.Duration(s.Deadline)); time.Now().Before(end); {
						s.Put(1000)
						time.Sleep(time.Duration(graces * float64(s.Deadline.Grace())))
					}
				}
				trickle()
				op := s.ByHand(s.Operator)
				entry, slots := s.Encode(rig.Random(1000))
				offer := op.Offer(api.OfferRequest{Files: []slot.Entry{entry}})
				op.Send(offer, slots, 0)
				trickle()
				host := s.Hosts[slices.IndexFunc(s.Hosts, func(h *rig.Node) bool { return h.Peer() == offer.Hosts[0] })]
				if d, err := rig.AskAsKeeper(s, api.Describe, host, group.ShelfID{Group: offer.ID.Group}); err == nil && d.Seal == nil {
					t.Error("two deadlines after its client vanished, a slot is still on an open shelf")
				}
			})
		})
	}
}
