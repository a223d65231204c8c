package report

import (
	"fmt"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// reportRoom warns that the trash is taking the room for repairs, about a day of such outages before stores stop.
func (s *Service) reportRoom(v *view.View, r *api.SwarmReport) {
	if room := v.Room; room.Trash > 0 && room.Short+room.Trash > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("the trash is using up the room for repairs: a host that is away for over %v is replaced, "+
			"and its old shelves then keep their room for %v. If that goes on, stores stop, and then repairs. Add hosts or space, and keep restarts short",
			s.Deadline.Grace(), s.Deadline.Day()))
	}
}
