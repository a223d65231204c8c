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
