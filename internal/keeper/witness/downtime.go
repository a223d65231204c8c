package witness

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
)

// addDowntime adds to the ages from this keeper's disk the time in which no keeper ran, which no clock of its own has measured for sure.
// It takes the longest that over half of the witnesses have timed, so that no few can set it.
func (s *Service) addDowntime(ctx context.Context, list group.Holders, ages node.Ages) {
	lag := s.Deadline.Retry() // for a call to arrive
	timed := make([]time.Duration, len(list))
	task.Each(len(list), func(i int) {
		if h, known := s.Catalog.HostByID(list[i].Host); known {
			timed[i], _ = node.Ask(ctx, s.Node, s.Deadline.ShortCallTimeout(), api.Unpinged, h.Peer, time.Since(s.Started)+lag)
		}
	})
	select {
	case <-ctx.Done():
		return
	case <-time.After(lag): // If the sum were saved sooner, a restart at once would be told of the same silence.
	}
	slices.Sort(timed)
	for date := range ages {
		ages[date] += timed[(len(timed)-1)/2]
	}
	s.LearnAges(ages)
}
