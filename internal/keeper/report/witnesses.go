package report

import (
	"fmt"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// namesAtRisk says which loss that files would survive would stop names, by taking too many witnesses. It is empty if there is none.
func namesAtRisk(v *view.View, list group.Holders, code erasure.Code) string {
	listed := map[identity.ID]bool{}
	for _, w := range list {
		listed[w.Host] = true
	}
	var witnesses []*view.Host
	for h := range v.All() {
		if listed[h.Record.Peer.ID] {
			witnesses = append(witnesses, h)
		}
	}
	const stops = "names and S3 would stop until they returned"
	spare, mayGo := len(list)-view.QuorumOf(list, code).Read, code.N-code.K
	if len(list) == 0 {
		return ""
	} else if spare < mayGo {
		return fmt.Sprintf("a file outlives %d of its hosts, but if %d of the %d that witness the catalog went at once, %s. Invite at least %d hosts",
			mayGo, spare+1, len(list), stops, 2*mayGo+1)
	}
	inRegion, onMachine := map[string]int{}, map[string]int{}
	for _, h := range witnesses {
		if inRegion[h.Region]++; h.Region != "" && inRegion[h.Region] > spare {
			return fmt.Sprintf("if the hosts of region %.40q went, too few would witness the catalog, and %s. Invite hosts in other regions", h.Region, stops)
		} else if onMachine[h.Machine]++; onMachine[h.Machine] > spare {
			return fmt.Sprintf("if the hosts that share an address with host %s went, too few would witness the catalog, and %s. Invite hosts at other sites", h.Record.Peer.ID.Short(), stops)
		}
	}
	return ""
}

// warnOfSilentWitnesses leaves it to [Service.reportWait] once they have been given up.
func (s *Service) warnOfSilentWitnesses(v *view.View, r *api.SwarmReport) {
	if v.Phase == view.Complete && !s.IsWitnessed(v) && !v.LostWitnesses() {
		r.Warnings = append(r.Warnings, "too many of the hosts that witness the catalog are silent, so an unknown file and the latest version of any name are unavailable. "+
			"No witness can be replaced until some are back, and stores will stop once over half are away. Bring them back, and stop no others")
	}
}
