package planner

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// A holder, or a host that may have some of a shelf, is asked whatever room it has, since only it can tell what the rest needs.
// If it has too little, that costs the host no turn, and the shelf stays away for a while. Otherwise large shelves at the head
// of the queue would take all of its turns, and it would never get the small ones that fit.

// roomRefusal is a host's latest refusal of a shelf for want of room.
type roomRefusal struct {
	free  int64 // bytes, by its status at the time
	count int
	until time.Time
}

func (h *history) noteNoRoom(now time.Time, mv *Move, d settings.Deadline) {
	if h.noRoom == nil {
		h.noRoom = map[group.HostNum]roomRefusal{}
	}
	count := h.noRoom[mv.To].count + 1
	h.noRoom[mv.To] = roomRefusal{free: mv.hostFree, count: count, until: now.Add(backoff(d, count+1))}
}

// lacksRoom reports whether a host has lately refused the shelf for want of room, and has gained none since.
func (s *search) lacksRoom(h *Host) bool {
	refusal := s.noRoom[h.Num]
	return s.now.Before(refusal.until) && h.Free <= refusal.free
}
