package report

import (
	"fmt"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// reportIPv6Only explains the hosts that count as leaving for want of IPv4. It says nothing of those with no seat
// while other hosts have some, since nothing is then amiss, and keys are free.
func reportIPv6Only(v *view.View, r *api.SwarmReport) {
	hosts, seats := 0, 0
	for h := range v.All() {
		if h.NeedsIPv4 && !h.Retired() {
			hosts, seats = hosts+1, seats+h.Shelves
		}
	}
	if seats > 0 || hosts > 0 && v.Holders == 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d hosts with %d seats answer only over IPv6, so a reader with only IPv4 cannot reach them. "+
			"They get no new files, stand in only for lost shelves, and those that they have move to others, until their owners open an IPv4 port", hosts, seats))
	}
}
