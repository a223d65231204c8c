package overview

import (
	"strings"

	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/wire"
)

// concern orders a list of hosts: those that somebody could still help come first.
var concern = []wire.Standing{wire.Silent, wire.Slow, wire.Leaving, wire.Good, wire.Gone, wire.Banned}

// PickHosts returns one page of the hosts that a query asks for.
func PickHosts(v *census.View, q wire.HostQuery) (page []*census.Host, total int) {
	picked := map[wire.Standing][]*census.Host{}
	for h := range v.All() {
		standing, peer := h.Standing(), h.Record.Peer
		if (q.Region == nil || *q.Region == h.Region) && (q.Standing == "" || q.Standing == standing) &&
			(strings.HasPrefix(peer.Addr, q.Prefix) || strings.HasPrefix(peer.ID.String(), q.Prefix)) {
			picked[standing] = append(picked[standing], h)
		}
	}
	for _, standing := range concern {
		for _, h := range picked[standing] {
			if total/wire.HostsAPage == q.Page {
				page = append(page, h)
			}
			total++
		}
	}
	return page, total
}
