package report

import (
	"fmt"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// reportPrivateHosts explains the hosts that count as leaving for want of a public address, and counts the files that depend on them.
// It says nothing of those with no seat while the others are enough.
func (s *Service) reportPrivateHosts(v *view.View, r *api.SwarmReport) {
	var hosts []group.HostNum
	seats := 0
	for h := range v.All() {
		if h.NeedsPublicAddr && !h.Retired() {
			hosts, seats = append(hosts, h.Num), seats+h.Shelves
		}
	}
	if seats == 0 && (len(hosts) == 0 || r.Storing) {
		return
	}
	r.Warnings = append(r.Warnings, fmt.Sprintf("%d hosts with %d seats have private addresses, such as %s, so a reader outside their network cannot reach them. "+
		"They get no new files, stand in only for lost shelves, and those that they have move to others. Give them public addresses, or if every reader is inside, run `holdfast scope private`",
		len(hosts), seats, v.Host(hosts[0]).Record.Peer.Addr))
	files := 0
	for _, rec := range s.Catalog.GroupsWith(hosts) {
		if v.SeatsOutOfReach(rec) > rec.Code.N-rec.Code.K {
			files += s.ContentsOf(rec).Files
		}
	}
	if files > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d stored copies of files have too few slots at public addresses for an outsider to read them, or for a host outside to rebuild them. "+
			"Give their hosts public addresses, or store the files again from inside", files))
	}
}

// reportUnsignedScope warns if hosts with private addresses hold seats, and others show that the network may be public after all.
func (s *Service) reportUnsignedScope(v *view.View, r *api.SwarmReport) {
	if !s.members.OnlySeemsPrivate() {
		return
	}
	inside, outside := 0, 0
	for h := range v.All() {
		if h.Retired() {
			continue
		} else if h.Record.Private() {
			inside += min(1, h.Shelves)
		} else {
			outside++
		}
	}
	if inside > 0 && outside > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d hosts with private addresses hold seats, because the keepers' names lead to private addresses too. "+
			"But %d hosts have public ones, so there may be readers who cannot reach the first: run `holdfast scope public` or `holdfast scope private`", inside, outside))
	}
}
