package report

import (
	"cmp"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/report/overview"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// countLosses reads only the groups that have needs, and keeps none of those: a storm has over a million.
func (s *Service) countLosses(v *view.View, r *api.SwarmReport) {
	copies, unreadable, undated := s.repair.NewCopySearch(), 0, 0
	inherited, stranded, watchedFor := 0, 0, s.WatchedFor()
	shelvesSince := map[int64]int{} // by the date of their loss, which all of a host's share
	var leftMS int64                // the oldest of those that is only when a holder left
	for rec, needs := range s.repair.Needs(v) {
		if overview.OnlyLooksLost(v, time.Now(), rec, needs) {
			r.FilesPastTerm += int64(rec.Contents.Files)
			continue
		}
		replaced, readable, all := copies.Replaced(rec, needs), true, int64(s.ContentsOf(rec).Files)
		r.CopiesRetired += int64(len(replaced))
		for i := range needs {
			need := &needs[i]
			files, holes, allReplaced := slotsAtStake(rec, all, need, replaced)
			if r.Holes += holes; need.Reason == seats.Lost {
				r.SlotsLost += files
			} else if holes > 0 && !v.Host(need.Holder).Status.Unrecorded.Gone { // else all its slots are counted later
				r.SlotsLost += holes
			}
			if need.Reason == seats.Departing && !v.Swarm.HasSuccessor(rec, need.Shelf.Index) {
				stranded++
			}
			if need.Reason == seats.Departing || files <= 0 || allReplaced {
				continue
			}
			if need.Reason == seats.Lost && need.SinceMS != 0 && seats.FaultOf(rec, need.Shelf.Index).Kind != group.Lost {
				leftMS = min(cmp.Or(leftMS, need.SinceMS), need.SinceMS)
			}
			if readable = readable && need.Margin >= 0; need.SinceMS != 0 {
				shelvesSince[need.SinceMS]++
			} else if undated++; v.Phase != view.Scanning { // Until then its holder may be heard.
				s.noteLoss(r, rec.RecoveredMS)
			}
		}
		if !readable {
			unreadable++
		}
	}
	for sinceMS, shelves := range shelvesSince {
		if s.noteLoss(r, sinceMS); s.isUndated(v, sinceMS) {
			undated += shelves
		} else if s.precedesRestart(sinceMS, watchedFor) {
			inherited += shelves
		}
	}
	if !s.RepairsWait(v) { // Until then most seats only seem lost, and there is a warning of the wait.
		warnOfLosses(r, unreadable, undated, inherited)
		s.warnOfEarlierLoss(r, leftMS)
		warnOfStranded(v, r, stranded)
	}
	for h := range v.All() {
		s.countUnwritten(h, r)
	}
	r.Moving = s.members.MovesUnderWay(v)
}

// slotsAtStake returns how many slots a need's seat owes, of all its group's files, and how many of them are holes. Both leave
// out the files that are whole elsewhere. allReplaced means that the need is for holes of such files alone.
func slotsAtStake(rec *group.Record, all int64, need *seats.Need, replaced map[int64]bool) (files, holes int64, allReplaced bool) {
	index := need.Shelf.Index
	files = all - int64(rec.WriteOffs.OnShelf(index))
	if len(replaced) == 0 && len(rec.Faults) == 0 { // as for nearly all the needs of a storm or a lost catalog
		return files, 0, false
	}
	for offset := range replaced {
		if !seats.WrittenOff(rec, index, offset) {
			files--
		}
	}
	known := seats.FaultOf(rec, index).Holes
	for _, offset := range known {
		if !replaced[offset] {
			holes++
		}
	}
	return files, holes, need.Reason == seats.Holed && len(known) > 0 && holes == 0
}
