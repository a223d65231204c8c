package report

import (
	"fmt"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// reportAges warns when the oldest unproved slot or the oldest loss is past its
// limit. It knows nothing of causes, and so covers those that nobody has thought of.
// Both ages grow by themselves, and only news of finished work lowers them.
func (s *Service) reportAges(v *view.View, r *api.SwarmReport) {
	through, last := v.ProvedThrough()
	if last != nil {
		r.OldestUnproved = (s.SteadyTime() - through).Seconds()
	}
	if limit := s.Deadline.ProofLimit(); r.OldestUnproved > limit.Seconds() {
		for h := range v.All() {
			if h.Status.Proved < v.Counted && s.SteadyTime()-h.Status.Proved > limit {
				r.HostsOverdue++
			}
		}
		r.Warnings = append(r.Warnings, fmt.Sprintf("proofs are overdue on %d hosts, so a loss there may not be repaired in time; host %v, "+
			"whose keeper is %s, has had one due for %v",
			r.HostsOverdue, last.Record.Peer.ID.Short(), addrOfKeeper(v, last), node.InSeconds(r.OldestUnproved)))
	}
	if r.OldestLoss > s.Deadline.LossLimit().Seconds() {
		r.Warnings = append(r.Warnings, fmt.Sprintf("the oldest loss is %v old and not yet repaired, and the deadline is %v",
			node.InSeconds(r.OldestLoss), time.Duration(s.Deadline)))
		s.reportFailedMoves(v, r)
	}
}

// reportFailedMoves quotes each keeper's last failed move since the oldest loss. Where a cause has
// no warning of its own, such as a broken link to the only free host, nothing else points to it.
func (s *Service) reportFailedMoves(v *view.View, r *api.SwarmReport) {
	for _, keeper := range v.Keepers {
		failed := s.Health.FailedMove()
		if keeper.Peer.ID != v.Self {
			gossip, _ := s.members.LastGossip(keeper.Peer.ID)
			failed = gossip.FailedMove
		}
		if ago := time.Since(time.UnixMilli(failed.AtMS)).Seconds(); ago < r.OldestLoss {
			r.Warnings = append(r.Warnings, fmt.Sprintf("keeper %s last failed to move a shelf %v ago, to host %s: %q",
				keeper.Peer.Addr, node.InSeconds(ago), failed.Host, failed.Error))
		}
	}
}

func addrOfKeeper(v *view.View, h *view.Host) string {
	for _, keeper := range v.Keepers {
		if keeper.Peer.ID == h.Keeper {
			return keeper.Peer.Addr
		}
	}
	return "not running"
}

// isUndated reports whether a loss may be older than its date. A catalog that has gone back finds
// old losses anew: at once if a seat has no holder, and else by the first round of challenges.
// And a date that is yet to come says nothing of a loss's age.
func (s *Service) isUndated(v *view.View, sinceMS int64) bool {
	behind := v.Generation.BehindMS()
	future := time.Until(time.UnixMilli(sinceMS)) > s.Deadline.Move()
	return sinceMS == 0 || future || behind != 0 && sinceMS < behind+time.Duration(s.Deadline).Milliseconds()
}

// precedesRestart reports whether a loss was there when the keepers started, allowing a move for them to hear their hosts.
// Only wall clocks have measured the time in which none ran, so the loss may be of any age.
func (s *Service) precedesRestart(sinceMS int64, watchedFor time.Duration) bool {
	return s.KnownFor(sinceMS) > watchedFor-s.Deadline.Move()
}

// warnOfLosses warns of the losses that cannot wait to grow old.
func warnOfLosses(r *api.SwarmReport, unreadableGroups, undatedShelves, inheritedShelves int) {
	if unreadableGroups > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d groups have files with fewer than k slots in reach of the keepers. "+
			"Unless others can reach those hosts, the files can be neither read nor repaired. Bring back any hosts that can be", unreadableGroups))
	}
	if undatedShelves > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d shelves lack slots, perhaps since before the catalog was lost or restored, "+
			"or dated by a keeper's wrong clock, so their repair may be past the deadline", undatedShelves))
	}
	if r.ShelvesUntimed = inheritedShelves; inheritedShelves > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d shelves already lacked slots when the keepers started. "+
			"No keeper has timed all of that loss, so their repair may be past the deadline", inheritedShelves))
	}
}

// warnOfEarlierLoss warns once the shelves of a host that left may have been lost for too long. It may have erased them just after their last proof.
func (s *Service) warnOfEarlierLoss(r *api.SwarmReport, leftMS int64) {
	if leftMS == 0 {
		return
	}
	if age, limit := s.Age(leftMS), s.Deadline.LossLimit(); age <= limit && age+s.Settings.ProofPeriod() > limit {
		r.Warnings = append(r.Warnings, fmt.Sprintf("shelves of a host that left %v ago are not yet rebuilt. Their last proof may be %v older, so if the host "+
			"lost them before it left, their repair may miss the deadline", node.InSeconds(age.Seconds()), s.Settings.ProofPeriod()))
	}
}

// noteLoss takes in the date of a loss, if it has one.
func (s *Service) noteLoss(r *api.SwarmReport, sinceMS int64) {
	if sinceMS > 0 {
		r.OldestLoss = max(r.OldestLoss, s.Age(sinceMS).Seconds())
	}
}

// countUnwritten adds to a report what is known of a host and is not in the
// catalog: a silence, with or without a probe's confirmation, and the losses that its keeper
// could not record.
func (s *Service) countUnwritten(h *view.Host, r *api.SwarmReport) {
	if h.Retired() || h.Shelves == 0 {
		return
	}
	since, silent := h.Silence()
	if silent {
		s.noteLoss(r, since)
	}
	if spell := h.Status.Spell; silent || spell.Again {
		s.noteLoss(r, spell.SinceMS)
	}
	s.noteLoss(r, h.Status.Unrecorded.SinceMS)
	s.noteLoss(r, h.Status.Unrecorded.DownSinceMS)
	if !h.Status.Unrecorded.Gone {
		r.SlotsLost += h.Status.Unrecorded.Slots
		return
	}
	for _, rec := range s.Catalog.RecordsOf(h.Num) {
		if _, ok := groups.HoldingOf(rec, h.Num); ok {
			r.SlotsLost += int64(s.ContentsOf(rec).Files)
		}
	}
}
