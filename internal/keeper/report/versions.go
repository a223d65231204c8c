package report

import (
	"fmt"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// reportVersions lists the keepers' versions, and warns of hosts that are too old to take part. r must have its hosts.
func reportVersions(v *view.View, r *api.SwarmReport) {
	for _, keeper := range v.Keepers {
		r.KeeperVersions = append(r.KeeperVersions, api.KeeperVersion{ID: keeper.Peer.ID, Addr: keeper.Peer.Addr, Version: keeper.Version})
	}
	tooOld := 0
	for _, h := range r.Hosts {
		if h.Version.Protocol != 0 && h.Version.Protocol.Check() != nil {
			tooOld++
		}
	}
	if tooOld > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d hosts run a version of holdfast that is too old, so they count as silent and cannot be read from. "+
			"Ask their owners to upgrade, and to keep their folders as they are", tooOld))
	}
}
