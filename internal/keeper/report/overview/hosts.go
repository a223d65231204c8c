package overview

import (
	"strings"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// concern orders a list of hosts: those that somebody could still help come first.
var concern = []api.Standing{api.Silent, api.Slow, api.Leaving, api.Good, api.Gone, api.Banned}

// PickHosts returns one page of the hosts that a query asks for.
func PickHosts(v *view.View, q api.HostQuery) (page []*view.Host, total int) {
	picked := map[api.Standing][]*view.Host{}
	for h := range v.All() {
		standing, peer := h.ApparentStanding(), h.Record.Peer
		if (q.Region == nil || *q.Region == h.Region) && (q.Standing == "" || q.Standing == standing) &&
			strings.HasPrefix(peer.ID.String(), q.Prefix) {
			picked[standing] = append(picked[standing], h)
		}
	}
	for _, standing := range concern {
		for _, h := range picked[standing] {
			if total/api.HostsAPage == q.Page {
				page = append(page, h)
			}
			total++
		}
	}
	return page, total
}
