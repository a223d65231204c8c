package keeper_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Stores that fail leave such shelves, and in a small swarm they soon outnumber the others.
func TestDropsOfShelvesThatAreBlankAreNoSurge(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		for _, h := range s.hosts {
			label := group.Label{Mark: s.markOf(h), Shelf: group.ShelfID{Group: group.NewID()}, Code: s.code, Host: h.self.ID()}
			_, err := askAsKeeper(s.swarm, api.OpenShelf, h, identity.Sign(s.keeper.self, label))
			s.must(err)
			_, err = askAsKeeper(s.swarm, api.DropShelf, h, identity.Sign(s.keeper.self, api.Drop{Label: label}))
			if s.must(err); len(s.describe(h, label.Shelf).Label.Body) > 0 {
				t.Fatal("the shelf is still there")
			}
		}
		time.Sleep(s.deadline.Grace())
		if status, err := s.client.Status(t.Context()); err != nil || status.DropSurge {
			t.Errorf("status warns %q: %v", status.Warnings, err)
		}
	})
}
