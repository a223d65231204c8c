package report

import (
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// countLosses reads only the groups that have needs, and keeps none of those: a storm has over a million.
func (s *Service) countLosses(v *view.View, r *api.SwarmReport) {
	copies, unreadable := s.repair.NewCopySearch(), 0
	shelvesSince := map[int64]int{} // by the date of their loss, which all of a host's share
	for rec, needs := range s.repair.Needs(v) {
		replaced, readable := copies.Replaced(rec, needs), true
		r.CopiesRetired += int64(len(replaced))
		for _, need := range needs {
			files, holes, allReplaced := s.slotsAtStake(rec, need, replaced)
			if r.Holes += holes; need.Reason == seats.Lost {
				r.SlotsLost += files
			} else if holes > 0 && !v.Host(need.Holder).Status.Unrecorded.Gone { // else all its slots are counted later
				r.SlotsLost += holes
			}
			if need.Reason != seats.Departing && files > 0 && !allReplaced {
				readable = readable && need.Margin >= 0
				if shelvesSince[need.SinceMS]++; need.SinceMS == 0 && v.Phase != view.Scanning { // Until then its holder may be heard.
					s.noteLoss(r, rec.RecoveredMS)
				}
			}
		}
		if !readable {
			unreadable++
		}
	}
	undated := 0
	for sinceMS, shelves := range shelvesSince {
		if s.noteLoss(r, sinceMS); s.isUndated(v, sinceMS) {
			undated += shelves
		}
	}
	if !s.RepairsWait(v) { // Until then most seats only seem lost, and there is a warning of the wait.
		warnOfLosses(r, unreadable, undated)
	}
	for h := range v.All() {
		s.countUnwritten(h, r)
	}
	r.Moving = s.members.MovesUnderWay(v)
}

// slotsAtStake returns how many slots a need's seat owes, and how many of them are holes. Both leave
// out the files that are whole elsewhere. allReplaced means that the need is for holes of such files alone.
func (s *Service) slotsAtStake(rec *group.Record, need seats.Need, replaced map[int64]bool) (files, holes int64, allReplaced bool) {
	index := need.Shelf.Index
	files = int64(s.ContentsOf(rec).Files - rec.WriteOffs.OnShelf(index))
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
