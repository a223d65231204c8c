package verdict

import (
	"fmt"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// A heal time counts only if operators were served meanwhile.
const (
	maxFetchSlowdown = 2    // of the p99, against the calm
	minRestore       = 0.5  // of its link
	minStores        = 0.25 // of those offered, unless the swarm is full
	// minFetches in a phase keep its p99 from being its slowest fetch.
	minFetches = 200
)

// Broken lists the reasons why the storm's heal time does not count.
func (s *Storm) Broken() (reasons []string) {
	check := func(broken bool, format string, args ...any) {
		if broken {
			reasons = append(reasons, fmt.Sprintf(format, args...))
		}
	}
	calm, storm, lost := s.InCalm, s.InStorm, int64(0)
	for _, packets := range s.rises(record.Overruns, record.Span{From: s.Calm, To: s.During.To}) {
		lost += packets
	}
	check(lost > 0, "this machine was too busy, and lost %d packets that the links would have carried", lost)
	check(s.Unhealed > 0, "some slots did not heal")
	check(len(s.FailedFetches) > 0, "fetches failed")
	check(min(calm.Fetches, storm.Fetches) < minFetches, "a p99 of under %d fetches means little", minFetches)
	check(storm.FetchP99 > maxFetchSlowdown*calm.FetchP99, "fetch p99 was over %d times calm", maxFetchSlowdown)
	check(storm.Restores > 0 && storm.Restore < minRestore, "a restore kept under %v of its link", minRestore)
	check(!s.Full && float64(storm.Acknowledged) < minStores*float64(storm.Offered), "under %v of the stores were acknowledged", minStores)
	check(s.Banned > 0, "honest hosts were banned")
	check(len(s.Robbed) > 0, "honest hosts were robbed")
	return reasons
}
