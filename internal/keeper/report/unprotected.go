package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// maxNamed is how many content IDs a warning gives.
const maxNamed = 8

// ReportUnprotected counts the files that may have been acknowledged, and that nothing
// proves or repairs because they cannot be listed: another file has their offset, or
// fewer than k shelves are left of a group that the catalog had forgotten. Any other
// unlisted file on so few shelves is what remains of a store that failed.
func (s *Service) ReportUnprotected(r *api.SwarmReport) {
	ids, cut := s.Catalog.UnlistedGroups()
	files := map[slot.ContentID]group.HostNum{} // with one of the hosts that say so
	for _, id := range ids {
		shelves, hosts := map[group.Place]int{}, map[group.Place]group.HostNum{}
		for _, u := range s.Catalog.UnlistedIn(id) {
			for _, p := range u.Places {
				if shelves[p]++; u.Forgotten || shelves[p] >= p.Entry.Code.K {
					hosts[p] = max(hosts[p], u.Host)
				}
			}
		}
		for p, host := range hosts {
			if s.Catalog.IsListedNowhere(p) {
				files[p.Entry.CID] = max(files[p.Entry.CID], host)
			}
		}
	}
	if r.FilesUnprotected = int64(len(files)); len(files) > 0 {
		var names []string
		for _, cid := range slices.SortedFunc(maps.Keys(files), func(a, b slot.ContentID) int { return slices.Compare(a[:], b[:]) })[:min(len(files), maxNamed)] {
			names = append(names, fmt.Sprintf("%v on host %s", cid, s.HostName(files[cid])))
		}
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d files are on shelves but in no packing list, so nothing repairs them. "+
			"Bring back any hosts that can be, or store the files again. Among them: %s",
			len(files), strings.Join(names, ", ")))
	}
	if cut > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d hosts say that they keep more unlisted files than the catalog has room for, "+
			"so a look-up may miss some of those", cut))
	}
}
