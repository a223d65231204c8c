package fitness

import (
	"fmt"
	"strings"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// reportFailingCalls warns of keepers that cannot call each other. They keep their work, since they gossip through
// etcd instead. But that loads etcd, and clients may not reach such a keeper either.
func (s *Service) reportFailingCalls(v *view.View, r *api.SwarmReport) {
	limit := max(s.Deadline.UnfitAfter(), s.Deadline.Session()*3/2) // A keeper that has died loses its session first.
	r.Warnings = append(r.Warnings, callWarnings(v.Keepers, func(from, to identity.ID) bool {
		failing, _ := s.members.CallsFail(from, to)
		return failing > limit
	})...)
}

// callWarnings has at most two sentences for each keeper, however many links are broken.
func callWarnings(keepers []catalog.Keeper, fails func(from, to identity.ID) bool) (warnings []string) {
	others := len(keepers) - 1
	unreached := map[identity.ID]int{}
	for _, from := range keepers {
		for _, to := range keepers {
			if fails(from.Peer.ID, to.Peer.ID) {
				unreached[from.Peer.ID]++
			}
		}
	}
	for _, keeper := range keepers {
		var callers []string
		explained := true // by the warnings that those can call nobody
		for _, from := range keepers {
			if fails(from.Peer.ID, keeper.Peer.ID) {
				callers = append(callers, from.Peer.Addr)
				explained = explained && unreached[from.Peer.ID] == others
			}
		}
		warn := func(problem string) {
			warnings = append(warnings, fmt.Sprintf("keeper %s needs etcd to exchange news of hosts: %s", keeper.Peer.Addr, problem))
		}
		if others > 0 && len(callers) == others {
			warn("no other keeper can call it, so its port may be closed or its address wrong")
		} else if !explained {
			warn("it cannot be called by " + strings.Join(callers, ", ") + "; check the links and firewalls between them")
		}
		if others > 0 && unreached[keeper.Peer.ID] == others {
			warn("it can call no other keeper; check that it can resolve their addresses and connect to them")
		}
	}
	return warnings
}
