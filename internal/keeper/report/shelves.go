package report

import (
	"fmt"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// countWriteOffs adds the write-offs to a report.
func (s *Service) countWriteOffs(r *api.SwarmReport) {
	totals := s.Catalog.Totals()
	if r.SlotsWrittenOff = totals.MiscodedSlots; r.SlotsWrittenOff > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d slots were wrongly encoded when they were stored, and are written off: "+
			"they are neither proved nor rebuilt. Store their files again", r.SlotsWrittenOff))
	}
}

func (s *Service) countUnproved(r *api.SwarmReport) {
	if r.SeatsUnproved = s.Catalog.Totals().UnprovedSeats; r.SeatsUnproved > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d seats came back on their shelf labels and have yet to pass a challenge, so more slots may be lost than are counted. "+
			"Their groups drop no shelf until then, which should take under %v", r.SeatsUnproved, time.Duration(s.Deadline)))
	}
}

func (s *Service) reportStrays(v *view.View, r *api.SwarmReport) {
	c := s.members.StrayTotals(v)
	r.SlotsUnlisted, r.Strays, r.StuckStrays, r.AwaitingHandover = c.UnlistedSlots, c.Shelves, c.Stuck, c.AwaitingHandover
	r.Standbys = s.Catalog.Standbys()
	if r.AwaitingHandover > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("the repair of %d shelves waits for a handover: "+
			"every host that could take them still has an old shelf of the same group. Add hosts if this lasts",
			r.AwaitingHandover))
	}
}

// reportTrash counts the trash by the hosts' word. It warns of a [catalog.ForeignDrop] until the admin has had the trash
// brought back, or its week is over. If the catalog has since turned out to be old, it may have ordered that drop itself.
func (s *Service) reportTrash(v *view.View, r *api.SwarmReport) {
	var robbed []*view.Host
	untrashed := s.Catalog.Untrash().Number
	for h := range v.All() {
		if h.Reachable() {
			r.Trashed += int64(h.Status.Trashed)
		}
		found := h.Record.ForeignDrop
		if found.FoundMS != 0 && found.Untrashed == untrashed && !v.Generation.ForgotSince(found.Mark) && s.Age(found.FoundMS) < 7*s.Deadline.Day() {
			robbed = append(robbed, h)
		}
	}
	if r.DropSurge = len(robbed) > 0; r.DropSurge {
		first := robbed[0].Record
		r.Warnings = append(r.Warnings, fmt.Sprintf("a keeper's key may be stolen: %d hosts were ordered to trash shelves that had their seats, which these keepers never order. "+
			"Keeper %v signed that for host %v. Unless a copy of the keepers has run, remove that keeper, and run `holdfast untrash`, before the day is out",
			len(robbed), first.ForeignDrop.Signer, first.Peer.ID.Short()))
	}
}

// reportWait says what the keepers are waiting for: hosts that they have not heard,
// and the admin's word. Each has its own warning, since unheard seats may be a loss.
func (s *Service) reportWait(v *view.View, r *api.SwarmReport) {
	g := v.Generation
	r.CatalogLost = g.WasLost()
	if r.AwaitsAdmin = v.LostWitnesses(); r.AwaitsAdmin {
		r.Warnings = append(r.Warnings, "a third or more of the hosts that witness the catalog have gone at once, or come back with empty disks. They may have been with other keepers, so an unknown file "+
			"and the latest version of any name are unavailable. Bring them back with their disks, or, if these keepers have not been replaced, run `holdfast end-wait --yes`, which gives up not_found for good")
	}
	s.reportUnreadTrash(v, r)
	if g.Number == 0 || g.HasWord() {
		return
	}
	r.AwaitsHosts, r.AwaitsAdmin = v.Phase != view.Complete && !g.Complete(), v.WantsWord(s.Self.Trust().Set())
	r.HostsUnheard = len(v.Unheard())
	if progress := v.Progress(); r.AwaitsHosts || r.AwaitsAdmin && progress.Unheard() > 0 {
		r.SeatsHeard, r.SeatsAwaited = progress.Heard, progress.Awaited
		cause := "the keepers have started again from their disks, which may be old"
		if g.WordWanted() {
			cause = "the catalog was lost, or may have gone back in time"
		} else if g.SuspendedByRemoval() {
			cause = "a keeper has been removed, whose key could have changed the catalog"
		}
		heard := fmt.Sprintf("the hosts of %d of %d seats have been heard", r.SeatsHeard, r.SeatsAwaited)
		if r.SeatsAwaited == 0 && !g.HasTally() {
			heard = "only hosts that remember nothing of it have been heard"
		}
		r.Warnings = append(r.Warnings, fmt.Sprintf("%s, and %s. The rest may hold files that the keepers "+
			"do not know of, and so do not repair. Start the missing hosts", cause, heard))
	}
	if r.AwaitsAdmin || r.AwaitsHosts {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%s; %d known hosts have not been heard", waitAdvice(g, v.Asking), r.HostsUnheard))
	}
}

// waitAdvice says what end-wait would do for a catalog that is waiting.
func waitAdvice(g belief.Generation, asking bool) string {
	switch {
	case g.WasLost():
		return g.HowLost() + ", so an unknown file is unavailable, and never not_found. " +
			"Nothing can be purged until you run `holdfast end-wait`: do that once every host that will come back has been heard"
	case g.NeverLost() && asking:
		return "the catalog may be old, so an unknown file is unavailable while the keepers hear the hosts that are in reach"
	case g.NeverLost():
		return "the catalog may be old, so an unknown file is unavailable until the hosts that are away come back. " +
			"`holdfast end-wait --yes` goes on without them, and gives up not_found for good"
	}
	return "the catalog is new, so an unknown file is unavailable. If the network is new too, run `holdfast end-wait` to found it"
}

// reportUnreadTrash leaves out hosts that are gone.
func (s *Service) reportUnreadTrash(v *view.View, r *api.SwarmReport) {
	var unread []*view.Host
	for h := range v.All() {
		if len(h.Record.UnreadTrash) > 0 && !h.Retired() {
			unread = append(unread, h)
		}
	}
	if len(unread) > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d hosts, such as %v, cannot show shelves in their trash or beside it, which may keep files that the catalog has forgotten. "+
			"Have their disks and permissions checked", len(unread), unread[0].Record.Peer.ID))
	}
}

func (s *Service) reportLostLists(v *view.View, r *api.SwarmReport) {
	if lost := len(s.groups.LostLists(v)); lost > 0 && v.Phase != view.Scanning {
		r.Warnings = append(r.Warnings, fmt.Sprintf("the hosts of %d groups are gone, and their packing lists with them, so an unknown file is unavailable. "+
			"Bring back one host of each, or run `holdfast end-wait --yes` to give them up, and not_found with them", lost))
	}
}

// warnOfStranded warns of good shelves that are to move, and that no host may take.
func warnOfStranded(v *view.View, r *api.SwarmReport, shelves int) {
	advice := "Add hosts"
	if v.Sides > 0 {
		advice += " with a private invitation, on the smaller side"
	} else if v.Closed {
		advice += " with a private invitation"
	}
	if shelves > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d shelves cannot move, as from a host that is leaving, since every host that may take one has a seat in its group already. %s", shelves, advice))
	}
}
