package keeper_test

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
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Groups are never merged, so at this rate a small swarm's hosts have more shelves than an
// inventory can name within some years.
func TestATrickleOfSmallFilesSharesAGroup(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		var groups []group.ID
		for range 12 {
			groups = append(groups, s.shelfOf(s.put(1000), 0).Group)
			time.Sleep(2 * s.deadline.Grace())
		}
		if late := slices.Compact(groups[4:]); len(late) > 1 {
			t.Errorf("after the first four, 8 small files that were stored two graces apart are in %d groups", len(late))
		}
	})
}

func TestTheFirstFilesOfATrickleShareAGroup(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		first := s.shelfOf(s.put(1000), 0).Group
		time.Sleep(2 * s.deadline.Grace())
		var err error
		if second := s.shelfOf(s.put(1000), 0).Group; second != first {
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
				s := newSwarmWith(t, settings.Deadline(time.Minute))
				trickle := func() {
					for end := time.Now().Add(2 * time.Duration(s.deadline)); time.Now().Before(end); {
						s.put(1000)
						time.Sleep(time.Duration(graces * float64(s.deadline.Grace())))
					}
				}
				trickle()
				op := s.byHand(s.operator)
				entry, slots := s.encode(random(1000))
				offer := op.offer(api.OfferRequest{Files: []slot.Entry{entry}})
				op.send(offer, slots, 0)
				trickle()
				host := s.hosts[slices.IndexFunc(s.hosts, func(h *node) bool { return h.peer() == offer.Hosts[0] })]
				if d, err := askAsKeeper(s, api.Describe, host, group.ShelfID{Group: offer.ID.Group}); err == nil && d.Seal == nil {
					t.Error("two deadlines after its client vanished, a slot is still on an open shelf")
				}
			})
		})
	}
}
