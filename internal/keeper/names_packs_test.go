package keeper_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1456
func TestTheFilesOfOnePackAreRestoredTogether(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, order := newSwarm(t), ""
		s.write(s.name("n"), contents{"a": "1", "c": "2"})
		s.write(s.name("n"), contents{"b": "3", "d": "4"})
		items, err := bulk.ItemsOf(t.Context(), s.client, s.snapshotOf("n"), "")
		s.must(err)
		for _, item := range bulk.GroupByPack(items) {
			order += item.Path
		}
		if order != "acbd" {
			t.Errorf("the order is %s", order)
		}
	})
}
