package witness

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// addDowntime adds to the ages from this keeper's disk the time in which no keeper ran, which no clock of its own has measured for sure.
// It takes the longest that over half of the witnesses have timed, so that no few can set it.
func (s *Service) addDowntime(ctx context.Context, list group.Holders, ages node.Ages) {
	timed := make([]time.Duration, len(list))
	task.Each(len(list), func(i int) {
		if h, known := s.Catalog.HostByID(list[i].Host); known {
			timed[i], _ = node.Ask(ctx, s.Node, s.Deadline.ShortCallTimeout(), api.Unpinged, h.Peer, rpc.None{})
		}
	})
	slices.Sort(timed)
	for date := range ages {
		ages[date] += timed[(len(timed)-1)/2]
	}
	s.LearnAges(ages)
}
