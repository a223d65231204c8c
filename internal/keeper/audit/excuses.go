package audit

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// uptime is how much of the time so far cannot be held against a host. The difference of two is
// meaningful only if they have the same monitor.
type uptime struct {
	monitor      *members.Monitor // nil unless the host is this keeper's
	answering    bool             // the host is answering pings now
	present      bool             // see [judge.Host.Present]
	mostlySilent bool             // see [judge.Host.MostlySilent]
	absent       time.Duration    // time in which the host was silent
	unfit        time.Duration    // time in which this keeper was unfit to judge it
}

func (s *Service) uptimeOf(num group.HostNum) (a uptime) {
	w := s.members.MonitorOf(num)
	w.WithHistory(func(history *judge.Host, now judge.Time) {
		unfit := max(now.Real, s.SteadyTime()) - now.Fair // just after a pause, the clock has yet to tick
		a = uptime{
			monitor: w, answering: !history.Silent(now), present: history.Present(now),
			mostlySilent: history.MostlySilent(now), absent: history.Absence(now), unfit: unfit + history.ExcusedFor(),
		}
	})
	return a
}

// goneAndSilent reports whether a host is gone, and has been silent again since a check began. All its seats are moving
// already. If such failed reads added up, they would dismiss an honest host for a day after its outages have ended.
// The first still counts, so that a host which feigns them gets no seat by a proof alone.
func (s *Service) goneAndSilent(num group.HostNum, began uptime) bool {
	h, _ := s.Catalog.Host(num)
	now := s.uptimeOf(num)
	return h.Standing == api.Gone && (!now.answering || now.absent-began.absent > s.Deadline.ProbeSlack())
}

// loadedByRepair reports whether a host is slow while it bears load that keepers have ordered:
// in a storm, or because some rebuild has too few quicker sources. Such a host may be late with
// any answer, and to move its shelves would add to the load.
func (s *Service) loadedByRepair(num group.HostNum) bool {
	return isSlow(s.View().Host(num)) && s.load.InStorm() || s.rebuildsLack(num, func(c erasure.Code) int { return c.D })
}

// readsAreLoaded is [Service.loadedByRepair] for any host that is busy with repairs. Pings and proofs go first on a
// host's link and disk, so it need not seem slow for its reads to be late.
func (s *Service) readsAreLoaded(num group.HostNum) bool {
	return s.busyWithRepair(num) || s.loadedByRepair(num)
}

// busyWithRepair reports whether the keepers' own orders may have filled a host's link, however quick it seems.
func (s *Service) busyWithRepair(num group.HostNum) bool {
	return s.load.InStorm() || s.load.RepairsFill(num)
}

func isSlow(h *view.Host) bool { return h.SlowLink || h.Standing() == api.Slow }

// rebuildsLack reports whether a host is slow, and one of its groups is being rebuilt with fewer quick
// sources than some number.
func (s *Service) rebuildsLack(num group.HostNum, sources func(erasure.Code) int) bool {
	v := s.View()
	return isSlow(v.Host(num)) && len(v.Rebuilds) > 0 && slices.ContainsFunc(s.Catalog.RecordsOf(num), func(rec *group.Record) bool {
		return v.Rebuilding(rec.ID) && v.Swarm.QuickSources(rec) < sources(rec.Code)
	})
}

// servesCrowd reports whether a host's readers queue because a file of its own is in more demand than its group can meet. A test read
// waits like any other, so it shows nothing then, and the crowd would follow the seat to its next host.
//
// The host's word is not enough, or it could plead a queue and starve its readers. But readers leave a queue while k other hosts
// have none. So in a true crowd over n−k hosts of the group say so or are away, and one of those is honest, or liars have the group already.
func (s *Service) servesCrowd(num group.HostNum) bool {
	v := s.View()
	return v.Host(num).Status.ReadersWait && slices.ContainsFunc(s.Catalog.RecordsOf(num), func(rec *group.Record) bool {
		var free, queued int
		for _, seat := range rec.Seats {
			if h := v.Host(seat.Host); h.Reachable() && h.Status.ReadersWait {
				queued++
			} else if h.Reachable() {
				free++
			}
		}
		return free < rec.Code.K && queued >= rec.Code.K
	})
}
