package members

import (
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/catalog"
)

// mendDates puts right the dates in a host's record that a fast clock wrote, once keepers have known them for a day. Otherwise
// the host would be a newcomer, or under a penalty, until they had passed. It waits because the wrong clock may be this one.
func (s *Service) mendDates(seen *catalog.Host, now time.Time) {
	day, wrong := s.Deadline.Day(), false
	mend := func(unixMS int64) int64 {
		if unixMS > now.Add(s.Deadline.Move()).UnixMilli() && s.KnownFor(unixMS) > day {
			wrong, unixMS = true, now.Add(-day).UnixMilli()
		}
		return unixMS
	}
	joinedMS, invitedMS, offences := mend(seen.JoinedMS), mend(seen.InvitedMS), seen.Offences
	for kind := range offences {
		offences[kind].LastMS = mend(offences[kind].LastMS)
	}
	if wrong {
		offences := offences // so that the other hosts' stay off the heap
		s.changeHost(*seen, func(h *catalog.Host) { h.JoinedMS, h.InvitedMS, h.Offences = joinedMS, invitedMS, offences }, "host's dates were in the future")
	}
}

// firstDayMS returns when a host's time as a newcomer began.
func firstDayMS(h *catalog.Host) int64 { return max(h.JoinedMS, h.InvitedMS) }

// followClock dates a newcomer anew if this keeper's clock has been put far forward since it came, which would else make it old.
func (s *Service) followClock(h *host) {
	if h.enteredAt == 0 {
		return
	} else if s.SteadyTime()-h.enteredAt > s.Deadline.Day() {
		h.enteredAt = 0
	} else if dateMS := s.DateMS(h.enteredAt); dateMS-firstDayMS(&h.record) > time.Duration(s.Deadline).Milliseconds() {
		s.changeHost(h.record, func(h *catalog.Host) { h.JoinedMS = dateMS }, "host joined while the clock was behind")
	}
}
